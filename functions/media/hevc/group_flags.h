// Reads the flags of one group of 4 x 4 coefficients (section 7.3.8.11). They are four fifths of a photo's bins that
// have a context, so each order of contexts is straight code, in which those stay in registers.
#pragma once

#include "hevc/contexts.h"

enum { GROUP = 16, FLAGGED_LEVELS = 8 };

// The decoder is refilled before a run, and holds bits for its first eight bins. It looks again before each four more.
#define SIGNIFICANCE_AT(step)                    \
  case step:                                     \
    if (step % 4 == 3 && step < 8) cabac_ensure(in, 4); \
    if (step == 7) run = cabac_run_of(cabac_bins_of(run)); \
    cabac_append(in, &contexts[order[step] - '0'], &run); \
    [[fallthrough]];

// A flag for each step from `step` down to 1. `order` has a digit for each step, which is its context.
INLINE cabac_run read_significance(cabac *in, cabac_run run, int step, cabac_context *contexts, const char *order) {
  switch (step) {
    SIGNIFICANCE_AT(15)
    SIGNIFICANCE_AT(14)
    SIGNIFICANCE_AT(13)
    SIGNIFICANCE_AT(12)
    SIGNIFICANCE_AT(11)
    SIGNIFICANCE_AT(10)
    SIGNIFICANCE_AT(9)
    SIGNIFICANCE_AT(8)
    SIGNIFICANCE_AT(7)
    SIGNIFICANCE_AT(6)
    SIGNIFICANCE_AT(5)
    SIGNIFICANCE_AT(4)
    SIGNIFICANCE_AT(3)
    SIGNIFICANCE_AT(2)
    SIGNIFICANCE_AT(1)
    default: return run;
  }
}

#define ABOVE_ONE_AT(index)               \
  case index - 1:                         \
    if (count == index) break;            \
    if (index == 4) cabac_ensure(in, 5);  \
    cabac_append(in, &context, &run);     \
    [[fallthrough]];

// Whether each of the first `count` levels is above one, with the last in the lowest bit. They are at most FLAGGED_LEVELS.
INLINE uint32_t read_above_one(cabac *in, int count, cabac_context *contexts) {
  int first = 0;
  UNROLLED (; first < FLAGGED_LEVELS; first++) {
    if (first > 0 && first == count) return 0;
    if (first % 4 == 0) cabac_ensure(in, 5);
    if (cabac_held_bin(in, &contexts[least(first + 1, 3)])) break;
  }
  if (first == FLAGGED_LEVELS) return 0;
  cabac_context context = contexts[0];
  cabac_run run = cabac_run_of(1);
  switch (first) {
    ABOVE_ONE_AT(1)
    ABOVE_ONE_AT(2)
    ABOVE_ONE_AT(3)
    ABOVE_ONE_AT(4)
    ABOVE_ONE_AT(5)
    ABOVE_ONE_AT(6)
    ABOVE_ONE_AT(7)
    default: break;
  }
  contexts[0] = context;
  return cabac_bins_of(run);
}
