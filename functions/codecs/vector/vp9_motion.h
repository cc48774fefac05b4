// VP9's prediction between pixels with eight taps, for 8 bits, and for blocks that are at least 8 wide.
#include "lanes.h"

enum { TAPS = 8, TAPS_BEFORE = 3, WIDEST = 64, WIDTHS = 4, EIGHT_TAP_FILTERS = 3 };

// Pixels of the axis are `step` apart. Neither partial sum can overflow, since each has only one of the two large taps.
INLINE void filter_axis(uint8_t *to, ptrdiff_t to_stride, const uint8_t *from, ptrdiff_t stride, ptrdiff_t step,
                        const int16_t *filter, int width, int height, bool blends) {
  v128_t weights[TAPS / 2];
  UNROLLED (int i = 0; i < TAPS / 2; i++)
    weights[i] = wasm_u16x8_splat((uint8_t)filter[2 * i] + 256 * filter[2 * i + 1]);
  ROLLED (int x = 0; x < width; x += 8) {
    ROLLED (int y = 0; y < height; y++) {
      lanes sums[2] = {};
      UNROLLED (int i = 0; i < TAPS / 2; i++) {
        const uint8_t *at = from + y * stride + x + (2 * i - TAPS_BEFORE) * step;
        sums[i % 2] +=
            (lanes)weigh_pairs(zip_low8(wasm_v128_load64_zero(at), wasm_v128_load64_zero(at + step)), weights[i]);
      }
      v128_t words = rounded_shift((v128_t)__builtin_elementwise_add_sat(sums[0], sums[1]), 7),
             pixels = wasm_u8x16_narrow_i16x8(words, words);
      uint8_t *target = to + y * to_stride + x;
      store_first(target, blends ? wasm_u8x16_avgr(pixels, wasm_v128_load64_zero(target)) : pixels, 8);
    }
  }
}

INLINE void predict(uint8_t *to, ptrdiff_t to_stride, const uint8_t *from, ptrdiff_t stride, int height, int x, int y,
                    int width, int kind, bool blends) {
  uint8_t across[WIDEST + TAPS][WIDEST];
  if (x != 0 && y != 0) {
    filter_axis(across[0], WIDEST, from - TAPS_BEFORE * stride, stride, 1, ff_vp9_subpel_filters[kind][x], width,
                height + TAPS - 1, false);
    from = across[TAPS_BEFORE], stride = WIDEST;
  }
  filter_axis(to, to_stride, from, stride, y != 0 ? stride : 1, ff_vp9_subpel_filters[kind][y ?: x], width, height,
              blends);
}

#define BLOCK uint8_t *to, ptrdiff_t to_stride, const uint8_t *from, ptrdiff_t stride, int height, int x, int y
static __attribute__((noinline)) void put_block(BLOCK, int width, int kind) {
  predict(to, to_stride, from, stride, height, x, y, width, kind, false);
}
static __attribute__((noinline)) void blend_block(BLOCK, int width, int kind) {
  predict(to, to_stride, from, stride, height, x, y, width, kind, true);
}

#define DEFINE(size, kind)                                                        \
  static void put_##size##_##kind(BLOCK) {                                        \
    put_block(to, to_stride, from, stride, height, x, y, WIDEST >> size, kind);   \
  }                                                                               \
  static void blend_##size##_##kind(BLOCK) {                                      \
    blend_block(to, to_stride, from, stride, height, x, y, WIDEST >> size, kind); \
  }
#define NAME(size, kind) put_##size##_##kind, blend_##size##_##kind,
#define KINDS(apply, size) apply(size, 0) apply(size, 1) apply(size, 2)
#define SIZES(apply) KINDS(apply, 0) KINDS(apply, 1) KINDS(apply, 2) KINDS(apply, 3)
SIZES(DEFINE)

INLINE void use_vp9_motion(VP9DSPContext *context, int depth) {
  static const vp9_mc_func PREDICTORS[] = {SIZES(NAME)};
  ROLLED (int i = 0; depth == 8 && i < WIDTHS * EIGHT_TAP_FILTERS * 2; i++) {
    vp9_mc_func(*by_axes)[2] = context->mc[i / 2 / EIGHT_TAP_FILTERS][i / 2 % EIGHT_TAP_FILTERS][i % 2];
    by_axes[0][1] = by_axes[1][0] = by_axes[1][1] = PREDICTORS[i];
  }
}
