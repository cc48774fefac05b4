// Undoes PNG's Paeth filter for pixels of 3 or 4 bytes. Each pixel waits for the one on its left, so what counts is how
// few steps lie between the two. The filter's three distances come down to comparing 3c - a - b with a and b.
#pragma once

#include "io/vectors.h"

// libspng's rows have spare bytes at their ends.
INLINE v128_t load_pixel(const uint8_t *at) { return wasm_u16x8_extend_low_u8x16(wasm_v128_load32_zero(at)); }

INLINE void undo_paeth(int pixel_bytes, size_t row_bytes, uint8_t *row, const uint8_t *row_above) {
  v128_t left = wasm_i16x8_splat(0), corner = left, next = load_pixel(row);
  uint8_t after_row = row[row_bytes];
  for (size_t i = 0; i < row_bytes; i += pixel_bytes) {
    v128_t above = load_pixel(row_above + i), lower = wasm_i16x8_min(left, above), higher = wasm_i16x8_max(left, above);
    v128_t threshold = wasm_i16x8_sub_sat(wasm_i16x8_sub(wasm_i16x8_mul(corner, wasm_i16x8_splat(3)), above), left);
    v128_t guess = wasm_v128_bitselect(corner, lower, wasm_i16x8_gt(higher, threshold));
    left = wasm_i8x16_add(next, wasm_v128_bitselect(guess, higher, wasm_i16x8_gt(threshold, lower)));
    corner = above;
    next = load_pixel(row + i + pixel_bytes);
    store_as_pixels(row + i, left, 4);
  }
  row[row_bytes] = after_row;
}
