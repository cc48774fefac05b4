// A comment beside a skipped field gives the standard's name for it.

#include "hevc/headers.h"

#include "io/vectors.h"
#include "picture/code_points.h"

enum { MAX_CHROMA_QP_OFFSET = 12, MAX_REFERENCES = 16 };

static void require(hevc_bits *in, bool condition) { in->is_declined |= !condition; }

static void skip(hevc_bits *in, size_t count) {
  require(in, count <= 8 * in->length - in->position);
  in->position = in->is_declined ? 8 * in->length : in->position + count;
}

static uint32_t take(hevc_bits *in, int count) {
  uint64_t next = load8_big_endian(in->bytes + in->position / 8) << in->position % 8;
  skip(in, count);
  return next >> 1 >> (63 - count);
}

static bool flag(hevc_bits *in) { return take(in, 1); }

static uint32_t exp_golomb(hevc_bits *in) {
  int zeros = 0;
  while (!flag(in) && !in->is_declined) require(in, ++zeros < 32);
  return in->is_declined ? 0 : (1u << zeros) - 1 + take(in, zeros);
}

static void skip_numbers(hevc_bits *in, int count) {
  while (count-- > 0) exp_golomb(in);
}

static int number(hevc_bits *in, int highest) {
  int64_t value = exp_golomb(in);
  require(in, value <= highest);
  return in->is_declined ? 0 : value;
}

static int signed_number(hevc_bits *in, int largest) {
  int value = number(in, 2 * largest);
  return value % 2 ? (value + 1) / 2 : -value / 2;
}

static void read_size(hevc_bits *in, hevc_headers *self) {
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

static void read_block_sizes(hevc_bits *in, hevc_headers *self) {
  self->min_coding_log = 3 + number(in, 3);
  self->tree_log = self->min_coding_log + number(in, 6 - self->min_coding_log);
  self->min_transform_log = 2 + number(in, self->min_coding_log - 3);
  self->max_transform_log = self->min_transform_log + number(in, least(5, self->tree_log) - self->min_transform_log);
  number(in, self->tree_log - self->min_transform_log);  // max_transform_hierarchy_depth_inter
  self->max_transform_depth = number(in, self->tree_log - self->min_transform_log);
  require(in, self->tree_log >= 4 && (self->width | self->height) % (1 << self->min_coding_log) == 0);
}

static void skip_reference_sets(hevc_bits *in) {
  for (int i = 0, sets = number(in, 64); i < sets; i++) {
    if (i > 0) require(in, !flag(in));  // inter_ref_pic_set_prediction_flag
    int before = number(in, MAX_REFERENCES), after = number(in, MAX_REFERENCES);
    for (int j = 0; j < before + after; j++) exp_golomb(in), flag(in);
  }
  if (flag(in)) number(in, 0);  // num_long_term_ref_pics_sps
}

// Annex E.2.1.
static void read_usability(hevc_bits *in, hevc_colours *colours) {
  enum { EXPLICIT_ASPECT_RATIO = 255, LAST_KNOWN_MATRIX = 14 };
  if (flag(in) && take(in, 8) == EXPLICIT_ASPECT_RATIO) skip(in, 32);
  if (flag(in)) skip(in, 1);  // overscan_appropriate_flag
  if (flag(in)) {
    skip(in, 3);  // video_format
    colours->full_range = flag(in);
    if (flag(in)) colours->primaries = take(in, 8), colours->transfer = take(in, 8), colours->matrix = take(in, 8);
    require(in, colours->matrix <= LAST_KNOWN_MATRIX);
  }
  if (flag(in)) skip_numbers(in, 2);  // chroma_sample_loc_type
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
static void read_scaling_lists(hevc_bits *in, hevc_headers *self) {
  for (int size = 0; size < 4; size++) {
    hevc_scaling_list lists[2 * HEVC_PLANES] = {0};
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
    memcpy(self->scaling_lists[size], lists, sizeof self->scaling_lists[size]);
  }
}

bool hevc_read_sps(hevc_bits *in, hevc_headers *self) {
  enum { PROFILE_AND_LEVEL_BITS = 96, CHROMA_420 = 1 };
  skip(in, 4);                    // sps_video_parameter_set_id
  require(in, take(in, 3) == 0);  // sps_max_sub_layers_minus1
  skip(in, 1 + PROFILE_AND_LEVEL_BITS);
  self->sps_id = number(in, 15);
  require(in, exp_golomb(in) == CHROMA_420);
  read_size(in, self);
  number(in, 0), number(in, 0);      // bit_depth_luma_minus8, bit_depth_chroma_minus8
  number(in, 12);                    // log2_max_pic_order_cnt_lsb_minus4
  skip(in, 1), skip_numbers(in, 3);  // sps_sub_layer_ordering_info
  read_block_sizes(in, self);
  if ((self->has_scaling_lists = flag(in)) && flag(in)) read_scaling_lists(in, self);
  skip(in, 1);  // amp_enabled_flag
  self->has_sample_offsets = flag(in);
  require(in, !flag(in));  // pcm_enabled_flag
  skip_reference_sets(in);
  skip(in, 1);  // sps_temporal_mvp_enabled_flag
  self->has_strong_smoothing = flag(in);
  self->colours = (hevc_colours){UNSPECIFIED_CODE_POINT, UNSPECIFIED_CODE_POINT, UNSPECIFIED_CODE_POINT, false};
  if (flag(in)) read_usability(in, &self->colours);
  require(in, !flag(in));  // sps_extension_present_flag
  return !in->is_declined;
}

static void read_deblocking(hevc_bits *in, hevc_headers *self) {
  if ((self->deblocks = !flag(in))) signed_number(in, 6), signed_number(in, 6);
}

static void add_chroma_qp_offsets(hevc_bits *in, hevc_headers *self) {
  for (int i = 0; i < 2; i++) self->chroma_qp_offsets[i] += signed_number(in, MAX_CHROMA_QP_OFFSET);
}

bool hevc_read_pps(hevc_bits *in, hevc_headers *self) {
  self->pps_id = number(in, 63);
  require(in, number(in, 15) == self->sps_id);
  skip(in, 1);  // dependent_slice_segments_enabled_flag
  self->has_output_flag = flag(in);
  self->extra_slice_bits = take(in, 3);
  self->hides_signs = flag(in);
  skip(in, 1), skip_numbers(in, 2);  // cabac_init_present_flag, num_ref_idx_default_active_minus1
  self->picture_qp = 26 + signed_number(in, 26);
  skip(in, 1);             // constrained_intra_pred_flag, which changes nothing where every block is intra.
  require(in, !flag(in));  // transform_skip_enabled_flag
  if ((self->has_qp_deltas = flag(in)))
    self->qp_group_log = self->tree_log - number(in, self->tree_log - self->min_coding_log);
  add_chroma_qp_offsets(in, self);
  self->has_slice_qp_offsets = flag(in);
  skip(in, 2);                    // weighted_pred_flag, weighted_bipred_flag
  require(in, take(in, 2) == 0);  // transquant_bypass_enabled_flag, tiles_enabled_flag
  self->has_wavefronts = flag(in);
  require(in, !self->has_wavefronts || self->width > 1 << self->tree_log);
  self->filters_across_slices = flag(in);
  self->deblocks = true;
  if (flag(in)) self->may_override_deblocking = flag(in), read_deblocking(in, self);
  require(in, !flag(in));            // pps_scaling_list_data_present_flag
  skip(in, 1), skip_numbers(in, 1);  // lists_modification_present_flag, log2_parallel_merge_level_minus2
  self->has_header_extension = flag(in);
  require(in, !flag(in));  // pps_extension_present_flag
  return !in->is_declined;
}

bool hevc_read_slice_header(hevc_bits *in, hevc_headers *self) {
  enum { INTRA_SLICE = 2 };
  require(in, flag(in));  // first_slice_segment_in_pic_flag
  skip(in, 1);            // no_output_of_prior_pics_flag
  require(in, number(in, 63) == self->pps_id);
  skip(in, self->extra_slice_bits);
  require(in, exp_golomb(in) == INTRA_SLICE);
  if (self->has_output_flag) require(in, flag(in));
  if (self->has_sample_offsets) self->offsets_luma = flag(in), self->offsets_chroma = flag(in);
  self->slice_qp = self->picture_qp + signed_number(in, HEVC_MAX_QP);
  require(in, self->slice_qp >= 0 && self->slice_qp <= HEVC_MAX_QP);
  if (self->has_slice_qp_offsets) add_chroma_qp_offsets(in, self);
  if (self->may_override_deblocking && flag(in)) read_deblocking(in, self);
  if (self->filters_across_slices && (self->offsets_luma || self->offsets_chroma || self->deblocks)) skip(in, 1);
  // Each row begins where the one before it ends, so the entry points are not needed.
  int entry_points = self->has_wavefronts ? number(in, self->height >> self->tree_log) : 0;
  if (entry_points > 0) skip(in, entry_points * (number(in, 31) + 1));
  if (self->has_header_extension) skip(in, 8 * number(in, 256));
  require(in, flag(in));  // alignment_bit_equal_to_one
  skip(in, -in->position % 8);
  return !in->is_declined;
}

static size_t sum_of_bytes(hevc_bits *in) {
  size_t sum = 0, byte;
  do sum += byte = take(in, 8);
  while (byte == UINT8_MAX);
  return sum;
}

bool hevc_sei_describes_light(hevc_bits *in) {
  enum { MASTERING_DISPLAY = 137, CONTENT_LIGHT_LEVEL = 144 };
  while (!in->is_declined) {
    size_t type = sum_of_bytes(in);
    if (type == MASTERING_DISPLAY || type == CONTENT_LIGHT_LEVEL) return true;
    skip(in, 8 * sum_of_bytes(in));
  }
  return false;
}
