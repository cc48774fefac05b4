// Smooths the edges that decoding has marked (section 8.7.2), eight pixels at a time.

#include "../codecs/vector/hevc_deblocking.h"
#include "coding/pairs.h"
#include "hevc/syntax.h"
#include "hevc_clip/state.h"

static hevc_clip_state *const clip = &hevc_clip;

INLINE int beta_for(int qp) {
  qp = least(qp + clip->headers.beta_offset, HEVC_MAX_QP);
  return qp < 16 ? 0 : most(qp - 10, 2 * qp - 38);
}

INLINE int limit_for(int qp, bool is_intra) {
  static const uint8_t LIMITS[64] = {[18] = 1, 1, 1, 1, 1, 1, 1, 1, 1, 2,  2,  2,  2,  3,  3,  3,  3,  4,
                                     4,        4, 5, 5, 6, 6, 7, 8, 9, 10, 11, 13, 14, 16, 18, 20, 22, 24};
  return LIMITS[clamp(qp + 2 * is_intra + clip->headers.limit_offset, 0, HEVC_MAX_QP + 2)];
}

// Four pairs of Cb and Cr.
INLINE void deblock_pairs(uint8_t *at, int qp, bool is_vertical, int depth) {
  int limits[2], first = is_vertical ? -4 * pixel_bytes(depth) : -2 * FRAME_STRIDE;
  UNROLLED (int i = 0; i < 2; i++) limits[i] = limit_for(chroma_qp(qp + clip->headers.filter_qp_offsets[i]), true);
  lanes lines[EDGE_LINES];
  UNROLLED (int i = 0; i < 4; i++) lines[P1 + i] = load_pixels(at + first + i * FRAME_STRIDE, depth);
  if (is_vertical) transpose_pairs(lines + P1);
  soften_step(lines, (lanes)wasm_i32x4_splat(limits[0] | limits[1] << 16) << (depth - 8), all(-1), all(-1));
  if (is_vertical) transpose_pairs(lines + P1);
  UNROLLED (int i = !is_vertical; i < 3 + is_vertical; i++)
    store_pixels(at + first + i * FRAME_STRIDE, lines[P1 + i], depth);
}

// The edge begins at (x, y), and is as long as a coding tree block.
INLINE void deblock_edge(uint32_t marks, int x, int y, bool is_vertical, int depth) {
  for (uint32_t left = (marks | marks >> 1) & 0x5555; left != 0; left &= left - 1) {
    int bit = __builtin_ctz(left), own_x = x + !is_vertical * 4 * bit, own_y = y + is_vertical * 4 * bit;
    const int8_t *qps = clip->qps + (own_y >> 3) * QP_STRIDE + (own_x >> 3);
    bool is_intra = marks >> (INTRA_EDGE_SHIFT + bit) & 1;
    int qp = (qps[0] + qps[is_vertical ? -1 : -QP_STRIDE] + 1) >> 1, limit = limit_for(qp, is_intra);
    int32_t limits[2] = {limit & -(marks >> bit & 1), limit & -(marks >> bit >> 1 & 1)};
    int across = own_x * pixel_bytes(depth);
    if (limit > 0)
      deblock_luma(clip->frame->luma + own_y * FRAME_STRIDE + across, FRAME_STRIDE, beta_for(qp), limits, is_vertical,
                   depth);
    if (is_intra && (is_vertical ? x : y) % 16 == 0)
      deblock_pairs(clip->frame->chroma + (own_y >> 1) * FRAME_STRIDE + across, qp, is_vertical, depth);
  }
}

#define EDGES(depth)                                                                                    \
  APART void vertical_##depth(uint32_t marks, int x, int y) { deblock_edge(marks, x, y, true, depth); } \
  APART void horizontal_##depth(uint32_t marks, int x, int y) { deblock_edge(marks, x, y, false, depth); }
EDGES(8)
EDGES(10)

void hevc_deblock_row(int row) {
  int log = clip->headers.tree_log, top = row << log, width = clip->headers.width,
      bottom = least(top + (1 << log), clip->headers.height);
  const uint32_t *vertical = clip->vertical_edges + row * clip->vertical_stride, *horizontal = clip->horizontal_edges;
  // The horizontal edges of a block follow while its pixels are at hand, once the vertical edge at its right is done.
  ROLLED (int left = 0; left < width; left += 1 << log, horizontal += clip->horizontal_stride) {
    ROLLED (int x = left + 8; x <= least(left + (1 << log), width - 8); x += 8) {
      uint32_t marks = vertical[x >> 3];
      if (marks != 0) sample_shift() ? vertical_10(marks, x, top) : vertical_8(marks, x, top);
    }
    ROLLED (int y = most(top, 8); y < bottom; y += 8) {
      uint32_t marks = horizontal[y >> 3];
      if (marks != 0) sample_shift() ? horizontal_10(marks, left, y) : horizontal_8(marks, left, y);
    }
  }
}
