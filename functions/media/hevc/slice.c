#include "hevc/slice.h"

#include "hevc/contexts.h"
#include "hevc/offsets.h"
#include "hevc/prediction.h"
#include "hevc/transform.h"

typedef struct {
  const hevc_headers *headers;
  const hevc_picture *picture;
  const uint8_t *end;
  int x, y;  // Of the block that is under way.
  cabac_context after_two_blocks[CONTEXTS];
} slice;

static slice slices[HEVC_LANES];

INLINE void copy_rows(uint8_t *to, int stride, const uint8_t *from, int width, int height) {
  ROLLED (int y = 0; y < height; y++, to += stride, from += CANVAS_STRIDE) memcpy(to, from, width);
}

// The canvas still holds the block to the left, and the picture has those above.
static void fetch_neighbours(int lane, const hevc_picture *picture, int plane, int x, int y, int side) {
  uint8_t *block = hevc_canvas + canvas_offset(lane, plane, 0, 0);
  int stride = picture->strides[plane], corner = x > 0;
  for (int top = 0; top < side; top += 8) {
    UNROLLED (int row = top; row < top + 8; row++)
      block[row * CANVAS_STRIDE - 1] = block[row * CANVAS_STRIDE + side - 1];
  }
  if (y == 0) return;
  int reach = least(side + least(side, plane == 0 ? 32 : 16), stride - x);
  memcpy(block - CANVAS_STRIDE - corner, picture->planes[plane] + (y - 1) * stride + x - corner, corner + reach);
}

static void keep_block(int lane, const hevc_picture *picture, int plane, int x, int y, int width, int height) {
  const uint8_t *block = hevc_canvas + canvas_offset(lane, plane, 0, 0);
  int stride = picture->strides[plane];
  uint8_t *to = picture->planes[plane] + y * stride + x;
  switch (width) {
    case 16: return copy_rows(to, stride, block, 16, height);
    case 32: return copy_rows(to, stride, block, 32, height);
    default: return copy_rows(to, stride, block, width, height);
  }
}

static void begin_block(int lane) {
  const slice *self = &slices[lane];
  const hevc_headers *headers = self->headers;
  // The sample offsets are a loop filter, so they are read only to get past them.
  const hevc_offsets unused = {0};
  if (headers->offsets_luma || headers->offsets_chroma)
    hevc_read_offsets(headers, self->x > 0 ? &unused : NULL, self->y > 0 ? &unused : NULL);
  ROLLED (int plane = 0, half = 0; plane < HEVC_PLANES; plane++, half = 1) {
    fetch_neighbours(lane, self->picture, plane, self->x >> half, self->y >> half, 1 << headers->tree_log >> half);
  }
  hevc_tree_begin_block(lane, self->x, self->y);
}

static void end_block(int lane) {
  slice *self = &slices[lane];
  const hevc_headers *headers = self->headers;
  int side = 1 << headers->tree_log, width = least(side, headers->width - self->x), height = least(side, headers->height - self->y);
  ROLLED (int plane = 0, half = 0; plane < HEVC_PLANES; plane++, half = 1) {
    keep_block(lane, self->picture, plane, self->x >> half, self->y >> half, width >> half, height >> half);
  }
  if (headers->has_wavefronts && self->x == side) memcpy(self->after_two_blocks, cabac_state.contexts, sizeof self->after_two_blocks);
  if ((self->x += side) >= headers->width) self->x = 0, self->y += side;
}

bool hevc_slice_start(int lane, const hevc_headers *headers, coded_bytes data, const hevc_picture *picture) {
  slices[lane] = (slice){headers, picture, .end = data.at + data.length};
  if (!cabac_start(&cabac_state.decoder, data.at)) return false;
  hevc_reset_contexts(0, headers->slice_qp);
  hevc_tree_start(lane, headers);
  begin_block(lane);
  return true;
}

// With wavefronts each row is a code of its own, which starts with the contexts that the row above had after two
// blocks.
hevc_progress hevc_slice_go_on(int lane, bool may_wait) {
  const slice *self = &slices[lane];
  cabac *in = &cabac_state.decoder;
  for (;; begin_block(lane)) {
    hevc_progress progress = hevc_tree_go_on(lane, may_wait);
    if (progress != HEVC_DECODED) return progress;
    end_block(lane);
    bool is_last = self->y >= self->headers->height;
    if (cabac_terminates(in) != is_last || cabac_position(in) > self->end) return HEVC_DAMAGED;
    if (is_last) return cabac_is_at_end(in, self->end) ? HEVC_DECODED : HEVC_DAMAGED;
    if (self->headers->has_wavefronts && self->x == 0) {
      if (!cabac_terminates(in) || !cabac_start(in, cabac_position(in))) return HEVC_DAMAGED;
      memcpy(cabac_state.contexts, self->after_two_blocks, sizeof self->after_two_blocks);
    }
  }
}

void hevc_slice_clear(void) { memset(slices, 0, sizeof slices); }
