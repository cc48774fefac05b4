// AV1's loop filter for 8 bits (section 7.14.6 of the standard), which is VP9's with other lengths.
#include "vp9_deblocking.h"

// Each half of the edge has its own level. One of 0 leaves that half as it is.
INLINE void deblock_halves(uint8_t *at, ptrdiff_t stride, const Av1FilterLUT *limits, int first, int second, int reach, bool is_vertical) {
  lanes old[2 * EDGE_LINES], new[2 * EDGE_LINES], *q = old + EDGE_LINES, *to = new + EDGE_LINES;
  int near = least(reach, 4);
  load_edge(q - Q0, at, stride, is_vertical, 4, 8);
  lanes levels = halves(first, second), inner_limit = halves(limits->i[first], limits->i[second]);
  lanes applies = (levels > 0) & (2 * magnitude(q[0] - q[-1]) + (magnitude(q[1] - q[-2]) >> 1) <= halves(limits->e[first], limits->e[second]));
  UNROLLED (int i = 0; i < near - 1; i++) applies &= larger_step(q, i, i + 1) <= inner_limit;
  UNROLLED (int i = -4; i < 4; i++) to[i] = q[i];
  filter_narrowly(to, q, applies, levels >> 4);
  lanes is_flat = applies & are_flat(q, 1, near);
  if (reach > 2) blur(to, q, near, is_flat);
  if (reach == near || !any(is_flat)) return store_edge(to - Q0, at, stride, is_vertical, most(2, near - 1), 8);
  blur_widely(to, q, at, stride, reach, is_flat, is_vertical);
}

#define EDGE uint8_t *at, ptrdiff_t stride, const Av1FilterLUT *limits, int first, int second
#define OF_REACH(reach)                                                                                        \
  static void between_rows_##reach(EDGE) { deblock_halves(at, stride, limits, first, second, reach, false); } \
  static void between_columns_##reach(EDGE) { deblock_halves(at, stride, limits, first, second, reach, true); }
OF_REACH(2)
OF_REACH(3)
OF_REACH(4)
OF_REACH(7)

// There is a mask for each length of filter, with a bit for every four pixels of the edge.
INLINE void deblock_edge(uint8_t *at, ptrdiff_t stride, const uint32_t *masks, const uint8_t (*levels)[4], ptrdiff_t levels_stride,
                         const Av1FilterLUT *limits, bool is_luma, bool is_vertical) {
  static void (*const FILTERS[2][2][3])(EDGE) = {
      {{between_rows_2, between_rows_3}, {between_columns_2, between_columns_3}},
      {{between_rows_2, between_rows_4, between_rows_7}, {between_columns_2, between_columns_4, between_columns_7}}};
  ptrdiff_t along = is_vertical ? levels_stride : 1, across = is_vertical ? 1 : levels_stride;
  uint32_t longer = 0;
  UNROLLED (int length = 1 + is_luma; length >= 0; longer |= masks[length--]) {
    for (uint32_t left = masks[length] & ~longer; left != 0;) {
      int place = __builtin_ctz(left) & ~1, pair[2];
      UNROLLED (int i = 0; i < 2; i++)
        pair[i] = left >> (place + i) & 1 ? *levels[(place + i) * along] ?: *levels[(place + i) * along - across] : 0;
      FILTERS[is_luma][is_vertical][length](at + 4 * place * (is_vertical ? stride : 1), stride, limits, pair[0], pair[1]);
      left &= ~(3u << place);
    }
  }
}

#define DEBLOCKER(name, is_luma, is_vertical)                                                                                  \
  static void name(uint8_t *at, ptrdiff_t stride, const uint32_t *masks, const uint8_t(*levels)[4], ptrdiff_t levels_stride, \
                   const Av1FilterLUT *limits, int count) {                                                                    \
    deblock_edge(at, stride, masks, levels, levels_stride, limits, is_luma, is_vertical);                                      \
  }
DEBLOCKER(luma_between_columns, true, true)
DEBLOCKER(luma_between_rows, true, false)
DEBLOCKER(chroma_between_columns, false, true)
DEBLOCKER(chroma_between_rows, false, false)

INLINE void use_av1_deblocking(Dav1dLoopFilterDSPContext *context) {
#if BITDEPTH == 8
  context->loop_filter_sb[0][0] = luma_between_columns;
  context->loop_filter_sb[0][1] = luma_between_rows;
  context->loop_filter_sb[1][0] = chroma_between_columns;
  context->loop_filter_sb[1][1] = chroma_between_rows;
#endif
}
