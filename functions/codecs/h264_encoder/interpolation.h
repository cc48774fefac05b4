// Blocks at fractions of a pixel (section 8.4.2.2 of the standard). The search asks for half pixels in blocks that are 5, 9 or
// 17 wide. Frames have wide margins, so reading a little past a block is safe.
#include "../vector/h264_chroma_motion.h"
#include "rows.h"

// The last strip overlaps the one before it.
template <typename action> INLINE void for_each_strip(int width, action strip) {
  int count = width < 8 ? 4 : 8;
  ROLLED (int left = 0; left < width; left += count) strip(least(left, width - count), count);
}

INLINE lanes six_taps_across(const uint8_t *at) {
  v128_t row = wasm_v128_load(at - 2);
#define FROM(i) wasm_i8x16_shuffle(row, row, i, i + 1, i + 1, i + 2, i + 2, i + 3, i + 3, i + 4, i + 4, i + 5, i + 5, i + 6, i + 6, i + 7, i + 7, i + 8)
  return (lanes)weigh_pairs(FROM(0), pairs_of(1, -5)) + (lanes)weigh_pairs(FROM(2), pairs_of(20, 20)) +
         (lanes)weigh_pairs(FROM(4), pairs_of(-5, 1));
#undef FROM
}

static void half_right(const uint8_t *from, int stride, uint8_t *to, int to_stride, int width, int height) {
  for_each_strip(width, [=](int left, int count) {
    ROLLED (int y = 0; y < height; y++)
      store_as_pixels(to + y * to_stride + left, rounded_shift((v128_t)six_taps_across(from + y * stride + left), 5), count);
  });
}

// Rows that were already filtered would overflow 16 bits, unless the sum is divided in steps. That loses nothing.
template <bool is_also_right> INLINE void filter_down(const uint8_t *from, int stride, uint8_t *to, int to_stride, int width, int height) {
  for_each_strip(width, [=](int left, int count) {
    const uint8_t *at = from + left - 2 * stride;
    lanes rows[6];
    UNROLLED (int i = 1; i < 6; i++, at += stride) rows[i] = is_also_right ? six_taps_across(at) : load_pixels(at, 8);
    ROLLED (int y = 0; y < height; y++, at += stride) {
      UNROLLED (int i = 0; i < 5; i++) rows[i] = rows[i + 1];
      rows[5] = is_also_right ? six_taps_across(at) : load_pixels(at, 8);
      lanes far = rows[0] + rows[5], middle = rows[1] + rows[4], near = rows[2] + rows[3];
      lanes sums = is_also_right ? ((lanes)wasm_i16x8_add_sat((v128_t)(((far - middle) >> 2) - middle), (v128_t)near) >> 2) + near
                                 : far + 5 * (4 * near - middle);
      store_as_pixels(to + y * to_stride + left, rounded_shift((v128_t)sums, 5 + is_also_right), count);
    }
  });
}

static void half_down(const uint8_t *from, int stride, uint8_t *to, int to_stride, int width, int height) {
  filter_down<false>(from, stride, to, to_stride, width, height);
}

static void half_both(const uint8_t *from, int stride, uint8_t *to, int to_stride, int width, int height) {
  filter_down<true>(from, stride, to, to_stride, width, height);
}

static void average_blocks(uint8_t *to, int to_stride, const uint8_t *a, int a_stride, const uint8_t *b, int b_stride, int width,
                           int height) {
  UNROLLED (int count = 16; count >= 4; count /= 2) {
    if (count != width) continue;
    ROLLED (int y = 0; y < height; y++, to += to_stride, a += a_stride, b += b_stride)
      store_first(to, wasm_u8x16_avgr(load_first(a, count), load_first(b, count)), count);
  }
}

// Every position is the average of two planes, each of whole or half pixels. At a whole or half position they are the same.
static void move_luma(const uint8_t *from, int stride, uint8_t *to, int to_stride, int16_t across, int16_t down, int width, int height) {
  enum { SIDE = 16 };
  uint8_t first[SIDE * SIDE], second[SIDE * SIDE];
  int x = across & 3, y = down & 3;
  if (x == 0 && y == 0) return average_blocks(to, to_stride, from, stride, from, stride, width, height);
  auto half = y == 0 ? half_right : x == 0 ? half_down : half_both;
  if (x % 2 == 0 && y % 2 == 0) return half(from, stride, to, to_stride, width, height);
  const uint8_t *nearest_column = from + (x == 3), *nearest_row = from + (y == 3) * stride;
  if (x % 2 == 0 || y % 2 == 0) half(from, stride, first, SIDE, width, height);
  if (x == 0 || y == 0) return average_blocks(to, to_stride, first, SIDE, y == 0 ? nearest_column : nearest_row, stride, width, height);
  if (y != 2) half_right(nearest_row, stride, second, SIDE, width, height);
  if (x != 2) half_down(nearest_column, stride, y == 2 ? second : first, SIDE, width, height);
  average_blocks(to, to_stride, first, SIDE, second, SIDE, width, height);
}

// The encoder never divides a macroblock into less than quarters.
static void move_chroma(const uint8_t *from, int stride, uint8_t *to, int to_stride, int16_t across, int16_t down, int width, int height) {
  if (width == 8) return predict_chroma(to, to_stride, from, stride, 8, height, across & 7, down & 7, false);
  if (width != 4) __builtin_trap();
  predict_chroma(to, to_stride, from, stride, 4, height, across & 7, down & 7, false);
}
