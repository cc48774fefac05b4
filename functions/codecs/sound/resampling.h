// The inner loop of the resampler, whose filters' lengths are multiples of 8.
#pragma once

#include "inner_product.h"

// Every rate below 48 kHz has filters of this length. As straight code, a sample takes under half the instructions.
enum { USUAL_TAPS = 80 };

static inline __attribute__((always_inline)) float resampled(const float *filter, const float *samples, unsigned taps) {
  if (taps != USUAL_TAPS) return inner_product_by_eights(filter, samples, taps / 8);
  four_floats sums[4];
#pragma unroll
  for (int i = 0; i < USUAL_TAPS / 4; i++) {
    four_floats products = ((const four_floats *)filter)[i] * ((const four_floats *)samples)[i];
    sums[i % 4] = i < 4 ? products : sums[i % 4] + products;
  }
  return sum_of_lanes((sums[0] + sums[1]) + (sums[2] + sums[3]));
}

#define OVERRIDE_INNER_PRODUCT_SINGLE
#define inner_product_single resampled
