#include "hevc/cabac.h"

// Section 9.3.4.3.2: for each state, the range of the less probable symbol, and the state that follows that symbol.
static const uint8_t LPS_RANGES[64][4] = {
    {128, 176, 208, 240}, {128, 167, 197, 227}, {128, 158, 187, 216}, {123, 150, 178, 205}, {116, 142, 169, 195},
    {111, 135, 160, 185}, {105, 128, 152, 175}, {100, 122, 144, 166}, {95, 116, 137, 158}, {90, 110, 130, 150},
    {85, 104, 123, 142}, {81, 99, 117, 135}, {77, 94, 111, 128}, {73, 89, 105, 122}, {69, 85, 100, 116},
    {66, 80, 95, 110}, {62, 76, 90, 104}, {59, 72, 86, 99}, {56, 69, 81, 94}, {53, 65, 77, 89},
    {51, 62, 73, 85}, {48, 59, 69, 80}, {46, 56, 66, 76}, {43, 53, 63, 72}, {41, 50, 59, 69},
    {39, 48, 56, 65}, {37, 45, 54, 62}, {35, 43, 51, 59}, {33, 41, 48, 56}, {32, 39, 46, 53},
    {30, 37, 43, 50}, {29, 35, 41, 48}, {27, 33, 39, 45}, {26, 31, 37, 43}, {24, 30, 35, 41},
    {23, 28, 33, 39}, {22, 27, 32, 37}, {21, 26, 30, 35}, {20, 24, 29, 33}, {19, 23, 27, 31},
    {18, 22, 26, 30}, {17, 21, 25, 28}, {16, 20, 23, 27}, {15, 19, 22, 25}, {14, 18, 21, 24},
    {14, 17, 20, 23}, {13, 16, 19, 22}, {12, 15, 18, 21}, {12, 14, 17, 20}, {11, 14, 16, 19},
    {11, 13, 15, 18}, {10, 12, 15, 17}, {10, 12, 14, 16}, {9, 11, 13, 15}, {9, 11, 12, 14},
    {8, 10, 12, 14}, {8, 9, 11, 13}, {7, 9, 11, 12}, {7, 9, 10, 12}, {7, 8, 10, 11},
    {6, 8, 9, 11}, {6, 7, 9, 10}, {6, 7, 8, 9}, {2, 2, 2, 2},
};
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
