// Finds the direction of the lines in a block of 8 x 8 (section 7.15.2 of AV1's standard): the one along which its pixels' sums
// have the largest squares, each divided by its number of pixels.
#include "lanes.h"

// Adds the row, moved by so many lanes, to sums that take two vectors.
INLINE void add_moved(lanes sums[2], lanes row, int by) {
  v128_t places = wasm_i8x16_make(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
  UNROLLED (int i = 0; i < 2; i++) sums[i] += (lanes)wasm_i8x16_swizzle((v128_t)row, wasm_i8x16_add(places, wasm_i8x16_splat(16 * i - 2 * by)));
}

INLINE int total_of(v128_t four) { return four[0] + four[1] + four[2] + four[3]; }

// Each sum is set beside its mirror image, which has as many pixels. The weights are 840 over that number.
INLINE int weigh_squares(lanes sums, v128_t mirrored, v128_t low_weights, v128_t high_weights) {
  v128_t low = zip_low16((v128_t)sums, mirrored), high = zip_high16((v128_t)sums, mirrored);
  return total_of(wasm_i32x4_dot_i16x8(low, low) * low_weights + wasm_i32x4_dot_i16x8(high, high) * high_weights);
}

// The lines move sideways by `slant` lanes in every two rows.
INLINE int score(const lanes rows[8], int slant) {
  lanes sums[2] = {};
  UNROLLED (int y = 0; y < 8; y++) add_moved(sums, rows[slant < 0 ? 7 - y : y], y * most(slant, -slant) / 2);
  v128_t rest = (v128_t)sums[1];
  if (slant == 0) return 105 * total_of(wasm_i32x4_dot_i16x8((v128_t)sums[0], (v128_t)sums[0]));
  return slant % 2 ? weigh_squares(sums[0], wasm_i16x8_shuffle(rest, rest, 2, 1, 0, 7, 7, 7, 7, 7), (v128_t){420, 210, 140, 105}, wasm_i32x4_splat(105))
                   : weigh_squares(sums[0], wasm_i16x8_shuffle(rest, rest, 6, 5, 4, 3, 2, 1, 0, 7), (v128_t){840, 420, 280, 210}, (v128_t){168, 140, 120, 105});
}

static int find_direction(const pixel *block, ptrdiff_t stride, unsigned *contrast HIGHBD_DECL_SUFFIX) {
  lanes rows[8], columns[8];
  UNROLLED (int y = 0; y < 8; y++)
    rows[y] = columns[y] = (lanes)wasm_i16x8_shr((v128_t)load_pixels((const uint8_t *)block + y * stride, BITDEPTH), bitdepth_from_max(bitdepth_max) - 8) - 128;
  transpose(columns);
  int scores[] = {score(rows, 2), score(columns, 1), score(columns, 0), score(columns, -1), score(rows, -2), score(rows, -1), score(rows, 0), score(rows, 1)};
  int best = 0, highest = scores[0];
  UNROLLED (int i = 1; i < 8; i++) best = scores[i] > highest ? i : best, highest = most(highest, scores[i]);
  *contrast = (highest - scores[best ^ 4]) >> 10;
  return best;
}
