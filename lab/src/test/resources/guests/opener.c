// Copies what "function" makes of the source to the output, with the JSON text "options". Without "function" it opens a
// rendition of its own, which does the same.

#include <driftwood.h>

int main(void) {
  const char *function = dw_arg_string_or("function", DW_SELF), *options = dw_arg_string_or("options", "{}");
  const char *source = dw_arg_string("source");
  int64_t spins = dw_arg_integer_or("spin", 0, 2000000000, 0);
  dw_object rendition;
  if (!dw_has_arg("optional")) {
    rendition = dw_open_rendition(function, source, options);
  } else if (!dw_try_open_rendition(function, source, options, &rendition)) {
    dw_put(dw_arg_string("output"), "declined", strlen("declined"), NULL);
    return 0;
  }
  dw_view bytes = dw_map(rendition, 0, SIZE_MAX);
  for (volatile uint32_t work = 1; spins > 0; spins--) work = work * 31 + 7;
  dw_put(dw_arg_string("output"), bytes.bytes, bytes.length, NULL);
}
