// Walks a slice, and reads each macroblock but for its motion and its coefficients (sections 7.3.4, 7.3.5
// and 9.3.3.1.1).

#include "h264/initial_contexts.h"
#include "h264/state.h"

// Of an intra macroblock. Between these are the types of 16 x 16 pixels, which name a mode and a pattern.
enum { IN_BLOCKS = 0, RAW = 25, INTRA = 32 };
enum { DC_MODE = 2 };

static const uint32_t ALL_DC = (DC_MODE + 1) * 0x01010101;

// `later` is the first context after that of the first bin, and an intra slice has more of them.
static int read_intra_type(int first, int later, bool is_intra_slice) {
  if (!bin(first)) return IN_BLOCKS;
  if (cabac_terminates(in)) return RAW;
  int type = 1 + 12 * bin(later);
  if (bin(later + 1)) type += 4 + 4 * bin(later + 1 + is_intra_slice);
  ROLLED (int i = 0; i < 2; i++) type += bin(later + 2 + (1 + i) * is_intra_slice) << (1 - i);
  return type;
}

APART int read_b_type(int neighbours) {
  if (!bin(B_TYPE_CONTEXTS + neighbours)) return 0;
  if (!bin(B_TYPE_CONTEXTS + 3)) return 1 + bin(B_TYPE_CONTEXTS + 5);
  int bins = 0;
  ROLLED (int i = 0; i < 4; i++) bins = 2 * bins + bin(B_TYPE_CONTEXTS + 4 + (i > 0));
  if (bins == 13) return INTRA + read_intra_type(B_INTRA_CONTEXTS, B_INTRA_CONTEXTS + 1, false);
  return bins < 8 ? bins + 3 : bins == 14 ? 11 : bins == 15 ? 22 : 2 * bins + (int)bin(B_TYPE_CONTEXTS + 5) - 4;
}

INLINE int read_type(int lists, const macroblock *left, const macroblock *upper) {
  if (lists == 2) return read_b_type(left->has_own_motion + upper->has_own_motion);
  if (lists == 0)
    return INTRA + read_intra_type(I_TYPE_CONTEXTS + left->is_not_in_blocks + upper->is_not_in_blocks,
                                   I_TYPE_CONTEXTS + 3, true);
  if (bin(P_TYPE_CONTEXTS)) return INTRA + read_intra_type(P_INTRA_CONTEXTS, P_INTRA_CONTEXTS + 1, false);
  int is_halved = bin(P_TYPE_CONTEXTS + 1), last = bin(P_TYPE_CONTEXTS + 2 + is_halved);
  return is_halved ? 2 - last : 3 * last;
}

// A bit for each quarter of luma that has coefficients, and above those 1 if chroma has only DC, or 2 if it has more.
INLINE int read_pattern(const macroblock *left, const macroblock *upper) {
  cabac coder = *in;
  int lefts = left->uncoded_quarters, uppers = upper->uncoded_quarters;
  int first = cabac_bin(&coder, LUMA_PATTERN_CONTEXTS + (lefts >> 1 & 1) + (uppers >> 1 & 2));
  int second = cabac_bin(&coder, LUMA_PATTERN_CONTEXTS + 1 - first + (uppers >> 2 & 2));
  int third = cabac_bin(&coder, LUMA_PATTERN_CONTEXTS + (lefts >> 3 & 1) + 2 - 2 * first);
  int fourth = cabac_bin(&coder, LUMA_PATTERN_CONTEXTS + 3 - third - 2 * second);
  int chroma =
      cabac_bin(&coder, CHROMA_PATTERN_CONTEXTS + (left->chroma_pattern > 0) + 2 * (upper->chroma_pattern > 0));
  if (chroma)
    chroma +=
        cabac_bin(&coder, CHROMA_PATTERN_CONTEXTS + 4 + (left->chroma_pattern >> 1) + (upper->chroma_pattern & 2));
  *in = coder;
  return first | second << 1 | third << 2 | fourth << 3 | chroma << 4;
}

INLINE void read_qp(bool had_changed) {
  enum { QPS = H264_MAX_QP + 1 };
  if (!(h264.has_qp_changed = bin(QP_DELTA_CONTEXTS + had_changed))) return;
  int code = 1;
  ROLLED (; code <= QPS && bin(QP_DELTA_CONTEXTS + 2 + (code > 1));) code++;
  h264.is_damaged |= code > QPS;
  h264.qp = (unsigned)(h264.qp + (code % 2 ? (code + 1) / 2 : -code / 2) + QPS) % QPS;
}

// `modes` gets one for each 4 x 4 pixels, row by row, with the neighbours' around them in rows of 8.
APART void read_block_modes(macroblock *own, uint32_t lefts, uint32_t uppers, uint8_t modes[]) {
  cabac coder = *in;
  memcpy(modes - 8, &uppers, sizeof uppers);
  UNROLLED (int y = 0; y < 4; y++) modes[8 * y - 1] = lefts >> 8 * y;
  ROLLED (int i = 0, step = own->has_large_transform ? 4 : 1; i < 16; i += step) {
    uint8_t *at = modes + (i & 1) + (i >> 1 & 2) + 4 * (i & 2) + 2 * (i & 8);
    int lower = least(at[-1], at[-8]), mode = lower > 0 ? lower : DC_MODE + 1;
    if (!cabac_bin(&coder, PROBABLE_MODE_CONTEXT)) {
      int other = 1;
      UNROLLED (int bit = 0; bit < 3; bit++) other += cabac_bin(&coder, OTHER_MODE_CONTEXT) << bit;
      mode = other + (other >= mode);
    }
    at[0] = at[1] = at[8] = at[9] = mode;
  }
  *in = coder;
  own->right_modes = modes[3] | modes[11] << 8 | modes[19] << 16 | (uint32_t)modes[27] << 24;
  memcpy(&own->lower_modes, modes + 24, sizeof own->lower_modes);
}

APART void read_raw(macroblock *own) {
  const uint8_t *from = cabac_position(in);
  for (int y = 0; y < 16; y++, from += 16) wasm_v128_store(h264.luma + y * FRAME_STRIDE, wasm_v128_load(from));
  for (int y = 0; y < 8; y++, from += 8) {
    wasm_v128_store(h264.chroma + y * FRAME_STRIDE,
                    zip_low8(wasm_v128_load64_zero(from), wasm_v128_load64_zero(from + 64)));
  }
  h264.is_damaged |= !cabac_start(in, from + 64);
  own->coded = UINT32_MAX, own->uncoded_quarters = 0, own->chroma_pattern = 2;
}

INLINE bool read_transform_size(const macroblock *left, const macroblock *upper) {
  return h264.headers.has_8x8_transform &&
         bin(LARGE_TRANSFORM_CONTEXTS + left->has_large_transform + upper->has_large_transform);
}

INLINE void note_pattern(macroblock *own, int pattern) {
  own->uncoded_quarters = ~pattern & 15, own->chroma_pattern = pattern >> 4;
}

APART void read_intra(int type, bool had_qp_changed) {
  macroblock *own = own_macroblock();
  const macroblock *left = own - 1, *upper = upper_macroblock();
  ROLLED (int list = 0; list < h264.headers.slice.list_count; list++) fill_motion(list, 0, 0, 4, 4, 0, 0);
  own->is_intra = own->has_own_motion = true, own->is_not_in_blocks = type != IN_BLOCKS;
  if (type == RAW) return read_raw(own);
  uint8_t grid[6 * 8 + 8], *modes = grid + 9;
  if (type == IN_BLOCKS)
    own->has_large_transform = read_transform_size(left, upper),
    read_block_modes(own, left->right_modes, upper->lower_modes, modes);
  int chroma_mode = own->has_chroma_mode = bin(CHROMA_MODE_CONTEXTS + left->has_chroma_mode + upper->has_chroma_mode);
  ROLLED (; chroma_mode > 0 && chroma_mode < 3 && bin(CHROMA_MODE_CONTEXTS + 3);) chroma_mode++;
  h264_predict_chroma(chroma_mode);
  if (type != IN_BLOCKS) h264_predict_16x16((type - 1) % 4);
  int pattern = type == IN_BLOCKS ? read_pattern(left, upper) : (type > 12 ? 15 : 0) | (type - 1) / 4 % 3 << 4;
  note_pattern(own, pattern);
  if (pattern != 0 || type != IN_BLOCKS) read_qp(had_qp_changed);
  h264_read_residual(pattern, type != IN_BLOCKS, type == IN_BLOCKS ? modes : NULL);
}

// Returns the QP by which it is filtered.
INLINE int read_macroblock(macroblock *own, int lists) {
  const macroblock *left = own - 1, *upper = upper_macroblock();
  bool had_qp_changed = h264.has_qp_changed;
  h264.has_qp_changed = false;
  *own = (macroblock){.right_modes = ALL_DC, .lower_modes = ALL_DC, .uncoded_quarters = 15};
  if (lists > 0 &&
      bin((lists == 1 ? P_SKIP_CONTEXTS : B_SKIP_CONTEXTS) + left->is_not_skipped + upper->is_not_skipped)) {
    lists == 1 ? h264_skip_p() : (void)h264_read_motion(0);
    return h264.qp;
  }
  own->is_not_skipped = true;
  int type = read_type(lists, left, upper);
  if (type >= INTRA) return read_intra(type - INTRA, had_qp_changed), type == INTRA + RAW ? 0 : h264.qp;
  own->has_own_motion = type != 0;
  bool has_small_parts = h264_read_motion(type);
  int pattern = read_pattern(left, upper);
  if (pattern == 0) return h264.qp;
  note_pattern(own, pattern);
  if (pattern % 16 != 0 && !has_small_parts) own->has_large_transform = read_transform_size(left, upper);
  read_qp(had_qp_changed);
  h264_read_residual(pattern, false, NULL);
  return h264.qp;
}

// Section 8.7.2.1, but for motion. An edge of an intra macroblock has its bit in both masks.
INLINE void mark_edges(macroblock *own, const macroblock *left, const macroblock *upper) {
  uint32_t coded = own->coded & 0xFFFF, is_intra = -own->is_intra;
  uint32_t columns = (own->has_large_transform ? 0x5555 : 0xFFFF) & (h264.x > 0 ? 0xFFFF : 0xEEEE);
  uint32_t rows = (own->has_large_transform ? 0x0F0F : 0xFFFF) & (h264.y > 0 ? 0xFFFF : 0xFFF0);
  uint32_t intra_columns = is_intra | (0x1111 & -left->is_intra), intra_rows = is_intra | (0x000F & -upper->is_intra);
  own->coded_edges[0] = (coded | (coded << 1 & 0xEEEE) | (left->coded >> 3 & 0x1111) | intra_columns) & columns;
  own->coded_edges[1] = (coded | coded << 4 | (upper->coded >> 12 & 0x000F) | intra_rows) & rows;
  own->weak_edges[0] = ((own->weak_edges[0] & ~own->coded_edges[0]) | intra_columns) & columns;
  own->weak_edges[1] = ((own->weak_edges[1] & ~own->coded_edges[1]) | intra_rows) & rows;
  own->left_qp = left->qp, own->upper_qp = upper->qp;
}

APART bool read_row(const uint8_t *end, bool *ends_slice) {
  int lists = h264.headers.slice.list_count;
  // Blocks mostly take the first frame of a list, and reach a little below themselves.
  ROLLED (int list = -1; list < lists; list++) {
    int top = 16 * h264.y + (list < 0 ? 0 : 8);
    frame_warm_rows(list < 0 ? h264.frame : h264.lists[list][0], top, least(top + 16, 16 * h264.rows), 0,
                    16 * h264.columns);
  }
  h264.luma = h264.frame->luma + 16 * h264.y * FRAME_STRIDE,
  h264.chroma = h264.frame->chroma + 8 * h264.y * FRAME_STRIDE;
  for (h264.x = 0; h264.x < h264.columns; h264.x++, h264.luma += 16, h264.chroma += 16) {
    if (*ends_slice) return false;
    macroblock *own = own_macroblock();
    own->qp = read_macroblock(own, lists);
    mark_edges(own, own - 1, macroblock_in(~h264.y & 1));
    *ends_slice = cabac_terminates(in);
    if (h264.is_damaged || cabac_position(in) > end) return false;
  }
  return true;
}

// Gives the next row what lies above it.
static void pass_motion_down(void) {
  size_t bytes = (4 + 4 * h264.columns) * sizeof(uint32_t);
  for (int i = 0; i < 2 * h264.headers.slice.list_count; i++) {
    uint32_t(*rows)[GRID_STRIDE] = i % 2 ? h264.grids[i / 2].notes : h264.grids[i / 2].vectors;
    memcpy(rows[h264.has_above], rows[h264.has_above ? OWN_ROW + 3 : 1], bytes);
    if (!h264.has_above) memset(rows[1], 0, bytes);
  }
}

bool h264_read_slice_data(coded_bytes data) {
  const h264_slice_header *slice = &h264.headers.slice;
  const int8_t *initial = INITIAL_CONTEXTS[slice->context_table];
  for (int i = 0; i < H264_CONTEXTS; i = i + 1 == FIRST_RUN_END ? SECOND_RUN : i + 1, initial += 2)
    cabac_reset_context(i, initial[0], initial[1], slice->qp);
  h264.qp = slice->qp, h264.has_above = h264.has_qp_changed = false;
  pass_motion_down();
  bool filters = slice->filter_choice != FILTER_IS_OFF && !h264.frame->skips_filters, ends_slice = false;
  if (filters && h264.y == 0) h264_start_deblocking();
  if (!cabac_start(in, data.at)) return false;
  // Intra prediction needs the row above as it was before the filter.
  for (; h264.y < h264.rows && !ends_slice; h264.y++) {
    if (!read_row(data.at + data.length, &ends_slice)) {
      // The plan has seen that every slice begins a row. Only a last byte that was taken for padding may be missing.
      bool ends_with_row = ends_slice && h264.x + 1 == h264.columns;
      h264.frame->is_damaged = h264.is_damaged || !ends_with_row;
      return false;
    }
    h264.has_above = true;
    pass_motion_down();
    if (filters && h264.y > 0) h264_deblock_row(h264.y - 1);
    if (filters && h264.y + 1 == h264.rows) h264_deblock_row(h264.y);
  }
  // Some encoders leave bytes after a frame's last slice.
  h264.frame->is_damaged = !ends_slice;
  return ends_slice && cabac_is_at_end(in, data.at + data.length);
}
