#include "coding/cabac.h"

#include "hevc/lps_ranges.h"

// Section 9.3.4.3.2: the state that follows the less probable symbol.
static const uint8_t STATE_AFTER_LPS[64] = {0,  0,  1,  2,  2,  4,  4,  5,  6,  7,  8,  9,  9,  11, 11, 12,
                                            13, 13, 15, 15, 16, 16, 18, 18, 19, 19, 21, 21, 22, 22, 23, 24,
                                            24, 25, 26, 26, 27, 27, 28, 29, 29, 30, 30, 30, 31, 32, 32, 33,
                                            33, 33, 34, 34, 35, 35, 35, 36, 36, 36, 37, 37, 37, 38, 38, 63};

cabac_memory cabac_state;

static cabac_context context_of(int state, int probable_bin) {
  cabac_context context = 2 * state + probable_bin;
  for (int quarter = 0; quarter < 4; quarter++)
    context |= (uint64_t)LPS_RANGES[state][quarter] << (RANGE_SHIFT - 8 * quarter);
  return context;
}

static cabac_context with_bin(cabac_context context, uint64_t bin) { return context | bin << 63 | bin << RUN_SHIFT; }

void cabac_make_tables(void) {
  enum { LAST_STATE = 62 };
  for (int i = 0; i < 256; i++) cabac_state.reciprocals[i] = (UINT64_C(1) << (64 - FEW_BINS)) / (256 + i) + 1;
  for (int i = 0; i < 2 * (LAST_STATE + 1); i++) {
    int state = i / 2, probable_bin = i % 2;
    cabac_state.after_mps[i] = with_bin(context_of(least(state + 1, LAST_STATE), probable_bin), probable_bin);
    cabac_context after_lps = context_of(STATE_AFTER_LPS[state], probable_bin ^ (state == 0));
    cabac_state.lps_changes[i] = with_bin(after_lps, !probable_bin) - cabac_state.after_mps[i];
  }
}

void cabac_reset_context(int index, int slope, int offset, int qp) {
  int level = clamp((slope * most(qp, 0) >> 4) + offset, 1, 126);
  cabac_state.contexts[index] = level < 64 ? context_of(63 - level, 0) : context_of(level - 64, 1);
}

bool cabac_is_at_end(const cabac *self, const uint8_t *end) {
  const uint8_t *at = cabac_position(self);
  while (at < end && *at == 0) at++;
  return at == end;
}

void cabac_clear(void) { memset(&cabac_state, 0, sizeof cabac_state); }
