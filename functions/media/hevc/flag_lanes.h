// Reads the flags of a group of 4 x 4 coefficients in each of 16 tiles at once. Those are most of a photo's bins.
#pragma once

#include "coding/cabac_lanes.h"

enum { GROUP = 16, FLAGGED_LEVELS = 8, ORDERS = 16, SIGNIFICANCE_CONTEXTS = 3, ABOVE_ONE_SET = 4 };

// Where a lane has the contexts that a group may use.
enum {
  SIGNIFICANCE_SLOTS,
  CORNER_SLOT = SIGNIFICANCE_SLOTS + SIGNIFICANCE_CONTEXTS,
  ABOVE_ONE_SLOTS,
  ABOVE_TWO_SLOTS = ABOVE_ONE_SLOTS + 2 * ABOVE_ONE_SET,
  SLOTS = ABOVE_TWO_SLOTS + 2,
};

typedef union {
  v128_t all;
  uint8_t of[LANES];
} lane_bytes;

typedef struct {
  // By step and by context, whether each order of contexts takes that one there.
  lane_bytes choices[GROUP][SIGNIFICANCE_CONTEXTS];

  cabac_lanes decoders;
  lane_bytes contexts[SLOTS], contexts_before[SLOTS];  // The lowest byte of each.
  lane_bytes order;
  lane_bytes steps;                 // How many have a flag. If that is not all, the next one has a coefficient.
  lane_bytes group;
  lane_bytes had_above_one;

  lane_bytes significant[2];  // A bit for each step that has a flag, in a low and a high byte.
  lane_bytes above_one;       // Bit i is for the i-th level.
  lane_bytes above_two;       // The flag of the first of those, which is 0 or 0xFF.
} flag_lanes;

extern flag_lanes hevc_flag_lanes;

// A lane that nobody has filled gives flags that mean nothing.
void hevc_read_flag_lanes(void);
