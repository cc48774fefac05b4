// The weights by which a resizer makes its pixels along one axis.
#pragma once

#include "picture/resizer.h"

// Weights are fixed-point numbers, of which processors multiply and add a pair in one instruction. Coarse ones are bytes,
// which takes half as many instructions. In a photo they err less than rounding does, unless they are many (journal 3991).
enum { FINE_BITS = 14, COARSE_BITS = 7, MAX_COARSE_TAPS = 40 };

// Taps are taken in fours, and each is paired with the next but one. Two neighbours could overflow a coarse sum.
enum { FOUR = 4, APART_IN_PAIR = 2 };

// Two fine weights, or two coarse ones twice.
typedef uint32_t weight_pair;

// Output pixel i is the weighted sum of `taps` source pixels, from first[i] on. Weights of 0 fill up the last four.
typedef struct {
  int taps;
  int *first;
  int16_t *weights;
  bool only_copies, is_coarse;
} filter;

static inline int fours_of(int taps) { return (taps + FOUR - 1) / FOUR; }

static inline int16_t *weights_of(filter self, int pixel) { return self.weights + pixel * FOUR * fours_of(self.taps); }

static inline void pair_weights(weight_pair *to, const int16_t *weights, size_t fours, bool is_coarse) {
  for (size_t i = 0; i < 2 * fours; i++) {
    uint16_t first = weights[i / 2 * FOUR + i % 2], second = weights[i / 2 * FOUR + i % 2 + APART_IN_PAIR];
    to[i] = is_coarse ? ((first & 0xFF) | (second & 0xFF) << 8) * 0x10001u : first | (uint32_t)second << 16;
  }
}

// No tap lies outside `span`, so that nothing that was cropped away bleeds back in.
filter resizing_filter_new(span span, int source_size, int size, gaussian blur);
void resizing_filter_free(filter *self);
