// The inverse transform of 8, 16 and 32 pixels, for our decoder of stills and for FFmpeg's of clips.
// One pass transforms columns, four at a time, and writes them as rows. So the same pass twice is the whole transform.
#pragma once

#include "hevc/transform.h"

// Inputs come in eights, which are paired as (0, 4), (2, 6), (1, 3) and (5, 7) for an instruction that multiplies and
// adds. Each vector here holds the basis for one pair, four times. By the basis's symmetries, these six give four
// outputs.
typedef struct {
  v128_t fourths, halves, odd[2], mirrored_odd[2];
} basis_of_eight;

static struct {
  basis_of_eight bases[16][4];  // Those for a side of n begin at n / 4, and go by output and then by eight of inputs.
  hevc_groups between, residuals;
  v128_t pairs[4][4];
} work;

static int cosine_basis(int log, int frequency, int position) {
  static const int8_t QUARTER_WAVE[33] = {64, 90, 90, 90, 89, 88, 87, 85, 83, 82, 80, 78, 75, 73, 70, 67, 64,
                                          61, 57, 54, 50, 46, 43, 38, 36, 31, 25, 22, 18, 13, 9,  4,  0};
  int phase = ((2 * position + 1) * frequency << (5 - log)) % 128;
  phase = least(phase, 128 - phase);
  return phase > 32 ? -QUARTER_WAVE[64 - phase] : QUARTER_WAVE[phase];
}

static v128_t pair_of(int first, int second) { return wasm_u32x4_splat((uint16_t)first | (uint32_t)second << 16); }

static __attribute__((noinline)) v128_t cosine_pair(int log, int first, int second, int position) {
  return pair_of(cosine_basis(log, first, position), cosine_basis(log, second, position));
}

static void make_bases(void) {
  ROLLED (int log = 3, n = 8; log <= 5; log++, n *= 2) {
    for (int x = 0, mirrored = n / 2 - 1; x < n / 4; x++, mirrored--) {
      for (int k = 0; k < n; k += 8) {
        work.bases[n / 4 + x][k / 8] =
            (basis_of_eight){cosine_pair(log, k, k + 4, x),
                             cosine_pair(log, k + 2, k + 6, x),
                             {cosine_pair(log, k + 1, k + 3, x), cosine_pair(log, k + 5, k + 7, x)},
                             {cosine_pair(log, k + 1, k + 3, mirrored), cosine_pair(log, k + 5, k + 7, mirrored)}};
      }
    }
  }
}

enum { FIRST_SHIFT = 7, SECOND_SHIFT = 12 };

INLINE v128_t dot(v128_t a, v128_t b) { return wasm_i32x4_dot_i16x8(a, b); }
INLINE v128_t descale(v128_t a, v128_t b, int shift) {
  return wasm_i16x8_narrow_i32x4(wasm_i32x4_shr(a, shift), wasm_i32x4_shr(b, shift));
}

INLINE void transpose_group(const v128_t group[2], v128_t rows[2]) {
  v128_t even = zip_low16(group[0], group[1]), odd = zip_high16(group[0], group[1]);
  rows[0] = zip_low16(even, odd), rows[1] = zip_high16(even, odd);
}

// Pairs the inputs of two groups, of which one is above the other.
INLINE void pair_eight(v128_t groups[2][2], v128_t pairs[4]) {
  v128_t even[2];
  UNROLLED (int i = 0; i < 2; i++) {
    even[i] = wasm_i16x8_shuffle(groups[i][0], groups[i][1], 0, 2, 4, 6, 8, 10, 12, 14);
    pairs[2 + i] = wasm_i16x8_shuffle(groups[i][0], groups[i][1], 1, 3, 5, 7, 9, 11, 13, 15);
  }
  pairs[0] = wasm_i16x8_shuffle(even[0], even[1], 0, 8, 2, 10, 4, 12, 6, 14);
  pairs[1] = wasm_i16x8_shuffle(even[0], even[1], 1, 9, 3, 11, 5, 13, 7, 15);
}

// Gives eight outputs of the four columns in `work.pairs`: those at x and x + 1, and the three pairs that mirror them.
// Only `eights` * 8 rows are not zeros. `to` is the first group of the outputs.
INLINE void transform_pairs(v128_t (*to)[2], int n, unsigned x, int eights, int shift) {
  v128_t half = wasm_i32x4_splat(1 << (shift - 1)), fourths[2] = {half, half}, halves[2] = {}, odd[2] = {},
         mirrored[2] = {};
  UNROLLED (int k = 0; k < n / 8; k++) {
    const v128_t *pairs = work.pairs[k];
    UNROLLED (int i = 0; i < 2; i++) {
      if (k >= eights) continue;
      const basis_of_eight *basis = &work.bases[((n / 4 + x) & 14) + i][k];
      fourths[i] += dot(pairs[0], basis->fourths), halves[i] += dot(pairs[1], basis->halves);
      odd[i] += dot(pairs[2], basis->odd[0]) + dot(pairs[3], basis->odd[1]);
      mirrored[i] += dot(pairs[2], basis->mirrored_odd[0]) + dot(pairs[3], basis->mirrored_odd[1]);
    }
  }
  v128_t outer[2] = {fourths[0] + halves[0], fourths[1] + halves[1]},
         inner[2] = {fourths[0] - halves[0], fourths[1] - halves[1]};
  unsigned places[4] = {x, n / 2 - 2 - x, n / 2 + x, n - 2 - x};
  v128_t outputs[4] = {descale(outer[0] + odd[0], outer[1] + odd[1], shift),
                       descale(inner[1] + mirrored[1], inner[0] + mirrored[0], shift),
                       descale(inner[0] - mirrored[0], inner[1] - mirrored[1], shift),
                       descale(outer[1] - odd[1], outer[0] - odd[0], shift)};
  UNROLLED (int i = 0; i < 4; i++) to[places[i] / 4 % 8 * 8][places[i] / 2 % 2] = outputs[i];
}

INLINE void pair_all(v128_t (*from)[2], int eights) {
  UNROLLED (int k = 0; k < eights; k++) pair_eight(from + 2 * k, work.pairs[k]);
}

// Short loops would spend two fifths of their instructions on addresses, so each size of input has straight code. A
// pass of 32 is two functions, since the JVM engine does not compile one that is very long.
#define HALF_PASS(n, eights, half)                                                                                  \
  static __attribute__((noinline)) void pass_##n##_##eights##_##half(v128_t(*from)[2], v128_t(*to)[2], int shift) { \
    if ((half) == 0) pair_all(from, eights);                                                                        \
    UNROLLED (int x = 4 * (half); x < 4 * (half) + 4; x += 2) transform_pairs(to, n, x, eights, shift);             \
  }
#define PASS_OF_32(eights) HALF_PASS(32, eights, 0) HALF_PASS(32, eights, 1)
HALF_PASS(16, 1, 0)
HALF_PASS(16, 2, 0)
PASS_OF_32(1)
PASS_OF_32(2)
PASS_OF_32(3)
PASS_OF_32(4)

// Transforms the four columns of a block's `strip`.
INLINE void pass(hevc_groups from, hevc_groups to, int n, unsigned strip, int eights, int shift) {
  from += 8 * (strip % 8), to += strip % 8;
  if (n == 8) return pair_all(from, 1), transform_pairs(to, 8, 0, 1, shift);
  if (n == 16) return eights == 1 ? pass_16_1_0(from, to, shift) : pass_16_2_0(from, to, shift);
  switch (eights) {
    case 1: return pass_32_1_0(from, to, shift), pass_32_1_1(from, to, shift);
    case 2: return pass_32_2_0(from, to, shift), pass_32_2_1(from, to, shift);
    case 3: return pass_32_3_0(from, to, shift), pass_32_3_1(from, to, shift);
    default: return pass_32_4_0(from, to, shift), pass_32_4_1(from, to, shift);
  }
}

// Eight columns of the four rows that the second pass made of `strip`.
INLINE void take_residuals(int strip, int x, v128_t rows[4]) {
  v128_t left[2], right[2];
  transpose_group(work.residuals[(2 * x + strip) & 55], left);
  transpose_group(work.residuals[((2 * x + strip) & 55) + 8], right);
  UNROLLED (int y = 0; y < 4; y++) rows[y] = (y % 2 ? zip_high64 : zip_low64)(left[y / 2], right[y / 2]);
}
