// How much two blocks differ: the sum of absolute differences (SAD), and that of their Hadamard transforms (SATD).
#include "rows.h"

INLINE int sum_of_four(v128_t sums) {
  sums = wasm_i32x4_add(sums, zip_high64(sums, sums));
  return wasm_i32x4_extract_lane(wasm_i32x4_add(sums, wasm_u64x2_shr(sums, 32)), 0);
}

INLINE int sum_of_eight(v128_t sums) { return sum_of_four(wasm_i32x4_extadd_pairwise_i16x8(sums)); }

INLINE v128_t add_distances(v128_t sums, v128_t a, v128_t b) {
  return wasm_i16x8_add(sums, wasm_u16x8_extadd_pairwise_u8x16(wasm_i8x16_sub(wasm_u8x16_max(a, b), wasm_u8x16_min(a, b))));
}

// A block that is 8 wide has its lower half set beside its upper half.
template <int width, int height> constexpr int folded_height = width == 8 ? height / 2 : height;

template <int width, int height> INLINE v128_t load_folded(const uint8_t *from, int stride) {
  return width == 8 ? wasm_v128_load64_lane(from + height / 2 * stride, load_first(from, 8), 1) : load_first(from, width);
}

template <int width, int height> static int sad(uint8_t *a, int a_stride, uint8_t *b, int b_stride) {
  v128_t sums = {};
  UNROLLED (int y = 0; y < folded_height<width, height>; y++, a += a_stride, b += b_stride)
    sums = add_distances(sums, load_folded<width, height>(a, a_stride), load_folded<width, height>(b, b_stride));
  return sum_of_eight(sums);
}

// With `b` moved up, down, left and right.
template <int width, int height> static void sads_around(uint8_t *a, int a_stride, uint8_t *b, int b_stride, int *results) {
  constexpr auto load = load_folded<width, height>;
  v128_t sums[4] = {}, above = load(b - b_stride, b_stride), level = load(b, b_stride);
  ROLLED (int y = 0; y < folded_height<width, height>; y++, a += a_stride, b += b_stride) {
    v128_t own = load(a, a_stride), around[] = {above, load(b + b_stride, b_stride), load(b - 1, b_stride), load(b + 1, b_stride)};
    UNROLLED (int i = 0; i < 4; i++) sums[i] = add_distances(sums[i], own, around[i]);
    above = level, level = around[1];
  }
  UNROLLED (int i = 0; i < 4; i++) results[i] = sum_of_eight(sums[i]);
}

// The result is half of the sum. So the last step of the transform is a maximum, since |a + b| + |a - b| = 2 max(|a|, |b|).
template <int width, int height> static int satd(uint8_t *a, int a_stride, uint8_t *b, int b_stride) {
  v128_t sums = {};
  ROLLED (int top = 0; top < folded_height<width, height>; top += 4) {
    lanes steps[2][4];
    UNROLLED (int y = 0; y < 4; y++, a += a_stride, b += b_stride) {
      v128_t one = load_folded<width, height>(a, a_stride), other = load_folded<width, height>(b, b_stride);
      UNROLLED (int i = 0; i < 2; i++)
        steps[i][y] = (lanes)weigh_pairs(one, pairs_of(1, 1 - 2 * i)) - (lanes)weigh_pairs(other, pairs_of(1, 1 - 2 * i));
    }
    UNROLLED (int i = 0; i < 2; i++) {
      const lanes *v = steps[i], halves[] = {v[0] + v[1], v[0] - v[1], v[2] + v[3], v[2] - v[3]};
      UNROLLED (int j = 0; j < 4; j++) {
        v128_t sizes = (v128_t)magnitude(j < 2 ? halves[j] + halves[j + 2] : halves[j - 2] - halves[j]);
        sums = wasm_i16x8_add(sums, wasm_i16x8_max(sizes, wasm_i32x4_shl(sizes, 16)));
      }
    }
  }
  return sum_of_four(wasm_u32x4_shr(sums, 16));
}

// For each quarter of each macroblock.
static void sads_of_frame(const uint8_t *a, const uint8_t *b, int width, int height, int stride, int *total, int *results) {
  int sum = 0;
  for (int top = 0; top + 16 <= height; top += 16) {
    for (int left = 0; left + 16 <= width; left += 16) {
      ROLLED (int half = 0, at = top * stride + left; half < 2; half++) {
        v128_t sums = {};
        UNROLLED (int y = 0; y < 8; y++, at += stride) sums = add_distances(sums, wasm_v128_load(a + at), wasm_v128_load(b + at));
        sums = wasm_i32x4_extadd_pairwise_i16x8(sums);
        sums = wasm_i32x4_add(sums, wasm_u64x2_shr(sums, 32));
        sum += *results++ = wasm_i32x4_extract_lane(sums, 0);
        sum += *results++ = wasm_i32x4_extract_lane(sums, 2);
      }
    }
  }
  *total = sum;
}
