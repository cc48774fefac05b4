// H.264's deblocking of 8-bit edges whose strength is below 4 (section 8.7.2.3 of the standard, whose names p and q are
// kept). An edge is first copied into one small structure, so that the native compiler can see that nothing overlaps.
#include "loops.h"

typedef struct {
  int p1, p0, q0, q1;
} filtered;

// Each test gives a mask of all ones or all zeros.
INLINE int is_below(int value, int limit) { return (value - limit) >> 31; }

INLINE int is_block_edge(int p1, int p0, int q0, int q1, int alpha, int beta) {
  return is_below(distance(p0, q0), alpha) & is_below(most(distance(p1, p0), distance(q1, q0)), beta);
}

INLINE int step_across(int p1, int p0, int q0, int q1, int limit) {
  return clamp(((q0 - p0) * 4 + p1 - q1 + 4) >> 3, -limit, limit);
}

// A negative `tc0` leaves the pixels as they are.
INLINE filtered filter_luma(int p2, int p1, int p0, int q0, int q1, int q2, int alpha, int beta, int tc0) {
  int applies = is_block_edge(p1, p0, q0, q1, alpha, beta) & ~(tc0 >> 31), middle = (p0 + q0 + 1) >> 1;
  int p_is_smooth = is_below(distance(p2, p0), beta), q_is_smooth = is_below(distance(q2, q0), beta);
  int step = applies & step_across(p1, p0, q0, q1, tc0 - p_is_smooth - q_is_smooth);
  return (filtered){p1 + (applies & p_is_smooth & clamp(((p2 + middle) >> 1) - p1, -tc0, tc0)), clamp(p0 + step, 0, 255),
                    clamp(q0 - step, 0, 255), q1 + (applies & q_is_smooth & clamp(((q2 + middle) >> 1) - q1, -tc0, tc0))};
}

INLINE filtered filter_chroma(int p1, int p0, int q0, int q1, int alpha, int beta, int tc) {
  int step = is_block_edge(p1, p0, q0, q1, alpha, beta) & step_across(p1, p0, q0, q1, most(tc, 0));
  return (filtered){p1, clamp(p0 + step, 0, 255), clamp(q0 - step, 0, 255), q1};
}

// Each of an edge's four limits applies to a quarter of its pixels.
INLINE void spread_limits(int8_t *to, const int8_t *tc0, int length) {
  uint64_t a = (uint8_t)tc0[0], b = (uint8_t)tc0[1], c = (uint8_t)tc0[2], d = (uint8_t)tc0[3];
  store8(to, length == 16 ? (a | b << 32) * 0x01010101 : (a | b << 16 | c << 32 | d << 48) * 0x0101);
  if (length == 16) store8(to + 8, (c | d << 32) * 0x01010101);
}

static void luma_between_rows(uint8_t *pixels, ptrdiff_t stride, int alpha, int beta, int8_t *tc0) {
  struct {
    uint8_t rows[6][16];
    int8_t tc0[16];
  } edge;
  spread_limits(edge.tc0, tc0, 16);
  for (int row = 0; row < 6; row++) copy16(edge.rows[row], pixels + (row - 3) * stride);
  VECTOR_LOOP(int i = 0; i < 16; i++) {
    filtered result = filter_luma(edge.rows[0][i], edge.rows[1][i], edge.rows[2][i], edge.rows[3][i], edge.rows[4][i],
                                  edge.rows[5][i], alpha, beta, edge.tc0[i]);
    edge.rows[1][i] = result.p1;
    edge.rows[2][i] = result.p0;
    edge.rows[3][i] = result.q0;
    edge.rows[4][i] = result.q1;
  }
  for (int row = 1; row < 5; row++) copy16(pixels + (row - 3) * stride, edge.rows[row]);
}

static void chroma_between_rows(uint8_t *pixels, ptrdiff_t stride, int alpha, int beta, int8_t *tc0) {
  struct {
    uint8_t rows[4][8];
    int8_t tc[8];
  } edge;
  spread_limits(edge.tc, tc0, 8);
  for (int row = 0; row < 4; row++) store8(edge.rows[row], load8(pixels + (row - 2) * stride));
  VECTOR_LOOP(int i = 0; i < 8; i++) {
    filtered result =
        filter_chroma(edge.rows[0][i], edge.rows[1][i], edge.rows[2][i], edge.rows[3][i], alpha, beta, edge.tc[i]);
    edge.rows[1][i] = result.p0;
    edge.rows[2][i] = result.q0;
  }
  for (int row = 1; row < 3; row++) store8(pixels + (row - 2) * stride, load8(edge.rows[row]));
}

// Across columns, the four pixels of a row that may change are one word, so that nothing needs to be transposed.
INLINE int byte_of(uint32_t word, int index) { return word >> 8 * index & 255; }
INLINE uint32_t word_of(filtered pixels) { return pixels.p1 | pixels.p0 << 8 | pixels.q0 << 16 | (uint32_t)pixels.q1 << 24; }

INLINE void between_columns(uint8_t *pixels, ptrdiff_t stride, int alpha, int beta, int8_t *tc0, int is_luma) {
  struct {
    uint32_t inner[16], outer[16];
  } edge;
  int length = is_luma ? 16 : 8;
#pragma clang loop unroll(full)
  for (int i = 0; i < length; i++) {
    uint64_t row = load8(pixels + i * stride - (is_luma ? 3 : 2));
    edge.inner[i] = is_luma ? row >> 8 : row;
    edge.outer[i] = (is_luma ? (row & 0xFF) | (row >> 32 & 0xFF00) : 0) | (uint32_t)tc0[i * 4 / length] << 24;
  }
  VECTOR_LOOP(int i = 0; i < length; i++) {
    uint32_t inner = edge.inner[i], outer = edge.outer[i];
    int p1 = byte_of(inner, 0), p0 = byte_of(inner, 1), q0 = byte_of(inner, 2), q1 = byte_of(inner, 3), tc = (int)outer >> 24;
    edge.inner[i] = word_of(is_luma ? filter_luma(byte_of(outer, 0), p1, p0, q0, q1, byte_of(outer, 1), alpha, beta, tc)
                                    : filter_chroma(p1, p0, q0, q1, alpha, beta, tc));
  }
  VECTOR_LOOP(int i = 0; i < length; i++) memcpy(pixels + i * stride - 2, &edge.inner[i], sizeof(uint32_t));
}

static void luma_between_columns(uint8_t *pixels, ptrdiff_t stride, int alpha, int beta, int8_t *tc0) {
  between_columns(pixels, stride, alpha, beta, tc0, 1);
}

static void chroma_between_columns(uint8_t *pixels, ptrdiff_t stride, int alpha, int beta, int8_t *tc0) {
  between_columns(pixels, stride, alpha, beta, tc0, 0);
}

INLINE void use_vector_loops(H264DSPContext *context, int depth, int chroma_format) {
  if (depth != 8) return;
  context->h264_v_loop_filter_luma = luma_between_rows;
  context->h264_h_loop_filter_luma = luma_between_columns;
  context->h264_v_loop_filter_chroma = chroma_between_rows;
  if (chroma_format <= 1) context->h264_h_loop_filter_chroma = chroma_between_columns;
}
