#include "hevc/cabac.h"

#include "hevc/lps_ranges.h"

// Section 9.3.4.3.2: the state that follows the less probable symbol.
static const uint8_t STATE_AFTER_LPS[64] = {
    0, 0, 1, 2, 2, 4, 4, 5, 6, 7, 8, 9, 9, 11, 11, 12, 13, 13, 15, 15, 16, 16, 18, 18, 19, 19, 21, 21, 22, 22, 23,
    24, 24, 25, 26, 26, 27, 27, 28, 29, 29, 30, 30, 30, 31, 32, 32, 33, 33, 33, 34, 34, 35, 35, 35, 36, 36, 36, 37,
    37, 37, 38, 38, 63};

#define LAST_PREFIX_VALUES 110, 110, 124, 125, 140, 153, 125, 127, 140, 109, 111, 143, 127, 111, 79, 108, 123, 63

// Section 9.3.2.2, for intra slices.
static const uint8_t INITIAL_VALUES[CONTEXTS] = {
    [SAO_MERGE_CONTEXT] = 153,
    [SAO_TYPE_CONTEXT] = 200,
    [SPLIT_CODING_CONTEXTS] = 139, 141, 157,
    [PARTITION_CONTEXT] = 184,
    [PROBABLE_MODE_CONTEXT] = 184,
    [CHROMA_MODE_CONTEXT] = 63,
    [SPLIT_TRANSFORM_CONTEXTS] = 153, 138, 138,
    [LUMA_CODED_CONTEXTS] = 111, 141,
    [CHROMA_CODED_CONTEXTS] = 94, 138, 182, 154,
    [QP_DELTA_CONTEXTS] = 154, 154,
    [LAST_X_CONTEXTS] = LAST_PREFIX_VALUES,
    [LAST_Y_CONTEXTS] = LAST_PREFIX_VALUES,
    [GROUP_CODED_CONTEXTS] = 91, 171, 134, 141,
    [SIGNIFICANT_CONTEXTS] = 111, 111, 125, 110, 110, 94, 124, 108, 124, 107, 125, 141, 179, 153, 125, 107, 125, 141,
        179, 153, 125, 107, 125, 141, 179, 153, 125, 140, 139, 182, 182, 152, 136, 152, 136, 153, 136, 139, 111, 136, 139, 111,
    [ABOVE_ONE_CONTEXTS] = 140, 92, 137, 138, 140, 152, 138, 139, 153, 74, 149, 92, 139, 107, 122, 152,
        140, 179, 166, 182, 140, 227, 122, 197,
    [ABOVE_TWO_CONTEXTS] = 138, 153, 136, 167, 152, 152,
};

cabac_memory cabac_state;

static cabac_context context_of(int state, int probable_bin) {
  cabac_context context = 2 * state + probable_bin;
  for (int quarter = 0; quarter < 4; quarter++) context |= (uint64_t)LPS_RANGES[state][quarter] << (RANGE_SHIFT - 8 * quarter);
  return context;
}

void cabac_make_tables(void) {
  enum { LAST_STATE = 62 };
  for (int i = 0; i < 2 * (LAST_STATE + 1); i++) {
    int state = i / 2, probable_bin = i % 2;
    cabac_state.after_mps[i] = context_of(least(state + 1, LAST_STATE), probable_bin) | (uint64_t)probable_bin << 63;
    cabac_context after_lps = context_of(STATE_AFTER_LPS[state], probable_bin ^ (state == 0));
    cabac_state.lps_changes[i] = (after_lps | (uint64_t)!probable_bin << 63) - cabac_state.after_mps[i];
  }
}

void cabac_reset_contexts(int qp) {
  for (int i = 0; i < CONTEXTS; i++) {
    int slope = INITIAL_VALUES[i] / 16 * 5 - 45, offset = INITIAL_VALUES[i] % 16 * 8 - 16;
    int level = clamp((slope * qp >> 4) + offset, 1, 126);
    cabac_state.contexts[i] = level < 64 ? context_of(63 - level, 0) : context_of(level - 64, 1);
  }
}

void cabac_clear(void) { memset(&cabac_state, 0, sizeof cabac_state); }
