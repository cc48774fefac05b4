// What the vector kernels for pictures share.
#pragma once

#include <stddef.h>

#include "io/vectors.h"

enum { VECTOR_BYTES = sizeof(v128_t) };

// An odd number of cache lines, because rows that are a power of two apart would evict each other.
static inline size_t cache_friendly_stride(size_t bytes) { return ((bytes / 64 + 1) | 1) * 64; }

// The weighted sum of the low or high half of two vectors of 16-bit lanes, in 32 bits.
INLINE v128_t weigh(bool is_high, v128_t a, int16_t a_weight, v128_t b, int16_t b_weight) {
  v128_t pairs = is_high ? zip_high16(a, b) : zip_low16(a, b);
  return wasm_i32x4_dot_i16x8(pairs, wasm_u32x4_splat((uint16_t)a_weight | (uint32_t)b_weight << 16));
}

// Transposes 16 rows of 8-bit lanes, or 8 rows of 16-bit lanes.
INLINE void transpose(v128_t rows[], int count) {
  UNROLLED (int round = 1; round < count; round *= 2) {
    v128_t zipped[VECTOR_BYTES];
    UNROLLED (int i = 0; i < count / 2; i++) {
      v128_t a = rows[i], b = rows[i + count / 2];
      zipped[2 * i] = count == VECTOR_BYTES ? zip_low8(a, b) : zip_low16(a, b);
      zipped[2 * i + 1] = count == VECTOR_BYTES ? zip_high8(a, b) : zip_high16(a, b);
    }
    UNROLLED (int i = 0; i < count; i++) rows[i] = zipped[i];
  }
}

// Takes two vectors of 32-bit lanes to one of 16-bit lanes.
INLINE v128_t shift_and_narrow(v128_t low, v128_t high, int bits) {
  return wasm_i16x8_narrow_i32x4(wasm_i32x4_shr(low, bits), wasm_i32x4_shr(high, bits));
}

// The width and height are those of `from`. A stride may be negative.
void transpose_bytes(uint8_t *to, ptrdiff_t to_stride, const uint8_t *from, ptrdiff_t from_stride, int width,
                     int height);
