// The parameter sets and the slice header (sections 7.3.2 and 7.3.6).
#pragma once

#include "hevc/still.h"

enum { HEVC_MAX_SIDE = 16384 };

// The payload of a unit, which eight more bytes must follow. Reading past its end gives zeros.
typedef struct {
  const uint8_t *bytes;
  size_t length, position;  // The position counts bits.
  bool is_declined;
} hevc_bits;

// The weights are in the order of the diagonal scan. The first coefficient has its own in blocks of 16 and 32.
typedef struct {
  bool is_own;  // Otherwise it is the default.
  uint8_t first, weights[64];
} hevc_scaling_list;

// The sizes of blocks are logarithms to the base 2.
typedef struct {
  int width, height, shown_width, shown_height;
  hevc_colours colours;
  int tree_log, min_coding_log, min_transform_log, max_transform_log, max_transform_depth;
  bool has_scaling_lists, has_sample_offsets, has_strong_smoothing;
  hevc_scaling_list scaling_lists[4][HEVC_PLANES];  // Of intra blocks, by size.
  int sps_id, pps_id;

  int picture_qp, qp_group_log, chroma_qp_offsets[2];
  bool hides_signs, has_qp_deltas, has_wavefronts;

  // These only say what a slice header holds.
  int extra_slice_bits;
  bool has_output_flag, has_slice_qp_offsets, filters_across_slices, may_override_deblocking, deblocks,
      has_header_extension;

  int slice_qp;
  bool offsets_luma, offsets_chroma;
} hevc_headers;

// They are called in this order. Each returns false for what is damaged, and for what the decoder lacks.
bool hevc_read_sps(hevc_bits *bits, hevc_headers *headers);
bool hevc_read_pps(hevc_bits *bits, hevc_headers *headers);
bool hevc_read_slice_header(hevc_bits *bits, hevc_headers *headers);

// Whether a message says how bright the picture or its mastering display gets.
bool hevc_sei_describes_light(hevc_bits *bits);
