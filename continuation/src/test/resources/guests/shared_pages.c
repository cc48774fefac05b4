// Fills a new heap and forks. A task checks that heap, and then overwrites it.

#include <driftwood.h>

enum { HEAP_BYTES = 24 << 20 };

static bool replace(volatile uint8_t *heap, uint8_t expected, uint8_t next) {
  bool is_whole = true;
  for (size_t at = 0; at < HEAP_BYTES; at += DW_PAGE_BYTES) {
    is_whole &= heap[at] == expected;
    heap[at] = next;
  }
  return is_whole;
}

static dw_bytes task(size_t index, void *heap) {
  static uint8_t verdict[] = "whole";
  return (dw_bytes){verdict, replace(heap, 1, 2) ? sizeof verdict - 1 : 0};
}

int main(void) {
  uint8_t *heap = (uint8_t *)(__builtin_wasm_memory_grow(0, HEAP_BYTES >> 16) << 16);
  if (!replace(heap, 0, 1)) abort();
  free(dw_fork(1, task, heap));
}
