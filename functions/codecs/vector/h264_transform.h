// H.264's inverse transforms for 8 bits (sections 8.5.12 and 8.5.13 of the standard), in which every sum fits 16 bits.
// FFmpeg keeps the coefficients transposed, and expects them to be zeroed.
#include "lanes.h"

INLINE void transform_4(lanes v[4]) {
  lanes sum = v[0] + v[2], difference = v[0] - v[2], minor = (v[1] >> 1) - v[3], major = v[1] + (v[3] >> 1);
  v[0] = sum + major, v[1] = difference + minor, v[2] = difference - minor, v[3] = sum - major;
}

INLINE void transform_8(lanes v[8]) {
  lanes even[4] = {v[0], v[2], v[4], v[6]};
  transform_4(even);
  lanes a = v[5] - v[3] - v[7] - (v[7] >> 1), b = v[1] + v[7] - v[3] - (v[3] >> 1);
  lanes c = v[7] - v[1] + v[5] + (v[5] >> 1), d = v[3] + v[5] + v[1] + (v[1] >> 1);
  lanes odd[4] = {d - (a >> 2), (b >> 2) - c, b + (c >> 2), a + (d >> 2)};
  UNROLLED (int i = 0; i < 4; i++) v[i] = even[i] + odd[i], v[7 - i] = even[i] - odd[i];
}

// OpenH264's encoder and our decoder share what is above. The rest is for FFmpeg's build, which defines this name.
#ifdef HAVE_AV_CONFIG_H
#include "libavcodec/h264dec.h"

static __attribute__((noinline)) void add_4x4(uint8_t *to, int16_t *block, int stride) {
  lanes v[4];
  UNROLLED (int i = 0; i < 4; i++) v[i] = (lanes)wasm_v128_load64_zero(block + 4 * i);
  UNROLLED (int i = 0; i < 2; i++) wasm_v128_store(block + 8 * i, (v128_t)all(0));
  transform_4(v);
  v128_t upper = zip_low16((v128_t)v[0], (v128_t)v[1]), lower = zip_low16((v128_t)v[2], (v128_t)v[3]);
  v128_t first = zip_low32(upper, lower), second = zip_high32(upper, lower);
  lanes rows[4] = {(lanes)first, (lanes)zip_high64(first, first), (lanes)second, (lanes)zip_high64(second, second)};
  transform_4(rows);
  UNROLLED (int i = 0; i < 4; i++, to += stride) {
    store_as_pixels(
        to, wasm_i16x8_add(wasm_u16x8_extend_low_u8x16(wasm_v128_load32_zero(to)), rounded_shift((v128_t)rows[i], 6)),
        4);
  }
}

static __attribute__((noinline)) void add_8x8(uint8_t *to, int16_t *block, int stride) {
  add_transform_8x8(to, stride, block, transform_8, 6);
}

// `counts` leaves out a block's first coefficient where those of a macroblock are coded together.
INLINE void add_blocks(uint8_t *to, const int *offsets, int16_t *blocks, int stride, const uint8_t *counts, int first,
                       int end, int side) {
  uint64_t coded = 0;
  UNROLLED (int i = first; i < end; i += side * side / 16)
    coded |= (uint64_t)((counts[scan8[i]] | blocks[16 * i]) != 0) << i;
  for (; coded != 0; coded &= coded - 1) {
    int i = __builtin_ctzll(coded);
    (side == 4 ? add_4x4 : add_8x8)(to + offsets[i], blocks + 16 * i, stride);
  }
}

static void add_luma_4x4(uint8_t *to, const int *offsets, int16_t *blocks, int stride, const uint8_t *counts) {
  add_blocks(to, offsets, blocks, stride, counts, 0, 16, 4);
}

static void add_luma_8x8(uint8_t *to, const int *offsets, int16_t *blocks, int stride, const uint8_t *counts) {
  add_blocks(to, offsets, blocks, stride, counts, 0, 16, 8);
}

static void add_chroma(uint8_t **to, const int *offsets, int16_t *blocks, int stride, const uint8_t *counts) {
  add_blocks(to[0], offsets, blocks, stride, counts, 16, 20, 4);
  add_blocks(to[1], offsets, blocks, stride, counts, 32, 36, 4);
}

INLINE void use_h264_transform(H264DSPContext *context, int depth, int chroma_format) {
  if (depth != 8) return;
  context->h264_idct_add = context->h264_idct_dc_add = add_4x4;
  context->h264_idct8_add = context->h264_idct8_dc_add = add_8x8;
  context->h264_idct_add16 = context->h264_idct_add16intra = add_luma_4x4;
  context->h264_idct8_add4 = add_luma_8x8;
  if (chroma_format <= 1) context->h264_idct_add8 = add_chroma;
}
#endif
