// The inner loop of the resampler and of Opus's search for the pitch, where a native build has SSE.
#pragma once

typedef float four_floats __attribute__((vector_size(16), aligned(4), may_alias));

// One sum would make each addition wait for the last.
static inline __attribute__((always_inline)) float inner_product_by_eights(const float *a, const float *b, unsigned eights) {
  four_floats low = {0}, high = {0};
  for (unsigned i = 0; i < eights; i++, a += 8, b += 8) {
    low += *(const four_floats *)a * *(const four_floats *)b;
    high += *(const four_floats *)(a + 4) * *(const four_floats *)(b + 4);
  }
  four_floats sums = low + high;
  sums += __builtin_shufflevector(sums, sums, 2, 3, 2, 3);
  return sums[0] + sums[1];
}

static inline float inner_product(const float *a, const float *b, int length) {
  float sum = length >= 8 ? inner_product_by_eights(a, b, length / 8) : 0;
  for (int i = length / 8 * 8; i < length; i++) sum += a[i] * b[i];
  return sum;
}

// The lengths of the resampler's filters are multiples of 8.
#define OVERRIDE_INNER_PRODUCT_SINGLE
#define inner_product_single(a, b, length) inner_product_by_eights(a, b, (unsigned)(length) / 8)
