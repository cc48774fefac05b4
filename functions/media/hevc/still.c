#include "hevc/still.h"

#include <stdlib.h>

#include "hevc/contexts.h"
#include "hevc/prediction.h"
#include "hevc/residual.h"
#include "hevc/slice.h"
#include "hevc/transform.h"
#include "io/memory.h"

// With fewer stills under way than this, reading their flags side by side would be slower.
enum { LEAST_BUSY_LANES = 6 };

// Larger stills are fewer, so that they take no more memory than tiles of 512 x 512 do.
enum { MAX_HELD_PIXELS = HEVC_MAX_STILLS * 512 * 512 };

typedef struct {
  hevc_headers headers;
  int64_t max_pixels;
  int max_qp;
  bool has_sps, has_pps, is_sound, has_ended;
  coded_bytes slice;
  hevc_picture picture;
  buffer payload, pixels;
} still;

static struct {
  bool has_tables;
  buffer header_bytes;
  still *all[HEVC_MAX_STILLS], *in_lane[HEVC_LANES];  // The first is a ring.
  int oldest, count, more, lanes_used;
  int64_t held_pixels;
  uint32_t waiting;  // A bit for each lane that has a still.
} stills;

static int64_t pixels_of(const still *self) { return self->slice.at == NULL ? 0 : (int64_t)self->headers.width * self->headers.height; }

static bool read_slice_header(still *self, coded_bytes unit) {
  bit_reader bits = unescape(unit, HEVC_UNIT_HEADER_BYTES, &self->payload);
  hevc_headers *headers = &self->headers;
  if ((int64_t)headers->width * headers->height > self->max_pixels || !hevc_read_slice_header(&bits, HEVC_IDR, headers)) return false;
  if (headers->depth > 8 || headers->may_skip_transforms || headers->has_tiles || headers->first_block > 0)
    return false;
  self->slice = rest_of(&bits);
  return headers->has_qp_deltas || headers->slice_qp <= self->max_qp;
}

static bool read_unit(coded_bytes unit, void *context) {
  still *self = context;
  enum { FORBIDDEN_AND_LAYER_BITS = 0x81, LOWEST_LAYERS = 1 };
  if (unit.length < HEVC_UNIT_HEADER_BYTES || unit.at[0] & FORBIDDEN_AND_LAYER_BITS || unit.at[1] != LOWEST_LAYERS)
    return false;
  int type = unit.at[0] >> 1;
  if (type == HEVC_IDR || type == HEVC_IDR_WITH_LEADERS) return self->has_pps && self->slice.at == NULL && read_slice_header(self, unit);
  // The slice is decoded after all the units are read, with the parameters that it had.
  if ((type == HEVC_SPS || type == HEVC_PPS) && self->slice.at != NULL) return false;
  bit_reader bits = unescape(unit, HEVC_UNIT_HEADER_BYTES, &stills.header_bytes);
  coded_light light = {0};
  switch (type) {
    case HEVC_SPS: self->has_pps = false; return self->has_sps = hevc_read_sps(&bits, &self->headers);
    case HEVC_PPS: return self->has_sps && !self->has_pps && (self->has_pps = hevc_read_pps(&bits, &self->headers));
    case HEVC_PREFIX_SEI: return read_messages(&bits, &light) && !light.is_described;
    default: return type >= HEVC_VPS;
  }
}

static bool read_units(still *self, coded_bytes configuration, coded_bytes data) {
  size_t length_bytes;
  if (!hevc_read_configuration(configuration, &length_bytes, read_unit, self)) return false;
  for (coded_bytes unit; data.length > 0;) {
    if (!take_unit(&data, length_bytes, &unit) || !read_unit(unit, self)) return false;
  }
  return self->slice.at != NULL;
}

// The lanes share one reader of residuals.
static bool fits_in_with_others(const hevc_headers *own) {
  if (stills.waiting == 0) return hevc_residual_start(own), true;
  const hevc_headers *other = &stills.in_lane[__builtin_ctz(stills.waiting)]->headers;
  return own->hides_signs == other->hides_signs && own->has_scaling_lists == other->has_scaling_lists &&
         memcmp(own->scaling_lists, other->scaling_lists, sizeof own->scaling_lists) == 0;
}

static void go_on(int lane) {
  still *self = stills.in_lane[lane];
  int may_be_busy = __builtin_popcount(stills.waiting) + least(stills.more, HEVC_MAX_STILLS - stills.count);
  hevc_progress progress = hevc_slice_go_on(lane, may_be_busy >= LEAST_BUSY_LANES && pixels_of(self) * LEAST_BUSY_LANES <= MAX_HELD_PIXELS);
  if (progress == HEVC_WAITING) return;
  stills.waiting &= ~(1 << lane);
  self->has_ended = true;
  self->is_sound = progress == HEVC_DECODED && hevc_tree_mean_qp(lane) <= self->max_qp;
}

static void start(still *self) {
  if (!stills.has_tables)
    cabac_make_tables(), hevc_residual_make_tables(), hevc_prediction_make_tables(), hevc_transform_make_tables();
  stills.has_tables = true;
  const hevc_headers *headers = &self->headers;
  if (!fits_in_with_others(headers)) return;
  size_t area = pixels_of(self);
  uint8_t *luma = buffer_reserve(&self->pixels, area + area / 2);
  self->picture = (hevc_picture){headers->shown_width,
                                 headers->shown_height,
                                 headers->appearance,
                                 {luma, luma + area, luma + area + area / 4},
                                 {headers->width, headers->width / 2, headers->width / 2}};
  int lane = __builtin_ctz(~stills.waiting);
  stills.lanes_used = most(stills.lanes_used, lane + 1);
  if (!hevc_slice_start(lane, headers, self->slice, &self->picture)) return;
  stills.in_lane[lane] = self, stills.waiting |= 1 << lane;
  self->has_ended = false;
  go_on(lane);
}

bool hevc_stills_have_room(void) {
  if (stills.count == 0) return true;
  return stills.count < HEVC_MAX_STILLS && __builtin_popcount(stills.waiting) < HEVC_LANES && stills.waiting != 0 &&
         stills.held_pixels + stills.held_pixels / stills.count <= MAX_HELD_PIXELS;
}

void hevc_still_add(coded_bytes configuration, coded_bytes data, int64_t max_pixels, int max_qp, int more) {
  if (stills.count == 0) stills.oldest = 0;
  still **place = &stills.all[(stills.oldest + stills.count++) % HEVC_MAX_STILLS];
  if (*place == NULL) *place = memset(allocate(1, sizeof(still)), 0, sizeof(still));
  still *self = *place;
  *self = (still){.max_pixels = max_pixels, .max_qp = max_qp, .has_ended = true, .payload = self->payload, .pixels = self->pixels};
  stills.more = more;
  if (read_units(self, configuration, data)) start(self);
  stills.held_pixels += pixels_of(self);
}

bool hevc_stills_work(void) {
  const still *oldest = stills.all[stills.oldest];
  for (uint32_t waiting = stills.waiting; !oldest->has_ended && stills.waiting == waiting;) {
    for (uint32_t ended = hevc_read_waiting_groups(waiting); ended != 0; ended &= ended - 1) go_on(__builtin_ctz(ended));
  }
  return oldest->has_ended;
}

bool hevc_still_take(hevc_picture *picture) {
  const still *self = stills.all[stills.oldest];
  stills.oldest = (stills.oldest + 1) % HEVC_MAX_STILLS, stills.count--;
  stills.held_pixels -= pixels_of(self);
  *picture = self->picture;
  return self->is_sound;
}

void hevc_still_release(void) {
  for (still **each = stills.all; each < stills.all + HEVC_MAX_STILLS && *each != NULL; each++) {
    buffer_free(&(*each)->payload), buffer_free(&(*each)->pixels), free(*each);
  }
  buffer_free(&stills.header_bytes);
  if (stills.has_tables) {
    cabac_clear(), hevc_residual_clear(), hevc_prediction_clear(stills.lanes_used), hevc_transform_clear();
    hevc_tree_clear(), hevc_slice_clear();
  }
  memset(&stills, 0, sizeof stills);
}
