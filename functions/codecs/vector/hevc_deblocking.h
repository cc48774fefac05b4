// HEVC's deblocking (section 8.7.2.5 of the standard), for 8 and 10 bits. An edge comes as two parts of four pixels.
// FFmpeg has other functions for clips in which a block may be exempt.
#include "lanes.h"

// Each part is judged by its first and last pixel.
INLINE lanes sum_of_ends(lanes v) {
  return __builtin_shufflevector(v, v, 0, 0, 0, 0, 4, 4, 4, 4) + __builtin_shufflevector(v, v, 3, 3, 3, 3, 7, 7, 7, 7);
}

// `p` points at the line next to the edge, and `away` leads from the edge.
INLINE void filter_side_strongly(lanes *to, const lanes *p, int away, lanes limit) {
  lanes p0 = p[0], p1 = p[away], p2 = p[2 * away], inner = p1 + p0 + p[-away];
  to[0] += within(((p2 + 2 * inner + p[-2 * away] + 4) >> 3) - p0, limit);
  to[away] += within(((p2 + inner + 2) >> 2) - p1, limit);
  to[2 * away] += within(((2 * p[3 * away] + 3 * p2 + inner + 4) >> 3) - p2, limit);
}

INLINE void filter_side_weakly(lanes *to, const lanes *p, int away, lanes step, lanes second_limit) {
  to[0] += step;
  to[away] += within((((p[2 * away] + p[0] + 1) >> 1) - p[away] + step) >> 1, second_limit);
}

INLINE void deblock_luma(uint8_t *at, ptrdiff_t stride, int beta, const int32_t *limits, bool is_vertical, int depth) {
  lanes old[EDGE_LINES], lines[EDGE_LINES], limit = halves(limits[0], limits[1]) << (depth - 8);
  load_edge(old, at, stride, is_vertical, 4, depth);
  beta <<= depth - 8;
  lanes p_bend = magnitude(old[P2] - 2 * old[P1] + old[P0]), q_bend = magnitude(old[Q2] - 2 * old[Q1] + old[Q0]);
  lanes p_bends = sum_of_ends(p_bend), q_bends = sum_of_ends(q_bend), applies = p_bends + q_bends < all(beta);
  if (!any(applies)) return;
  memcpy(lines, old, sizeof old);

  lanes is_flat = (magnitude(old[P3] - old[P0]) + magnitude(old[Q3] - old[Q0]) < all(beta >> 3)) &
                  (magnitude(old[P0] - old[Q0]) < (5 * limit + 1) >> 1) & (2 * (p_bend + q_bend) < all(beta >> 2));
  lanes is_strong = applies & (sum_of_ends(is_flat) == -2);
  filter_side_strongly(lines + P0, old + P0, -1, 2 * limit & is_strong);
  filter_side_strongly(lines + Q0, old + Q0, 1, 2 * limit & is_strong);

  lanes step = (9 * (old[Q0] - old[P0]) - 3 * (old[Q1] - old[P1]) + 8) >> 4, smooth = all((beta + (beta >> 1)) >> 3);
  limit &= applies & ~is_strong & (magnitude(step) < 10 * limit);
  step = within(step, limit);
  filter_side_weakly(lines + P0, old + P0, -1, step, limit >> 1 & (p_bends < smooth));
  filter_side_weakly(lines + Q0, old + Q0, 1, -step, limit >> 1 & (q_bends < smooth));
  store_edge(lines, at, stride, is_vertical, 3, depth);
}

INLINE void deblock_chroma(uint8_t *at, ptrdiff_t stride, const int32_t *limits, bool is_vertical, int depth) {
  lanes lines[EDGE_LINES];
  load_edge(lines, at, stride, is_vertical, 2, depth);
  soften_step(lines, halves(limits[0], limits[1]) << (depth - 8), all(-1), all(-1));
  store_edge(lines, at, stride, is_vertical, 1, depth);
}

// Our decoder of clips shares what is above. The rest is for FFmpeg's build, which defines this name.
#ifdef HAVE_AV_CONFIG_H
#define DEBLOCKERS(name, is_vertical, depth)                                                                        \
  static void luma_##name(uint8_t *at, ptrdiff_t stride, int beta, const int32_t *limits, void *no_p, void *no_q) { \
    deblock_luma(at, stride, beta, limits, is_vertical, depth);                                                     \
  }                                                                                                                 \
  static void chroma_##name(uint8_t *at, ptrdiff_t stride, const int32_t *limits, void *no_p, void *no_q) {         \
    deblock_chroma(at, stride, limits, is_vertical, depth);                                                         \
  }
DEBLOCKERS(between_rows_8, false, 8)
DEBLOCKERS(between_rows_10, false, 10)
DEBLOCKERS(between_columns_8, true, 8)
DEBLOCKERS(between_columns_10, true, 10)

INLINE void use_hevc_deblocking(HEVCDSPContext *context, int depth) {
  if (depth != 8 && depth != 10) return;
  context->hevc_h_loop_filter_luma = (void *)(depth == 8 ? luma_between_rows_8 : luma_between_rows_10);
  context->hevc_v_loop_filter_luma = (void *)(depth == 8 ? luma_between_columns_8 : luma_between_columns_10);
  context->hevc_h_loop_filter_chroma = (void *)(depth == 8 ? chroma_between_rows_8 : chroma_between_rows_10);
  context->hevc_v_loop_filter_chroma = (void *)(depth == 8 ? chroma_between_columns_8 : chroma_between_columns_10);
}
#endif
