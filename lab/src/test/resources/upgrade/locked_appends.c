// Appends to "first", takes the folder "lock", waits until the object "gate" exists, appends to "second", and unlocks.

#include <driftwood.h>

static void await(const char *gate) {
  for (dw_object found; !dw_try_open(gate, &found);) {
    for (volatile int turn = 0; turn < 2000000; turn++) continue;
  }
}

int main(void) {
  dw_info lock;
  dw_append(dw_arg_string("first"), "once\n", 5);
  if (!dw_write_if(dw_arg_string("lock"), "", 0, DW_IF_ABSENT, &lock)) dw_fail("locked", "somebody else has the lock");
  await(dw_arg_string("gate"));
  dw_append(dw_arg_string("second"), "once\n", 5);
  dw_delete(dw_arg_string("lock"));
}
