#include "picture/orientation.h"

#include <string.h>

#include "picture/vectors.h"

static const orientation BY_TAG_VALUE[] = {
    [2] = {.mirror_x = true},
    [3] = {.mirror_x = true, .mirror_y = true},
    [4] = {.mirror_y = true},
    [5] = {.transpose = true},
    [6] = {.mirror_y = true, .transpose = true},
    [7] = {.mirror_x = true, .mirror_y = true, .transpose = true},
    [8] = {.mirror_x = true, .transpose = true},
};

orientation orientation_from_tag(uint32_t value) {
  return BY_TAG_VALUE[value < sizeof BY_TAG_VALUE / sizeof *BY_TAG_VALUE ? value : 0];
}

orientation orientation_from_degrees(int degrees) { return BY_TAG_VALUE[(int[]){1, 6, 3, 8}[degrees / 90 & 3]]; }

orientation orientation_then(orientation first, orientation second) {
  return (orientation){first.mirror_x != (first.transpose ? second.mirror_y : second.mirror_x),
                       first.mirror_y != (first.transpose ? second.mirror_x : second.mirror_y),
                       first.transpose != second.transpose};
}

// Inlined once for each layout.
static inline __attribute__((always_inline)) void gather(uint8_t *to, const uint8_t *from, ptrdiff_t step, int count,
                                                         layout layout) {
  for (; step == -1 && count >= VECTOR_BYTES; count -= VECTOR_BYTES, to += VECTOR_BYTES, from -= VECTOR_BYTES) {
    v128_t samples = wasm_v128_load(from + 1 - VECTOR_BYTES);
    wasm_v128_store(to, wasm_i8x16_shuffle(samples, samples, 15, 14, 13, 12, 11, 10, 9, 8, 7, 6, 5, 4, 3, 2, 1, 0));
  }
  for (int x = 0; x < count; x++, to += layout, from += step) memcpy(to, from, layout);
}

void picture_turn_upright(picture *self, orientation turn) {
  // Transposing reads down a column, so it is done in strips whose rows stay in the cache.
  enum { STRIP_PIXELS = 128 };
  if (!turn.mirror_x && !turn.mirror_y && !turn.transpose) return;
  int width = self->width, height = self->height, bytes = self->layout;
  const uint8_t *corner = picture_row(self, turn.mirror_y ? height - 1 : 0) + (turn.mirror_x ? width - 1 : 0) * bytes;
  ptrdiff_t along_row = turn.mirror_x ? -bytes : bytes, along_column = (turn.mirror_y ? -bytes : bytes) * width;
  ptrdiff_t across = turn.transpose ? along_column : along_row, down = turn.transpose ? along_row : along_column;
  picture upright = turn.transpose ? picture_new(height, width, bytes) : picture_new(width, height, bytes);
  bool is_plane_transposed = turn.transpose && self->layout == GREY;
  if (is_plane_transposed) {
    transpose_bytes(picture_row(&upright, turn.mirror_x ? width - 1 : 0), along_row * height,
                    picture_row(self, turn.mirror_y ? height - 1 : 0), along_column, width, height);
  }
  for (int x = 0; !is_plane_transposed && x < upright.width; x += STRIP_PIXELS) {
    int count = upright.width - x < STRIP_PIXELS ? upright.width - x : STRIP_PIXELS;
    for (int y = 0; y < upright.height; y++) {
      uint8_t *to = picture_row(&upright, y) + x * bytes;
      const uint8_t *from = corner + y * down + x * across;
      switch (self->layout) {
        case GREY: gather(to, from, across, count, GREY); break;
        case RGB: gather(to, from, across, count, RGB); break;
        case RGBA: gather(to, from, across, count, RGBA); break;
      }
    }
  }
  picture_free(self);
  *self = upright;
}
