// H.264's deblocking of 8-bit edges (sections 8.7.2.3 and 8.7.2.4 of the standard).
#include "lanes.h"

INLINE lanes is_near(lanes a, lanes b, int limit) { return magnitude(a - b) < all(limit); }

// `p` points at the line next to the edge, and `away` leads from the edge.
INLINE lanes second_line(const lanes *p, int away, lanes limit, lanes applies) {
  return p[away] + (applies & within(((p[2 * away] + ((p[0] + p[-away] + 1) >> 1)) >> 1) - p[away], limit));
}

INLINE void filter_luma(lanes lines[EDGE_LINES], lanes applies, int beta, lanes limit) {
  lanes p_is_smooth = is_near(lines[P2], lines[P0], beta), q_is_smooth = is_near(lines[Q2], lines[Q0], beta);
  lanes p1 = second_line(lines + P0, -1, limit, applies & p_is_smooth),
        q1 = second_line(lines + Q0, 1, limit, applies & q_is_smooth);
  soften_step(lines, limit - p_is_smooth - q_is_smooth, applies, applies);
  lines[P1] = p1, lines[Q1] = q1;
}

INLINE void filter_intra_side(lanes *to, const lanes *p, int away, lanes applies, int alpha, int beta, bool is_luma) {
  lanes p0 = p[0], p1 = p[away], q0 = p[-away], q1 = p[-2 * away], inner = p1 + p0 + q0;
  to[0] = choose(applies, (2 * p1 + p0 + q1 + 2) >> 2, p0);
  if (!is_luma) return;
  lanes p2 = p[2 * away], is_flat = applies & is_near(p0, q0, (alpha >> 2) + 2) & is_near(p2, p0, beta);
  to[0] = choose(is_flat, (p2 + 2 * inner + q1 + 4) >> 3, to[0]);
  to[away] = choose(is_flat, (p2 + inner + 2) >> 2, p1);
  to[2 * away] = choose(is_flat, (2 * p[3 * away] + 3 * p2 + inner + 4) >> 3, p2);
}

// Each of the four `limits` is for a quarter of the edge, and a negative one leaves that as it is. An intra edge has
// none.
INLINE void deblock(uint8_t *at, ptrdiff_t stride, int alpha, int beta, const int8_t *limits, bool is_intra,
                    bool is_luma, bool is_vertical) {
  ROLLED (int half = 0; half <= is_luma; half++, at += is_vertical ? 8 * stride : 8) {
    lanes lines[EDGE_LINES] = {}, before[EDGE_LINES];
    int reach = is_luma ? 3 + is_intra : 2;
    load_edge(lines, at, stride, is_vertical, reach, 8);
    lanes applies = is_near(lines[P0], lines[Q0], alpha) & is_near(lines[P1], lines[P0], beta) &
                    is_near(lines[Q1], lines[Q0], beta);
    if (is_intra) {
      memcpy(before, lines, sizeof lines);
      filter_intra_side(lines + P0, before + P0, -1, applies, alpha, beta, is_luma);
      filter_intra_side(lines + Q0, before + Q0, 1, applies, alpha, beta, is_luma);
    } else if (is_luma) {
      lanes limit = halves(limits[2 * half], limits[2 * half + 1]);
      filter_luma(lines, applies & (limit >= 0), beta, limit);
    } else {
      v128_t four = wasm_i16x8_extend_low_i8x16(wasm_v128_load32_zero(limits));
      lanes limit = (lanes)zip_low16(four, four);
      soften_step(lines, limit & (limit > 0), applies, applies);
    }
    store_edge(lines, at, stride, is_vertical, reach - 1, 8);
  }
}

// OpenH264's encoder shares what is above. The rest is for FFmpeg's build, which defines this name.
#ifdef HAVE_AV_CONFIG_H
#define DEBLOCKERS(name, is_luma, is_vertical)                                           \
  static void name(uint8_t *at, ptrdiff_t stride, int alpha, int beta, int8_t *limits) { \
    deblock(at, stride, alpha, beta, limits, false, is_luma, is_vertical);               \
  }                                                                                      \
  static void intra_##name(uint8_t *at, ptrdiff_t stride, int alpha, int beta) {         \
    deblock(at, stride, alpha, beta, NULL, true, is_luma, is_vertical);                  \
  }
DEBLOCKERS(luma_between_rows, true, false)
DEBLOCKERS(luma_between_columns, true, true)
DEBLOCKERS(chroma_between_rows, false, false)
DEBLOCKERS(chroma_between_columns, false, true)

INLINE void use_h264_deblocking(H264DSPContext *context, int depth, int chroma_format) {
  if (depth != 8) return;
  context->h264_v_loop_filter_luma = luma_between_rows;
  context->h264_h_loop_filter_luma = luma_between_columns;
  context->h264_v_loop_filter_chroma = chroma_between_rows;
  context->h264_v_loop_filter_luma_intra = intra_luma_between_rows;
  context->h264_h_loop_filter_luma_intra = intra_luma_between_columns;
  context->h264_v_loop_filter_chroma_intra = intra_chroma_between_rows;
  if (chroma_format > 1) return;
  context->h264_h_loop_filter_chroma = chroma_between_columns;
  context->h264_h_loop_filter_chroma_intra = intra_chroma_between_columns;
}
#endif
