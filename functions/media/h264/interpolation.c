// Predicts a block from one or two other frames (section 8.4.2). A block is written 8 or 16 bytes wide.

#include "../codecs/vector/lanes.h"
#include "h264/state.h"

enum { BEFORE = 2, TAPS = 6 };

// Every height is even.
#define EACH_ROW                                \
  ROLLED (int top = 0; top != height; top += 2) \
    UNROLLED (int step = 0, y = top; step < 2; step++, y++)

INLINE v128_t load_row(const uint8_t *from, bool is_wide) {
  return is_wide ? wasm_v128_load(from) : wasm_v128_load64_zero(from);
}

INLINE v128_t six_taps(v128_t first, v128_t middle, v128_t last) {
  v128_t outer =
      wasm_i16x8_add(weigh_pairs(first, wasm_u16x8_splat(0xFB01)), weigh_pairs(last, wasm_u16x8_splat(0x01FB)));
  return wasm_i16x8_add(outer, weigh_pairs(middle, wasm_i8x16_splat(20)));
}

INLINE v128_t sums_across(const uint8_t *from) {
  v128_t row = wasm_v128_load(from - BEFORE), picks = wasm_i8x16_const(0, 1, 1, 2, 2, 3, 3, 4, 4, 5, 5, 6, 6, 7, 7, 8),
         pairs[3];
  UNROLLED (int i = 0; i < 3; i++)
    pairs[i] = wasm_i8x16_relaxed_swizzle(row, wasm_i8x16_add(picks, wasm_i8x16_splat(2 * i)));
  return six_taps(pairs[0], pairs[1], pairs[2]);
}

INLINE v128_t as_pixels(v128_t low, v128_t high, int shift) {
  return wasm_u8x16_narrow_i16x8(rounded_shift(low, shift), rounded_shift(high, shift));
}

INLINE v128_t half_across(const uint8_t *from, bool is_wide) {
  return as_pixels(sums_across(from), sums_across(from + 8 * is_wide), 5);
}

INLINE v128_t half_down(const uint8_t *from, bool is_wide) {
  v128_t low[3], high[3];
  UNROLLED (int i = 0; i < 3; i++) {
    v128_t a = load_row(from + (2 * i - BEFORE) * FRAME_STRIDE, is_wide),
           b = load_row(from + (2 * i + 1 - BEFORE) * FRAME_STRIDE, is_wide);
    low[i] = zip_low8(a, b), high[i] = is_wide ? zip_high8(a, b) : low[i];
  }
  return as_pixels(six_taps(low[0], low[1], low[2]), six_taps(high[0], high[1], high[2]), 5);
}

// A sixteenth of  a - 5 * b + 20 * c,  rounded down, in steps that stay within 16 bits.
INLINE v128_t sums_down(v128_t (*rows)[2], int half) {
  lanes a = (lanes)rows[0][half] + (lanes)rows[5][half], b = (lanes)rows[1][half] + (lanes)rows[4][half],
        c = (lanes)rows[2][half] + (lanes)rows[3][half];
  return (v128_t)((__builtin_elementwise_add_sat(((a - b) >> 2) - b, c) >> 2) + c);
}

INLINE void put_row(uint8_t *to, int y, v128_t row, bool is_wide) {
  store_first(to + y * FRAME_STRIDE, row, is_wide ? 16 : 8);
}

// At a quarter position, a sample is the mean of the two nearest whole or half positions.
INLINE void predict_near_middle(uint8_t *to, const uint8_t *from, int height, int x_fraction, int y_fraction,
                                bool is_wide) {
  v128_t(*sums)[2] = h264.sums_across;
  ROLLED (int y = 0; y != height + TAPS - 1; y++) {
    UNROLLED (int half = 0; half <= is_wide; half++)
      sums[y][half] = sums_across(from + (y - BEFORE) * FRAME_STRIDE + 8 * half);
  }
#define MIDDLE as_pixels(sums_down(sums + y, 0), sums_down(sums + y, is_wide), 6)
  if (x_fraction != 2) {
    EACH_ROW put_row(to, y, wasm_u8x16_avgr(MIDDLE, half_down(from + x_fraction / 2 + y * FRAME_STRIDE, is_wide)),
                     is_wide);
  } else if (y_fraction != 2) {
    v128_t(*nearest)[2] = sums + BEFORE + y_fraction / 2;
    EACH_ROW put_row(to, y, wasm_u8x16_avgr(MIDDLE, as_pixels(nearest[y][0], nearest[y][is_wide], 5)), is_wide);
  } else {
    EACH_ROW put_row(to, y, MIDDLE, is_wide);
  }
#undef MIDDLE
}

#define NEAR_MIDDLE(name, is_wide)                                                                \
  APART void name(uint8_t *to, const uint8_t *from, int height, int x_fraction, int y_fraction) { \
    __builtin_assume(height >= 4);                                                                \
    predict_near_middle(to, from, height, x_fraction, y_fraction, is_wide);                       \
  }
NEAR_MIDDLE(narrow_near_middle, false)
NEAR_MIDDLE(wide_near_middle, true)

INLINE void predict_luma(uint8_t *to, const uint8_t *from, int height, int x_fraction, int y_fraction, bool is_wide) {
  const uint8_t *column = from + (x_fraction == 3), *row = from + (y_fraction == 3) * FRAME_STRIDE;
#define AT(first) ((first) + y * FRAME_STRIDE)
  switch (4 * y_fraction + x_fraction) {
    case 0: EACH_ROW put_row(to, y, load_row(AT(from), is_wide), is_wide); break;
    case 2: EACH_ROW put_row(to, y, half_across(AT(from), is_wide), is_wide); break;
    case 8: EACH_ROW put_row(to, y, half_down(AT(from), is_wide), is_wide); break;
    case 1:
    case 3:
      EACH_ROW put_row(to, y, wasm_u8x16_avgr(half_across(AT(from), is_wide), load_row(AT(column), is_wide)), is_wide);
      break;
    case 4:
    case 12:
      EACH_ROW put_row(to, y, wasm_u8x16_avgr(half_down(AT(from), is_wide), load_row(AT(row), is_wide)), is_wide);
      break;
    case 5:
    case 7:
    case 13:
    case 15:
      EACH_ROW put_row(to, y, wasm_u8x16_avgr(half_across(AT(row), is_wide), half_down(AT(column), is_wide)), is_wide);
      break;
    default: (is_wide ? wide_near_middle : narrow_near_middle)(to, from, height, x_fraction, y_fraction);
  }
#undef AT
}

INLINE void predict_chroma(uint8_t *to, const uint8_t *from, int height, int x_fraction, int y_fraction, bool is_wide) {
  int across = (8 - x_fraction) | x_fraction << 8;
  v128_t upper = wasm_i16x8_splat((8 - y_fraction) * across), lower = wasm_i16x8_splat(y_fraction * across), above[2];
  UNROLLED (int half = 0; half <= is_wide; half++)
    above[half] = (half ? zip_high8 : zip_low8)(load_row(from, is_wide), load_row(from + 2, is_wide));
  EACH_ROW {
    const uint8_t *next = from + (y + 1) * FRAME_STRIDE;
    v128_t sums[2];
    UNROLLED (int half = 0; half <= is_wide; half++) {
      v128_t below = (half ? zip_high8 : zip_low8)(load_row(next, is_wide), load_row(next + 2, is_wide));
      sums[half] = wasm_i16x8_add(weigh_pairs(above[half], upper), weigh_pairs(below, lower)), above[half] = below;
    }
    put_row(to, y, as_pixels(sums[0], sums[is_wide], 6), is_wide);
  }
}

// Positions and sizes count pixels of luma, and the position is in the frame.
INLINE void predict(uint8_t *luma, uint8_t *chroma, const coded_frame *reference, uint32_t vector, int x, int y,
                    int height, bool is_wide) {
  int width = is_wide ? 16 : 8, frame_width = h264.headers.format.width, frame_height = h264.headers.format.height;
  int across = 4 * x + (int16_t)vector, down = 4 * y + ((int32_t)vector >> 16), left = (across >> 2) - BEFORE,
      top = (down >> 2) - BEFORE;
  const uint8_t *from_luma, *from_chroma;
  if ((left | top | (frame_width - left - width - TAPS + 1) | (frame_height - top - height - TAPS + 1)) >= 0) {
    from_luma = reference->luma + (down >> 2) * FRAME_STRIDE + (across >> 2);
    from_chroma = reference->chroma + (down >> 3) * FRAME_STRIDE + 2 * (across >> 3);
  } else {
    from_luma = h264.scratch + BEFORE * FRAME_STRIDE + BEFORE, from_chroma = h264.scratch + SPARE_BYTES;
    copy_clamped(h264.scratch, reference->luma, frame_width, frame_height, left, top, width + TAPS - 1,
                 height + TAPS - 1, 1);
    copy_clamped(h264.scratch + SPARE_BYTES, reference->chroma, frame_width / 2, frame_height / 2, across >> 3,
                 down >> 3, width / 2 + 1, height / 2 + 1, 2);
  }
  predict_chroma(chroma, from_chroma, height / 2, across & 7, down & 7, is_wide);
  predict_luma(luma, from_luma, height, across & 3, down & 3, is_wide);
}

#define PREDICTOR(name, is_wide)                                                                               \
  APART void name(uint8_t *luma, uint8_t *chroma, const coded_frame *reference, uint32_t vector, int x, int y, \
                  int height) {                                                                                \
    __builtin_assume(height >= 4);                                                                             \
    predict(luma, chroma, reference, vector, x, y, height, is_wide);                                           \
  }
PREDICTOR(predict_narrow, false)
PREDICTOR(predict_wide, true)

// The weight of the other prediction is in 64ths.
INLINE void blend(uint8_t *to, const uint8_t *other, int height, int weight) {
  if (weight == 32) {
    EACH_ROW put_row(
        to, y, wasm_u8x16_avgr(wasm_v128_load(to + y * FRAME_STRIDE), wasm_v128_load(other + y * FRAME_STRIDE)), true);
    return;
  }
  // Both weights must fit a signed byte. The largest ones are even.
  int is_halved = weight == 128 || weight == -64;
  v128_t weights = wasm_u16x8_splat((uint8_t)((64 - weight) >> is_halved) | (uint8_t)(weight >> is_halved) << 8),
         scale = wasm_i16x8_splat(512 << is_halved);
  EACH_ROW {
    v128_t a = wasm_v128_load(to + y * FRAME_STRIDE), b = wasm_v128_load(other + y * FRAME_STRIDE);
    v128_t low = weigh_pairs(zip_low8(a, b), weights), high = weigh_pairs(zip_high8(a, b), weights);
    put_row(to, y,
            wasm_u8x16_narrow_i16x8(wasm_i16x8_relaxed_q15mulr(low, scale), wasm_i16x8_relaxed_q15mulr(high, scale)),
            true);
  }
}

static void weigh(uint8_t *to, int width, int height, const h264_weights *by, bool is_chroma) {
  int log = h264.headers.slice.weight_logs[is_chroma];
  lanes factors =
      (lanes)wasm_u32x4_splat((uint16_t)by->factors[is_chroma] | (uint32_t)by->factors[2 * is_chroma] << 16);
  lanes offsets =
      (lanes)wasm_u32x4_splat((uint16_t)by->offsets[is_chroma] | (uint32_t)by->offsets[2 * is_chroma] << 16);
  ROLLED (int x = 0; x < width; x += 8, to += 8) {
    EACH_ROW {
      v128_t scaled =
          wasm_i16x8_shr((v128_t)(load_pixels(to + y * FRAME_STRIDE, 8) * factors + all(1 << log >> 1)), log);
      store_as_pixels(to + y * FRAME_STRIDE, wasm_i16x8_add_sat(scaled, (v128_t)offsets), 8);
    }
  }
}

void h264_interpolate(int x, int y, int width, int height, uint32_t first, uint32_t first_notes, uint32_t second,
                      uint32_t second_notes) {
  x *= 4, y *= 4, height *= 4;
  uint8_t *luma = h264.luma + y * FRAME_STRIDE + x, *chroma = h264.chroma + y / 2 * FRAME_STRIDE + x;
  int first_index = ((first_notes >> INDEX_SHIFT) - 1) & 15, second_index = ((second_notes >> INDEX_SHIFT) - 1) & 15;
  const coded_frame *reference = first_notes != 0 ? h264.lists[0][first_index] : h264.lists[1][second_index];
  uint32_t vector = first_notes != 0 ? first : second;
  x += 16 * h264.x, y += 16 * h264.y;
  width == 4 ? predict_wide(luma, chroma, reference, vector, x, y, height)
             : predict_narrow(luma, chroma, reference, vector, x, y, height);
  const h264_weights *weights = &h264.headers.slice.weights[first_index];
  if (weights->is_given)
    weigh(luma, 4 * width, height, weights, false), weigh(chroma, 4 * width, height / 2, weights, true);
  if (first_notes == 0 || second_notes == 0) return;
  uint8_t *other = h264.scratch + SECOND_PREDICTION_ROW * FRAME_STRIDE;
  reference = h264.lists[1][second_index];
  width == 4 ? predict_wide(other, other + 16, reference, second, x, y, height)
             : predict_narrow(other, other + 16, reference, second, x, y, height);
  blend(luma, other, height, h264.second_weights[first_index][second_index]);
  blend(chroma, other + 16, height / 2, h264.second_weights[first_index][second_index]);
}
