// The parameter sets and the slice header of H.264 (sections 7.3.2 and 7.3.3), for progressive frames of 8 bits and
// 4:2:0 in the arithmetic code.
#pragma once

#include "coding/frames.h"

enum { H264_MAX_QP = 51, H264_LIST_LENGTH = 16 };

// The types of unit.
enum { H264_SLICE = 1, H264_IDR = 5, H264_SEI, H264_SPS, H264_PPS };

// A prediction becomes  (sample * factor >> log) + offset.
typedef struct {
  bool is_given;
  int16_t factors[3], offsets[3];
} h264_weights;

// Frames are named by their numbers, which count the references before them.
typedef struct {
  int first_block, list_count;  // No lists in an intra slice, one in a P-slice, and two in a B-slice.
  int number, order;            // The low bits of each.
  int list_lengths[2], moved_counts[2], moved_numbers[2][H264_LIST_LENGTH];
  int weight_logs[2];
  h264_weights weights[H264_LIST_LENGTH];
  bool drops_by_name;
  int dropped_count, dropped_numbers[MAX_FRAME_REFERENCES];
  int context_table, qp, filter_choice, alpha_offset, beta_offset;
} h264_slice_header;

typedef struct {
  frame_format format;
  int sps_id, number_bits, order_bits, max_references;  // No bits of order if frames are shown as they come.
  bool infers_motion_by_8x8;

  int pps_id, usual_list_lengths[2], picture_qp, chroma_qp_offset;
  bool has_bottom_order, has_weights, weighs_by_distance, has_filter_control, has_8x8_transform;

  h264_slice_header slice;
} h264_headers;

// They are called in this order, each once. Each returns false for what is damaged, and for what our decoder lacks.
bool h264_read_sps(bit_reader *bits, h264_headers *headers);
bool h264_read_pps(bit_reader *bits, h264_headers *headers);
bool h264_read_slice_header(bit_reader *bits, bool is_idr, bool is_reference, h264_headers *headers);
