// Reads which coefficients of a group are not zeros (section 9.3.4.2.5). Each function appends to `mask` a flag for
// each step from `step` down to 1.
#pragma once

#include "coding/frames.h"
#include "hevc/residual_tables.h"

// A loop would spend a third of its instructions on counting, on addresses and on the engine's polls.
// clang-format off
#define STEP(at, FLAG) [[fallthrough]]; case at: FLAG(at);
#define EACH_STEP_FROM(step, FLAG)                                                                \
  cabac_hold(in, 3);                                                                              \
  switch (step) {                                                                                 \
    default:                                                                                      \
    STEP(15, FLAG) STEP(14, FLAG) STEP(13, FLAG) cabac_hold(in, 3);                               \
    STEP(12, FLAG) STEP(11, FLAG) STEP(10, FLAG) cabac_hold(in, 3);                               \
    STEP(9, FLAG) STEP(8, FLAG) run = cabac_run_of(cabac_bins_of(run)); STEP(7, FLAG) cabac_hold(in, 3); \
    STEP(6, FLAG) STEP(5, FLAG) STEP(4, FLAG) cabac_hold(in, 3);                                  \
    STEP(3, FLAG) STEP(2, FLAG) STEP(1, FLAG) [[fallthrough]];                                    \
    case 0:;                                                                                      \
  }
// clang-format on

// `order` is eight times the scan plus the pattern.
INLINE uint32_t read_flags_by_table(cabac *in, uint32_t mask, unsigned step, unsigned order, unsigned first_context) {
  uint8_t *stored = (uint8_t *)&cabac_state.contexts[first_context & 255];
  const uint8_t *offsets = tables->context_offsets[order & 31];
  cabac_run run = cabac_run_of(mask);
#define BY_TABLE(at) cabac_append(in, (cabac_context *)(stored + offsets[at]), &run)
  EACH_STEP_FROM(step, BY_TABLE)
  return cabac_bins_of(run);
}

// With this inlined, the reader of large blocks is too long for the JVM engine to compile.
APART uint32_t read_flags_apart(uint32_t mask, unsigned step, unsigned order, unsigned first_context) {
  cabac in = cabac_state.decoder;
  mask = read_flags_by_table(&in, mask, step, order, first_context);
  cabac_state.decoder = in;
  return mask;
}

// One context serves the flags far from the corner, and one those near it. In memory, a context that was just used
// would be ready later than the range.
INLINE uint32_t read_flags_in_two_runs(cabac *in, uint32_t mask, unsigned step, cabac_context *far,
                                       cabac_context *near) {
  enum { FIRST_FAR_STEP = 6 };
  cabac_context context = step >= FIRST_FAR_STEP ? *far : *near;
  cabac_run run = cabac_run_of(mask);
#define IN_RUNS(at)                 \
  cabac_append(in, &context, &run); \
  if ((at) == FIRST_FAR_STEP) *far = context, context = *near
  EACH_STEP_FROM(step, IN_RUNS)
  *near = context;
  return cabac_bins_of(run);
}

// For a block of several groups.
INLINE uint32_t read_flags(cabac *in, uint32_t mask, unsigned step, hevc_scan scan, int pattern,
                           uint8_t first_context) {
  if (pattern == BOTH_CODED || (pattern == NONE_CODED && scan == DIAGONAL_SCAN)) {
    // The contexts are 2 and 2, or else 0 and 1.
    cabac_context *stored = &cabac_state.contexts[first_context];
    return read_flags_in_two_runs(in, mask, step, stored + (pattern & 2), stored + 1 + (pattern & 1));
  }
  cabac_state.decoder = *in;
  mask = read_flags_apart(mask, step, 8 * scan + pattern, first_context);
  *in = cabac_state.decoder;
  return mask;
}
