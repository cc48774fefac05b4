// Predicts a block of a clip from the samples to its left and above it (section 8.4.4.2), in 16 bits for either depth.

#include <stdlib.h>

#include "../codecs/vector/lanes.h"
#include "hevc/prediction.h"
#include "hevc_clip/state.h"

static hevc_clip_state *const clip = &hevc_clip;

enum { LEFT_EDGE, UPPER_EDGE };

INLINE int16_t *edge_of(int plane, int edge) { return clip->edges[plane & 1][edge & 1] + EDGE_MARGIN; }
INLINE lanes *predicted_at(int plane, int x, int y) { return (lanes *)&clip->predicted[plane & 1][y & 31][x >> 3 & 3]; }
INLINE void store_lanes(void *to, lanes values) { wasm_v128_store(to, (v128_t)values); }

INLINE int sample_at(const uint8_t *at, int plane, int depth) {
  return depth == 8 ? at[plane] : ((const uint16_t *)at)[plane];
}

// Each edge has 2 * n samples after the corner's. One that is not decoded takes the value of the nearest one that is.
INLINE void gather(const uint8_t *block, int n, int left_count, int upper_count, int planes, int depth) {
  int step = planes * pixel_bytes(depth);
  ROLLED (int y = 0; y < left_count; y += 4) {
    const uint8_t *top = block + y * FRAME_STRIDE - step;
    UNROLLED (int plane = 0; plane < planes; plane++) {
      uint64_t four = 0;
      UNROLLED (int i = 0; i < 4; i++) four |= (uint64_t)sample_at(top + i * FRAME_STRIDE, plane, depth) << 16 * i;
      store8(edge_of(plane, LEFT_EDGE) + (y & 63), four);
    }
  }
  ROLLED (int x = 0; x < upper_count; x += 8 / planes) {
    lanes row = load_pixels(block - FRAME_STRIDE + x * step, depth);
    if (planes == 1) store_lanes(edge_of(0, UPPER_EDGE) + (x & 63), row);
    if (planes == 2)
      store_lanes(edge_of(0, UPPER_EDGE) + (x & 63), __builtin_shufflevector(row, row, 0, 2, 4, 6, 0, 2, 4, 6));
    if (planes == 2)
      store_lanes(edge_of(1, UPPER_EDGE) + (x & 63), __builtin_shufflevector(row, row, 1, 3, 5, 7, 1, 3, 5, 7));
  }
  UNROLLED (int plane = 0; plane < planes; plane++) {
    const uint8_t *nearest = block - (upper_count > 0) * FRAME_STRIDE - (left_count > 0) * step;
    int corner = left_count + upper_count > 0 ? sample_at(nearest, plane, depth) : 1 << (depth - 1);
    UNROLLED (int which = 0; which < 2; which++) {
      int16_t *edge = edge_of(plane, which);
      int count = which == LEFT_EDGE ? left_count : upper_count;
      edge[-1] = corner;
      lanes last = all(edge[(count & 127) - 1]);
      ROLLED (; count < 2 * n; count += 8) store_lanes(edge + (count & 63), last);
    }
  }
}

// If both edges of a block of 32 x 32 are nearly straight ramps, they are made so.
APART bool smooth_strongly(void) {
  int corner = edge_of(0, LEFT_EDGE)[-1];
  for (int which = 0; which < 2; which++) {
    if (abs(corner + edge_of(0, which)[63] - 2 * edge_of(0, which)[31]) >= 1 << (clip->headers.depth - 5)) return false;
  }
  for (int which = 0; which < 2; which++) {
    int16_t *edge = edge_of(0, which);
    v128_t rise = wasm_i16x8_splat(2 * (edge[63] - corner));
    ROLLED (int i = 0; i < 64; i += 8) {
      store_lanes(edge + i,
                  all(corner) + (lanes)wasm_i16x8_relaxed_q15mulr(rise, wasm_i16x8_shl(counting_from(i + 1), 8)));
    }
  }
  return true;
}

// The filter is (1, 2, 1) / 4, and leaves the far end of each edge as it is.
INLINE void smooth(int n) {
  int corner = (edge_of(0, LEFT_EDGE)[0] + 2 * edge_of(0, LEFT_EDGE)[-1] + edge_of(0, UPPER_EDGE)[0] + 2) >> 2;
  UNROLLED (int which = 0; which < 2; which++) {
    int16_t *edge = edge_of(0, which), *last = edge + ((2 * n - 1) & 63), end = *last;
    lanes before = all(edge[-1]), own = load_lanes(edge);
    ROLLED (int i = 0; i < 2 * n; i += 8) {
      lanes next = load_lanes(edge + (i & 63) + 8);
      lanes around = __builtin_shufflevector(before, own, 7, 8, 9, 10, 11, 12, 13, 14) +
                     __builtin_shufflevector(own, next, 1, 2, 3, 4, 5, 6, 7, 8);
      store_lanes(edge + (i & 63), (around + 2 * own + 2) >> 2);
      before = own, own = next;
    }
    edge[-1] = corner, *last = end;
  }
}

INLINE void predict_planar(int plane, int log) {
  const int16_t *left = edge_of(plane, LEFT_EDGE), *upper = edge_of(plane, UPPER_EDGE);
  ROLLED (int x = 0, n = 1 << log & 63; x < n; x += 8) {
    v128_t above = wasm_v128_load(upper + (x & 31)), step = wasm_i16x8_sub(wasm_i16x8_splat(left[n]), above);
    v128_t sums =
        wasm_i16x8_add(wasm_i16x8_shl(above, log), wasm_i16x8_mul(counting_from(x + 1), wasm_i16x8_splat(upper[n])));
    v128_t shares = wasm_i16x8_sub(wasm_i16x8_splat(n - 1), counting_from(x));
    sums = wasm_i16x8_add(sums, wasm_i16x8_splat(n));
    ROLLED (int y = 0; y < n; y++) {
      sums = wasm_i16x8_add(sums, step);
      *predicted_at(plane, x, y) =
          (lanes)wasm_u16x8_shr(wasm_i16x8_add(sums, wasm_i16x8_mul(shares, wasm_i16x8_splat(left[y & 31]))), log + 1);
    }
  }
}

INLINE void predict_mean(int plane, int log, bool blends_edges) {
  const int16_t *left = edge_of(plane, LEFT_EDGE), *upper = edge_of(plane, UPPER_EDGE);
  int n = 1 << log;
  uint64_t sums = 0;
  ROLLED (int i = 0; i < n; i += 4) sums += load8(left + (i & 31)) + load8(upper + (i & 31));
  int mean = ((sums * UINT64_C(0x0001000100010001) >> 48) + n) >> (log + 1);
  ROLLED (int y = 0; y < n; y++) {
    UNROLLED (int x = 0; x < 32; x += 8) *predicted_at(plane, x, y) = all(mean);
  }
  if (!blends_edges) return;
  UNROLLED (int x = 0; x < 16; x += 8) *predicted_at(0, x, 0) = (load_lanes(upper + x) + all(3 * mean + 2)) >> 2;
  ROLLED (int y = 1; y < n; y++) *(int16_t *)predicted_at(0, 0, y) = (left[y & 31] + 3 * mean + 2) >> 2;
  *(int16_t *)predicted_at(0, 0, 0) = (left[0] + upper[0] + 2 * mean + 2) >> 2;
}

// A horizontal mode is predicted as the vertical one that mirrors it.
INLINE void predict_angular(int plane, int n, int mode, bool blends_edges) {
  bool is_vertical = mode >= FIRST_VERTICAL_MODE;
  int16_t *main = edge_of(plane, is_vertical), *other = edge_of(plane, !is_vertical);
  int angle = ANGLES[mode];
  if (n * angle >> 5 < -1) {
    int inverse = (256 * 32 - angle / 2) / -angle;
    ROLLED (int place = 1; place < -(n * angle >> 5); place++)
      main[-1 - (place & 31)] = other[((place * inverse + 128) >> 8 & 63) - 1];
  }
  ROLLED (int y = 0, moved = angle; y < n; y++, moved += angle) {
    v128_t weight = wasm_i16x8_splat((moved & 31) << 10);
    ROLLED (int x = 0; x < n; x += 8) {
      const int16_t *from = main - EDGE_MARGIN + ((EDGE_MARGIN + (moved >> 5) + x) & 127);
      lanes near = load_lanes(from);
      *predicted_at(plane, x, y) =
          near + (lanes)wasm_i16x8_relaxed_q15mulr((v128_t)(load_lanes(from + 1) - near), weight);
    }
  }
  // In the exactly vertical mode the first column follows the slope of the left edge.
  ROLLED (int y = 0; angle == 0 && blends_edges && y < n; y++)
    *(int16_t *)predicted_at(0, 0, y) = main[0] + ((other[y & 31] - other[-1]) >> 1);
}

INLINE void take_rows(lanes rows[8], int plane, int x, int y, bool is_mirrored) {
  const lanes *first = is_mirrored ? predicted_at(plane, y, x & 24) : predicted_at(plane, x, y & 24);
  UNROLLED (int i = 0; i < 8; i++) rows[i] = first[4 * i];
  if (is_mirrored) transpose(rows);
}

INLINE void put(uint8_t *block, int n, bool is_mirrored, int planes, int depth) {
  ROLLED (int y = 0; y < n; y += 8) {
    ROLLED (int x = 0; x < n; x += 8) {
      lanes rows[2][8];
      UNROLLED (int plane = 0; plane < planes; plane++) take_rows(rows[plane], plane, x, y, is_mirrored);
      uint8_t *to = block + y * FRAME_STRIDE + x * planes * pixel_bytes(depth);
      UNROLLED (int i = 0; i < 8; i++, to += FRAME_STRIDE) {
        if (i == 4 && n == 4) return;
        if (planes == 1) store_pixels(to, rows[0][i], depth);
        if (planes == 2) store_pixels(to, (lanes)zip_low16((v128_t)rows[0][i], (v128_t)rows[1][i]), depth);
        if (planes == 2)
          store_pixels(to + 8 * pixel_bytes(depth), (lanes)zip_high16((v128_t)rows[0][i], (v128_t)rows[1][i]), depth);
      }
    }
  }
}

#define PUT(planes, depth)                                                     \
  APART void put_##planes##_##depth(uint8_t *block, int n, bool is_mirrored) { \
    put(block, n, is_mirrored, planes, depth);                                 \
  }
PUT(1, 8)
PUT(1, 10)
PUT(2, 8)
PUT(2, 10)

INLINE void predict(uint8_t *block, int log, int mode, int left_count, int upper_count, int planes) {
  int n = 1 << log;
  sample_shift() ? gather(block, n, left_count, upper_count, planes, 10)
                 : gather(block, n, left_count, upper_count, planes, 8);
  if (planes == 1 && n > 4 && is_smoothed(n, mode) &&
      !(n == 32 && clip->headers.has_strong_smoothing && smooth_strongly()))
    smooth(n);
  bool blends_edges = planes == 1 && n<32, is_mirrored = mode> DC_MODE && mode < FIRST_VERTICAL_MODE;
  ROLLED (int plane = 0; plane < planes; plane++) {
    if (mode == PLANAR_MODE) predict_planar(plane, log);
    if (mode == DC_MODE) predict_mean(plane, log, blends_edges);
    if (mode > DC_MODE) predict_angular(plane, n, mode, blends_edges);
  }
  if (planes == 1) sample_shift() ? put_1_10(block, n, is_mirrored) : put_1_8(block, n, is_mirrored);
  if (planes == 2) sample_shift() ? put_2_10(block, n, is_mirrored) : put_2_8(block, n, is_mirrored);
}

void hevc_predict_luma(uint8_t *block, int log, int mode, int left_count, int upper_count) {
  predict(block, log, mode, left_count, upper_count, 1);
}

void hevc_predict_chroma(uint8_t *block, int log, int mode, int left_count, int upper_count) {
  predict(block, log, mode, left_count, upper_count, 2);
}
