// Each size of block has functions of its own. Their sizes are then constants, and the processor learns their branches
// apart.

#include "hevc/coding_tree.h"

#include "coding/frames.h"
#include "hevc/syntax.h"
#include "hevc/transform.h"

// Positions count luma pixels from the corner of the coding tree block.
static struct {
  hevc_headers headers;
  int block_x, columns_left, rows_left;  // Of the picture, from that corner on.
  bool is_damaged;

  int qp, predicted_qp;
  bool expects_qp_delta;
  int64_t qp_sum;

  bool has_four_parts;
  int luma_modes[4], chroma_mode;

  // What was last decoded in each row and column: a mode for each 4 pixels, and a depth and a QP for each 8.
  uint8_t left_modes[16], upper_modes[16];
  uint8_t left_qps[8], upper_qps[8];
  uint8_t left_depths[8], upper_depths[HEVC_MAX_SIDE / 8];
} tree;

// The count is a constant power of two. A wider store would have to load first, and wait for the narrower ones before
// it.
INLINE void fill(uint8_t *to, uint8_t value, int count) {
  uint64_t values = value * UINT64_C(0x0101010101010101);
  UNROLLED (int i = 0; i < count; i += 8) memcpy(to + i, &values, least(count, 8));
}

INLINE void add_residual(int at, int plane, int log, int mode) {
  int qp = plane > 0 ? chroma_qp(clamp(tree.qp + tree.headers.chroma_qp_offsets[plane - 1], 0, 57)) : tree.qp;
  hevc_scan scan = log + (plane > 0) <= 3 ? scan_for(mode) : DIAGONAL_SCAN;
  uint64_t groups = log == 2 ? hevc_read_residual_4x4(plane, scan, qp) : hevc_read_residual(log, plane, scan, qp);
  if (groups == 0) tree.is_damaged = true;
  if (log == 2) hevc_add_residual_4x4(at, plane == 0);
  if (log > 2) hevc_add_residual(at, log, groups | 1);
}

// The position and size are those of the luma that the block covers.
INLINE void predict(int x, int y, int luma_log, unsigned neighbours, int mode, bool is_chroma) {
  int log = luma_log - is_chroma, at = canvas_offset(is_chroma, x >> is_chroma, y >> is_chroma);
  int left_count =
      least(__builtin_popcount(neighbours & (LEFT | BELOW_LEFT)) << luma_log, tree.rows_left - y) >> is_chroma;
  int upper_count =
      least(__builtin_popcount(neighbours & (ABOVE | ABOVE_RIGHT)) << luma_log, tree.columns_left - x) >> is_chroma;
  if (log == 5) return hevc_predict_32x32(at, mode, left_count, upper_count, tree.headers.has_strong_smoothing);
  if (log == 2) return (is_chroma ? hevc_predict_chroma_4x4 : hevc_predict_4x4)(at, mode, left_count, upper_count);
  UNROLLED (int i = 0; i <= is_chroma; i++)
    (log == 3 ? hevc_predict_8x8 : hevc_predict_16x16)(at + i * CB_TO_CR, mode, left_count, upper_count, !is_chroma);
}

APART void read_qp_delta(void) {
  tree.qp = read_qp(tree.predicted_qp, 0, &tree.is_damaged);
  tree.expects_qp_delta = false;
}

INLINE void decode_luma(int x, int y, int log, int depth, int neighbours, int mode, int coded_chroma) {
  bool is_coded = cabac_bin(in, LUMA_CODED_CONTEXTS + (depth == 0));
  if (tree.expects_qp_delta && (is_coded || coded_chroma)) read_qp_delta();
  predict(x, y, log, neighbours, mode, false);
  if (is_coded) add_residual(canvas_offset(0, x, y), 0, log, mode);
}

typedef void transform_part(int x, int y, int depth, int neighbours, int mode, int coded_chroma);
APART transform_part transform_part_3, transform_part_4, transform_part_5;

INLINE void transform_tree(int x, int y, int log, int depth, int neighbours, int mode, int coded_chroma) {
  const hevc_headers *headers = &tree.headers;
  bool splits_modes = tree.has_four_parts && depth == 0,
       splits = splits_modes || log > least(headers->max_transform_log, 5);
  if (!splits && depth < headers->max_transform_depth + tree.has_four_parts && log > headers->min_transform_log) {
    splits = cabac_bin(in, SPLIT_TRANSFORM_CONTEXTS + 5 - log);
  }
  int has_cb = coded_chroma & CB_CODED ? cabac_bin(in, CHROMA_CODED_CONTEXTS + depth) : 0;
  int has_cr = coded_chroma & CR_CODED ? cabac_bin(in, CHROMA_CODED_CONTEXTS + depth) : 0;
  coded_chroma = has_cb * CB_CODED + has_cr * CR_CODED;
  if (splits) {
    ROLLED (int i = 0, inner = neighbours_of_quarters(neighbours); i < 4; i++, inner >>= 4) {
      int inner_x = x + (i % 2 << (log - 1)), inner_y = y + (i / 2 << (log - 1));
      if (splits_modes) mode = tree.luma_modes[i];
      if (log == 3) decode_luma(inner_x, inner_y, 2, 1, inner & 15, mode, coded_chroma);
      transform_part *part = log == 4 ? transform_part_3 : log == 5 ? transform_part_4 : transform_part_5;
      if (log > 3) part(inner_x, inner_y, depth + 1, inner & 15, mode, coded_chroma);
    }
    // Chroma is never smaller than 4 x 4, so it follows four of the smallest blocks of luma.
    if (log > 3) return;
  } else {
    decode_luma(x, y, log, depth, neighbours, mode, coded_chroma);
  }
  predict(x, y, log, neighbours, tree.chroma_mode, true);
  if (has_cb) add_residual(canvas_offset(1, x >> 1, y >> 1), 1, log - 1, tree.chroma_mode);
  if (has_cr) add_residual(canvas_offset(2, x >> 1, y >> 1), 2, log - 1, tree.chroma_mode);
}

#define TRANSFORM_PART(log)                                                                              \
  APART void transform_part_##log(int x, int y, int depth, int neighbours, int mode, int coded_chroma) { \
    __builtin_assume(depth > 0);                                                                         \
    transform_tree(x, y, log, depth, neighbours, mode, coded_chroma);                                    \
  }
TRANSFORM_PART(3)
TRANSFORM_PART(4)
TRANSFORM_PART(5)

INLINE void read_luma_modes(int x, int y, int side, int parts) {
  bool is_probable[4];
  cabac coder = *in;
  cabac_refill(&coder);
  UNROLLED (int i = 0; i < parts; i++)
    is_probable[i] = cabac_held_bin(&coder, &cabac_state.contexts[PROBABLE_MODE_CONTEXT]);
  uint64_t peeked = cabac_peek_few(&coder);
  int used = 0;
  UNROLLED (int i = 0; i < parts; i++) {
    uint8_t *left = &tree.left_modes[(y + i / 2 * side) >> 2 & 15],
            *upper = &tree.upper_modes[(x + i % 2 * side) >> 2 & 15];
    int five_bins = peeked_number(peeked << used, 5), mode = luma_mode(*left, *upper, is_probable[i], five_bins);
    used += is_probable[i] ? 1 + five_bins / 16 : 5;
    tree.luma_modes[i] = mode;
    fill(left, mode, side >> 2), fill(upper, mode, side >> 2);
  }
  cabac_drop(&coder, peeked, used);
  *in = coder;
}

INLINE void coding_unit(int x, int y, int log, int neighbours) {
  tree.has_four_parts = log == tree.headers.min_coding_log && !cabac_bin(in, PARTITION_CONTEXTS);
  if (tree.has_four_parts) {
    read_luma_modes(x, y, 1 << (log - 1), 4);
  } else {
    read_luma_modes(x, y, 1 << log, 1);
  }
  tree.chroma_mode = read_chroma_mode(tree.luma_modes[0]);
  transform_tree(x, y, log, 0, neighbours, tree.luma_modes[0], CB_CODED | CR_CODED);
  tree.qp_sum += tree.qp << 2 * log;
  if (!tree.headers.has_qp_deltas) return;
  fill(tree.left_qps + (y >> 3 & 7), tree.qp, 1 << (log - 3));
  fill(tree.upper_qps + (x >> 3 & 7), tree.qp, 1 << (log - 3));
}

typedef void coding_part(int x, int y, int neighbours);
APART coding_part coding_part_3, coding_part_4, coding_part_5;

INLINE void coding_quadtree(int x, int y, int log, int neighbours) {
  const hevc_headers *headers = &tree.headers;
  int depth = headers->tree_log - log, room = least(tree.columns_left - x, tree.rows_left - y);
  if (room <= 0) return;
  uint8_t *left = &tree.left_depths[y >> 3 & 7],
          *upper = &tree.upper_depths[(tree.block_x + x) >> 3 & (HEVC_MAX_SIDE / 8 - 1)];
  bool splits = log > most(headers->min_coding_log, 3) &&
                (room < 1 << log || cabac_bin(in, SPLIT_CODING_CONTEXTS + (*left > depth) + (*upper > depth)));
  if (headers->has_qp_deltas && (log == headers->qp_group_log || (log > headers->qp_group_log && !splits))) {
    int left_qp = x > 0 ? tree.left_qps[y >> 3 & 7] : tree.qp, upper_qp = y > 0 ? tree.upper_qps[x >> 3 & 7] : tree.qp;
    tree.qp = tree.predicted_qp = (left_qp + upper_qp + 1) / 2;
    tree.expects_qp_delta = true;
  }
  if (splits) {
    ROLLED (int i = 0, inner = neighbours_of_quarters(neighbours); i < 4; i++, inner >>= 4) {
      coding_part *part = log == 4 ? coding_part_3 : log == 5 ? coding_part_4 : coding_part_5;
      part(x + (i % 2 << (log - 1)), y + (i / 2 << (log - 1)), inner & 15);
    }
  } else {
    fill(left, depth, 1 << (log - 3)), fill(upper, depth, 1 << (log - 3));
    coding_unit(x, y, log, neighbours);
  }
}

#define CODING_PART(log) \
  APART void coding_part_##log(int x, int y, int neighbours) { coding_quadtree(x, y, log, neighbours); }
CODING_PART(3)
CODING_PART(4)
CODING_PART(5)
CODING_PART(6)

void hevc_tree_start(const hevc_headers *headers) {
  hevc_tree_clear();
  // A damaged block may have left some behind.
  memset(hevc_coefficients, 0, sizeof hevc_coefficients);
  hevc_residual_start(headers);
  tree.headers = *headers;
  tree.qp = headers->slice_qp;
}

bool hevc_tree_decode(int x, int y) {
  const hevc_headers *headers = &tree.headers;
  tree.block_x = x, tree.columns_left = headers->width - x, tree.rows_left = headers->height - y;
  memset(tree.upper_modes, DC_MODE, sizeof tree.upper_modes);
  if (x == 0) {
    memset(tree.left_modes, DC_MODE, sizeof tree.left_modes);
    memset(tree.left_depths, 0, sizeof tree.left_depths);
    if (headers->has_wavefronts) tree.qp = headers->slice_qp;
  }
  int neighbours = (x > 0 ? LEFT : 0) | (y > 0 ? ABOVE | ABOVE_RIGHT : 0);
  if (headers->tree_log == 4) coding_part_4(0, 0, neighbours);
  if (headers->tree_log == 5) coding_part_5(0, 0, neighbours);
  if (headers->tree_log == 6) coding_part_6(0, 0, neighbours);
  return !tree.is_damaged;
}

int hevc_tree_mean_qp(void) { return tree.qp_sum / tree.headers.width / tree.headers.height; }

void hevc_tree_clear(void) { memset(&tree, 0, sizeof tree); }
