// AV1's prediction between pixels (section 7.11.3.4 of the standard), for 8 bits, and for blocks that are at least 4 wide. The result
// is pixels, or else 16 times their values, for blending with another prediction. dav1d's weights add up to 64.
#pragma once

#include "lanes.h"

enum { TAPS = 8, TAPS_BEFORE = 3, PAIRS = TAPS / 2 };

INLINE v128_t sixteenfold_row(const uint8_t *at, const v128_t weights[PAIRS], bool is_filtered) {
  if (!is_filtered) return (v128_t)(load_pixels(at, 8) << 4);
  v128_t row = wasm_v128_load(at - TAPS_BEFORE), neighbours = wasm_i8x16_make(0, 1, 1, 2, 2, 3, 3, 4, 4, 5, 5, 6, 6, 7, 7, 8);
  lanes sums = {};
  UNROLLED (int i = 0; i < PAIRS; i++)
    sums += (lanes)weigh_pairs(wasm_i8x16_swizzle(row, wasm_i8x16_add(neighbours, wasm_i8x16_splat(2 * i))), weights[i]);
  return rounded_shift((v128_t)sums, 2);
}

INLINE void predict_strip(uint8_t *to, ptrdiff_t to_stride, const uint8_t *from, ptrdiff_t stride, int width, int height,
                          const int8_t *across, const int8_t *down, bool is_across, bool is_final) {
  v128_t byte_weights[PAIRS], weights[PAIRS], rows[TAPS];
  if (is_across) UNROLLED (int i = 0; i < PAIRS; i++) byte_weights[i] = wasm_v128_load16_splat(across + 2 * i);
  if (down == NULL) {
    ROLLED (; height > 0; height--, from += stride, to += to_stride) {
      v128_t row = sixteenfold_row(from, byte_weights, is_across);
      is_final ? store_as_pixels(to, rounded_shift(row, 4), width) : store_first(to, row, 2 * width);
    }
    return;
  }
  UNROLLED (int i = 0; i < PAIRS; i++) weights[i] = wasm_i16x8_extend_low_i8x16(wasm_v128_load16_splat(down + 2 * i));
  from -= TAPS_BEFORE * stride;
  UNROLLED (int i = 1; i < TAPS; i++, from += stride) rows[i] = sixteenfold_row(from, byte_weights, is_across);
  ROLLED (int shift = is_final ? 10 : 6; height > 0; height--, from += stride, to += to_stride) {
    UNROLLED (int i = 1; i < TAPS; i++) rows[i - 1] = rows[i];
    rows[TAPS - 1] = sixteenfold_row(from, byte_weights, is_across);
    v128_t low = wasm_i32x4_splat(1 << shift >> 1), high = low;
    UNROLLED (int i = 0; i < PAIRS; i++) {
      low = wasm_i32x4_add(low, wasm_i32x4_dot_i16x8(zip_low16(rows[2 * i], rows[2 * i + 1]), weights[i]));
      high = wasm_i32x4_add(high, wasm_i32x4_dot_i16x8(zip_high16(rows[2 * i], rows[2 * i + 1]), weights[i]));
    }
    v128_t row = wasm_i16x8_narrow_i32x4(wasm_i32x4_shr(low, shift), wasm_i32x4_shr(high, shift));
    is_final ? store_as_pixels(to, row, width) : store_first(to, row, 2 * width);
  }
}

// A filter is NULL at a whole position.
INLINE void predict_block(void *to, ptrdiff_t to_stride, const void *from, ptrdiff_t stride, int width, int height, const int8_t *across,
                          const int8_t *down, bool is_final) {
  ROLLED (int x = 0, strip = width == 4 ? 4 : 8; x < width; x += strip) {
    uint8_t *target = (uint8_t *)to + (is_final ? x : 2 * x);
    const uint8_t *source = (const uint8_t *)from + x;
    if (across != NULL) predict_strip(target, to_stride, source, stride, strip, height, across, down, true, is_final);
    if (across == NULL) predict_strip(target, to_stride, source, stride, strip, height, across, down, false, is_final);
  }
}
