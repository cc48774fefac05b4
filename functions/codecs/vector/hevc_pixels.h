// HEVC's large inverse transforms, and its edge offsets (sections 8.6.4.2 and 8.7.3 of the standard), for 8 and 10 bits.
#include "loops.h"

enum { LARGEST = 32, TERMS = 8 };

// Multiplies `count` coefficients, which are `step` apart, by the transform's matrix. That is more arithmetic than
// FFmpeg's butterflies, but it is all vectors, and most of the later coefficients are zero and are left out.
INLINE void transform_line(int16_t *to, const int16_t *from, int step, int count, int size, int shift) {
  int32_t sums[LARGEST];
  const int8_t *basis = transform[0];
  int first = 0, next_basis = LARGEST * LARGEST / size;
#define TERM(k) c##k * basis[k * next_basis + x]
#define SUM (TERM(0) + TERM(1) + TERM(2) + TERM(3) + TERM(4) + TERM(5) + TERM(6) + TERM(7))
  for (;; first += TERMS, from += TERMS * step, basis += TERMS * next_basis) {
    int c0 = from[0], c1 = from[step], c2 = from[2 * step], c3 = from[3 * step];
    int c4 = from[4 * step], c5 = from[5 * step], c6 = from[6 * step], c7 = from[7 * step];
    if (first == 0) {
      VECTOR_LOOP(int x = 0; x < size; x++) sums[x] = (1 << shift >> 1) + SUM;
    } else {
      VECTOR_LOOP(int x = 0; x < size; x++) sums[x] += SUM;
    }
    if (first + TERMS >= count) break;
  }
#undef SUM
#undef TERM
  VECTOR_LOOP(int x = 0; x < size; x++) to[x] = clamp(sums[x] >> shift, INT16_MIN, INT16_MAX);
}

INLINE void inverse_transform(int16_t *coefficients, int size, int depth) {
  int rows = 0, columns = 0;
  for (int left = 0; left < size; left += TERMS) {
    for (int top = 0; top < size; top += TERMS) {
      const int16_t *block = coefficients + top * size + left;
      uint64_t any = 0;
#pragma clang loop unroll(full)
      for (int y = 0; y < TERMS; y++) any |= load8(block + y * size) | load8(block + y * size + 4);
      if (any != 0) rows = most(rows, top + TERMS), columns = left + TERMS;
    }
  }
  if (columns == 0) return;
  int16_t transposed[LARGEST * LARGEST];
  VECTOR_LOOP(int x = 0; x < columns; x++) transform_line(transposed + x * size, coefficients + x, size, rows, size, 7);
  VECTOR_LOOP(int y = 0; y < size; y++) transform_line(coefficients + y * size, transposed + y, size, columns, size, 20 - depth);
}

// A pixel gets one of five offsets, by whether it lies above or below each of two neighbours.
#define OFFSET_EDGES(pixel, depth)                                                                                   \
  static void offset_edges_##depth(pixel *to, const pixel *from, ptrdiff_t to_bytes, const int16_t *offsets,         \
                                   int direction, int width, int height) {                                           \
    enum { FROM_STRIDE = (2 * MAX_PB_SIZE + AV_INPUT_BUFFER_PADDING_SIZE) / sizeof(pixel) };                         \
    int away = direction == 0 ? 1 : direction == 1 ? FROM_STRIDE : direction == 2 ? FROM_STRIDE + 1 : FROM_STRIDE - 1; \
    int flat = offsets[0], pit = offsets[1], concave = offsets[2], convex = offsets[3], peak = offsets[4];           \
    for (int y = 0; y < height; y++, from += FROM_STRIDE, to = (pixel *)((uint8_t *)to + to_bytes)) {                \
      VECTOR_LOOP(int x = 0; x < width; x++) {                                                                       \
        int shape = clamp(from[x] - from[x - away], -1, 1) + clamp(from[x] - from[x + away], -1, 1);                 \
        int below = shape < -1 ? pit : concave, above = shape > 1 ? peak : convex;                                   \
        int offset = (below & shape >> 31) | (above & -shape >> 31) | (flat & -(shape == 0));                        \
        to[x] = clamp(from[x] + offset, 0, (1 << depth) - 1);                                                        \
      }                                                                                                              \
    }                                                                                                                \
  }

OFFSET_EDGES(uint8_t, 8)
OFFSET_EDGES(uint16_t, 10)

static void transform_16(int16_t *coefficients, int depth) { inverse_transform(coefficients, 16, depth); }
static void transform_32(int16_t *coefficients, int depth) { inverse_transform(coefficients, 32, depth); }
static void transform_16_8(int16_t *coefficients, int unused) { transform_16(coefficients, 8); }
static void transform_32_8(int16_t *coefficients, int unused) { transform_32(coefficients, 8); }
static void transform_16_10(int16_t *coefficients, int unused) { transform_16(coefficients, 10); }
static void transform_32_10(int16_t *coefficients, int unused) { transform_32(coefficients, 10); }

INLINE void use_vector_loops(HEVCDSPContext *context, int depth) {
  if (depth != 8 && depth != 10) return;
  context->idct[2] = depth == 8 ? transform_16_8 : transform_16_10;
  context->idct[3] = depth == 8 ? transform_32_8 : transform_32_10;
  for (int i = 0; i < FF_ARRAY_ELEMS(context->sao_edge_filter); i++) {
    context->sao_edge_filter[i] = depth == 8 ? (void *)offset_edges_8 : (void *)offset_edges_10;
  }
}
