#include "picture/vectors.h"

void transpose_bytes(uint8_t *to, ptrdiff_t to_stride, const uint8_t *from, ptrdiff_t from_stride, int width,
                     int height) {
  if (width < VECTOR_BYTES || height < VECTOR_BYTES) {
    for (int x = 0; x < width; x++) {
      for (int y = 0; y < height; y++) to[x * to_stride + y] = from[y * from_stride + x];
    }
    return;
  }
  // The last square of each direction overlaps the one before it.
  for (int top = 0; top < height; top += VECTOR_BYTES) {
    for (int left = 0; left < width; left += VECTOR_BYTES) {
      int x = least(left, width - VECTOR_BYTES), y = least(top, height - VECTOR_BYTES);
      v128_t rows[VECTOR_BYTES];
      UNROLLED (int i = 0; i < VECTOR_BYTES; i++) rows[i] = wasm_v128_load(from + (y + i) * from_stride + x);
      transpose(rows, VECTOR_BYTES);
      UNROLLED (int i = 0; i < VECTOR_BYTES; i++) wasm_v128_store(to + (x + i) * to_stride + y, rows[i]);
    }
  }
}
