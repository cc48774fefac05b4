// LAME's model of hearing spreads each partition's energy over the others. Every step of one sum waits for the last, and
// branches on it. Here all the sums take their steps together, without branches.
#pragma once

#include "mp3_vectors.h"

enum { PARTITIONS = 64 };

// LAME's rows of different lengths, turned so that a masker's effects on all partitions are neighbours.
typedef struct {
  const float *rows;
  four_floats weights[PARTITIONS][PARTITIONS / 4];
  int first_group[PARTITIONS], end_group[PARTITIONS];
} spreading;

static void turn_rows(spreading *self, const float *rows, const int (*extents)[2], int count) {
  *self = (spreading){rows};
  for (int masked = 0; masked < count; masked++) {
    for (int masker = extents[masked][0]; masker <= extents[masked][1]; masker++) {
      self->weights[masker][masked / 4][masked % 4] = *rows++;
      if (self->end_group[masker] == 0) self->first_group[masker] = masked / 4;
      self->end_group[masker] = masked / 4 + 1;
    }
  }
}

// Maskers that are near in frequency and in strength add up to more than their sum. The steps are 5/8 dB apart.
static inline four_floats excess_for(four_floats ratio) {
  static const float STEPS[] = {1.154782f, 1.333521f, 1.539927f, 1.778279f, 2.053525f, 2.371374f, 2.738420f, 3.162278f, 3.651741f};
  static const double GAINS[] = {1.33352, 1.35879, 1.38454, 1.39497, 1.40548, 1.3537, 1.30382, 1.22321, 1.14758};
  four_floats excess = all_four(1);
#pragma unroll
  for (int i = 8; i >= 0; i--) excess = where(ratio < STEPS[i], all_four(GAINS[i] * GAINS[i]), excess);
  return excess;
}

// Of two distant maskers, one that is 15 dB weaker does not count.
static inline four_floats with_distant(four_floats a, four_floats b) {
  return where(larger(a, b) < 31.622777f * smaller(a, b), a + b, larger(a, b));
}

// It also adds up the tonalities, so that the difference of two totals is the sum over a range.
static void spread_masking(const float *rows, const int (*extents)[2], int count, const float *energies,
                           const unsigned char *tonalities, const float *strengths, const int *reaches, float *masking,
                           int *tonality_totals) {
  // A run makes one encoder.
  static spreading turned;
  if (turned.rows != rows) turn_rows(&turned, rows, extents, count);
  int reach[PARTITIONS] = {0};
  tonality_totals[0] = 0;
  for (int i = 0; i < count; i++) {
    reach[i] = reaches[tonalities[i]];
    tonality_totals[i + 1] = tonality_totals[i] + tonalities[i];
  }
  four_floats *sums = __builtin_memset(masking, 0, PARTITIONS * sizeof(float));
  for (int masker = 0; masker < count; masker++) {
    const four_floats *weights = turned.weights[masker];
    four_floats energy = all_four(energies[masker]), strength = all_four(strengths[tonalities[masker]]);
    // No reach is above two, so two groups hold all that are near.
    int near = masker < 2 ? 0 : masker >= PARTITIONS - 2 ? PARTITIONS / 4 - 2 : (masker - 2) / 4;
    four_floats before[2] = {sums[near], sums[near + 1]};
    for (int group = turned.first_group[masker], end = turned.end_group[masker]; group < end; group++) {
      sums[group] = with_distant(sums[group], weights[group] * energy * strength);
    }
#pragma unroll
    for (int i = 0; i < 2; i++) {
      int group = near + i;
      four_floats a = before[i], b = weights[group] * energy * strength;
      v128_t is_near = wasm_i32x4_abs((v128_t){0, 1, 2, 3} + (4 * group - masker)) <= wasm_v128_load(reach + 4 * group);
      sums[group] = where(is_near, (a + b) * excess_for(larger(a, b) / smaller(a, b)), sums[group]);
    }
  }
}

// The filter of 21 taps by which attacks are found, for a granule.
static inline void high_pass(const float *samples, const float *taps, float *to) {
  for (int i = 0; i < 576; i += 4) {
    four_floats sums[2] = {FOUR(samples + i + 10)};
#pragma unroll
    for (int tap = 0; tap < 10; tap++) sums[tap & 1] += taps[tap] * (FOUR(samples + i + tap) + FOUR(samples + i + 21 - tap));
    FOUR(to + i) = sums[0] + sums[1];
  }
}

static inline void to_mid_and_side(float *left, float *right, int count, float scale) {
  for (int i = 0; i < count; i += 4) {
    four_floats l = FOUR(left + i), r = FOUR(right + i);
    FOUR(left + i) = (l + r) * scale;
    FOUR(right + i) = (l - r) * scale;
  }
}

static inline float peak_of_64(const float *samples, float least) {
  four_floats peaks = all_four(least);
  for (int i = 0; i < 64; i += 4) peaks = larger(peaks, magnitudes(FOUR(samples + i)));
  return largest_of(peaks);
}

// Lines 1 to 512, from a Hartley transform of 1,024 points. Returns their total from line 11 on.
static inline float to_energies(const float *spectrum, float *energies) {
  for (int i = 1; i <= 512; i += 4) {
    four_floats up = FOUR(spectrum + i), down = reversed(FOUR(spectrum + 1021 - i));
    FOUR(energies + i) = (up * up + down * down) * 0.5f;
  }
  four_floats totals = {energies[11], energies[12]};
  for (int i = 13; i <= 512; i += 4) totals += FOUR(energies + i);
  return sum_of(totals);
}
