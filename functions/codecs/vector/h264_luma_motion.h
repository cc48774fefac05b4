// H.264's prediction of 8-bit luma at quarter-pixel positions, for blocks of 8 and 16 (section 8.4.2.2.1 of the standard).
// The reference block is copied into a patch with a short stride, so that each filter is one long loop over all of its
// rows. That loop also computes the margins between the rows, which are never used.
#include "loops.h"

enum { BEFORE = 2, AFTER = 3, MARGIN = 8, MOST_STRIDE = 16 + MARGIN, MOST_SAMPLES = 16 * MOST_STRIDE };

#define SIX_TAPS(at, step) \
  (20 * ((at)[0] + (at)[step]) - 5 * ((at)[-(step)] + (at)[2 * (step)]) + (at)[-2 * (step)] + (at)[3 * (step)])

INLINE void half_way(uint8_t *to, const uint8_t *from, int count, int step) {
  VECTOR_LOOP(int i = 0; i < count; i++) to[i] = clamp((int16_t)(SIX_TAPS(from + i, step) + 16) >> 5, 0, 255);
}

static void half_right(uint8_t *to, const uint8_t *from, int count) { half_way(to, from, count, 1); }

static void half_down(uint8_t *to, const uint8_t *from, int size) {
  if (size == 16) {
    half_way(to, from, 16 * (16 + MARGIN), 16 + MARGIN);
  } else {
    half_way(to, from, 8 * (8 + MARGIN), 8 + MARGIN);
  }
}

INLINE void half_both_of(uint8_t *to, const uint8_t *from, int size) {
  int16_t down[MOST_SAMPLES + MARGIN];
  int stride = size + MARGIN;
  VECTOR_LOOP(int i = 0; i < size * stride; i++) down[i] = SIX_TAPS(from - BEFORE + i, stride);
  store8(down + size * stride, 0);
  down[size * stride + 4] = 0;
  VECTOR_LOOP(int i = 0; i < size * stride; i++) to[i] = clamp((SIX_TAPS(down + BEFORE + i, 1) + 512) >> 10, 0, 255);
}

static void half_both(uint8_t *to, const uint8_t *from, int size) {
  if (size == 16) {
    half_both_of(to, from, 16);
  } else {
    half_both_of(to, from, 8);
  }
}

// Every position is the average of two planes, each of whole or half pixels. At a half position they are the same.
INLINE void predict_luma_of(uint8_t *to, const uint8_t *from, ptrdiff_t frame_stride, int size, int x, int y, int blend) {
  uint8_t patch[(BEFORE + 16 + AFTER + 1) * MOST_STRIDE], first[MOST_SAMPLES], second[MOST_SAMPLES];
  int stride = size + MARGIN, count = size * stride;
  const uint8_t *whole = patch + BEFORE * stride + BEFORE, *other = first;
  VECTOR_LOOP(int row = y ? -BEFORE : 0; row < size + (y ? AFTER : 0); row++) {
    const uint8_t *source = from + row * frame_stride - BEFORE;
    copy16(patch + (BEFORE + row) * stride, source);
    if (size == 16) store8(patch + (BEFORE + row) * stride + 16, load8(source + 16));
  }

  const uint8_t *nearest_column = whole + (x == 3), *nearest_row = whole + (y == 3) * stride;
  if (y == 0) {
    half_right(first, whole, count);
    if (x != 2) other = nearest_column;
  } else if (x == 0) {
    half_down(first, whole, size);
    if (y != 2) other = nearest_row;
  } else {
    if (x == 2 || y == 2) half_both(first, whole, size);
    if (y != 2) half_right(second, nearest_row, count);
    if (x != 2) half_down(y == 2 ? second : first, nearest_column, size);
    if (x != 2 || y != 2) other = second;
  }

  VECTOR_LOOP(int row = 0; row < size; row++) {
    for (int at = 0; at < size; at += 8) {
      uint64_t predicted = average8(load8(first + row * stride + at), load8(other + row * stride + at));
      uint8_t *target = to + row * frame_stride + at;
      store8(target, blend ? average8(load8(target), predicted) : predicted);
    }
  }
}

#define AT_POSITION(name, size, x, y)                                                  \
  static void name##size##_##x##y(uint8_t *to, const uint8_t *from, ptrdiff_t stride) { \
    name##size(to, from, stride, x, y);                                                \
  }
#define INSTALL(name, size, x, y) context->name##_h264_qpel_pixels_tab[size == 8][x + 4 * y] = name##size##_##x##y;
#define ROW(apply, name, size, y) apply(name, size, 1, y) apply(name, size, 2, y) apply(name, size, 3, y)
#define POSITIONS(apply, name, size)                                                                \
  apply(name, size, 0, 1) apply(name, size, 0, 2) apply(name, size, 0, 3) ROW(apply, name, size, 0) \
  ROW(apply, name, size, 1) ROW(apply, name, size, 2) ROW(apply, name, size, 3)
#define PREDICTOR(name, size, blend)                                                         \
  static void name##size(uint8_t *to, const uint8_t *from, ptrdiff_t stride, int x, int y) { \
    predict_luma_of(to, from, stride, size, x, y, blend);                                    \
  }                                                                                          \
  POSITIONS(AT_POSITION, name, size)

PREDICTOR(put, 16, 0)
PREDICTOR(put, 8, 0)
PREDICTOR(avg, 16, 1)
PREDICTOR(avg, 8, 1)

static void put_whole(uint8_t *to, const uint8_t *from, ptrdiff_t stride) {
  ROLLED(int row = 0; row < 16; row++, to += stride, from += stride) wasm_v128_store(to, wasm_v128_load(from));
}

static void avg_whole(uint8_t *to, const uint8_t *from, ptrdiff_t stride) {
  ROLLED(int row = 0; row < 16; row++, to += stride, from += stride) {
    wasm_v128_store(to, wasm_u8x16_avgr(wasm_v128_load(to), wasm_v128_load(from)));
  }
}

INLINE void use_h264_luma_motion(H264QpelContext *context, int depth) {
  if (depth != 8) return;
  context->put_h264_qpel_pixels_tab[0][0] = put_whole;
  context->avg_h264_qpel_pixels_tab[0][0] = avg_whole;
  POSITIONS(INSTALL, put, 16) POSITIONS(INSTALL, put, 8) POSITIONS(INSTALL, avg, 16) POSITIONS(INSTALL, avg, 8)
}
