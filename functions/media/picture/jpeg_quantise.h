// Takes a block of samples to the levels of its frequencies, in lanes of 16 bits.
#pragma once

#include "picture/jpeg_errors.h"
#include "picture/vectors.h"

// Frequency (u, v) is at 8 * u + v. Its level is a product with two fractions of 15 bits, of which the second is a power
// of two. One fraction would have few digits where the step is large.
typedef struct {
  int16_t mantissas[DCTSIZE2], powers[DCTSIZE2];
} quantiser;

// The bits of fraction in each pass are as many as fit.
enum { FIRST_PASS_BITS = 5, SECOND_PASS_BITS = 2, FRACTION_ONE = 1 << 15 };

// The cosines and tangents of multiples of a sixteenth of pi.
static const double COS_1 = 0.98078528040, COS_2 = 0.92387953251, COS_3 = 0.83146961230, COS_4 = 0.70710678119;
static const double TAN_1 = 0.19891236738, TAN_2 = 0.41421356237, TAN_3 = 0.66817863792;

// The steps are by rows, as libjpeg has them.
static inline void quantiser_init(quantiser *self, const UINT16 steps[DCTSIZE2]) {
  const double left_out[DCTSIZE] = {COS_4 / 2, COS_1 / 2, COS_2 / 2, COS_3 / 2, COS_4 / 2, COS_3 / 2, COS_2 / 2, COS_1 / 2};
  for (int place = 0; place < DCTSIZE2; place++) {
    int u = place / DCTSIZE, v = place % DCTSIZE, power = FRACTION_ONE;
    double mantissa = FRACTION_ONE * left_out[u] * left_out[v] / (steps[v * DCTSIZE + u] << SECOND_PASS_BITS);
    for (; 2 * mantissa < INT16_MAX; power /= 2) mantissa *= 2;
    self->mantissas[place] = mantissa + 0.5;
    self->powers[place] = power;
  }
}

INLINE v128_t times(v128_t words, double fraction) {
  return wasm_i16x8_relaxed_q15mulr(words, wasm_i16x8_splat(fraction * FRACTION_ONE + 0.5));
}

// Transforms each column. Its rotations leave out their cosines, which the quantiser makes up for. Sums may wrap around,
// because only differences are multiplied.
INLINE void transform_columns(v128_t rows[DCTSIZE]) {
  v128_t sums[DCTSIZE / 2], gaps[DCTSIZE / 2];
  UNROLLED (int y = 0; y < DCTSIZE / 2; y++) {
    sums[y] = wasm_i16x8_add(rows[y], rows[DCTSIZE - 1 - y]);
    gaps[y] = wasm_i16x8_sub(rows[y], rows[DCTSIZE - 1 - y]);
  }
  v128_t outer = wasm_i16x8_add(sums[0], sums[3]), inner = wasm_i16x8_add(sums[1], sums[2]);
  rows[0] = wasm_i16x8_add(outer, inner);
  rows[4] = wasm_i16x8_sub(outer, inner);
  outer = wasm_i16x8_sub(sums[0], sums[3]), inner = wasm_i16x8_sub(sums[1], sums[2]);
  rows[2] = wasm_i16x8_add(outer, times(inner, TAN_2));
  rows[6] = wasm_i16x8_sub(times(outer, TAN_2), inner);

  v128_t both = times(wasm_i16x8_add(gaps[1], gaps[2]), COS_4), apart = times(wasm_i16x8_sub(gaps[1], gaps[2]), COS_4);
  outer = wasm_i16x8_add(gaps[0], both), inner = wasm_i16x8_add(gaps[3], apart);
  rows[1] = wasm_i16x8_add(outer, times(inner, TAN_1));
  rows[7] = wasm_i16x8_sub(times(outer, TAN_1), inner);
  outer = wasm_i16x8_sub(gaps[0], both), inner = wasm_i16x8_sub(gaps[3], apart);
  rows[3] = wasm_i16x8_sub(outer, times(inner, TAN_3));
  rows[5] = wasm_i16x8_add(times(outer, TAN_3), inner);
}

// Row u gets the levels of horizontal frequency u.
INLINE void quantise_block(const quantiser *self, const uint8_t *samples, size_t stride, v128_t rows[DCTSIZE]) {
  enum { MID_GREY = 128 };
  UNROLLED (int y = 0; y < DCTSIZE; y++) rows[y] = wasm_i16x8_shl(wasm_u16x8_load8x8(samples + y * stride), FIRST_PASS_BITS);
  transform_columns(rows);
  rows[0] = wasm_i16x8_sub(rows[0], wasm_u16x8_splat(DCTSIZE * MID_GREY << FIRST_PASS_BITS));
  UNROLLED (int v = 0; v < DCTSIZE; v++) rows[v] = rounded_shift(rows[v], FIRST_PASS_BITS - SECOND_PASS_BITS);
  transpose(rows, DCTSIZE);
  transform_columns(rows);
  UNROLLED (int u = 0; u < DCTSIZE; u++) {
    v128_t scaled = wasm_i16x8_relaxed_q15mulr(rows[u], wasm_v128_load(self->mantissas + u * DCTSIZE));
    rows[u] = wasm_i16x8_relaxed_q15mulr(scaled, wasm_v128_load(self->powers + u * DCTSIZE));
  }
}
