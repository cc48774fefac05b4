// Appends to "first" and then to "second", so that a fault can come between two writes.

#include <driftwood.h>

int main(void) {
  dw_append(dw_arg_string("first"), "once\n", 5);
  dw_append(dw_arg_string("second"), "once\n", 5);
}
