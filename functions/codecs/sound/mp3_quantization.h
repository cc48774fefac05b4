// The loops with which LAME tries one step size after another. Lines come in pairs.
#pragma once

#include "mp3_vectors.h"

// The table of roundings follows the first terms of a series to within 0.00002, from its fifth entry on.
static inline v128_t quantized(four_floats scaled, v128_t first_roundings) {
  v128_t whole = wasm_i32x4_relaxed_trunc_f32x4((v128_t)scaled);
  v128_t listed = wasm_i8x16_relaxed_swizzle(first_roundings, (whole & 3) * 0x04040404 + 0x03020100);
  four_floats computed = 0.5f - 1.0f / 24 / (__builtin_convertvector(whole, four_floats) + 0.5f);
  return wasm_i32x4_relaxed_trunc_f32x4((v128_t)(scaled + where(whole < 4, (four_floats)listed, computed)));
}

static inline void quantize_lines(const float *roundings, unsigned count, float scale, const float *lines, int *to) {
  v128_t first = wasm_v128_load(roundings);
  for (unsigned i = 0; i < count / 4; i++, lines += 4, to += 4) wasm_v128_store(to, quantized(FOUR(lines) * scale, first));
  if (count & 2) wasm_v128_store64_lane(to, quantized(two_at(lines) * scale, first), 0);
}

// For lines that are known to come to 0 or 1.
static inline void quantize_faint_lines(unsigned count, float scale, const float *lines, int *to) {
  float least = (1.0f - 0.4054f) / scale;
  for (unsigned i = 0; i < count / 4; i++, lines += 4, to += 4) wasm_v128_store(to, -(FOUR(lines) >= least));
  if (count & 2) wasm_v128_store64_lane(to, -(two_at(lines) >= least), 0);
}

// Returns the sum of the lines' magnitudes. Their count may be odd.
static inline float to_power_three_quarters(const float *lines, int count, float *to, float *largest) {
  four_floats sums = {0}, peaks = all_four(*largest);
  for (int i = 0; i < count; i += 4) {
    four_floats sizes = where((v128_t){0, 1, 2, 3} < count - i, magnitudes(FOUR(lines + i)), all_four(0));
    sums += sizes;
    peaks = larger(peaks, FOUR(to + i) = square_roots(sizes * square_roots(sizes)));
  }
  *largest = largest_of(peaks);
  return sum_of(sums);
}

static inline void amplify_lines(float *lines, unsigned count, float gain, float *largest) {
  four_floats peaks = all_four(*largest);
  for (unsigned i = 0; i < count / 4; i++, lines += 4) peaks = larger(peaks, FOUR(lines) *= gain);
  if (count & 2) {
    four_floats pair = two_at(lines) * gain;
    wasm_v128_store64_lane(lines, (v128_t)pair, 0);
    peaks = larger(peaks, pair);
  }
  *largest = largest_of(peaks);
}

// The mask changes no level, and spares each load its bounds check.
static inline float squared_error(const float *lines, const int *levels, unsigned pairs, const float *sizes, float step) {
#define SIZE(i) sizes[levels[i] & 0x3FFF]
  four_floats sums = {0};
  for (unsigned i = 0; i < pairs / 2; i++, lines += 4, levels += 4) {
    four_floats errors = magnitudes(FOUR(lines)) - (four_floats){SIZE(0), SIZE(1), SIZE(2), SIZE(3)} * step;
    sums += errors * errors;
  }
  if (pairs & 1) {
    four_floats errors = magnitudes(two_at(lines)) - (four_floats){SIZE(0), SIZE(1)} * step;
    sums += errors * errors;
  }
  return sum_of(sums);
#undef SIZE
}

static inline int highest_level(const int *levels, const int *end) {
  v128_t highest = wasm_v128_load64_zero(end - 2);
  for (unsigned i = 0; i < (unsigned)(end - levels) / 4; i++) highest = wasm_i32x4_max(highest, wasm_v128_load(levels + 4 * i));
  highest = wasm_i32x4_max(highest, __builtin_shufflevector(highest, highest, 2, 3, 0, 1));
  return highest[0] > highest[1] ? highest[0] : highest[1];
}

// Goes down from the end while four levels are all 0 or 1, and returns where that stops. The bits are those of both tables.
static inline int count_quadruples(const int *levels, int end, const unsigned char *lengths, int *coded_bits, int *plain_bits) {
  int coded = 0, ones = 0, at = end;
  for (; at > 3; at -= 4) {
    v128_t four = wasm_v128_load(levels + at - 4);
    if (wasm_v128_any_true(four & ~1)) break;
    unsigned pattern = wasm_i32x4_bitmask(wasm_i32x4_shl(__builtin_shufflevector(four, four, 3, 2, 1, 0), 31));
    coded += lengths[pattern];
    ones += __builtin_popcount(pattern);
  }
  *coded_bits = coded;
  *plain_bits = end - at + ones;
  return at;
}

// A level of 15 or more is coded as 15 and an escape.
static inline unsigned count_with_escapes(const int *levels, const int *end, const unsigned *lengths, unsigned escape_bits) {
  unsigned bits = 0, escapes = 0;
  for (unsigned pairs = (unsigned)(end - levels) / 2; pairs > 0; pairs--, levels += 2) {
    unsigned x = (unsigned)levels[0] < 15 ? levels[0] : 15, y = (unsigned)levels[1] < 15 ? levels[1] : 15;
    escapes += (x + 1) / 16 + (y + 1) / 16;
    bits += lengths[16 * x + y];
  }
  return bits + escapes * escape_bits;
}
