// The filters by which the Opus encoder looks for transients. Each sample waits for the last, so they are arranged for short chains.
// A frame with its overlap has a multiple of eight samples.
#pragma once

#include "opus_filters.h"

// Opus's two memories, written out:  y[i] = x[i] - 2 x[i-1] + x[i-2] + y[i-1] - y[i-2] / 2.  The feedback's polynomial times
// 1 + z + z^2 / 2 is 1 + z^4 / 4. So after that much more of a plain filter, a sample needs only the fourth before it.
static inline void high_pass_for_transients(const float *from, float *to, int length) {
  four_floats last = {0}, result = {0};
  for (int i = 0; i < length; i += 4) {
    four_floats next = FOUR_AT(from + i);
    four_floats plain = next - __builtin_shufflevector(last, next, 3, 4, 5, 6) -
                        0.5f * (__builtin_shufflevector(last, next, 2, 3, 4, 5) - last);
    FOUR_AT(to + i) = result = plain - 0.25f * result;
    last = next;
  }
}

// Four steps of  y[i] = y[i-1] + rate * (x[i] - y[i-1]),  from the last lane of `before`.
static inline __attribute__((always_inline)) four_floats smoothed(four_floats values, four_floats before, float rate) {
  const four_floats zeros = {0};
  float kept = 1 - rate, twice = kept * kept;
  values *= rate;
  values += kept * __builtin_shufflevector(zeros, values, 3, 4, 5, 6);
  values += twice * __builtin_shufflevector(zeros, values, 2, 3, 4, 5);
  return values + (four_floats){kept, twice, twice * kept, twice * twice} * before[3];
}

// Replaces the first half of the samples by the smoothed energies of their pairs, whose sum it returns.
static inline float mask_forwards(float *values, int pairs, float rate) {
  four_floats sums = {0}, result = {0};
  for (int i = 0; i < pairs; i += 4) {
    four_floats low = FOUR_AT(values + 2 * i), high = FOUR_AT(values + 2 * i + 4);
    low *= low, high *= high;
    four_floats energies = __builtin_shufflevector(low, high, 0, 2, 4, 6) + __builtin_shufflevector(low, high, 1, 3, 5, 7);
    sums += energies;
    FOUR_AT(values + i) = result = smoothed(energies, result, rate);
  }
  return sum_of_lanes(sums);
}

// Smooths them from the end, and returns the largest.
static inline float mask_backwards(float *values, int count, float rate) {
  four_floats result = {0};
  for (int i = count - 4; i >= 0; i -= 4) {
    four_floats next = FOUR_AT(values + i);
    result = smoothed(__builtin_shufflevector(next, next, 3, 2, 1, 0), result, rate);
    FOUR_AT(values + i) = __builtin_shufflevector(result, result, 3, 2, 1, 0);
  }
  return largest_size(values, count);
}
