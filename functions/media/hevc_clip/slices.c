// Walks a slice, one coding tree block at a time (sections 7.3.8.1 and 7.3.8.2). A slice must begin a row of its tile.

#include <stdlib.h>

#include "hevc/syntax.h"
#include "hevc/transform.h"
#include "hevc_clip/state.h"

static hevc_clip_state *const clip = &hevc_clip;

// Positions count coding tree blocks.
static struct {
  int columns, rows, x, y;
  int tile[2], tile_left, tile_top, first_row;  // That is of the slice or the tile, whichever began later.
  cell *upper_cells, *left_cells;  // The last that were decoded in each column of the frame, and in each row.
  cabac_context after_two_blocks[CONTEXTS];
} walk;

static int tile_end(int axis) { return clip->headers.tile_ends[axis][walk.tile[axis]]; }

static void *zeros(size_t count, size_t size) { return memset(allocate(count, size), 0, count * size); }

static void allocate_for_frames(const hevc_headers *headers) {
  int side = 1 << headers->tree_log;
  walk.columns = hevc_blocks_in(headers, headers->width), walk.rows = hevc_blocks_in(headers, headers->height);
  clip->vertical_stride = walk.columns * side / 8 + 1, clip->horizontal_stride = walk.rows * side / 8 + 1;
  clip->vertical_edges = allocate(walk.rows * clip->vertical_stride, sizeof(uint32_t));
  clip->horizontal_edges = allocate(walk.columns * clip->horizontal_stride, sizeof(uint32_t));
  clip->qps = allocate(headers->height / 8, QP_STRIDE);
  clip->offsets = allocate(walk.columns * walk.rows, sizeof *clip->offsets);
  clip->scratch = allocate(SCRATCH_ROWS, FRAME_STRIDE);
  walk.upper_cells = zeros(walk.columns * side / 4 + 1, sizeof(cell));
  walk.left_cells = zeros(walk.rows * side / 4, sizeof(cell));
}

void hevc_start_frame(void) {
  if (walk.columns == 0) allocate_for_frames(&clip->headers);
  memset(clip->vertical_edges, 0, walk.rows * clip->vertical_stride * sizeof(uint32_t));
  memset(clip->horizontal_edges, 0, walk.columns * clip->horizontal_stride * sizeof(uint32_t));
  memset(clip->offsets, 0, walk.columns * walk.rows * sizeof *clip->offsets);
  walk.x = walk.y = walk.tile[0] = walk.tile[1] = walk.tile_left = walk.tile_top = 0;
}

int hevc_next_block(void) { return walk.y < walk.rows ? walk.y * walk.columns + walk.x : -1; }

INLINE void copy_cell(cell *to, const cell *from, bool is_kept) {
  wasm_v128_store(to, wasm_v128_load(from) & wasm_i32x4_splat(-is_kept));
}

// The cells still hold the block to the left.
INLINE void surround(int n, bool has_left, bool has_above, bool has_above_right) {
  cell *corner = cell_at(0, 0), *above = walk.upper_cells + walk.x * n;
  copy_cell(corner - CELLS_ACROSS - 1, corner - CELLS_ACROSS + n - 1, has_left);
  copy_cell(corner - CELLS_ACROSS + n, above + n, has_above_right);
  UNROLLED (int i = 0; i < n; i++) {
    copy_cell(corner + i * CELLS_ACROSS - 1, corner + i * CELLS_ACROSS + n - 1, has_left);
    copy_cell(corner - CELLS_ACROSS + i, above + i, has_above);
  }
  ROLLED (int y = 0; y < n; y++) {
    UNROLLED (int i = 0; i < n; i++) wasm_v128_store(corner + y * CELLS_ACROSS + i, wasm_i8x16_splat(0));
  }
  if (!has_above) memcpy(corner - 2 * CELLS_ACROSS, above, n * sizeof *above);
  for (int i = 0; !has_left && i < n; i++) corner[i * CELLS_ACROSS - 2] = walk.left_cells[walk.y * n + i];
}

INLINE void read_block(int log) {
  const hevc_headers *headers = &clip->headers;
  int n = 1 << log >> 2, x = clip->x = walk.x << log, y = clip->y = walk.y << log;
  bool has_left = walk.x > walk.tile_left, has_above = walk.y > walk.first_row, ends_row = walk.x + 1 == tile_end(0);
  clip->columns_left = least(headers->width, tile_end(0) << log) - x, clip->rows_left = headers->height - y;
  clip->left_gap = 2 - has_left, clip->upper_gap = 2 - has_above;
  clip->luma = clip->frame->luma + y * FRAME_STRIDE + (x << sample_shift());
  clip->chroma = clip->frame->chroma + y / 2 * FRAME_STRIDE + (x << sample_shift());
  clip->own_vertical_edges = clip->vertical_edges + walk.y * clip->vertical_stride + x / 8;
  clip->own_horizontal_edges = clip->horizontal_edges + walk.x * clip->horizontal_stride + y / 8;
  if (headers->offsets_luma || headers->offsets_chroma) {
    hevc_offsets *own = clip->offsets + hevc_next_block();
    *own = hevc_read_offsets(headers, has_left ? own - 1 : NULL, has_above ? own - walk.columns : NULL);
  }
  surround(n, has_left, has_above, has_above && !ends_row);
  hevc_read_coding_tree((has_left ? LEFT : 0) | (has_above ? ABOVE | ABOVE_RIGHT : 0));
  UNROLLED (int i = 0; i < n; i++) walk.upper_cells[walk.x * n + i] = *cell_at(4 * i, 4 * n - 1);
  for (int i = 0; ends_row && i < n; i++) walk.left_cells[walk.y * n + i] = *cell_at(4 * n - 1, 4 * i);
}

APART void read_block_of_16(void) { read_block(4); }
APART void read_block_of_32(void) { read_block(5); }
APART void read_block_of_64(void) { read_block(6); }

// Intra prediction needs the row above as it was before the filters.
static void filter_rows_behind(int row) {
  if (clip->frame->skips_filters) return;
  for (int last = row + 1 == walk.rows ? row + 2 : row; row <= last; row++) {
    if (row >= 1 && row <= walk.rows && clip->headers.deblocks) hevc_deblock_row(row - 1);
    if (row >= 2 && clip->headers.has_sample_offsets) hevc_offset_row(row - 2);
  }
}

// Returns whether that begins a tile.
static bool go_to_next_row(void) {
  bool is_at_right = walk.x == walk.columns, ends_tile = walk.y + 1 == tile_end(1);
  if (is_at_right) filter_rows_behind(walk.y);
  walk.y++;
  if (ends_tile && is_at_right) walk.tile[0] = walk.tile_left = 0, walk.tile[1]++, walk.tile_top = walk.y;
  if (ends_tile && !is_at_right) walk.tile[0]++, walk.tile_left = walk.x;
  if (ends_tile) walk.y = walk.first_row = walk.tile_top;
  walk.x = walk.tile_left;
  return ends_tile;
}

// Blocks mostly take the first frame of a list, and reach a little below themselves.
static void warm_row(void) {
  const hevc_headers *headers = &clip->headers;
  int log = headers->tree_log, left = walk.x << log << sample_shift();
  int right = least(tile_end(0) << log, headers->width) << sample_shift();
  ROLLED (int list = -1; list < headers->inter.list_count; list++) {
    int top = (walk.y << log) + (list < 0 ? 0 : 8);
    frame_warm_rows(list < 0 ? clip->frame : clip->lists[list][0].frame, top, least(top + (1 << log), headers->height),
                    left, right);
  }
}

static bool decline(bool is_damaged) {
  clip->frame->is_damaged = is_damaged;
  return false;
}

// A slice may end within a row, if its data do too.
static bool read_row(const uint8_t *end, bool *ends_slice) {
  warm_row();
  for (int log = clip->headers.tree_log; walk.x < tile_end(0); walk.x++) {
    if (*ends_slice) return decline(!cabac_is_at_end(in, end));
    if (log == 4) read_block_of_16();
    if (log == 5) read_block_of_32();
    if (log == 6) read_block_of_64();
    if (walk.x == 1) memcpy(walk.after_two_blocks, cabac_state.contexts, sizeof walk.after_two_blocks);
    *ends_slice = cabac_terminates(in);
    // The blocks' own complaints may be of values that only we cannot hold.
    if (clip->is_damaged || cabac_position(in) > end) return decline(!clip->is_damaged && !*ends_slice);
  }
  return true;
}

// Each tile is a code of its own. So is each row with wavefronts, which starts with the contexts that the row above had
// after two blocks.
static bool read_rows(coded_bytes data) {
  const hevc_headers *headers = &clip->headers;
  int lists = headers->inter.list_count, table = headers->inter.swaps_contexts ? 3 - lists : lists;
  if (!cabac_start(in, data.at)) return false;
  hevc_reset_contexts(table, headers->slice_qp);
  for (bool ends_slice = false; read_row(data.at + data.length, &ends_slice);) {
    bool begins_tile = go_to_next_row();
    if (ends_slice) return cabac_is_at_end(in, data.at + data.length);
    if (walk.y == walk.rows) return decline(true);
    if (!begins_tile && !headers->has_wavefronts) continue;
    if (!cabac_terminates(in)) return decline(true);
    if (!cabac_start(in, cabac_position(in))) return false;
    if (begins_tile) hevc_reset_contexts(table, headers->slice_qp);
    if (!begins_tile) memcpy(cabac_state.contexts, walk.after_two_blocks, sizeof walk.after_two_blocks);
    clip->qp = headers->slice_qp;
  }
  return false;
}

void hevc_read_slice_data(coded_bytes data) {
  hevc_residual_start(&clip->headers);
  walk.first_row = walk.y, clip->qp = clip->headers.slice_qp;
  clip->is_damaged = !read_rows(data);
}

void hevc_release_slices(void) {
  free(clip->vertical_edges), free(clip->horizontal_edges), free(clip->qps), free(clip->offsets), free(clip->scratch);
  free(walk.upper_cells), free(walk.left_cells);
  memset(&walk, 0, sizeof walk);
}
