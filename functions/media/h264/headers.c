// A comment beside a skipped field gives the standard's name for it.

#include "h264/headers.h"

static void read_size(bit_reader *in, h264_headers *self) {
  frame_format *format = &self->format;
  format->shown_width = format->width = 16 * (1 + number(in, MAX_FRAME_WIDTH / 16 - 1));
  format->shown_height = format->height = 16 * (1 + number(in, MAX_FRAME_HEIGHT / 16 - 1));
  require(in, flag(in));  // frame_mbs_only_flag
  self->infers_motion_by_8x8 = flag(in);
  if (!flag(in)) return;
  number(in, 0);  // frame_crop_left_offset
  format->shown_width -= 2 * number(in, format->width / 2 - 1);
  number(in, 0);  // frame_crop_top_offset
  format->shown_height -= 2 * number(in, format->height / 2 - 1);
}

bool h264_read_sps(bit_reader *in, h264_headers *self) {
  enum { MAIN_PROFILE = 77, HIGH_PROFILE = 100, CHROMA_420 = 1, BY_LOW_BITS = 0, AS_THEY_COME = 2 };
  *self = (h264_headers){.format = {.depth = 8, .appearance = UNKNOWN_APPEARANCE}};
  int profile = take(in, 8);
  require(in, profile == MAIN_PROFILE || profile == HIGH_PROFILE);
  skip(in, 16);  // The constraints and the level.
  self->sps_id = number(in, 31);
  if (profile == HIGH_PROFILE) {
    require(in, exp_golomb(in) == CHROMA_420);
    number(in, 0), number(in, 0);   // bit_depth_luma_minus8, bit_depth_chroma_minus8
    require(in, take(in, 2) == 0);  // qpprime_y_zero_transform_bypass_flag, seq_scaling_matrix_present_flag
  }
  self->number_bits = 4 + number(in, 12);
  int order_kind = number(in, AS_THEY_COME);
  require(in, order_kind == BY_LOW_BITS || order_kind == AS_THEY_COME);
  if (order_kind == BY_LOW_BITS) self->order_bits = 4 + number(in, 12);
  self->max_references = most(1, number(in, MAX_FRAME_REFERENCES));
  skip(in, 1);  // gaps_in_frame_num_value_allowed_flag
  read_size(in, self);
  if (flag(in)) read_appearance(in, &self->format.appearance);
  return !in->is_declined;
}

// A payload ends with a set bit, and then zeros.
static bool has_more(bit_reader in) {
  bool is_set = flag(&in);
  while (is_set && !in.is_declined) is_set = !flag(&in);
  return !in.is_declined;
}

bool h264_read_pps(bit_reader *in, h264_headers *self) {
  enum { EXPLICIT_WEIGHTS = 1, WEIGHTS_BY_DISTANCE = 2 };
  self->pps_id = number(in, 255);
  require(in, number(in, 31) == self->sps_id);
  require(in, flag(in));  // entropy_coding_mode_flag
  self->has_bottom_order = flag(in);
  number(in, 0);  // num_slice_groups_minus1
  for (int list = 0; list < 2; list++) self->usual_list_lengths[list] = 1 + number(in, H264_LIST_LENGTH - 1);
  self->has_weights = flag(in);
  int weights_of_two = take(in, 2);
  require(in, (weights_of_two & EXPLICIT_WEIGHTS) == 0);
  self->weighs_by_distance = weights_of_two == WEIGHTS_BY_DISTANCE;
  self->picture_qp = 26 + signed_number(in, 26);
  skip_numbers(in, 1);  // pic_init_qs_minus26
  self->chroma_qp_offset = signed_number(in, 12);
  self->has_filter_control = flag(in);
  require(in, take(in, 2) == 0);  // constrained_intra_pred_flag, redundant_pic_cnt_present_flag
  if (has_more(*in)) {
    self->has_8x8_transform = flag(in);
    require(in, !flag(in) && signed_number(in, 12) == self->chroma_qp_offset);  // pic_scaling_matrix_present_flag
  }
  return !in->is_declined;
}

// Section 7.3.3.1. Each frame that is moved to the front is named by its distance from the one before.
static void read_moves(bit_reader *in, h264_headers *headers, int list) {
  enum { EARLIER, LATER, LONG_TERM, END };
  h264_slice_header *self = &headers->slice;
  int mask = (1 << headers->number_bits) - 1;
  for (int moved = self->number, kind; !in->is_declined && (kind = number(in, END)) != END;) {
    moved += (kind == EARLIER ? -1 : 1) * (1 + number(in, mask));
    require(in, kind != LONG_TERM && self->moved_counts[list] < self->list_lengths[list]);
    if (!in->is_declined) self->moved_numbers[list][self->moved_counts[list]++] = moved & mask;
  }
}

static void read_weights(bit_reader *in, h264_slice_header *self) {
  for (int i = 0; i < 2; i++) self->weight_logs[i] = number(in, 7);
  for (h264_weights *own = self->weights; own < self->weights + self->list_lengths[0]; own++) {
    for (int plane = 0, is_given = false; plane < 3; plane++) {
      if (plane < 2) own->is_given |= is_given = flag(in);
      own->factors[plane] = is_given ? signed_number(in, 128) : 1 << self->weight_logs[plane > 0];
      own->offsets[plane] = is_given ? signed_number(in, 128) : 0;
    }
  }
}

static void read_lists(bit_reader *in, h264_headers *headers) {
  h264_slice_header *self = &headers->slice;
  // direct_spatial_mv_pred_flag
  if (self->list_count == 2) require(in, flag(in) && headers->infers_motion_by_8x8 && headers->order_bits > 0);
  bool has_own_lengths = flag(in);
  for (int list = 0; list < self->list_count; list++) {
    self->list_lengths[list] =
        has_own_lengths ? 1 + number(in, H264_LIST_LENGTH - 1) : headers->usual_list_lengths[list];
  }
  for (int list = 0; list < self->list_count; list++) {
    if (flag(in)) read_moves(in, headers, list);
  }
  if (headers->has_weights && self->list_count == 1) read_weights(in, self);
}

// Section 7.3.3.3, without frames that are kept for long.
static void read_drops(bit_reader *in, h264_headers *headers) {
  h264_slice_header *self = &headers->slice;
  int mask = (1 << headers->number_bits) - 1;
  while (number(in, 1) == 1) {
    require(in, self->dropped_count < MAX_FRAME_REFERENCES);
    if (!in->is_declined) self->dropped_numbers[self->dropped_count++] = (self->number - 1 - number(in, mask)) & mask;
  }
}

bool h264_read_slice_header(bit_reader *in, bool is_idr, bool is_reference, h264_headers *headers) {
  enum { KINDS = 5, INTRA = 2, NO_FILTER = 1 };
  h264_slice_header *self = &headers->slice;
  self->first_block = number(in, headers->format.width * headers->format.height / 256 - 1);
  int kind = number(in, 2 * KINDS - 1) % KINDS;
  require(in, is_idr ? kind == INTRA && is_reference : kind <= INTRA);
  self->list_count = kind < INTRA ? kind + 1 : 0;
  require(in, number(in, 255) == headers->pps_id);
  self->number = take(in, headers->number_bits);
  if (is_idr) skip_numbers(in, 1);  // idr_pic_id
  self->order = take(in, headers->order_bits);
  if (headers->order_bits > 0 && headers->has_bottom_order) require(in, signed_number(in, INT16_MAX) >= 0);
  if (self->list_count > 0) read_lists(in, headers);
  if (is_idr) require(in, take(in, 2) % 2 == 0);  // long_term_reference_flag
  if (!is_idr && is_reference && (self->drops_by_name = flag(in))) read_drops(in, headers);
  if (self->list_count > 0) self->context_table = 1 + number(in, 2);
  self->qp = headers->picture_qp + signed_number(in, H264_MAX_QP);
  require(in, self->qp >= 0 && self->qp <= H264_MAX_QP);
  if (headers->has_filter_control && (self->filter_choice = number(in, 2)) != NO_FILTER) {
    self->alpha_offset = 2 * signed_number(in, 6), self->beta_offset = 2 * signed_number(in, 6);
  }
  return !in->is_declined;
}
