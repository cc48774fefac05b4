// What the parts of the decoder of H.264 share. It is static, because the native engine need not check accesses to
// static memory.
#pragma once

#include "coding/cabac.h"
#include "h264/headers.h"

// Where the contexts of each syntax element begin (table 9-34).
enum {
  I_TYPE_CONTEXTS = 3,
  P_SKIP_CONTEXTS = 11,
  P_TYPE_CONTEXTS = 14,
  P_INTRA_CONTEXTS = 17,
  P_QUARTER_CONTEXTS = 21,
  B_SKIP_CONTEXTS = 24,
  B_TYPE_CONTEXTS = 27,
  B_INTRA_CONTEXTS = 32,
  B_QUARTER_CONTEXTS = 36,
  DIFFERENCE_CONTEXTS = 40,
  REFERENCE_CONTEXTS = 54,
  QP_DELTA_CONTEXTS = 60,
  CHROMA_MODE_CONTEXTS = 64,
  PROBABLE_MODE_CONTEXT = 68,
  OTHER_MODE_CONTEXT,
  LUMA_PATTERN_CONTEXTS = 73,
  CHROMA_PATTERN_CONTEXTS = 77,
  CODED_CONTEXTS = 85,
  LARGE_TRANSFORM_CONTEXTS = 399,
};

enum { FILTER_IS_OFF = 1, FILTER_SPARES_SLICES = 2, MAX_COLUMNS = MAX_FRAME_WIDTH / 16 };

// Bits of `coded`. Those of luma are row by row, and then come four blocks for each plane of chroma.
enum { CHROMA_CODED = 16, DC_CODED = 24 };

// What later macroblocks and the filter need to know of one. It is all zeros for one that is not there.
typedef struct {
  uint32_t coded;
  uint32_t right_modes, lower_modes;  // Of intra blocks: a byte each, which is the mode plus one.
  uint8_t is_not_skipped, has_own_motion, is_not_in_blocks, has_large_transform;
  uint8_t has_chroma_mode, uncoded_quarters, chroma_pattern,
      far_quarters;  // Four bits for each list: the index is not 0.
  uint8_t is_intra, qp, left_qp, upper_qp;
  uint16_t weak_edges[2],
      coded_edges[2];  // Vertical and horizontal, with a bit for the block after each. See deblocking.c.
} macroblock;

// For each 4 x 4 pixels of a row of macroblocks. Row 1 is what prediction sees above them, and row 0 what the filter
// sees.
enum { OWN_ROW = 2, GRID_STRIDE = 4 * MAX_COLUMNS + 16 };
typedef struct {
  uint32_t vectors[OWN_ROW + 4][GRID_STRIDE];  // x and then y, in 16 bits each.
  uint32_t notes[OWN_ROW + 4]
                [GRID_STRIDE];  // The sizes of the coded differences in x and y | the index plus one | the frame's id.
} motion_grid;

enum { NOTES = (OWN_ROW + 4) * GRID_STRIDE, INDEX_SHIFT = 16, ID_SHIFT = 24 };

typedef struct {
  h264_headers headers;
  coded_frame *frame, *lists[2][H264_LIST_LENGTH];
  int usable_lengths[2];
  uint32_t list_notes[2][H264_LIST_LENGTH];
  int16_t second_weights[H264_LIST_LENGTH][H264_LIST_LENGTH];  // In 64ths, by the two indices.
  uint8_t *scratch;                                            // Rows of FRAME_STRIDE.
  bool is_damaged;

  int columns, rows, x, y;  // In macroblocks.
  bool has_above, has_qp_changed;
  int qp;
  uint8_t *luma, *chroma;
  macroblock macroblocks[3][1 + MAX_COLUMNS];  // Even rows, odd rows, and zeros.
  motion_grid grids[2] __attribute__((aligned(64)));
  v128_t sums_across[16 + 5][2];  // Of a block that is interpolated both ways.
} h264_state;

// A block with its margins, and then a second prediction.
enum { SECOND_PREDICTION_ROW = 24, H264_SCRATCH_ROWS = SECOND_PREDICTION_ROW + 16 };

extern h264_state h264;

static cabac *const in = &cabac_state.decoder;

INLINE uint32_t bin(int context) { return cabac_bin_in(in, &cabac_state.contexts[context & 511]); }

INLINE macroblock *macroblock_in(int row) { return &h264.macroblocks[row & 3][1 + (h264.x & (MAX_COLUMNS - 1))]; }
INLINE macroblock *own_macroblock(void) { return macroblock_in(h264.y & 1); }
INLINE const macroblock *upper_macroblock(void) { return macroblock_in(h264.has_above ? ~h264.y & 1 : 2); }

// Positions count blocks of 4 x 4 from the macroblock's corner.
INLINE uint32_t *vector_at(int list, int x, int y) {
  return &h264.grids[list & 1].vectors[OWN_ROW + (y & 3)][4 + 4 * (h264.x & (MAX_COLUMNS - 1)) + (x & 3)];
}

INLINE void fill_motion(int list, int x, int y, int width, int height, uint32_t vector, uint32_t notes) {
  if (width == 4 && height == 4) {
    UNROLLED (int i = 0; i < 2 * 4; i++)
      wasm_v128_store(vector_at(list, 0, i / 2) + i % 2 * NOTES, wasm_u32x4_splat(i % 2 ? notes : vector));
    return;
  }
  v128_t places = wasm_i32x4_const(0, 1, 2, 3) - x, is_own = wasm_u32x4_lt(places, wasm_i32x4_splat(width));
  ROLLED (int row = y; row < y + height; row++) {
    UNROLLED (int i = 0; i < 2; i++) {
      uint32_t *at = vector_at(list, 0, row) + i * NOTES;
      wasm_v128_store(at, wasm_v128_bitselect(wasm_u32x4_splat(i ? notes : vector), wasm_v128_load(at), is_own));
    }
  }
}

// Whether the block above and to the right of one of this width is decoded before it.
INLINE bool has_above_right(int x, int y, int width) {
  if (y == 0) return h264.has_above && (x + width < 4 || h264.x + 1 < h264.columns);
  return (width == 1 ? 0x5750 : width == 2 ? 0x0100 : 0) >> (4 * y + x) & 1;
}

INLINE int chroma_qp_of(int qp) {
  static const uint8_t FROM_30[32] = {29, 30, 31, 32, 32, 33, 34, 34, 35, 35, 36,
                                      36, 37, 37, 37, 38, 38, 38, 39, 39, 39, 39};
  qp = clamp(qp + h264.headers.chroma_qp_offset, 0, H264_MAX_QP);
  return qp < 30 ? qp : FROM_30[(qp - 30) & 31];
}

// The parts, each in the file of its name.

// The slice must begin the row `h264.y`, and end one.
bool h264_read_slice_data(coded_bytes data);

// These read a macroblock's motion, and predict its pixels. `type` is the standard's number, and a skipped one of a
// B-slice has the type 0. They return whether a part is smaller than 8 x 8.
void h264_skip_p(void);
bool h264_read_motion(int type);

// `notes` are as in the grid, and zero for a list that is not used.
void h264_interpolate(int x, int y, int width, int height, uint32_t first, uint32_t first_notes, uint32_t second,
                      uint32_t second_notes);

void h264_make_intra_tables(void);
void h264_release_intra(void);
void h264_predict_4x4(int x, int y, int mode);
void h264_predict_8x8(int x, int y, int mode);
void h264_predict_16x16(int mode);
void h264_predict_chroma(int mode);

// The prediction of an intra macroblock is that of its blocks in turn, by `modes`, if it has those.
void h264_make_residual_tables(void);
void h264_release_residual(void);
void h264_read_residual(int pattern, bool has_luma_dc, const uint8_t *modes);

// `is_uniform` says that the whole macroblock has one motion.
void h264_mark_moved_edges(bool is_uniform);
void h264_start_deblocking(void);
void h264_deblock_row(int row);
void h264_release_deblocking(void);
