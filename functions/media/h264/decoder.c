// Follows the units of an H.264 clip from an IDR picture on, and which frames each refers to (sections 8.2.1, 8.2.4
// and 8.2.5).

#include <stdlib.h>

#include "coding/parameter_sets.h"
#include "h264/state.h"

h264_state h264;

typedef struct {
  coded_frame *frame;
  int number;
} kept_frame;

static struct {
  parameter_sets sets;
  h264_headers *headers;  // For each of those sets.
  size_t length_bytes;
  coded_light light;
  buffer payload;

  kept_frame kept[MAX_FRAME_REFERENCES + 1];  // The oldest is first.
  int kept_count, earlier_order, slices;
  int first_filters;  // What the frame's first slice said about the loop filter.
  bool is_reference;
} stream;

static bool read_set(coded_bytes unit, bool is_of_sequence) {
  if (is_known_set(&stream.sets, unit)) return true;
  if (!add_set(&stream.sets, unit, is_of_sequence)) return false;
  bit_reader bits = unescape(unit, 1, &stream.payload);
  h264_headers *own = &stream.headers[stream.sets.count - 1];
  if (is_of_sequence) return h264_read_sps(&bits, own);
  *own = stream.headers[0];
  return h264_read_pps(&bits, own) && (own == stream.headers + 1 || own->pps_id > own[-1].pps_id);
}

static int place_of(int number) {
  int place = stream.kept_count - 1;
  while (place >= 0 && stream.kept[place].number != number) place--;
  return place;
}

static void drop(int place) {
  memmove(stream.kept + place, stream.kept + place + 1, (--stream.kept_count - place) * sizeof(kept_frame));
}

static bool begin_frame(coded_frame *frame, bool is_idr, bool is_reference) {
  const h264_headers *headers = &h264.headers;
  if (!is_idr && stream.kept_count == 0) return false;
  int due_number = is_idr ? 0 : (stream.kept[stream.kept_count - 1].number + 1) & ((1 << headers->number_bits) - 1);
  if (is_idr) stream.kept_count = stream.earlier_order = 0;
  if (headers->order_bits > 0)
    frame->order = nearest_order(stream.earlier_order, headers->slice.order, headers->order_bits);
  if ((stream.is_reference = is_reference)) stream.earlier_order = frame->order;
  frame->light = stream.light;
  h264.frame = frame, h264.y = 0;
  return headers->slice.number == due_number;
}

static bool keep_frame(coded_frame *frame) {
  const h264_slice_header *slice = &h264.headers.slice;
  for (int i = 0; i < slice->dropped_count; i++) {
    if (place_of(slice->dropped_numbers[i]) < 0) return false;
    drop(place_of(slice->dropped_numbers[i]));
  }
  if (!slice->drops_by_name && stream.kept_count == h264.headers.max_references) drop(0);
  stream.kept[stream.kept_count++] = (kept_frame){frame, slice->number};
  return stream.kept_count <= h264.headers.max_references;
}

// A P-slice has the latest first. A B-slice has the nearest on one side, and then those on the other.
static int64_t rank_in(int list, int place) {
  if (h264.headers.slice.list_count == 1) return -place;
  int64_t distance = (int64_t)stream.kept[place].frame->order - h264.frame->order;
  return llabs(distance) + ((int64_t)((distance > 0) != list) << 40);
}

static void sort_list(int list, coded_frame *sorted[]) {
  int places[MAX_FRAME_REFERENCES + 1];
  for (int i = 0, at; i < stream.kept_count; places[at] = i++) {
    for (at = i; at > 0 && rank_in(list, places[at - 1]) > rank_in(list, i); at--) places[at] = places[at - 1];
  }
  for (int i = 0; i < H264_LIST_LENGTH; i++) sorted[i] = i < stream.kept_count ? stream.kept[places[i]].frame : NULL;
}

// The frames that are moved to the front leave their usual places.
static bool make_list(int list, coded_frame *const sorted[]) {
  const h264_slice_header *slice = &h264.headers.slice;
  coded_frame **made = h264.lists[list];
  int moved = slice->moved_counts[list], length = slice->list_lengths[list], count = 0;
  for (; count < moved; count++) {
    if (place_of(slice->moved_numbers[list][count]) < 0) return false;
    made[count] = stream.kept[place_of(slice->moved_numbers[list][count])].frame;
  }
  for (int i = 0; i < length && count < length && sorted[i] != NULL; i++) {
    bool is_moved = false;
    for (int j = 0; j < moved; j++) is_moved |= made[j] == sorted[i];
    if (!is_moved) made[count++] = sorted[i];
  }
  for (int i = 0; i < count; i++) {
    if (!frame_refers_to(h264.frame, made[i])) return false;
    h264.list_notes[list][i] = (i + 1) << INDEX_SHIFT | made[i]->id << ID_SHIFT;
  }
  return (h264.usable_lengths[list] = count) > 0;
}

// Section 8.4.2.3.1.
static int second_weight(const coded_frame *first, const coded_frame *second) {
  int own = clamp(h264.frame->order - first->order, INT8_MIN, INT8_MAX),
      whole = clamp(second->order - first->order, INT8_MIN, INT8_MAX);
  if (!h264.headers.weighs_by_distance || whole == 0) return 32;
  int weight = (own * ((16384 + abs(whole / 2)) / whole) + 32) >> 8;
  return weight < -64 || weight > 128 ? 32 : weight;
}

static bool make_lists(void) {
  int lists = h264.headers.slice.list_count;
  coded_frame *sorted[2][H264_LIST_LENGTH];
  for (int list = 0; list < lists; list++) sort_list(list, sorted[list]);
  if (lists == 2 && stream.kept_count > 1 && memcmp(sorted[0], sorted[1], sizeof *sorted) == 0)
    sorted[1][0] = sorted[0][1], sorted[1][1] = sorted[0][0];
  for (int list = 0; list < lists; list++) {
    if (!make_list(list, sorted[list])) return false;
  }
  if (lists < 2) return true;
  h264.lists[1][0]->lends_motion = true;
  for (int i = 0; i < h264.usable_lengths[0]; i++) {
    for (int j = 0; j < h264.usable_lengths[1]; j++)
      h264.second_weights[i][j] = second_weight(h264.lists[0][i], h264.lists[1][j]);
  }
  return true;
}

static bool choose_headers(bit_reader bits) {
  skip_numbers(&bits, 2);
  for (int id = number(&bits, 255), i = 1; i < stream.sets.count; i++) {
    if (stream.headers[i].pps_id == id) return h264.headers = stream.headers[i], true;
  }
  return false;
}

// The loop filter takes whole rows of the frame, so its slices must agree about it, and be of one kind.
static bool agrees_with_first_slice(const h264_slice_header *slice) {
  int filters = ((h264.headers.pps_id * 64 + slice->alpha_offset) * 64 + slice->beta_offset) * 16 +
                4 * slice->list_count + slice->filter_choice;
  if (slice->first_block == 0) stream.first_filters = filters;
  return filters == stream.first_filters && (slice->first_block == 0 || slice->filter_choice != FILTER_SPARES_SLICES);
}

static bool read_slice(coded_frame *frame, coded_bytes unit, bool is_idr) {
  const h264_slice_header *slice = &h264.headers.slice;
  if (frame->luma == NULL && unit.length > MAX_SLICE_HEADER_BYTES) unit.length = MAX_SLICE_HEADER_BYTES;
  bit_reader bits = unescape(unit, 1, &stream.payload);
  bool is_first = stream.slices++ == 0, is_reference = unit.at[0] >> 5;
  if (!choose_headers(bits) || !h264_read_slice_header(&bits, is_idr, is_reference, &h264.headers)) return false;
  if (is_first != (slice->first_block == 0) || slice->first_block % h264.columns != 0 ||
      !agrees_with_first_slice(slice))
    return false;
  if ((is_first && !begin_frame(frame, is_idr, is_reference)) || !make_lists()) return false;
  if (frame->luma == NULL) return true;
  if (h264.scratch == NULL) {
    h264.scratch = allocate(H264_SCRATCH_ROWS, FRAME_STRIDE);
    cabac_make_tables(), h264_make_residual_tables(), h264_make_intra_tables();
  }
  return slice->first_block == h264.y * h264.columns && h264_read_slice_data(rest_of(&bits));
}

// `frame` is NULL for a unit of the configuration.
static bool read_unit(coded_bytes unit, coded_frame *frame) {
  if (unit.length == 0 || unit.at[0] >> 7 || unit.at[0] % 32 == 0) return false;
  int type = unit.at[0] % 32;
  if (type == H264_SPS || type == H264_PPS) return read_set(unit, type == H264_SPS);
  if (type == H264_SEI) {
    bit_reader bits = unescape(unit, 1, &stream.payload);
    return read_messages(&bits, &stream.light);
  }
  return type > H264_PPS ||
         (frame != NULL && (type == H264_SLICE || type == H264_IDR) && read_slice(frame, unit, type == H264_IDR));
}

//   configuration  1 | profile and level (3) | bytes in a length - 1 (2 low bits) | sequence sets | picture sets
//   sets           count (5 low bits) | so many of  length (2) | unit
static bool start(coded_bytes configuration, frame_format *format) {
  if (stream.headers == NULL) stream.headers = allocate(1 + MAX_PICTURE_SETS, sizeof *stream.headers);
  stream.sets.count = stream.kept_count = 0, stream.light = (coded_light){0};
  size_t count;
  if (!take_number(&configuration, 1, &count) || count != 1 || !take_number(&configuration, 4, &count)) return false;
  stream.length_bytes = count % 4 + 1;
  for (int kind = 0; kind < 2; kind++) {
    if (!take_number(&configuration, 1, &count)) return false;
    coded_bytes unit;
    for (count %= 32; count > 0; count--) {
      if (!take_unit(&configuration, 2, &unit) || !read_unit(unit, NULL)) return false;
    }
  }
  if (stream.sets.count == 0) return false;
  *format = stream.headers->format;
  h264.columns = format->width / 16, h264.rows = format->height / 16;
  return true;
}

static bool read_frame(coded_frame *frame) {
  stream.slices = 0;
  for (coded_bytes rest = frame->data, unit; rest.length > 0;) {
    if (!take_unit(&rest, stream.length_bytes, &unit) || !read_unit(unit, frame)) return false;
  }
  return stream.slices > 0 && (frame->luma == NULL || h264.y == h264.rows) &&
         (!stream.is_reference || keep_frame(frame));
}

static void release(void) {
  bool has_decoded = h264.scratch != NULL;
  if (has_decoded) cabac_clear(), h264_release_residual(), h264_release_intra(), h264_release_deblocking();
  buffer_free(&stream.payload);
  free(stream.headers), free(h264.scratch);
  memset(&stream, 0, sizeof stream);
  memset(&h264, 0, has_decoded ? sizeof h264 : offsetof(h264_state, macroblocks));
}

// A frame lends a bit for each quarter of a macroblock, which says that it stands still.
const frame_decoder H264_DECODER = {1, start, read_frame, release};
