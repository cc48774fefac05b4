// Reads the start of "source" and appends it to "first", waits until the object "gate" exists, and then appends it to "second".

#include <driftwood.h>

int main(void) {
  char bytes[4];
  size_t count = dw_read(dw_open(dw_arg_string("source")), 0, bytes, sizeof bytes);
  dw_append(dw_arg_string("first"), bytes, count);
  for (dw_object gate = {-1}; dw_try_open(dw_arg_string("gate"), &gate), gate.descriptor < 0;) {
    for (volatile int turn = 0; turn < 2000000; turn++) continue;
  }
  dw_append(dw_arg_string("second"), bytes, count);
}
