// The loops with which LAME tries one step size after another. Lines come in pairs.
#pragma once

#include "mp3_vectors.h"

// LAME rounds up a little after each half, by a table. This fraction gives the same thresholds to within 0.0001. Adding a
// large number rounds without a branch, so the engine makes its widest vectors of the loop. That is cheaper than finding
// out which bands have not changed.
static inline void quantize_lines(const float *lines, int count, float scale, int *to) {
  const float rounder = 0x1p23f;
  for (int i = 0; i < count; i++) {
    float scaled = lines[i] * scale, size = scaled > 0.5f ? scaled : 0.5f;
    union {
      float number;
      int bits;
    } rounded = {size - size / (24 * size * size - 2.2f) + rounder};
    to[i] = rounded.bits & 0x3FFF;
  }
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

// Goes down from the end while sixteen levels are all 0, and returns where that stops.
static inline int skip_zeros(const int *levels, int end) {
  for (; end >= 16; end -= 16) {
    const int *from = levels + end - 16;
    if (wasm_v128_any_true(wasm_v128_load(from) | wasm_v128_load(from + 4) | wasm_v128_load(from + 8) | wasm_v128_load(from + 12))) break;
  }
  return end;
}

// Goes down from the end while four levels are all 0 or 1, and returns where that stops. The bits are those of both tables.
static inline int count_quadruples(const int *levels, int end, const unsigned char *lengths, int *coded_bits, int *plain_bits) {
  const v128_t all_lengths = wasm_v128_load(lengths), digits = wasm_i32x4_splat(0x01020408), only_first = wasm_i32x4_splat(0x80808000);
  v128_t coded_sums = {0}, one_sums = {0};
  int at = end;
  for (; at >= 16; at -= 16) {
    const int *from = levels + at - 16;
    v128_t bytes = wasm_i8x16_narrow_i16x8(wasm_i16x8_narrow_i32x4(wasm_v128_load(from), wasm_v128_load(from + 4)),
                                           wasm_i16x8_narrow_i32x4(wasm_v128_load(from + 8), wasm_v128_load(from + 12)));
    if (wasm_v128_any_true(bytes & ~0x01010101)) break;
    v128_t patterns = wasm_i32x4_relaxed_dot_i8x16_i7x16_add(digits, bytes, only_first);
    coded_sums += wasm_i8x16_relaxed_swizzle(all_lengths, patterns);
    one_sums += bytes;
  }
  int coded = sum_of_integers(coded_sums);
  int ones = sum_of_integers(wasm_u32x4_extadd_pairwise_u16x8(wasm_u16x8_extadd_pairwise_u8x16(one_sums)));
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
