// Copies the source to the output in capitals.

#include <ctype.h>
#include <driftwood.h>

int main(void) {
  dw_view text = dw_map(dw_open(dw_arg_string("source")), 0, SIZE_MAX);
  for (size_t i = 0; i < text.length; i++) text.bytes[i] = toupper(text.bytes[i]);
  dw_put(dw_arg_string("output"), text.bytes, text.length, "text/plain");
}
