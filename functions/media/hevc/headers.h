// The parameter sets and the slice header (sections 7.3.2, 7.3.6 and 7.3.7).
#pragma once

#include "coding/units.h"

enum { HEVC_PLANES = 3, HEVC_MAX_QP = 51, HEVC_MAX_SIDE = 16384, HEVC_MAX_REFERENCES = 16, HEVC_MAX_TILES = 20 };

// The types of unit.
enum {
  HEVC_FIRST_KEYFRAME = 16,
  HEVC_IDR_WITH_LEADERS = 19,
  HEVC_IDR,
  HEVC_CRA,
  HEVC_VPS = 32,
  HEVC_SPS,
  HEVC_PPS,
  HEVC_PREFIX_SEI = 39
};
enum { HEVC_UNIT_HEADER_BYTES = 2 };

// The weights are in the order of the diagonal scan. The first coefficient has its own in blocks of 16 and 32.
typedef struct {
  bool is_own;  // Otherwise it is the default.
  uint8_t first, weights[64];
} hevc_scaling_list;

// The frames that are kept, by how much later they are shown: first those before this one, and then the others, nearest
// first.
typedef struct {
  int count, before;
  uint16_t are_used;
  int16_t distances[HEVC_MAX_REFERENCES];
} hevc_reference_set;

// What only a slice that is not of an IDR picture has.
typedef struct {
  int order;  // The low bits of its place in the order of showing.
  hevc_reference_set references;
  int list_lengths[2], list_count;        // No lists in an intra slice, one in a P-slice, and two in a B-slice.
  uint8_t lists[2][HEVC_MAX_REFERENCES];  // Each entry counts through the used references.
  bool borrows_motion, lacks_second_difference, swaps_contexts;
  int lender_list, lender, merge_candidates;
} hevc_inter_header;

// The sizes of blocks are logarithms to the base 2.
typedef struct {
  int width, height, shown_width, shown_height, depth;
  coded_appearance appearance;
  int tree_log, min_coding_log, min_transform_log, max_transform_log, max_transform_depth, max_inter_transform_depth;
  bool has_scaling_lists, has_sample_offsets, has_strong_smoothing, has_uneven_parts;
  hevc_scaling_list scaling_lists[4][2 * HEVC_PLANES];  // By size. Those of inter blocks come second.
  int sps_id, pps_id;

  int picture_qp, qp_group_log, chroma_qp_offsets[2], filter_qp_offsets[2], merge_log;
  bool hides_signs, has_qp_deltas, has_wavefronts, constrains_intra, may_skip_transforms;
  bool has_tiles;
  uint16_t tile_ends[2][HEVC_MAX_TILES];  // Of columns and of rows, in coding tree blocks.

  // These only say what a slice header holds.
  int extra_slice_bits, order_bits, set_count, usual_list_lengths[2];
  hevc_reference_set sets[64];
  bool has_output_flag, has_slice_qp_offsets, may_override_deblocking, has_header_extension, may_depend,
      may_be_long_term, may_borrow_motion, may_swap_contexts, may_change_lists, has_weights[2];

  int first_block, slice_qp, beta_offset, limit_offset;
  bool offsets_luma, offsets_chroma, deblocks, filters_across_slices;
  hevc_inter_header inter;
} hevc_headers;

// They are called in this order, each once. Each returns false for what is damaged, and for what our decoders lack.
bool hevc_read_sps(bit_reader *bits, hevc_headers *headers);
bool hevc_read_pps(bit_reader *bits, hevc_headers *headers);
bool hevc_read_slice_header(bit_reader *bits, int unit_type, hevc_headers *headers);

// Gives each unit in the contents of an "hvcC" box to a function, and finds how long the length before a frame's units
// is.
//
//   configuration  profile and so on (21) | bytes in a length - 1 (2 low bits) | count (1) | lists
//   list           type (1) | count (2) | so many of  length (2) | unit
INLINE bool hevc_read_configuration(coded_bytes from, size_t *length_bytes, bool read_unit(coded_bytes, void *),
                                    void *context) {
  size_t lists, units;
  if (!take_number(&from, 22, length_bytes) || !take_number(&from, 1, &lists)) return false;
  *length_bytes = *length_bytes % 4 + 1;
  for (coded_bytes unit; lists > 0; lists--) {
    if (!take_number(&from, 3, &units)) return false;
    for (units &= UINT16_MAX; units > 0; units--) {
      if (!take_unit(&from, 2, &unit) || !read_unit(unit, context)) return false;
    }
  }
  return true;
}

static inline int hevc_blocks_in(const hevc_headers *headers, int pixels) {
  return ((pixels - 1) >> headers->tree_log) + 1;
}
