// Fills a heap of "live_state_kib", and forks two tasks that each check their copy of it.

#include <driftwood.h>

static dw_bytes check(size_t index, void *heap) {
  dw_live_state_check(*(dw_live_state *)heap);
  return (dw_bytes){0};
}

int main(void) {
  dw_live_state heap = dw_live_state_fill();
  free(dw_fork(2, check, &heap));
  dw_live_state_check(heap);
}
