#include "coding/cabac.h"

#include "hevc/lps_ranges.h"

cabac_memory cabac_state;

static cabac_context context_of(int state, int probable_bin) {
  cabac_context context = 2 * state + probable_bin;
  for (int quarter = 0; quarter < 4; quarter++)
    context |= (uint64_t)LPS_RANGES[state][quarter] << (RANGE_SHIFT - 8 * quarter);
  return context;
}

void cabac_make_tables(void) {
  for (int i = 0; i < 2 * (LAST_STATE + 1); i++) {
    int state = i / 2, probable_bin = i % 2;
    cabac_state.by_lowest_byte[i] = context_of(state, probable_bin);
    cabac_state.after_mps[i] = context_of(least(state + 1, LAST_STATE), probable_bin) | (uint64_t)probable_bin << 63;
    cabac_context after_lps = context_of(STATE_AFTER_LPS[state], probable_bin ^ (state == 0));
    cabac_state.lps_changes[i] = (after_lps | (uint64_t)!probable_bin << 63) - cabac_state.after_mps[i];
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
