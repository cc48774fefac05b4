// Derives an intra block's mode from those of its neighbours (section 8.4.2).
#pragma once

#include "hevc/prediction.h"

typedef struct {
  uint8_t by_two_bins[4];  // The first bin alone chooses the first of the three.
  uint8_t skipped[3];      // For each in rising order, the lowest count of the other modes that passes it.
  uint8_t unused;
} probable_modes;

// By the mode to the left and the mode above. Its size spares the bounds checks.
extern probable_modes hevc_probable_modes[64][64];

void hevc_luma_modes_make_tables(void);
void hevc_luma_modes_clear(void);

// The mode is one of three that the neighbours' modes make probable, or else the five bins count through the others.
INLINE int luma_mode(int left, int upper, bool is_probable, int five_bins) {
  const probable_modes *three = &hevc_probable_modes[left & 63][upper & 63];
  int other = five_bins, probable = three->by_two_bins[five_bins >> 3 & 3];
  UNROLLED (int i = 0; i < 3; i++) other += (unsigned)five_bins >= three->skipped[i];
  return other ^ ((other ^ probable) & -is_probable);
}
