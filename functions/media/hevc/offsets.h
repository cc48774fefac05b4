// Reads the sample adaptive offsets of a coding tree block (section 7.3.8.3).
#pragma once

#include "hevc/headers.h"

typedef enum { NO_OFFSETS, BY_BAND, BY_EDGE } hevc_offset_kind;

// For luma, or for both planes of chroma.
typedef struct {
  int8_t by_class[2]
                 [8];  // A class is a band from the first, or 2 plus the signs of the differences from two neighbours.
  uint8_t kind, direction, first_bands[2];
} hevc_plane_offsets;

typedef struct {
  hevc_plane_offsets of[2];
} hevc_offsets;

// A neighbour is NULL if it is not of this slice and tile.
hevc_offsets hevc_read_offsets(const hevc_headers *headers, const hevc_offsets *left, const hevc_offsets *above);
