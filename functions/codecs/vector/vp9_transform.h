// VP9's inverse cosine transform of 8 x 8 pixels of 8 bits. FFmpeg keeps the coefficients transposed, and expects them
// to be zeroed.
#include "lanes.h"

// (a * a_weight + b * b_weight) / 16,384, rounded.
INLINE lanes weigh(lanes a, int16_t a_weight, lanes b, int16_t b_weight) {
  v128_t weights = zip_low16((v128_t)all(a_weight), (v128_t)all(b_weight));
  v128_t low = wasm_i32x4_dot_i16x8(zip_low16((v128_t)a, (v128_t)b), weights),
         high = wasm_i32x4_dot_i16x8(zip_high16((v128_t)a, (v128_t)b), weights);
  return (lanes)wasm_i16x8_narrow_i32x4((low + (1 << 13)) >> 14, (high + (1 << 13)) >> 14);
}

INLINE void transform_8(lanes v[8]) {
  // The cosines of so many sixteenths of a half turn.
  enum { C1 = 16069, C2 = 15137, C3 = 13623, C4 = 11585, C5 = 9102, C6 = 6270, C7 = 3196 };
  lanes sum = weigh(v[0], C4, v[4], C4), difference = weigh(v[0], C4, v[4], -C4);
  lanes minor = weigh(v[2], C6, v[6], -C2), major = weigh(v[2], C2, v[6], C6);
  lanes a = weigh(v[1], C7, v[7], -C1), b = weigh(v[5], C3, v[3], -C5), c = weigh(v[5], C5, v[3], C3),
        d = weigh(v[1], C1, v[7], C7);
  lanes even[4] = {sum + major, difference + minor, difference - minor, sum - major};
  lanes odd[4] = {d + c, weigh(d - c, C4, a - b, C4), weigh(d - c, C4, a - b, -C4), a + b};
  UNROLLED (int i = 0; i < 4; i++) v[i] = even[i] + odd[i], v[7 - i] = even[i] - odd[i];
}

static void add_8x8(uint8_t *to, ptrdiff_t stride, int16_t *block, int unused) {
  add_transform_8x8(to, stride, block, transform_8, 5);
}

INLINE void use_vp9_transform(VP9DSPContext *context, int depth) {
  if (depth == 8) context->itxfm_add[TX_8X8][DCT_DCT] = add_8x8;
}
