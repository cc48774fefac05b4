// A comment beside a skipped field gives the standard's name for it.

#include "hevc/headers.h"

#include "hevc/references.h"

enum { MAX_CHROMA_QP_OFFSET = 12 };

static void read_size(bit_reader *in, hevc_headers *self) {
  self->shown_width = self->width = number(in, HEVC_MAX_SIDE);
  self->shown_height = self->height = number(in, HEVC_MAX_SIDE);
  if (flag(in)) {
    number(in, 0);  // conf_win_left_offset
    self->shown_width -= 2 * number(in, HEVC_MAX_SIDE);
    number(in, 0);  // conf_win_top_offset
    self->shown_height -= 2 * number(in, HEVC_MAX_SIDE);
  }
  require(in, self->shown_width > 0 && self->shown_height > 0);
}

static void read_block_sizes(bit_reader *in, hevc_headers *self) {
  self->min_coding_log = 3 + number(in, 3);
  self->tree_log = self->min_coding_log + number(in, 6 - self->min_coding_log);
  self->min_transform_log = 2 + number(in, self->min_coding_log - 3);
  self->max_transform_log = self->min_transform_log + number(in, least(5, self->tree_log) - self->min_transform_log);
  self->max_inter_transform_depth = number(in, self->tree_log - self->min_transform_log);
  self->max_transform_depth = number(in, self->tree_log - self->min_transform_log);
  require(in, self->tree_log >= 4 && (self->width | self->height) % (1 << self->min_coding_log) == 0);
}

// Returns how many temporal layers there are above the lowest.
static int skip_profiles(bit_reader *in) {
  enum { PROFILE_BITS = 88, LEVEL_BITS = 8 };
  int layers = take(in, 3), bits = 0;
  skip(in, 1 + PROFILE_BITS + LEVEL_BITS);
  for (int i = 0; layers > 0 && i < 8; i++) bits += flag(in) * PROFILE_BITS, bits += flag(in) * LEVEL_BITS;
  skip(in, bits);
  return layers;
}

// Annex E.2.1.
static void read_usability(bit_reader *in, coded_appearance *appearance) {
  read_appearance(in, appearance);
  skip(in, 3);                        // From neutral_chroma_indication_flag on.
  if (flag(in)) skip_numbers(in, 4);  // def_disp_win
  if (flag(in)) {
    skip(in, 64);                       // vui_num_units_in_tick, vui_time_scale
    if (flag(in)) skip_numbers(in, 1);  // vui_num_ticks_poc_diff_one_minus1
    require(in, !flag(in));             // vui_hrd_parameters_present_flag
  }
  if (flag(in)) skip(in, 3), skip_numbers(in, 5);  // bitstream_restriction
}

// Section 7.3.4. The lists of inter blocks follow those of intra blocks, and the largest blocks have none for colour.
static void read_scaling_lists(bit_reader *in, hevc_headers *self) {
  for (int size = 0; size < 4; size++) {
    hevc_scaling_list *lists = self->scaling_lists[size];
    for (int i = 0, count = size == 3 ? 2 : 2 * HEVC_PLANES; i < count; i++) {
      if (!flag(in)) {
        lists[i] = lists[i - number(in, i)];  // One that names itself is the default.
        continue;
      }
      uint8_t weight = size > 1 ? 8 + signed_number(in, 247) : 8;
      lists[i].is_own = true, lists[i].first = weight;
      for (int step = 0; step < (size == 0 ? 16 : 64); step++) {
        lists[i].weights[step] = weight += signed_number(in, 128);
        require(in, weight > 0);
      }
      if (size <= 1) lists[i].first = lists[i].weights[0];
    }
    if (size == 3) lists[HEVC_PLANES] = lists[1];
  }
}

bool hevc_read_sps(bit_reader *in, hevc_headers *self) {
  enum { CHROMA_420 = 1 };
  *self = (hevc_headers){.appearance = UNKNOWN_APPEARANCE};
  skip(in, 4);  // sps_video_parameter_set_id
  int layers = skip_profiles(in);
  self->sps_id = number(in, 15);
  require(in, exp_golomb(in) == CHROMA_420);
  read_size(in, self);
  self->depth = 8 + number(in, 2);
  require(in, self->depth != 9 && 8 + number(in, 2) == self->depth);
  self->order_bits = 4 + number(in, 12);
  skip_numbers(in, flag(in) ? 3 * (layers + 1) : 3);  // sps_sub_layer_ordering_info
  read_block_sizes(in, self);
  if ((self->has_scaling_lists = flag(in)) && flag(in)) read_scaling_lists(in, self);
  self->has_uneven_parts = flag(in);
  self->has_sample_offsets = flag(in);
  require(in, !flag(in));  // pcm_enabled_flag
  self->set_count = number(in, 64);
  for (int i = 0; i < self->set_count; i++) self->sets[i] = hevc_read_reference_set(in, self, i);
  if ((self->may_be_long_term = flag(in))) number(in, 0);  // num_long_term_ref_pics_sps
  self->may_borrow_motion = flag(in);
  self->has_strong_smoothing = flag(in);
  if (flag(in)) read_usability(in, &self->appearance);
  self->appearance.names_range = true;  // It is limited unless it is said to be full.
  require(in, !flag(in));               // sps_extension_present_flag
  return !in->is_declined;
}

static void read_deblocking(bit_reader *in, hevc_headers *self) {
  if ((self->deblocks = !flag(in)))
    self->beta_offset = 2 * signed_number(in, 6), self->limit_offset = 2 * signed_number(in, 6);
}

static void add_chroma_qp_offsets(bit_reader *in, hevc_headers *self) {
  for (int i = 0; i < 2; i++) self->chroma_qp_offsets[i] += signed_number(in, MAX_CHROMA_QP_OFFSET);
}

// A picture without tiles is one.
static void read_tiles(bit_reader *in, hevc_headers *self) {
  int counts[2] = {1, 1}, blocks[2] = {hevc_blocks_in(self, self->width), hevc_blocks_in(self, self->height)};
  for (int axis = 0; axis < 2 && self->has_tiles; axis++)
    counts[axis] += number(in, least(HEVC_MAX_TILES, blocks[axis]) - 1);
  bool are_even = !self->has_tiles || flag(in);
  for (int axis = 0; axis < 2; axis++) {
    for (int i = 1, end = 0; i <= counts[axis]; i++) {
      end = are_even || i == counts[axis] ? i * blocks[axis] / counts[axis]
                                          : end + 1 + number(in, blocks[axis] - end - 2);
      self->tile_ends[axis][i - 1] = end;
    }
  }
  if (self->has_tiles) require(in, flag(in) && !self->has_wavefronts);  // loop_filter_across_tiles_enabled_flag
}

bool hevc_read_pps(bit_reader *in, hevc_headers *self) {
  self->pps_id = number(in, 63);
  require(in, number(in, 15) == self->sps_id);
  self->may_depend = flag(in);
  self->has_output_flag = flag(in);
  self->extra_slice_bits = take(in, 3);
  self->hides_signs = flag(in);
  self->may_swap_contexts = flag(in);
  for (int list = 0; list < 2; list++) self->usual_list_lengths[list] = 1 + number(in, HEVC_MAX_REFERENCES - 2);
  self->picture_qp = 26 + signed_number(in, 38);
  self->constrains_intra = flag(in);
  self->may_skip_transforms = flag(in);
  if ((self->has_qp_deltas = flag(in)))
    self->qp_group_log = self->tree_log - number(in, self->tree_log - self->min_coding_log);
  add_chroma_qp_offsets(in, self);
  memcpy(self->filter_qp_offsets, self->chroma_qp_offsets, sizeof self->filter_qp_offsets);
  self->has_slice_qp_offsets = flag(in);
  for (int i = 0; i < 2; i++) self->has_weights[i] = flag(in);
  require(in, !flag(in));  // transquant_bypass_enabled_flag
  self->has_tiles = flag(in);
  self->has_wavefronts = flag(in);
  require(in, !self->has_wavefronts || self->width > 1 << self->tree_log);
  read_tiles(in, self);
  self->filters_across_slices = flag(in);
  self->deblocks = true;
  if (flag(in)) self->may_override_deblocking = flag(in), read_deblocking(in, self);
  require(in, !flag(in));  // pps_scaling_list_data_present_flag
  self->may_change_lists = flag(in);
  self->merge_log = 2 + number(in, self->tree_log - 2);
  self->has_header_extension = flag(in);
  require(in, !flag(in));  // pps_extension_present_flag
  return !in->is_declined;
}

// Each part of the data begins where the one before it ends, so the entry points are not needed.
static void skip_to_data(bit_reader *in, const hevc_headers *self) {
  int most_points = most(self->height >> self->tree_log, HEVC_MAX_TILES * HEVC_MAX_TILES);
  int entry_points = self->has_wavefronts || self->has_tiles ? number(in, most_points) : 0;
  if (entry_points > 0) skip(in, entry_points * (number(in, 31) + 1));
  if (self->has_header_extension) skip(in, 8 * number(in, 256));
  require(in, flag(in));  // alignment_bit_equal_to_one
}

bool hevc_read_slice_header(bit_reader *in, int unit_type, hevc_headers *self) {
  bool is_first = flag(in);
  if (unit_type >= HEVC_FIRST_KEYFRAME) skip(in, 1);  // no_output_of_prior_pics_flag
  require(in, number(in, 63) == self->pps_id);
  if (!is_first) {
    int blocks = hevc_blocks_in(self, self->width) * hevc_blocks_in(self, self->height);
    if (self->may_depend) require(in, !flag(in));  // dependent_slice_segment_flag
    self->first_block = take(in, 32 - __builtin_clz((blocks - 1) | 1));
    require(in, self->first_block > 0);
  }
  skip(in, self->extra_slice_bits);
  self->inter.list_count = 2 - number(in, 2);  // slice_type
  require(in, unit_type < HEVC_FIRST_KEYFRAME || self->inter.list_count == 0);
  if (self->has_output_flag) require(in, flag(in));
  if (unit_type != HEVC_IDR && unit_type != HEVC_IDR_WITH_LEADERS) hevc_read_kept_frames(in, self);
  if (self->has_sample_offsets) self->offsets_luma = flag(in), self->offsets_chroma = flag(in);
  if (self->inter.list_count > 0) hevc_read_lists(in, self);
  self->slice_qp = self->picture_qp + signed_number(in, HEVC_MAX_QP + 12);
  require(in, self->slice_qp >= -6 * (self->depth - 8) && self->slice_qp <= HEVC_MAX_QP);
  if (self->has_slice_qp_offsets) add_chroma_qp_offsets(in, self);
  if (self->may_override_deblocking && flag(in)) read_deblocking(in, self);
  if (self->filters_across_slices && (self->offsets_luma || self->offsets_chroma || self->deblocks))
    self->filters_across_slices = flag(in);
  skip_to_data(in, self);
  return !in->is_declined;
}
