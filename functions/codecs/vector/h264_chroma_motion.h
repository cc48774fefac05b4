// H.264's bilinear prediction of 8-bit chroma, for blocks that are 4 or 8 wide (section 8.4.2.2.2 of the standard).
#include "loops.h"

INLINE v128_t load_row(const uint8_t *from, int width) {
  return width == 8 ? wasm_v128_load64_zero(from) : wasm_v128_load32_zero(from);
}
INLINE v128_t with_next(const uint8_t *from, int width) {
  return zip_low8(load_row(from, width), load_row(from + 1, width));
}

INLINE void predict_chroma(uint8_t *to, ptrdiff_t to_stride, const uint8_t *from, ptrdiff_t stride, int width, int height,
                           int x, int y, bool blends) {
  // At a whole row, the one below the block has no weight, and may lie outside the frame.
  const uint8_t *next = y == 0 ? from : from + stride;
  int lower_weight = y == 0 ? 8 : y, across = (8 - x) | x << 8;
  v128_t upper = wasm_i16x8_splat((8 - lower_weight) * across), lower = wasm_i16x8_splat(lower_weight * across),
         above = with_next(from, width);
  ROLLED (int row = 0; row < height; row++, to += to_stride, next += stride) {
    v128_t below = with_next(next, width),
           sums = rounded_shift(wasm_i16x8_add(weigh_pairs(above, upper), weigh_pairs(below, lower)), 6);
    v128_t pixels = wasm_u8x16_narrow_i16x8(sums, sums);
    store_first(to, blends ? wasm_u8x16_avgr(pixels, load_row(to, width)) : pixels, width);
    above = below;
  }
}

// OpenH264's encoder shares what is above. The rest is for FFmpeg's build, which defines this name.
#ifdef HAVE_AV_CONFIG_H
#define PREDICTOR(name, width, blends)                                                             \
  static void name(uint8_t *to, const uint8_t *from, ptrdiff_t stride, int height, int x, int y) { \
    predict_chroma(to, stride, from, stride, width, height, x, y, blends);                         \
  }
PREDICTOR(put_chroma8, 8, false)
PREDICTOR(put_chroma4, 4, false)
PREDICTOR(avg_chroma8, 8, true)
PREDICTOR(avg_chroma4, 4, true)

INLINE void use_h264_chroma_motion(H264ChromaContext *context, int depth) {
  if (depth != 8) return;
  context->put_h264_chroma_pixels_tab[0] = (void *)put_chroma8;
  context->put_h264_chroma_pixels_tab[1] = (void *)put_chroma4;
  context->avg_h264_chroma_pixels_tab[0] = (void *)avg_chroma8;
  context->avg_h264_chroma_pixels_tab[1] = (void *)avg_chroma4;
}
#endif
