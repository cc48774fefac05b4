#include "coding/frames.h"

bool frame_refers_to(coded_frame *self, coded_frame *other) {
  for (int i = 0; i < self->reference_count; i++) {
    if (self->references[i] == other) return true;
  }
  if (other == NULL || self->reference_count == MAX_FRAME_REFERENCES) return false;
  self->references[self->reference_count++] = other;
  return true;
}

INLINE v128_t repeated(const uint8_t *sample, int bytes) {
  return bytes == 1   ? wasm_v128_load8_splat(sample)
         : bytes == 2 ? wasm_v128_load16_splat(sample)
                      : wasm_v128_load32_splat(sample);
}

// Each of a row's three parts may run over into the next.
void copy_clamped(uint8_t *to, const uint8_t *plane, int plane_width, int plane_height, int x, int y, int width,
                  int height, int bytes) {
  int inside = clamp(-x, 0, width) * bytes, beyond = clamp(plane_width - x, 0, width) * bytes, end = width * bytes;
  ROLLED (int row = 0; row < height; row++, to += FRAME_STRIDE) {
    const uint8_t *line = plane + clamp(y + row, 0, plane_height - 1) * FRAME_STRIDE;
    ROLLED (int at = 0; at < inside; at += 16) wasm_v128_store(to + at, repeated(line, bytes));
    ROLLED (int at = inside; at < beyond; at += 16) wasm_v128_store(to + at, wasm_v128_load(line + (x * bytes + at)));
    ROLLED (int at = beyond; at < end; at += 16)
      wasm_v128_store(to + at, repeated(line + (plane_width - 1) * bytes, bytes));
  }
}

void frame_warm_rows(const coded_frame *self, int top, int bottom, int first_byte, int end_byte) {
  enum { CACHE_LINE_BYTES = 64 };
  uint32_t all = 0;
  ROLLED (int y = top; y < bottom; y += 2) {
    const uint8_t *luma = self->luma + y * FRAME_STRIDE, *chroma = self->chroma + y / 2 * FRAME_STRIDE;
    ROLLED (int x = first_byte; x < end_byte; x += CACHE_LINE_BYTES)
      all |= luma[x] | luma[x + FRAME_STRIDE] | chroma[x];
  }
  *(volatile uint32_t *)&all = all;
}
