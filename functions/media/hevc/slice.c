#include "hevc/slice.h"

#include "hevc/coding_tree.h"
#include "hevc/contexts.h"
#include "hevc/offsets.h"
#include "hevc/prediction.h"

INLINE void copy_rows(uint8_t *to, int stride, const uint8_t *from, int width, int height) {
  ROLLED (int y = 0; y < height; y++, to += stride, from += CANVAS_STRIDE) memcpy(to, from, width);
}

// The canvas still holds the block to the left, and the picture has those above.
static void fetch_neighbours(const hevc_picture *picture, int plane, int x, int y, int side) {
  uint8_t *block = hevc_canvas + canvas_offset(plane, 0, 0);
  int stride = picture->strides[plane], corner = x > 0;
  for (int top = 0; top < side; top += 8) {
    UNROLLED (int row = top; row < top + 8; row++)
      block[row * CANVAS_STRIDE - 1] = block[row * CANVAS_STRIDE + side - 1];
  }
  if (y == 0) return;
  int reach = least(side + least(side, plane == 0 ? 32 : 16), stride - x);
  memcpy(block - CANVAS_STRIDE - corner, picture->planes[plane] + (y - 1) * stride + x - corner, corner + reach);
}

static void keep_block(const hevc_picture *picture, int plane, int x, int y, int width, int height) {
  const uint8_t *block = hevc_canvas + canvas_offset(plane, 0, 0);
  int stride = picture->strides[plane];
  uint8_t *to = picture->planes[plane] + y * stride + x;
  switch (width) {
    case 16: return copy_rows(to, stride, block, 16, height);
    case 32: return copy_rows(to, stride, block, 32, height);
    default: return copy_rows(to, stride, block, width, height);
  }
}

static bool decode_block(const hevc_headers *headers, const hevc_picture *picture, int x, int y) {
  int side = 1 << headers->tree_log, width = least(side, headers->width - x), height = least(side, headers->height - y);
  // The sample offsets are a loop filter, so they are read only to get past them.
  const hevc_offsets unused = {0};
  if (headers->offsets_luma || headers->offsets_chroma)
    hevc_read_offsets(headers, x > 0 ? &unused : NULL, y > 0 ? &unused : NULL);
  ROLLED (int plane = 0, half = 0; plane < HEVC_PLANES; plane++, half = 1) {
    fetch_neighbours(picture, plane, x >> half, y >> half, side >> half);
  }
  if (!hevc_tree_decode(x, y)) return false;
  ROLLED (int plane = 0, half = 0; plane < HEVC_PLANES; plane++, half = 1) {
    keep_block(picture, plane, x >> half, y >> half, width >> half, height >> half);
  }
  return true;
}

// With wavefronts each row is a code of its own, which starts with the contexts that the row above had after two
// blocks.
bool hevc_decode_slice(const hevc_headers *headers, coded_bytes data, const hevc_picture *picture) {
  cabac *in = &cabac_state.decoder;
  cabac_context saved[CONTEXTS];
  const uint8_t *end = data.at + data.length;
  if (!cabac_start(in, data.at)) return false;
  hevc_reset_contexts(0, headers->slice_qp);
  hevc_tree_start(headers);
  for (int y = 0, side = 1 << headers->tree_log; y < headers->height; y += side) {
    if (headers->has_wavefronts && y > 0) {
      if (!cabac_terminates(in) || !cabac_start(in, cabac_position(in))) return false;
      memcpy(cabac_state.contexts, saved, sizeof saved);
    }
    for (int x = 0; x < headers->width; x += side) {
      if (!decode_block(headers, picture, x, y)) return false;
      if (headers->has_wavefronts && x == side) memcpy(saved, cabac_state.contexts, sizeof saved);
      bool is_last = x + side >= headers->width && y + side >= headers->height;
      if (cabac_terminates(in) != is_last || cabac_position(in) > end) return false;
    }
  }
  return cabac_is_at_end(in, end);
}
