// Follows the units of an HEVC clip of 8 or 10 bits and 4:2:0, and which frames each refers to (sections 8.3.1
// to 8.3.4).

#include <stdlib.h>

#include "coding/parameter_sets.h"
#include "hevc/contexts.h"
#include "hevc/luma_modes.h"
#include "hevc/residual.h"
#include "hevc/transform.h"
#include "hevc_clip/state.h"

enum { FIRST_LEADING = 6, LAST_ORDINARY = 9, END_OF_SEQUENCE = 36, END_OF_STREAM };

hevc_clip_state hevc_clip;

static struct {
  parameter_sets sets;
  hevc_headers *headers;  // For each of those sets.
  size_t length_bytes;
  coded_light light;
  buffer payload;
  bool has_tables;

  coded_frame *kept[HEVC_MAX_REFERENCES + 1];  // The current frame is the last.
  int kept_count, earlier_order, slices;
  int first_filters;  // What the frame's first slice said about loop filters.
} stream;

static bool read_set(coded_bytes unit, bool is_of_sequence) {
  if (is_known_set(&stream.sets, unit)) return true;
  if (!add_set(&stream.sets, unit, is_of_sequence)) return false;
  bit_reader bits = unescape(unit, HEVC_UNIT_HEADER_BYTES, &stream.payload);
  hevc_headers *own = &stream.headers[stream.sets.count - 1];
  if (is_of_sequence) return hevc_read_sps(&bits, own);
  *own = stream.headers[0];
  if (!hevc_read_pps(&bits, own)) return false;
  for (const hevc_headers *other = stream.headers + 1; other < own; other++) {
    if (other->pps_id == own->pps_id) return false;
  }
  return !own->constrains_intra;
}

static coded_frame *kept_frame(int order) {
  for (int i = 0; i < stream.kept_count; i++) {
    if (stream.kept[i]->order == order) return stream.kept[i];
  }
  return NULL;
}

static bool begin_frame(coded_frame *frame, int type, bool is_of_lowest_layer) {
  const hevc_headers *headers = &hevc_clip.headers;
  const hevc_reference_set *set = &headers->inter.references;
  bool starts_anew = type == HEVC_IDR || type == HEVC_IDR_WITH_LEADERS || stream.kept_count == 0;
  if (starts_anew && type < HEVC_FIRST_KEYFRAME) return false;
  if (starts_anew) stream.kept_count = 0;
  frame->order = starts_anew ? headers->inter.order
                             : nearest_order(stream.earlier_order, headers->inter.order, headers->order_bits);
  if (kept_frame(frame->order) != NULL) return false;
  if (is_of_lowest_layer && (type >= HEVC_FIRST_KEYFRAME || (type < FIRST_LEADING && type % 2)))
    stream.earlier_order = frame->order;

  coded_frame *kept[HEVC_MAX_REFERENCES + 1];
  int count = 0;
  for (int i = 0; i < set->count; i++) count += (kept[count] = kept_frame(frame->order + set->distances[i])) != NULL;
  kept[count++] = frame;
  memcpy(stream.kept, kept, count * sizeof(coded_frame *));
  stream.kept_count = count;
  frame->light = stream.light;
  hevc_clip.frame = frame;
  return true;
}

// The first list counts through the used frames from the earlier ones on, and the second from the later ones.
static bool make_lists(coded_frame *frame) {
  const hevc_inter_header *inter = &hevc_clip.headers.inter;
  int distances[HEVC_MAX_REFERENCES], used = 0, before = 0;
  for (int i = 0; i < inter->references.count; i++) {
    if (inter->references.are_used >> i & 1) before += (distances[used++] = -inter->references.distances[i]) > 0;
  }
  hevc_clip.looks_only_back = true;
  for (int list = 0; list < inter->list_count && used > 0; list++) {
    for (int i = 0; i < inter->list_lengths[list]; i++) {
      int distance = distances[(inter->lists[list][i] + list * before) % used];
      coded_frame *other = kept_frame(frame->order - distance);
      if (!frame_refers_to(frame, other)) return false;
      hevc_clip.lists[list][i] =
          (typeof(**hevc_clip.lists)){other, distance, (uint32_t)((i + 1) | other->id << 16) << 8 * list};
      hevc_clip.looks_only_back &= distance > 0;
    }
  }
  if (inter->list_count > 0 && inter->borrows_motion)
    hevc_clip.lists[inter->lender_list][inter->lender].frame->lends_motion = true;
  return true;
}

static bool choose_headers(bit_reader bits, int type) {
  skip(&bits, type >= HEVC_FIRST_KEYFRAME ? 2 : 1);
  int id = number(&bits, 63), i = 1;
  while (i < stream.sets.count && stream.headers[i].pps_id != id) i++;
  if (i < stream.sets.count) hevc_clip.headers = stream.headers[i];
  return i < stream.sets.count;
}

// The loop filters take whole rows of the frame, so its slices must agree about them.
static bool agrees_with_first_slice(const hevc_headers *headers) {
  int filters = ((headers->pps_id * 64 + headers->beta_offset) * 64 + headers->limit_offset) * 2 + headers->deblocks;
  if (headers->first_block == 0) stream.first_filters = filters;
  return filters == stream.first_filters && (headers->first_block == 0 || headers->filters_across_slices);
}

static bool read_slice(coded_frame *frame, coded_bytes unit, int type) {
  hevc_headers *headers = &hevc_clip.headers;
  if (frame->luma == NULL && unit.length > MAX_SLICE_HEADER_BYTES) unit.length = MAX_SLICE_HEADER_BYTES;
  bit_reader bits = unescape(unit, HEVC_UNIT_HEADER_BYTES, &stream.payload);
  if (!choose_headers(bits, type) || !hevc_read_slice_header(&bits, type, headers) || !agrees_with_first_slice(headers))
    return false;
  bool is_first = stream.slices++ == 0;
  if (is_first != (headers->first_block == 0) || (is_first && !begin_frame(frame, type, unit.at[1] == 1)) ||
      !make_lists(frame))
    return false;
  if (frame->luma == NULL) return true;
  if (!stream.has_tables)
    cabac_make_tables(), hevc_residual_make_tables(), hevc_luma_modes_make_tables(), hevc_transform_make_tables();
  stream.has_tables = true;
  if (is_first) hevc_start_frame();
  if (headers->first_block != hevc_next_block()) return false;
  hevc_read_slice_data(rest_of(&bits));
  return !hevc_clip.is_damaged;
}

// `frame` is NULL for a unit of the configuration. Further layers, as of depth or of the other eye, are passed over.
static bool read_unit(coded_bytes unit, coded_frame *frame) {
  if (unit.length < HEVC_UNIT_HEADER_BYTES || unit.at[0] >> 7 || unit.at[1] % 8 == 0) return false;
  if (unit.at[0] & 1 || unit.at[1] >= 8) return true;
  int type = unit.at[0] >> 1;
  if (type == HEVC_SPS || type == HEVC_PPS) return read_set(unit, type == HEVC_SPS);
  if (type == HEVC_PREFIX_SEI) {
    bit_reader bits = unescape(unit, HEVC_UNIT_HEADER_BYTES, &stream.payload);
    return read_messages(&bits, &stream.light);
  }
  if (type >= HEVC_VPS) return type != END_OF_SEQUENCE && type != END_OF_STREAM;
  return frame != NULL && (type <= LAST_ORDINARY || (type >= HEVC_IDR_WITH_LEADERS && type <= HEVC_CRA)) &&
         read_slice(frame, unit, type);
}

static bool read_configured_unit(coded_bytes unit, void *no_frame) { return read_unit(unit, no_frame); }

static bool start(coded_bytes configuration, frame_format *format) {
  if (stream.headers == NULL) stream.headers = allocate(1 + MAX_PICTURE_SETS, sizeof *stream.headers);
  stream.sets.count = stream.kept_count = 0, stream.light = (coded_light){0};
  if (configuration.length == 0 || configuration.at[0] != 1) return false;
  if (!hevc_read_configuration(configuration, &stream.length_bytes, read_configured_unit, NULL) ||
      stream.sets.count == 0)
    return false;
  const hevc_headers *sps = stream.headers;
  *format = (frame_format){sps->width, sps->height, sps->shown_width, sps->shown_height, sps->depth, sps->appearance};
  return true;
}

static bool read_frame(coded_frame *frame) {
  stream.slices = 0;
  for (coded_bytes rest = frame->data, unit; rest.length > 0;) {
    if (!take_unit(&rest, stream.length_bytes, &unit) || !read_unit(unit, frame)) return false;
  }
  return stream.slices > 0 && (frame->luma == NULL || hevc_next_block() < 0);
}

static void release(void) {
  if (stream.has_tables) {
    cabac_clear(), hevc_residual_clear(), hevc_luma_modes_clear(), hevc_transform_clear();
    hevc_release_slices(), hevc_release_coding_tree();
  }
  buffer_free(&stream.payload);
  free(stream.headers);
  memset(&stream, 0, sizeof stream);
  memset(&hevc_clip, 0, sizeof hevc_clip);
}

const frame_decoder HEVC_DECODER = {sizeof(lent_motion), start, read_frame, release};
