// Adds the sample adaptive offsets (section 8.7.3). A sample's class depends on its neighbours as they were before, so
// each run of blocks that have offsets is copied first, and so is the last line of each row.

#include "../codecs/vector/lanes.h"
#include "hevc_clip/state.h"

static hevc_clip_state *const clip = &hevc_clip;

enum { VECTOR = sizeof(v128_t) };

// One plane of a row of blocks.
typedef struct {
  uint8_t *pixels, *copy;
  int row_bytes, lines, sample_bytes;  // A pair of Cb and Cr counts as a sample.
  bool is_first, is_last;
} band;

INLINE v128_t sign_of_difference(v128_t a, v128_t b, int depth) {
  if (depth > 8) return wasm_i16x8_sub(wasm_i16x8_gt(b, a), wasm_i16x8_gt(a, b));
  v128_t lower = wasm_u8x16_min(a, b);
  return wasm_i8x16_sub(wasm_i8x16_eq(lower, a), wasm_i8x16_eq(lower, b));
}

// `bases` has where each lane's classes begin in the table. Of deep samples, only the low bytes count.
INLINE v128_t offset_samples(const uint8_t *from, int away, v128_t table, v128_t bases, v128_t first_bands,
                             bool by_edge, int depth) {
  v128_t own = wasm_v128_load(from), classes;
  if (by_edge) {
    classes = wasm_i8x16_add(sign_of_difference(own, wasm_v128_load(from - away), depth),
                             sign_of_difference(own, wasm_v128_load(from + away), depth));
  } else {
    classes = wasm_u8x16_min(wasm_i8x16_sub(wasm_u16x8_shr(own, depth - 5), first_bands) & wasm_i8x16_splat(31),
                             wasm_i8x16_splat(4));
  }
  v128_t offsets = wasm_i8x16_relaxed_swizzle(table, wasm_i8x16_add(classes, bases)), top = wasm_i8x16_splat(INT8_MIN);
  if (depth == 8) return wasm_i8x16_add_sat(own ^ top, offsets) ^ top;
  return (v128_t)between((lanes)own + (lanes)wasm_i16x8_shr(wasm_i16x8_shl(offsets, 8), 8), all(0),
                         all((1 << depth) - 1));
}

// What the lanes of Cb and of Cr get.
INLINE v128_t by_plane(int cb, int cr, int depth) {
  return depth == 8 ? wasm_u16x8_splat(cb | cr << 8) : wasm_i32x4_splat(cb | cr << 16);
}

INLINE void offset_block(band self, int left, int right, const hevc_plane_offsets *offsets, bool is_chroma,
                         bool by_edge, int depth) {
  int across = !by_edge || offsets->direction == 1 ? 0
               : offsets->direction == 3           ? -1
                                                   : 1,
      down = by_edge && offsets->direction > 0;
  int away = down * FRAME_STRIDE + across * self.sample_bytes, top = down && self.is_first,
      bottom = self.lines - (down && self.is_last);
  v128_t table = wasm_v128_load(offsets->by_class), bases = by_plane(2 * by_edge, 2 * by_edge + 8 * is_chroma, depth);
  v128_t first_bands = by_plane(offsets->first_bands[0], offsets->first_bands[is_chroma], depth);
  ROLLED (int x = left; x < right; x += VECTOR) {
    ROLLED (int y = top; y < bottom; y++) {
      int at = y * FRAME_STRIDE + x;
      wasm_v128_store(self.pixels + at,
                      offset_samples(self.copy + at, away, table, bases, first_bands, by_edge, depth));
    }
  }
  // A sample that lacks a neighbour stays as it was.
  for (int side = 0; across != 0 && side < 2; side++) {
    if (side == 0 ? left > 0 : right < self.row_bytes) continue;
    for (int y = 0, x = side * (self.row_bytes - self.sample_bytes); y < self.lines; y++) {
      ROLLED (int i = 0; i < self.sample_bytes; i++)
        self.pixels[y * FRAME_STRIDE + x + i] = self.copy[y * FRAME_STRIDE + x + i];
    }
  }
}

static void copy_run(band self, const uint8_t *line_above, int left, int right) {
  ROLLED (int y = -1; y < self.lines + !self.is_last; y++) {
    const uint8_t *from = y < 0 ? line_above : self.pixels + y * FRAME_STRIDE;
    uint8_t *to = self.copy + y * FRAME_STRIDE;
    ROLLED (int x = left - VECTOR; x < right + VECTOR; x += 2 * VECTOR) {
      v128_t first = wasm_v128_load(from + x), second = wasm_v128_load(from + x + VECTOR);
      wasm_v128_store(to + x, first), wasm_v128_store(to + x + VECTOR, second);
    }
  }
}

INLINE void offset_plane(int row, bool is_chroma, int depth) {
  const hevc_headers *headers = &clip->headers;
  int log = headers->tree_log, top = row << log, columns = hevc_blocks_in(headers, headers->width),
      block_bytes = pixel_bytes(depth) << log;
  band self = {(is_chroma ? clip->frame->chroma : clip->frame->luma) + (top >> is_chroma) * FRAME_STRIDE,
               clip->scratch + (KEPT_LINES + 1) * FRAME_STRIDE + SPARE_BYTES,
               headers->width * pixel_bytes(depth),
               least(1 << log, headers->height - top) >> is_chroma,
               pixel_bytes(depth) << is_chroma,
               row == 0,
               top + (1 << log) >= headers->height};
  uint8_t *kept = clip->scratch + 2 * is_chroma * FRAME_STRIDE + SPARE_BYTES;
  memcpy(kept + row % 2 * FRAME_STRIDE, self.pixels + (self.lines - 1) * FRAME_STRIDE, self.row_bytes);
  const hevc_offsets *offsets = clip->offsets + row * columns;
  for (int column = 0, copied = 0; column < columns; column++) {
    const hevc_plane_offsets *own = &offsets[column].of[is_chroma];
    if (own->kind == NO_OFFSETS) continue;
    int left = column * block_bytes, right = least(left + block_bytes, self.row_bytes);
    if (column >= copied) {
      for (copied = column + 1; copied < columns && offsets[copied].of[is_chroma].kind != NO_OFFSETS;) copied++;
      copy_run(self, kept + (row + 1) % 2 * FRAME_STRIDE, left, least(copied * block_bytes, self.row_bytes));
    }
    if (own->kind == BY_EDGE) offset_block(self, left, right, own, is_chroma, true, depth);
    if (own->kind == BY_BAND) offset_block(self, left, right, own, is_chroma, false, depth);
  }
}

void hevc_offset_row(int row) {
  ROLLED (int is_chroma = 0; is_chroma < 2; is_chroma++)
    sample_shift() ? offset_plane(row, is_chroma, 10) : offset_plane(row, is_chroma, 8);
}
