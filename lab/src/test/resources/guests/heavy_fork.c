// Fills a heap of "live_state_kib", and forks "tasks" tasks, of which the first two check their copies.

#include <driftwood.h>

static dw_bytes check(size_t index, void *heap) {
  if (index < 2) dw_live_state_check(*(dw_live_state *)heap);
  return (dw_bytes){0};
}

int main(void) {
  dw_live_state heap = dw_live_state_fill();
  free(dw_fork(dw_arg_integer_or("tasks", 1, 256, 2), check, &heap));
  dw_live_state_check(heap);
}
