// The Opus encoder's searches for the pitch and for the pulses of a band, where a native build has SSE.
#pragma once

#include <wasm_simd128.h>

#include "inner_product.h"

#define OVERRIDE_CELT_INNER_PROD
#define celt_inner_prod(x, y, length, arch) inner_product(x, y, length)
#define OVERRIDE_DUAL_INNER_PROD
#define dual_inner_prod(x, y, z, length, xy, xz, arch) (*(xy) = inner_product(x, y, length), *(xz) = inner_product(x, z, length))
#define OVERRIDE_PITCH_XCORR
#define celt_pitch_xcorr(x, y, sums, length, lags, arch) correlate(x, y, sums, length, lags)
#define OVERRIDE_OP_PVQ_SEARCH
#define op_pvq_search(band, pulses, count, length, arch) place_pulses(band, pulses, count, length)

// Sixteen lags share each load of x.
static inline void correlate(const float *x, const float *y, float *sums, int length, int lags) {
  int lag = 0;
  for (; lag + 16 <= lags; lag += 16) {
    four_floats totals[4] = {0};
    for (int i = 0; i < length; i++) {
#pragma unroll
      for (int part = 0; part < 4; part++) totals[part] += x[i] * ((const four_floats *)(y + lag + i))[part];
    }
    for (int part = 0; part < 4; part++) ((four_floats *)(sums + lag))[part] = totals[part];
  }
  for (; lag < lags; lag++) sums[lag] = inner_product(x, y + lag, length);
}

// Where one more pulse makes the square of the correlation over the energy largest. Positive floats compare as integers
// do, so the place rides in the lowest byte of the score, and one maximum finds both. A band has at most 176 places.
static inline int best_place(const float *sizes, const float *doubled, int length, float correlation, float energy) {
  v128_t best = {0}, reversed_places = {255, 254, 253, 252};
  for (int i = 0; i < length; i += 4, reversed_places -= 4) {
    four_floats gained = *(const four_floats *)(sizes + i) + correlation;
    four_floats scores = gained * gained / (*(const four_floats *)(doubled + i) + energy);
    best = wasm_i32x4_max(best, ((v128_t)scores & ~255) | reversed_places);
  }
  best = wasm_i32x4_max(best, __builtin_shufflevector(best, best, 2, 3, 0, 1));
  best = wasm_i32x4_max(best, __builtin_shufflevector(best, best, 1, 0, 3, 2));
  return ~best[0] & 255;
}

// Finds integers whose magnitudes add up to the count, and which point nearly as the band does. Returns their energy.
static inline float place_pulses(const float *band, int *pulses, int count, int length) {
  float sizes[256], doubled[256], total = 0, correlation = 0, energy = 0;
  for (int i = 0; i < length; i++) total += sizes[i] = __builtin_fabsf(band[i]);

  // A band has unit length, unless it is silent or is not made of numbers.
  if (!(total > 1e-15f && total < 64)) {
    for (int i = 0; i < length; i++) pulses[i] = i ? 0 : count;
    return (float)(count * count);
  }

  // The lanes past the end score nothing.
  *(four_floats *)(sizes + length) = (four_floats){0};
  *(four_floats *)(doubled + length) = (four_floats){0} + __builtin_inff();

  // Many pulses are first shared out in proportion. Rounding down keeps them within the count.
  float scale = count > length / 2 ? ((float)count + 0.8f) / total : 0;
  for (int i = 0; i < length; i++) {
    int share = (int)(scale * sizes[i]);
    pulses[i] = share;
    count -= share;
    doubled[i] = (float)(2 * share);
    correlation += sizes[i] * (float)share;
    energy += (float)(share * share);
  }
  for (; count > 0; count--) {
    int place = best_place(sizes, doubled, length, correlation, energy + 1);
    correlation += sizes[place];
    energy += doubled[place] + 1;
    pulses[place]++;
    // A narrower store would stall the next load of these four.
    *(four_floats *)(doubled + (place & ~3)) += (four_floats)(((v128_t){0, 1, 2, 3} == (place & 3)) & wasm_f32x4_splat(2));
  }
  for (int i = 0; i < length; i++) pulses[i] *= band[i] < 0 ? -1 : 1;
  return energy;
}
