// The Opus encoder's short filters and sums, on four floats at a time.
#pragma once

#include <wasm_simd128.h>

#include "inner_product.h"

#define FOUR_AT(floats) (*(four_floats *)(floats))

#define OVERRIDE_COMB_FILTER_CONST
#define comb_filter_const(to, from, period, length, middle, near, far, arch) comb(to, from, period, length, middle, near, far)
#define OVERRIDE_vq_exp_rotation1
#define exp_rotation1 rotate_neighbours
#define OVERRIDE_CELT_MAXABS16
#define celt_maxabs16 largest_size

// It may work in place, since the period is at least 15.
static inline void comb(float *to, const float *from, int period, int length, float middle, float near, float far) {
  const float *past = from - period;
  int i = 0;
  for (; i + 4 <= length; i += 4) {
    FOUR_AT(to + i) = FOUR_AT(from + i) + middle * FOUR_AT(past + i) + near * (FOUR_AT(past + i + 1) + FOUR_AT(past + i - 1)) +
                      far * (FOUR_AT(past + i + 2) + FOUR_AT(past + i - 2));
  }
  for (; i < length; i++) to[i] = from[i] + middle * past[i] + near * (past[i + 1] + past[i - 1]) + far * (past[i + 2] + past[i - 2]);
}

#define ROTATE(type, first, second)                                  \
  do {                                                               \
    type a = *(type *)(first), b = *(type *)(second);                \
    *(type *)(second) = cosine * b + sine * a, *(type *)(first) = cosine * a - sine * b; \
  } while (0)

// Turns each value with the one `apart` after it, going up and then down again. Between neighbours, what one turn leaves for
// the next stays in a register.
static inline void rotate_neighbours(float *values, int length, int apart, float cosine, float sine) {
  int i = 0;
  if (apart > 1) {
    for (; apart >= 4 && i + 4 <= length - apart; i += 4) ROTATE(four_floats, values + i, values + i + apart);
    for (; i < length - apart; i++) ROTATE(float, values + i, values + i + apart);
    for (i = length - 2 * apart; apart >= 4 && i >= 4; i -= 4) ROTATE(four_floats, values + i - 4, values + i - 4 + apart);
    while (i-- > 0) ROTATE(float, values + i, values + i + apart);
    return;
  }
  float carried = values[0];
  for (; i < length - 1; i++) {
    float next = values[i + 1];
    values[i] = cosine * carried - sine * next, carried = cosine * next + sine * carried;
  }
  values[i] = carried;
  if (length < 3) return;
  carried = values[length - 2];
  for (i = length - 3; i >= 0; i--) {
    float next = values[i];
    values[i + 1] = cosine * carried + sine * next, carried = cosine * next - sine * carried;
  }
  values[0] = carried;
}

static inline float largest_size(const float *values, int length) {
  v128_t sizes = {0};
  int i = 0;
  for (; i + 4 <= length; i += 4) sizes = wasm_f32x4_pmax(sizes, wasm_f32x4_abs(wasm_v128_load(values + i)));
  float largest = 0;
  for (int lane = 0; lane < 4; lane++) largest = ((four_floats)sizes)[lane] > largest ? ((four_floats)sizes)[lane] : largest;
  for (; i < length; i++) largest = __builtin_fabsf(values[i]) > largest ? __builtin_fabsf(values[i]) : largest;
  return largest;
}

static inline float biased_sum_of_sizes(const float *values, int length, int bias_count, float bias) {
  four_floats sums = {0};
  int i = 0;
  for (; i + 4 <= length; i += 4) sums += (four_floats)wasm_f32x4_abs(wasm_v128_load(values + i));
  float sum = sum_of_lanes(sums);
  for (; i < length; i++) sum += __builtin_fabsf(values[i]);
  return sum + bias_count * bias * sum;
}

// One step of Haar's transform. There are `rows` of `width` values, and each two rows become their sum and their difference.
static inline void sum_and_differ(float *values, int rows, int width) {
  const float SCALE = 0.70710678f;
  int end = rows / 2 * 2 * width, at = 0;
  for (; width == 1 && at + 4 <= end; at += 4) {
    four_floats own = SCALE * FOUR_AT(values + at);
    FOUR_AT(values + at) = __builtin_shufflevector(own, own, 1, 0, 3, 2) + own * (four_floats){1, -1, 1, -1};
  }
  for (; width == 2 && at < end; at += 4) {
    four_floats own = SCALE * FOUR_AT(values + at);
    FOUR_AT(values + at) = __builtin_shufflevector(own, own, 2, 3, 0, 1) + own * (four_floats){1, 1, -1, -1};
  }
  for (; at < end; at += 2 * width) {
    float *first = values + at, *second = first + width;
    int i = 0;
    for (; i + 4 <= width; i += 4) {
      four_floats a = SCALE * FOUR_AT(first + i), b = SCALE * FOUR_AT(second + i);
      FOUR_AT(first + i) = a + b, FOUR_AT(second + i) = a - b;
    }
    for (; i < width; i++) {
      float a = SCALE * first[i], b = SCALE * second[i];
      first[i] = a + b, second[i] = a - b;
    }
  }
}

// In place, so it goes from the end.
static inline void filter_by_five(float *values, const float weights[5], int length) {
  int i = length;
  for (; i - 4 >= 5; i -= 4) {
    four_floats sums = FOUR_AT(values + i - 4);
#pragma unroll
    for (int tap = 0; tap < 5; tap++) sums += weights[tap] * FOUR_AT(values + i - 5 - tap);
    FOUR_AT(values + i - 4) = sums;
  }
  while (i-- > 0) {
    for (int tap = 0; tap < 5 && tap < i; tap++) values[i] += weights[tap] * values[i - 1 - tap];
  }
}
