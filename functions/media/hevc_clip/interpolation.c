// Predicts a block from one or two other frames (section 8.5.3.3), in strips of eight samples.

#include "../codecs/vector/lanes.h"
#include "hevc_clip/state.h"

static hevc_clip_state *const clip = &hevc_clip;

enum { LUMA_TAPS = 8, CHROMA_TAPS = 4, PREDICTION_BITS = 14, FILTER_BITS = 6 };

// A block has its only prediction, or a first and a second.
typedef enum { ONLY, FIRST, SECOND } stage;

// By fraction of a pixel. Those of chroma begin at 4.
#define FILTERS(each)                                                                                            \
  {each(0, 0, 0, 0, 0, 0, 0, 0),       each(-1, 4, -10, 58, 17, -5, 1, 0), each(-1, 4, -11, 40, 40, -11, 4, -1), \
   each(0, 1, -5, 17, 58, -10, 4, -1), each(0, 0, 0, 0, 0, 0, 0, 0),       each(-2, 58, 10, -2, 0, 0, 0, 0),     \
   each(-4, 54, 16, -2, 0, 0, 0, 0),   each(-6, 46, 28, -4, 0, 0, 0, 0),   each(-4, 36, 36, -4, 0, 0, 0, 0),     \
   each(-4, 28, 46, -6, 0, 0, 0, 0),   each(-2, 16, 54, -4, 0, 0, 0, 0),   each(-2, 10, 58, -2, 0, 0, 0, 0)}
#define AS_WORDS(a, b, c, d, e, f, g, h) {a, b, c, d, e, f, g, h}
#define AS_BYTES(a, b, c, d, e, f, g, h) {a, b, a, b, c, d, c, d, e, f, e, f, g, h, g, h}
static const int16_t WORD_FILTERS[16][8] = FILTERS(AS_WORDS);
static const int8_t BYTE_FILTERS[16][16] = FILTERS(AS_BYTES);

typedef struct {
  v128_t of_pair[LUMA_TAPS / 2];
} weights;

INLINE weights weights_for(int fraction, int taps, bool are_bytes) {
  weights self;
  int filter = (taps == LUMA_TAPS ? 0 : 4) + (fraction & 7);
  UNROLLED (int i = 0; i < taps / 2; i++) {
    self.of_pair[i] =
        wasm_v128_load32_splat(are_bytes ? (const void *)&BYTE_FILTERS[filter][4 * i] : &WORD_FILTERS[filter][2 * i]);
  }
  return self;
}

INLINE v128_t dot(v128_t a, v128_t b) { return wasm_i32x4_dot_i16x8(a, b); }

INLINE v128_t filter_bytes_across(const uint8_t *from, weights by, int taps) {
  v128_t sum = wasm_i16x8_splat(0), row = wasm_v128_load(from - (taps == LUMA_TAPS ? 3 : 2));
  v128_t picks = taps == LUMA_TAPS ? wasm_i8x16_const(0, 1, 1, 2, 2, 3, 3, 4, 4, 5, 5, 6, 6, 7, 7, 8)
                                   : wasm_i8x16_const(0, 2, 1, 3, 2, 4, 3, 5, 4, 6, 5, 7, 6, 8, 7, 9);
  UNROLLED (int i = 0; i < taps / 2; i++) {
    v128_t pairs = wasm_i8x16_relaxed_swizzle(row, wasm_i8x16_add(picks, wasm_i8x16_splat(16 / taps * i)));
    sum = wasm_i16x8_add(sum, weigh_pairs(pairs, by.of_pair[i]));
  }
  return sum;
}

// Neighbouring samples of luma are pairs as they lie, so the even and the odd results are summed apart.
INLINE v128_t filter_across(const uint8_t *from, weights by, int taps, int depth) {
  if (depth == 8) return filter_bytes_across(from, by, taps);
  v128_t sums[2] = {};
  UNROLLED (int i = 0; i < taps / 2; i++) {
    if (taps == LUMA_TAPS) {
      UNROLLED (int odd = 0; odd < 2; odd++)
        sums[odd] += dot(wasm_v128_load(from + 2 * (2 * i + odd - 3)), by.of_pair[i]);
    } else {
      v128_t a = wasm_v128_load(from + 8 * i - 4), b = wasm_v128_load(from + 8 * i);
      sums[0] += dot(zip_low16(a, b), by.of_pair[i]), sums[1] += dot(zip_high16(a, b), by.of_pair[i]);
    }
  }
  if (taps == CHROMA_TAPS) return wasm_i16x8_narrow_i32x4(sums[0] >> (depth - 8), sums[1] >> (depth - 8));
  return wasm_i16x8_shuffle(wasm_i32x4_shr(sums[0], depth - 8), wasm_i32x4_shl(sums[1], 24 - depth), 0, 9, 2, 11, 4, 13,
                            6, 15);
}

INLINE v128_t filter_down(v128_t (*pairs)[2], weights by, int taps, bool are_bytes, int shift) {
  v128_t low = wasm_i16x8_splat(0), high = low;
  UNROLLED (int i = 0; i < taps / 2; i++) {
    if (are_bytes) low = wasm_i16x8_add(low, weigh_pairs(pairs[2 * i][0], by.of_pair[i]));
    if (!are_bytes) low += dot(pairs[2 * i][0], by.of_pair[i]), high += dot(pairs[2 * i][1], by.of_pair[i]);
  }
  return are_bytes ? low : wasm_i16x8_narrow_i32x4(low >> shift, high >> shift);
}

INLINE void put(uint8_t *to, v128_t *first, v128_t predicted, stage stage, int depth) {
  if (stage == FIRST) *first = predicted;
  if (stage == SECOND) predicted = wasm_i16x8_add_sat(predicted, *first);
  if (stage != FIRST)
    store_pixels(to, (lanes)rounded_shift(predicted, PREDICTION_BITS + (stage == SECOND) - depth), depth);
}

typedef struct {
  uint8_t *to;
  const uint8_t *from;
  int width, height;
} block;

// Every height is even.
#define EACH_STRIP \
  ROLLED (int x = 0; x < self.width; x += 8, self.to += 8 * pixel_bytes(depth), self.from += 8 * pixel_bytes(depth))
#define PUT_ROWS(value)                                                                                          \
  ROLLED (int top = 0; top != self.height; top += 2) {                                                           \
    UNROLLED (int i = 0; i < 2; i++) {                                                                           \
      int y = top + i;                                                                                           \
      put(self.to + y * FRAME_STRIDE, &clip->first_strips[taps == CHROMA_TAPS][x >> 3][y], value, stage, depth); \
    }                                                                                                            \
  }

INLINE v128_t source_row(const uint8_t *from, bool is_filtered, weights across, int taps, int depth) {
  return is_filtered  ? filter_across(from, across, taps, depth)
         : depth == 8 ? wasm_v128_load64_zero(from)
                      : wasm_v128_load(from);
}

INLINE void filter_both_ways(block self, int x_fraction, int y_fraction, bool is_filtered, stage stage, int taps,
                             int depth) {
  bool are_bytes = depth == 8 && !is_filtered;
  EACH_STRIP {
    weights across = weights_for(x_fraction, taps, depth == 8);
    const uint8_t *from = self.from - (taps / 2 - 1) * FRAME_STRIDE;
    v128_t above = source_row(from, is_filtered, across, taps, depth);
    ROLLED (int top = 0; top != self.height + taps - 2; top += 2) {
      UNROLLED (int i = 0; i < 2; i++) {
        v128_t row = source_row(from + (top + i + 1) * FRAME_STRIDE, is_filtered, across, taps, depth);
        clip->zipped_rows[top + i][0] = (are_bytes ? zip_low8 : zip_low16)(above, row);
        if (!are_bytes) clip->zipped_rows[top + i][1] = zip_high16(above, row);
        above = row;
      }
    }
    weights down = weights_for(y_fraction, taps, are_bytes);
    PUT_ROWS(filter_down(clip->zipped_rows + y, down, taps, are_bytes, is_filtered ? FILTER_BITS : depth - 8))
  }
}

INLINE void interpolate(block self, int x_fraction, int y_fraction, stage stage, int taps, int depth) {
  __builtin_assume(self.width > 0 && self.height > 0);
  if (x_fraction != 0 && y_fraction != 0) {
    filter_both_ways(self, x_fraction, y_fraction, true, stage, taps, depth);
  } else if (y_fraction != 0) {
    filter_both_ways(self, 0, y_fraction, false, stage, taps, depth);
  } else if (x_fraction != 0) {
    weights across = weights_for(x_fraction, taps, depth == 8);
    EACH_STRIP PUT_ROWS(filter_across(self.from + y * FRAME_STRIDE, across, taps, depth))
  } else if (stage == ONLY) {
    ROLLED (int x = 0; x < self.width * pixel_bytes(depth); x += 16) {
      ROLLED (int y = 0; y != self.height; y += 2) {
        UNROLLED (int i = 0; i < 2; i++)
          wasm_v128_store(self.to + (y + i) * FRAME_STRIDE + x, wasm_v128_load(self.from + (y + i) * FRAME_STRIDE + x));
      }
    }
  } else {
    EACH_STRIP PUT_ROWS((v128_t)(load_pixels(self.from + y * FRAME_STRIDE, depth) << (PREDICTION_BITS - depth)))
  }
}

// The position and size count pixels of luma. A pair of Cb and Cr is as wide as two of those.
INLINE void predict_plane(const coded_frame *reference, uint32_t vector, int x, int y, int width, int height,
                          stage stage, int taps, int depth) {
  int is_chroma = taps == CHROMA_TAPS, bytes = pixel_bytes(depth) << is_chroma, bits = 2 + is_chroma,
      before = taps / 2 - 1;
  int plane_width = clip->headers.width >> is_chroma, plane_height = clip->headers.height >> is_chroma;
  int from_x = ((clip->x + x) >> is_chroma) + ((int16_t)vector >> bits),
      from_y = ((clip->y + y) >> is_chroma) + ((int32_t)vector >> (16 + bits));
  int columns = (width >> is_chroma) + taps - 1, rows = (height >> is_chroma) + taps - 1;
  const uint8_t *plane = is_chroma ? reference->chroma : reference->luma, *from;
  if (((from_x - before) | (from_y - before) | (plane_width - from_x + before - columns) |
       (plane_height - from_y + before - rows)) >= 0) {
    from = plane + from_y * FRAME_STRIDE + from_x * bytes;
  } else {
    uint8_t *patch = clip->scratch + KEPT_LINES * FRAME_STRIDE;
    copy_clamped(patch, plane, plane_width, plane_height, from_x - before, from_y - before, columns, rows, bytes);
    from = patch + before * (FRAME_STRIDE + bytes);
  }
  uint8_t *to = (is_chroma ? clip->chroma : clip->luma) + (y >> is_chroma) * FRAME_STRIDE + x * pixel_bytes(depth);
  interpolate((block){to, from, width, height >> is_chroma}, vector & ((1 << bits) - 1),
              vector >> 16 & ((1 << bits) - 1), stage, taps, depth);
}

#define PREDICTOR(name, stage, depth)                                                                            \
  APART void name##_luma(const coded_frame *reference, uint32_t vector, int x, int y, int width, int height) {   \
    predict_plane(reference, vector, x, y, width, height, stage, LUMA_TAPS, depth);                              \
  }                                                                                                              \
  APART void name##_chroma(const coded_frame *reference, uint32_t vector, int x, int y, int width, int height) { \
    predict_plane(reference, vector, x, y, width, height, stage, CHROMA_TAPS, depth);                            \
  }                                                                                                              \
  INLINE void name(const coded_frame *reference, uint32_t vector, int x, int y, int width, int height) {         \
    name##_luma(reference, vector, x, y, width, height), name##_chroma(reference, vector, x, y, width, height);  \
  }
PREDICTOR(only_8, ONLY, 8)
PREDICTOR(first_8, FIRST, 8)
PREDICTOR(second_8, SECOND, 8)
PREDICTOR(only_10, ONLY, 10)
PREDICTOR(first_10, FIRST, 10)
PREDICTOR(second_10, SECOND, 10)

void hevc_interpolate(int x, int y, int width, int height, uint64_t vectors, uint32_t sources) {
  uint32_t first_vector = vectors, second_vector = vectors >> 32, first_id = sources >> 16 & 0xFF,
           second_id = sources >> 24;
  const coded_frame *first = clip->lists[0][(sources - 1) & 15].frame,
                    *second = clip->lists[1][((sources >> 8) - 1) & 15].frame;
  if (first_id == 0 || second_id == 0 || (first_id == second_id && first_vector == second_vector)) {
    if (first_id == 0) first = second, first_vector = second_vector;
    sample_shift() ? only_10(first, first_vector, x, y, width, height)
                   : only_8(first, first_vector, x, y, width, height);
  } else if (sample_shift()) {
    first_10(first, first_vector, x, y, width, height), second_10(second, second_vector, x, y, width, height);
  } else {
    first_8(first, first_vector, x, y, width, height), second_8(second, second_vector, x, y, width, height);
  }
}
