// HEVC's prediction from other frames without weights (section 8.5.3.3 of the standard), for 8 and 10 bits, and for
// blocks whose width is a multiple of 8.
#include "lanes.h"

enum { LUMA_TAPS = 8, CHROMA_TAPS = 4, PREDICTION_BITS = 14, PREDICTION_STRIDE = MAX_PB_SIZE };

// Filters along one axis, on which samples are `step` bytes apart. Samples of over 8 bits need sums of 32.
INLINE void interpolate(int16_t *to, const uint8_t *from, ptrdiff_t stride, ptrdiff_t step, const int8_t *filter,
                        int width, int height, int shift, int taps, bool are_bytes) {
  v128_t weights[LUMA_TAPS / 2];
  UNROLLED (int i = 0; i < taps / 2; i++) {
    weights[i] = wasm_v128_load16_splat(filter + 2 * i);
    if (!are_bytes) weights[i] = wasm_i16x8_extend_low_i8x16(weights[i]);
  }
  ROLLED (int x = 0; x < width; x += 8) {
    const uint8_t *first = from + (are_bytes ? x : 2 * x) - (taps / 2 - 1) * step;
    ROLLED (int y = 0; y < height; y++, first += stride) {
      v128_t low = wasm_i32x4_splat(0), high = low;
      UNROLLED (int i = 0; i < taps / 2; i++) {
        const uint8_t *a = first + 2 * i * step, *b = a + step;
        if (are_bytes) {
          low = wasm_i16x8_add(low,
                               weigh_pairs(zip_low8(wasm_v128_load64_zero(a), wasm_v128_load64_zero(b)), weights[i]));
        } else {
          low += wasm_i32x4_dot_i16x8(zip_low16(wasm_v128_load(a), wasm_v128_load(b)), weights[i]);
          high += wasm_i32x4_dot_i16x8(zip_high16(wasm_v128_load(a), wasm_v128_load(b)), weights[i]);
        }
      }
      wasm_v128_store(
          to + y * PREDICTION_STRIDE + x,
          are_bytes ? low : wasm_i16x8_narrow_i32x4(wasm_i32x4_shr(low, shift), wasm_i32x4_shr(high, shift)));
    }
  }
}

// `bits` is the depth of the samples.
static __attribute__((noinline)) void filter_axis(int16_t *to, const uint8_t *from, ptrdiff_t stride, ptrdiff_t step,
                                                  int fraction, int width, int height, int taps, int bits) {
  static const int8_t LUMA[3][LUMA_TAPS] = {
      {-1, 4, -10, 58, 17, -5, 1, 0}, {-1, 4, -11, 40, 40, -11, 4, -1}, {0, 1, -5, 17, 58, -10, 4, -1}};
  static const int8_t CHROMA[7][CHROMA_TAPS] = {{-2, 58, 10, -2}, {-4, 54, 16, -2}, {-6, 46, 28, -4}, {-4, 36, 36, -4},
                                                {-4, 28, 46, -6}, {-2, 16, 54, -4}, {-2, 10, 58, -2}};
  const int8_t *filter = taps == LUMA_TAPS ? LUMA[fraction - 1] : CHROMA[fraction - 1];
  UNROLLED (int n = CHROMA_TAPS; n <= LUMA_TAPS; n += LUMA_TAPS - CHROMA_TAPS) {
    if (taps == n && bits == 8) interpolate(to, from, stride, step, filter, width, height, 0, n, true);
    if (taps == n && bits > 8) interpolate(to, from, stride, step, filter, width, height, bits - 8, n, false);
  }
}

static __attribute__((noinline)) void predict_between_pixels(int16_t *to, const uint8_t *from, ptrdiff_t stride, int x,
                                                             int y, int width, int height, int taps, int depth) {
  if (y == 0) return filter_axis(to, from, stride, pixel_bytes(depth), x, width, height, taps, depth);
  if (x == 0) return filter_axis(to, from, stride, stride, y, width, height, taps, depth);
  int16_t across[MAX_PB_SIZE + LUMA_TAPS][PREDICTION_STRIDE];
  int above = taps / 2 - 1;
  filter_axis(across[0], from - above * stride, stride, pixel_bytes(depth), x, width, height + taps - 1, taps, depth);
  filter_axis(to, (uint8_t *)across[above], sizeof *across, sizeof *across, y, width, height, taps, PREDICTION_BITS);
}

// Converts samples from one depth to another, after averaging them with the `other` prediction if there is one.
INLINE void convert(uint8_t *to, ptrdiff_t to_stride, int to_bits, const uint8_t *from, ptrdiff_t from_stride,
                    int from_bits, const int16_t *other, bool has_other, int width, int height) {
  ROLLED (int x = 0; x < width; x += 8) {
    ROLLED (int y = 0; y < height; y++) {
      uint8_t *at = to + y * to_stride + x * pixel_bytes(to_bits);
      lanes samples = load_pixels(from + y * from_stride + x * pixel_bytes(from_bits), from_bits)
                      << (PREDICTION_BITS - from_bits);
      if (has_other) samples = __builtin_elementwise_add_sat(samples, load_lanes(other + y * PREDICTION_STRIDE + x));
      if (to_bits == PREDICTION_BITS) {
        wasm_v128_store(at, (v128_t)samples);
      } else {
        store_pixels(at, (lanes)rounded_shift((v128_t)samples, PREDICTION_BITS + has_other - to_bits), to_bits);
      }
    }
  }
}

INLINE void predict_pixels(uint8_t *to, ptrdiff_t to_stride, const uint8_t *from, ptrdiff_t stride,
                           const int16_t *other, bool has_other, int x, int y, int width, int height, int taps,
                           int depth) {
  if (x == 0 && y == 0) return convert(to, to_stride, depth, from, stride, depth, other, has_other, width, height);
  int16_t own[MAX_PB_SIZE][PREDICTION_STRIDE];
  predict_between_pixels(own[0], from, stride, x, y, width, height, taps, depth);
  convert(to, to_stride, depth, (uint8_t *)own, sizeof *own, PREDICTION_BITS, other, has_other, width, height);
}

// A block has its only prediction, or a first and a second.
#define PREDICTORS(name, table, taps, depth)                                                                         \
  static void first_##name(int16_t *to, const uint8_t *from, ptrdiff_t stride, int height, intptr_t x, intptr_t y,   \
                           int width) {                                                                              \
    if (x != 0 || y != 0) return predict_between_pixels(to, from, stride, x, y, width, height, taps, depth);         \
    convert((uint8_t *)to, 2 * PREDICTION_STRIDE, PREDICTION_BITS, from, stride, depth, NULL, false, width, height); \
  }                                                                                                                  \
  static void second_##name(uint8_t *to, ptrdiff_t to_stride, const uint8_t *from, ptrdiff_t stride,                 \
                            const int16_t *first, int height, intptr_t x, intptr_t y, int width) {                   \
    predict_pixels(to, to_stride, from, stride, first, true, x, y, width, height, taps, depth);                      \
  }                                                                                                                  \
  static void only_##name(uint8_t *to, ptrdiff_t to_stride, const uint8_t *from, ptrdiff_t stride, int height,       \
                          intptr_t x, intptr_t y, int width) {                                                       \
    predict_pixels(to, to_stride, from, stride, NULL, false, x, y, width, height, taps, depth);                      \
  }                                                                                                                  \
  INLINE void use_##name(HEVCDSPContext *context, int width, int y, int x) {                                         \
    context->table[width][y][x] = (void *)first_##name;                                                              \
    context->table##_bi[width][y][x] = (void *)second_##name;                                                        \
    context->table##_uni[width][y][x] = (void *)only_##name;                                                         \
  }
PREDICTORS(luma_8, put_hevc_qpel, LUMA_TAPS, 8)
PREDICTORS(luma_10, put_hevc_qpel, LUMA_TAPS, 10)
PREDICTORS(chroma_8, put_hevc_epel, CHROMA_TAPS, 8)
PREDICTORS(chroma_10, put_hevc_epel, CHROMA_TAPS, 10)

INLINE void use_hevc_motion(HEVCDSPContext *context, int depth) {
  // FFmpeg's numbers for the widths 8, 16, 24, 32, 48 and 64.
  static const uint8_t WIDTHS[] = {3, 5, 6, 7, 8, 9};
  ROLLED (int i = 0; i < 4 * sizeof WIDTHS; i++) {
    int width = WIDTHS[i / 4], y = i / 2 % 2, x = i % 2;
    if (depth == 8) use_luma_8(context, width, y, x), use_chroma_8(context, width, y, x);
    if (depth == 10) use_luma_10(context, width, y, x), use_chroma_10(context, width, y, x);
  }
}
