// From the difference between a block and its prediction to quantized coefficients, and back. A vector holds a row or a column
// of each of two blocks of 4 x 4 that are side by side.
#include "../vector/h264_transform.h"
#include "rows.h"

// From columns to the order of memory, which is the rows of one block and then those of the other.
INLINE void columns_to_blocks(lanes v[4]) {
  v128_t twos[4];
  UNROLLED (int i = 0; i < 4; i++) twos[i] = (i / 2 ? zip_high16 : zip_low16)((v128_t)v[i % 2 * 2], (v128_t)v[i % 2 * 2 + 1]);
  UNROLLED (int i = 0; i < 4; i++) v[i] = (lanes)(i % 2 ? zip_high32 : zip_low32)(twos[i & 2], twos[i | 1]);
}

INLINE void blocks_to_rows(lanes v[4]) {
  v128_t blocks[] = {(v128_t)v[0], (v128_t)v[1], (v128_t)v[2], (v128_t)v[3]};
  UNROLLED (int i = 0; i < 4; i++) v[i] = (lanes)(i % 2 ? zip_high64 : zip_low64)(blocks[i / 2], blocks[i / 2 + 2]);
}

INLINE void transpose_blocks(lanes v[4]) {
  columns_to_blocks(v);
  blocks_to_rows(v);
}

INLINE lanes widen_first(const uint8_t *from, int count) { return (lanes)wasm_u16x8_extend_low_u8x16(load_first(from, count)); }

INLINE void forward_4(lanes v[4]) {
  lanes outer = v[0] + v[3], inner = v[1] + v[2], outer_step = v[0] - v[3], inner_step = v[1] - v[2];
  v[0] = outer + inner, v[1] = 2 * outer_step + inner_step, v[2] = outer - inner, v[3] = outer_step - 2 * inner_step;
}

template <int side> static void transform(int16_t *to, uint8_t *pixels, int stride, uint8_t *predicted, int predicted_stride) {
  ROLLED (int top = 0; top < side; top += 4) {
    lanes v[4];
    UNROLLED (int y = 0; y < 4; y++, pixels += stride, predicted += predicted_stride)
      v[y] = widen_first(pixels, side) - widen_first(predicted, side);
    forward_4(v);
    transpose_blocks(v);
    forward_4(v);
    columns_to_blocks(v);
    UNROLLED (int i = 0; i < side / 2; i++, to += 8) wasm_v128_store(to, (v128_t)v[i]);
  }
}

template <int side> static void reconstruct(uint8_t *to, int stride, uint8_t *predicted, int predicted_stride, int16_t *from) {
  ROLLED (int top = 0; top < side; top += 4) {
    lanes v[4] = {};
    UNROLLED (int i = 0; i < side / 2; i++, from += 8) v[i] = load_lanes(from);
    blocks_to_rows(v);
    UNROLLED (int pass = 0; pass < 2; pass++) transpose_blocks(v), transform_4(v);
    UNROLLED (int y = 0; y < 4; y++, to += stride, predicted += predicted_stride)
      store_as_pixels(to, (v128_t)(widen_first(predicted, side) + (lanes)rounded_shift((v128_t)v[y], 6)), side);
  }
}

// Returns the magnitudes.
INLINE v128_t quantize_eight(int16_t *at, lanes offsets, v128_t factors) {
  lanes values = load_lanes(at), signs = values >> 15;
  v128_t raised = (v128_t)(magnitude(values) + offsets);
  v128_t levels = wasm_i16x8_shuffle(wasm_u32x4_extmul_low_u16x8(raised, factors), wasm_u32x4_extmul_high_u16x8(raised, factors),
                                     1, 3, 5, 7, 9, 11, 13, 15);
  wasm_v128_store(at, (v128_t)(((lanes)levels ^ signs) - signs));
  return levels;
}

template <int blocks> static void quantize(int16_t *at, const int16_t *offsets, const int16_t *factors) {
  lanes offset = load_lanes(offsets), factor = load_lanes(factors);
  UNROLLED (int i = 0; i < 2 * blocks; i++) quantize_eight(at + 8 * i, offset, (v128_t)factor);
}

static void quantize_and_find_largest(int16_t *at, const int16_t *offsets, const int16_t *factors, int16_t *largest) {
  lanes offset = load_lanes(offsets), v[4];
  v128_t factor = wasm_v128_load(factors);
  UNROLLED (int i = 0; i < 4; i++, at += 16)
    v[i] = (lanes)wasm_i16x8_max(quantize_eight(at, offset, factor), quantize_eight(at + 8, offset, factor));
  columns_to_blocks(v);
  v128_t two = wasm_i16x8_max(wasm_i16x8_max((v128_t)v[0], (v128_t)v[1]), wasm_i16x8_max((v128_t)v[2], (v128_t)v[3]));
  wasm_v128_store64_lane(largest, wasm_i16x8_max(two, zip_high64(two, two)), 0);
}

template <int blocks> static void dequantize(int16_t *at, const uint16_t *factors) {
  v128_t factor = wasm_v128_load(factors);
  UNROLLED (int i = 0; i < 2 * blocks; i++, at += 8) wasm_v128_store(at, wasm_i16x8_mul(wasm_v128_load(at), factor));
}

// A bit for each coefficient of a block that is not zero.
INLINE unsigned coded_places(const int16_t *block) {
  return wasm_i8x16_bitmask(wasm_i8x16_narrow_i16x8((v128_t)(load_lanes(block) != 0), (v128_t)(load_lanes(block + 8) != 0)));
}

static int count_coefficients(int16_t *block) { return __builtin_popcount(coded_places(block)); }

// Whether a block is worth coding. A coefficient scores a point each if fewer than one, three and six zeros come just before it.
static int weigh_runs(int16_t *block) {
  unsigned coded = coded_places(block), within_1 = coded << 1 | 1, within_3 = within_1 | within_1 << 1 | within_1 << 2;
  return __builtin_popcount(coded & within_1) + __builtin_popcount(coded & within_3) +
         __builtin_popcount(coded & (within_3 | within_3 << 3));
}

template <int width, int height> static void copy_block(uint8_t *to, int to_stride, uint8_t *from, int stride) {
  UNROLLED (int y = 0; y < height; y++, to += to_stride, from += stride) store_first(to, load_first(from, width), width);
}
