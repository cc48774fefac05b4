// Reads how a coding tree block divides, and the modes and residuals of its parts (sections 7.3.8.4 to 7.3.8.10
// and 8.6.1).

#include "hevc/syntax.h"
#include "hevc/transform.h"
#include "hevc_clip/state.h"

static hevc_clip_state *const clip = &hevc_clip;

static struct {
  int predicted_qp;
  bool expects_qp_delta;

  bool is_intra, splits_at_once;
  int max_depth, luma_modes[4], chroma_mode;
} unit;

void hevc_release_coding_tree(void) { memset(&unit, 0, sizeof unit); }

INLINE int qps_below_zero(void) { return 12 * sample_shift(); }
INLINE int8_t *qp_at(int x, int y) { return clip->qps + ((clip->y + y) >> 3) * QP_STRIDE + ((clip->x + x) >> 3); }

// All four edges of an intra block, or of one with coefficients, are deblocked where they lie on the grid of 8.
INLINE void mark_edges(int x, int y, int log) {
  uint32_t run = ((1u << (1 << log >> 2)) - 1) * (unit.is_intra ? 1 + (1 << INTRA_EDGE_SHIFT) : 1);
  UNROLLED (int far = 0; far < 2; far++) {
    int edge_x = x + (far << log), edge_y = y + (far << log);
    clip->own_vertical_edges[edge_x >> 3] |= run << (y >> 2) & -(edge_x % 8 == 0);
    clip->own_horizontal_edges[edge_y >> 3] |= run << (x >> 2) & -(edge_y % 8 == 0);
  }
}

INLINE void add_residual(uint8_t *block, int plane, int log, int mode) {
  int qp = clip->qp, list = plane + (unit.is_intra ? 0 : HEVC_INTER_LISTS);
  if (plane > 0) qp = chroma_qp(clamp(qp + clip->headers.chroma_qp_offsets[(plane - 1) & 1], -qps_below_zero(), 57));
  qp += qps_below_zero();
  hevc_scan scan = unit.is_intra && log + (plane > 0) <= 3 ? scan_for(mode) : DIAGONAL_SCAN;
  if (log == 2) {
    bool skips = clip->headers.may_skip_transforms && cabac_bin(in, TRANSFORM_SKIP_CONTEXTS + (plane > 0));
    hevc_transform_kind kind = skips ? NO_TRANSFORM : list == 0 ? SINE_TRANSFORM : COSINE_TRANSFORM;
    clip->is_damaged |= hevc_read_residual_4x4(list, scan, qp) == 0;
    sample_shift() ? hevc_add_4x4_at_10(block, plane, kind) : hevc_add_4x4_at_8(block, plane, kind);
  } else {
    uint64_t groups = hevc_read_residual(log, list, scan, qp);
    clip->is_damaged |= groups == 0;
    sample_shift() ? hevc_add_at_10(block, plane, log, groups | 1) : hevc_add_at_8(block, plane, log, groups | 1);
  }
}

// The position and size are those of the luma that the block covers.
INLINE void predict(uint8_t *block, int x, int y, int log, int neighbours, int mode, bool is_chroma) {
  int left_count = least((neighbours % 4 + 1) / 2 << log, clip->rows_left - y) >> is_chroma;
  int upper_count = least((neighbours / 4 + 1) / 2 << log, clip->columns_left - x) >> is_chroma;
  (is_chroma ? hevc_predict_chroma : hevc_predict_luma)(block, log - is_chroma, mode, left_count, upper_count);
}

INLINE void decode_luma(int x, int y, int log, int depth, int neighbours, int mode, int coded_chroma) {
  bool is_coded = (!unit.is_intra && depth == 0 && !coded_chroma) || cabac_bin(in, LUMA_CODED_CONTEXTS + (depth == 0));
  if (unit.expects_qp_delta && (is_coded || coded_chroma)) {
    clip->qp = read_qp(unit.predicted_qp, qps_below_zero(), &clip->is_damaged);
    unit.expects_qp_delta = false;
  }
  if (!unit.is_intra && !is_coded) return;
  uint8_t *block = luma_at(x, y);
  mark_edges(x, y, log);
  if (unit.is_intra) predict(block, x, y, log, neighbours, mode, false);
  if (is_coded) add_residual(block, 0, log, mode);
}

static void transform_tree(int x, int y, int log, int depth, int neighbours, int mode, int coded_chroma) {
  const hevc_headers *headers = &clip->headers;
  bool splits_at_once = unit.splits_at_once && depth == 0, splits = splits_at_once || log > headers->max_transform_log;
  if (!splits && depth < unit.max_depth && log > headers->min_transform_log)
    splits = cabac_bin(in, SPLIT_TRANSFORM_CONTEXTS + 5 - log);
  int has_cb = coded_chroma & CB_CODED ? cabac_bin(in, CHROMA_CODED_CONTEXTS + depth) : 0;
  int has_cr = coded_chroma & CR_CODED ? cabac_bin(in, CHROMA_CODED_CONTEXTS + depth) : 0;
  coded_chroma = has_cb * CB_CODED + has_cr * CR_CODED;
  if (splits) {
    ROLLED (int i = 0, inner = neighbours_of_quarters(neighbours); i < 4; i++, inner >>= 4) {
      int inner_x = x + (i % 2 << (log - 1)), inner_y = y + (i / 2 << (log - 1));
      if (splits_at_once) mode = unit.luma_modes[i];
      if (log == 3) decode_luma(inner_x, inner_y, 2, 1, inner & 15, mode, coded_chroma);
      if (log > 3) transform_tree(inner_x, inner_y, log - 1, depth + 1, inner & 15, mode, coded_chroma);
    }
    // Chroma is never smaller than 4 x 4, so it follows four of the smallest blocks of luma.
    if (log > 3) return;
  } else {
    decode_luma(x, y, log, depth, neighbours, mode, coded_chroma);
  }
  uint8_t *block = chroma_at(x, y);
  if (unit.is_intra) predict(block, x, y, log, neighbours, unit.chroma_mode, true);
  ROLLED (; coded_chroma != 0; coded_chroma &= coded_chroma - 1)
    add_residual(block, coded_chroma & -coded_chroma, log - 1, unit.chroma_mode);
}

APART void read_intra_modes(int x, int y, int log, int depth) {
  unit.splits_at_once = log == clip->headers.min_coding_log && !cabac_bin(in, PARTITION_CONTEXTS);
  unit.max_depth = clip->headers.max_transform_depth + unit.splits_at_once;
  int parts = unit.splits_at_once ? 4 : 1, side = 1 << (log - unit.splits_at_once), are_probable = 0, used = 0;
  ROLLED (int i = 0; i < parts; i++) are_probable |= cabac_bin(in, PROBABLE_MODE_CONTEXT) << i;
  cabac_refill(in);
  uint64_t peeked = cabac_peek_few(in);
  ROLLED (int i = 0; i < parts; i++, are_probable >>= 1) {
    int part_x = x + i % 2 * side, part_y = y + i / 2 * side, five_bins = peeked_number(peeked << used, 5);
    int left = cell_at(part_x - 1, part_y)->mode_from_dc,
        upper = part_y > 0 ? cell_at(part_x, part_y - 1)->mode_from_dc : 0;
    int mode = unit.luma_modes[i & 3] = luma_mode(left ^ DC_MODE, upper ^ DC_MODE, are_probable & 1, five_bins);
    used += are_probable & 1 ? 1 + five_bins / 16 : 5;
    fill_cells(part_x, part_y, side, side, 0, 0, depth | (mode ^ DC_MODE) << 16);
  }
  cabac_drop(in, peeked, used);
  unit.chroma_mode = read_chroma_mode(unit.luma_modes[0]);
}

// Sets `quarters` to the share of the first part, if there are two.
INLINE hevc_division read_division(int log, int *quarters) {
  if (cabac_bin(in, PARTITION_CONTEXTS)) return WHOLE;
  hevc_division division = cabac_bin(in, PARTITION_CONTEXTS + 1) ? UPPER_AND_LOWER : LEFT_AND_RIGHT;
  if (log == clip->headers.min_coding_log) {
    return division == LEFT_AND_RIGHT && log > 3 && !cabac_bin(in, PARTITION_CONTEXTS + 2) ? QUARTERS : division;
  }
  if (clip->headers.has_uneven_parts && !cabac_bin(in, PARTITION_CONTEXTS + 3))
    *quarters = 1 + 2 * cabac_bypass_one(in);
  return division;
}

// Returns whether it has a residual.
INLINE bool read_inter_parts(int x, int y, int log, int depth, bool is_skipped) {
  int side = 1 << log, quarters = 2;
  hevc_division division = is_skipped ? WHOLE : read_division(log, &quarters);
  int width = division & LEFT_AND_RIGHT ? side * quarters / 4 : side,
      height = division & UPPER_AND_LOWER ? side * quarters / 4 : side;
  hevc_part part = {x, y, width, height, 0, x, y, log, depth, division, is_skipped};
  bool is_merged = hevc_read_inter_part(&part);
  if (is_skipped) return false;
  ROLLED (int corner = 1; corner <= (int)division; corner++) {
    bool is_right = division == QUARTERS ? corner & 1 : division == LEFT_AND_RIGHT,
         is_lower = division == QUARTERS ? corner >> 1 : !is_right;
    if (division == LEFT_AND_RIGHT && corner > 1) break;
    part.x = x + is_right * width, part.width = is_right ? side - width : width;
    part.y = y + is_lower * height, part.height = is_lower ? side - height : height;
    part.index = corner;
    hevc_read_inter_part(&part);
  }
  unit.max_depth = clip->headers.max_inter_transform_depth;
  unit.splits_at_once = unit.max_depth == 0 && division != WHOLE;
  return (division == WHOLE && is_merged) || cabac_bin(in, ANY_RESIDUAL_CONTEXT);
}

INLINE void coding_unit(int x, int y, int log, int depth, int neighbours) {
  bool may_be_inter = clip->headers.inter.list_count > 0;
  bool is_skipped =
      may_be_inter && cabac_bin(in, SKIP_CONTEXTS + cell_at(x - 1, y)->is_skipped + cell_at(x, y - 1)->is_skipped);
  unit.is_intra = !may_be_inter || (!is_skipped && cabac_bin(in, INTRA_CONTEXT));
  if (unit.is_intra) read_intra_modes(x, y, log, depth);
  if (unit.is_intra || read_inter_parts(x, y, log, depth, is_skipped)) {
    transform_tree(x, y, log, 0, neighbours, unit.luma_modes[0], CB_CODED | CR_CODED);
  }
  int8_t *qps = qp_at(x, y);
  uint64_t repeated = (uint8_t)clip->qp * UINT64_C(0x0101010101010101);
  ROLLED (int row = 0; row < 1 << (log - 3); row++) store8(qps + row * QP_STRIDE, repeated);
}

static void coding_quadtree(int x, int y, int log, int depth, int neighbours) {
  const hevc_headers *headers = &clip->headers;
  int room = least(clip->columns_left - x, clip->rows_left - y);
  if (room <= 0) return;
  int deeper = (cell_at(x - 1, y)->depth > depth) + (cell_at(x, y - 1)->depth > depth);
  bool splits = log > headers->min_coding_log && (room < 1 << log || cabac_bin(in, SPLIT_CODING_CONTEXTS + deeper));
  if (headers->has_qp_deltas && (log == headers->qp_group_log || (log > headers->qp_group_log && !splits))) {
    int left_qp = x > 0 ? *qp_at(x - 1, y) : clip->qp, upper_qp = y > 0 ? *qp_at(x, y - 1) : clip->qp;
    clip->qp = unit.predicted_qp = (left_qp + upper_qp + 1) >> 1;
    unit.expects_qp_delta = true;
  }
  if (!splits) return coding_unit(x, y, log, depth, neighbours);
  ROLLED (int i = 0, inner = neighbours_of_quarters(neighbours); i < 4; i++, inner >>= 4) {
    coding_quadtree(x + (i % 2 << (log - 1)), y + (i / 2 << (log - 1)), log - 1, depth + 1, inner & 15);
  }
}

void hevc_read_coding_tree(int neighbours) {
  unit.expects_qp_delta = false;
  coding_quadtree(0, 0, clip->headers.tree_log, 0, neighbours);
}
