// Appends a line to an object, without looking whether it is there. So a write that was applied
// twice shows.

#include <driftwood.h>

#include "io/arguments.h"
#include "io/memory.h"

int main(void) {
  DW_ALLOW_ARGS("key", "line", "live_state_kib");
  const char *key = key_argument("key"), *text = dw_arg_string("line");
  dw_live_state live = dw_live_state_fill();

  buffer line = {0};
  buffer_append(&line, text, strlen(text));
  buffer_append(&line, "\n", 1);
  dw_append_blind(key, line.bytes, line.length);

  dw_live_state_check(live);
  printf("{\"appended\": %zu}", line.length);
}
