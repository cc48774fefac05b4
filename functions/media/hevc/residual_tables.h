// What the parts of the reader of residuals share. It is static, because the native engine need not check accesses to
// static memory.
#pragma once

#include "coding/cabac.h"
#include "hevc/residual.h"

// Which of the groups to the right and below are coded chooses a pattern of contexts. A block of one group has its own.
enum { NONE_CODED, RIGHT_CODED, BELOW_CODED, BOTH_CODED, LONE_GROUP, PATTERNS };
enum { GROUP = 16, SHORT_ESCAPE_BINS = 8 };

// A coefficient is  (level * weight * factor + half) >> shift.
typedef struct {
  uint16_t factor, half;
  uint32_t shift;
} scaling;

// A cell is 8 * x + y, and a step counts along a scan.
typedef struct {
  uint8_t cells[4][4][64], steps[4][4][64];  // By scan, and by the logarithm of the side.
  uint8_t context_offsets[4 * 8][GROUP];     // In bytes, by eight times the scan plus the pattern, and by step.
  uint8_t step_of_lane[4][GROUP];            // By scan, and by the place in a group of `hevc_coefficients`.
  uint64_t early_ranks[256];                 // For each set bit of a byte, how many are set above it.
  v128_t late_ranks[256];                    // How many are set, eight times over, and then the same ranks.

  uint16_t short_escapes[8][1 << SHORT_ESCAPE_BINS];  // By Rice parameter and peeked bins: value (8) | its bins (8).
  uint32_t rice_limits[8];                            // A level above this raises the parameter.
  uint8_t low_bytes[GROUP], high_bytes[GROUP];        // What escape codes add to the levels of a group.
  uint32_t large_levels;                              // Those of the slice, combined by OR.
  bool hides_signs;

  uint16_t weights[8][4][64][GROUP];     // The scaling lists, by number, size and cell.
  uint32_t cell_mask;                    // Zero if the weights are flat, and only the first cell has them.
  uint8_t largest_weights[8][4];         // Zero until a list has been spread.
  hevc_scaling_list spread_lists[8][4];  // The tiles of a photo have the same ones.
  scaling scalings[128];                 // By the QP plus `scaling_offset`, less six for each doubling of the side.
  int scaling_offset;
} residual_tables;

extern residual_tables hevc_residual_tables;
static residual_tables *const tables = &hevc_residual_tables;

// Returns the value of the escape code that these peeked bins begin with.
INLINE uint32_t escape_in(uint64_t peeked, int rice, int *bins) {
  enum { MAX_ONES = 20 };
  int ones = peeked_ones(peeked, MAX_ONES), suffix_bins = most(ones, 3) - 3 + rice;
  *bins = ones + 1 + suffix_bins;
  return (1 << suffix_bins) + ((uint32_t)(least(ones, 3) - 1) << rice) +
         peeked_number(peeked << (ones + 1), suffix_bins);
}
