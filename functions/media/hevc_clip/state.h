// What the parts of the decoder of HEVC clips share. It is static, because the native engine need not check accesses to
// static memory.
#pragma once

#include "coding/frames.h"
#include "hevc/headers.h"
#include "hevc/offsets.h"

// What later blocks need to know of 4 x 4 pixels. It is all zeros where nothing is decoded yet, or may not be looked
// at.
typedef struct {
  uint64_t vectors;  // For each list, x and then y in 16 bits each. Zeros if the list is not used.
  uint32_t sources;  // A byte for each list with the index plus one, and then one for each with the frame's id. Zero if
                     // intra.
  uint8_t depth, is_skipped, mode_from_dc, unused;
} cell;

// The motion that a frame lends, for 16 x 16 pixels. The distance is zero if a list is not used.
typedef struct {
  uint32_t vectors[2];
  int16_t distances[2];
} lent_motion;

// The cells of one coding tree block, with two rows above it and two columns to its left. Only those along the right
// and lower edges of each block are written. The outer row and column hold what lies in another slice or tile, for
// deblocking.
enum { CELLS_ACROSS = 20, CELLS = 512 };

// An edge has a bit for each four pixels along a coding tree block, and this much higher another if either side is
// intra.
enum { INTRA_EDGE_SHIFT = 16 };

enum { QP_STRIDE = MAX_FRAME_WIDTH / 8 + 8, EDGE_MARGIN = 40 };

typedef struct {
  hevc_headers headers;
  coded_frame *frame;
  struct {
    coded_frame *frame;
    int distance;      // How much earlier it is shown.
    uint32_t sources;  // For a cell.
  } lists[2][HEVC_MAX_REFERENCES];
  bool looks_only_back, is_damaged;

  // Of the frame. The edges are by row of coding tree blocks and then by column of 8 pixels, or the other way around.
  uint32_t *vertical_edges, *horizontal_edges;
  int vertical_stride, horizontal_stride;
  int8_t *qps;  // For each 8 x 8 pixels.
  hevc_offsets *offsets;
  uint8_t *scratch;  // Rows of FRAME_STRIDE.

  // Of the coding tree block. Other positions count luma pixels from its corner.
  int x, y, columns_left, rows_left;  // The columns end with the tile.
  int left_gap, upper_gap;            // In cells: 2 at the edge of a slice or tile, and otherwise 1.
  uint8_t *luma, *chroma;
  uint32_t *own_vertical_edges, *own_horizontal_edges;
  int qp;
  cell cells[CELLS + CELLS_ACROSS * 17] __attribute__((aligned(64)));

  // Strips of eight samples: a first prediction of luma and of chroma, and one whose rows are each zipped with the
  // next.
  v128_t first_strips[2][8][64], zipped_rows[64 + 8][2];

  // For intra prediction, of luma or of both planes of chroma.
  int16_t edges[2][2][EDGE_MARGIN + 128];
  v128_t predicted[2][32][4];
} hevc_clip_state;

// Two that hold the last line above a row of blocks, for each of luma and chroma, and then room for a block with its
// margins.
enum { KEPT_LINES = 4, SCRATCH_ROWS = KEPT_LINES + 64 + 8 };

extern hevc_clip_state hevc_clip;

INLINE cell *cell_at(int x, int y) {
  return &hevc_clip.cells[(((y >> 2) + 2) * CELLS_ACROSS + (x >> 2) + 2) & (CELLS - 1)];
}

// `rest` is a cell's last four bytes.
INLINE void fill_cells(int x, int y, int width, int height, uint64_t vectors, uint32_t sources, uint32_t rest) {
  v128_t value = wasm_u64x2_make(vectors, sources | (uint64_t)rest << 32);
  ROLLED (int i = 0; i < width; i += 4) wasm_v128_store(cell_at(x + i, y + height - 1), value);
  ROLLED (int i = 0; i < height; i += 4) wasm_v128_store(cell_at(x + width - 1, y + i), value);
}

INLINE int sample_shift(void) { return hevc_clip.headers.depth > 8; }
INLINE uint8_t *luma_at(int x, int y) { return hevc_clip.luma + y * FRAME_STRIDE + (x << sample_shift()); }
INLINE uint8_t *chroma_at(int x, int y) { return hevc_clip.chroma + (y >> 1) * FRAME_STRIDE + (x << sample_shift()); }

// The parts, each in the file of its name.

void hevc_read_slice_data(coded_bytes data);
void hevc_start_frame(void);
int hevc_next_block(void);  // In the frame's order, or -1 once it is whole.
void hevc_release_slices(void);

void hevc_read_coding_tree(int neighbours);
void hevc_release_coding_tree(void);

typedef enum { WHOLE, UPPER_AND_LOWER, LEFT_AND_RIGHT, QUARTERS } hevc_division;

// A part of the coding unit at (unit_x, unit_y).
typedef struct {
  int x, y, width, height, index;
  int unit_x, unit_y, unit_log, depth;
  hevc_division division;
  bool is_skipped;
} hevc_part;

// Reads its motion, and predicts its pixels. Returns whether it took the motion of a neighbour.
bool hevc_read_inter_part(const hevc_part *part);

void hevc_interpolate(int x, int y, int width, int height, uint64_t vectors, uint32_t sources);

// The counts say how many samples are decoded, going down and right from the block's corner.
void hevc_predict_luma(uint8_t *block, int log, int mode, int left_count, int upper_count);
void hevc_predict_chroma(uint8_t *block, int log, int mode, int left_count, int upper_count);

// These take rows of coding tree blocks. A row may be deblocked once the next is decoded, and offset once the next is
// deblocked.
void hevc_deblock_row(int row);
void hevc_offset_row(int row);
