// The inner loop of the encoders of sound, where a native build has SSE.
#pragma once

typedef float four_floats __attribute__((vector_size(16), aligned(4), may_alias));

static inline __attribute__((always_inline)) float sum_of_lanes(four_floats sums) {
  sums += __builtin_shufflevector(sums, sums, 2, 3, 2, 3);
  return sums[0] + sums[1];
}

// One sum would make each addition wait for the last.
static inline __attribute__((always_inline)) float inner_product_by_eights(const float *a, const float *b, unsigned eights) {
  four_floats low = {0}, high = {0};
  for (unsigned i = 0; i < eights; i++, a += 8, b += 8) {
    low += *(const four_floats *)a * *(const four_floats *)b;
    high += *(const four_floats *)(a + 4) * *(const four_floats *)(b + 4);
  }
  return sum_of_lanes(low + high);
}

static inline float inner_product(const float *a, const float *b, int length) {
  float sum = length >= 8 ? inner_product_by_eights(a, b, length / 8) : 0;
  for (int i = length / 8 * 8; i < length; i++) sum += a[i] * b[i];
  return sum;
}
