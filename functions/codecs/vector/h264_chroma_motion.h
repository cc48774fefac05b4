// H.264's bilinear prediction of 8-bit chroma, for blocks that are 8 wide. Those rows are too short for a vector loop,
// but no sum needs more than 16 bits, so a 64-bit word holds the even or the odd pixels of a whole row.
#include "loops.h"

static const uint64_t LOW_BYTES = 0x00FF00FF00FF00FF, ROUNDING = 0x0020002000200020;

typedef struct {
  uint64_t even, odd;
} row_sums;

INLINE row_sums blend_across(const uint8_t *from, uint64_t x) {
  uint64_t left = load8(from), right = load8(from + 1);
  return (row_sums){(8 - x) * (left & LOW_BYTES) + x * (right & LOW_BYTES),
                    (8 - x) * (right & LOW_BYTES) + x * (right >> 8 & LOW_BYTES)};
}

INLINE void predict_chroma(uint8_t *to, const uint8_t *from, ptrdiff_t stride, int height, uint64_t x, uint64_t y, int blend) {
  // At a whole row, the one below the block has no weight, and may lie outside the frame.
  row_sums above = blend_across(from, x);
  const uint8_t *next = y == 0 ? from : from + stride;
  uint64_t weight = y == 0 ? 8 : y;
  VECTOR_LOOP(int row = 0; row < height; row++, to += stride, next += stride) {
    row_sums below = blend_across(next, x);
    uint64_t even = ((8 - weight) * above.even + weight * below.even + ROUNDING) >> 6 & LOW_BYTES;
    uint64_t odd = ((8 - weight) * above.odd + weight * below.odd + ROUNDING) >> 6 & LOW_BYTES;
    store8(to, blend ? average8(load8(to), even | odd << 8) : even | odd << 8);
    above = below;
  }
}

static void put_chroma(uint8_t *to, const uint8_t *from, ptrdiff_t stride, int height, int x, int y) {
  predict_chroma(to, from, stride, height, x, y, 0);
}

static void avg_chroma(uint8_t *to, const uint8_t *from, ptrdiff_t stride, int height, int x, int y) {
  predict_chroma(to, from, stride, height, x, y, 1);
}

INLINE void use_vector_loops(H264ChromaContext *context, int depth) {
  if (depth != 8) return;
  context->put_h264_chroma_pixels_tab[0] = (void *)put_chroma;
  context->avg_h264_chroma_pixels_tab[0] = (void *)avg_chroma;
}
