#include "hevc/still.h"

#include "hevc/coding_tree.h"
#include "hevc/contexts.h"
#include "hevc/luma_modes.h"
#include "hevc/prediction.h"
#include "hevc/residual.h"
#include "hevc/slice.h"
#include "hevc/transform.h"
#include "io/memory.h"

static bool has_tables;
static buffer payload, pixels;

typedef struct {
  hevc_headers headers;
  int64_t max_pixels;
  int max_qp;
  bool has_sps, has_pps, has_picture;
  hevc_picture *picture;
} decoder;

static bool decode_picture(decoder *self, bit_reader bits) {
  hevc_headers *headers = &self->headers;
  int width = headers->width, height = headers->height;
  if ((int64_t)width * height > self->max_pixels || !hevc_read_slice_header(&bits, HEVC_IDR, headers)) return false;
  if (headers->depth > 8 || headers->may_skip_transforms || headers->has_tiles || headers->first_block > 0)
    return false;
  if (!headers->has_qp_deltas && headers->slice_qp > self->max_qp) return false;
  if (!has_tables) {
    cabac_make_tables(), hevc_residual_make_tables(), hevc_luma_modes_make_tables();
    hevc_prediction_make_tables(), hevc_transform_make_tables();
  }
  has_tables = true;
  size_t area = (size_t)width * height;
  uint8_t *luma = buffer_reserve(&pixels, area + area / 2);
  *self->picture = (hevc_picture){headers->shown_width,
                                  headers->shown_height,
                                  headers->appearance,
                                  {luma, luma + area, luma + area + area / 4},
                                  {width, width / 2, width / 2}};
  return hevc_decode_slice(headers, rest_of(&bits), self->picture) && hevc_tree_mean_qp() <= self->max_qp;
}

static bool read_unit(coded_bytes unit, void *context) {
  decoder *self = context;
  enum { FORBIDDEN_AND_LAYER_BITS = 0x81, LOWEST_LAYERS = 1 };
  if (unit.length < HEVC_UNIT_HEADER_BYTES || unit.at[0] & FORBIDDEN_AND_LAYER_BITS || unit.at[1] != LOWEST_LAYERS)
    return false;
  int type = unit.at[0] >> 1;
  bit_reader bits = unescape(unit, HEVC_UNIT_HEADER_BYTES, &payload);
  coded_light light = {0};
  switch (type) {
    case HEVC_SPS: self->has_pps = false; return self->has_sps = hevc_read_sps(&bits, &self->headers);
    case HEVC_PPS: return self->has_sps && !self->has_pps && (self->has_pps = hevc_read_pps(&bits, &self->headers));
    case HEVC_PREFIX_SEI: return read_messages(&bits, &light) && !light.is_described;
    case HEVC_IDR_WITH_LEADERS:
    case HEVC_IDR: return self->has_pps && !self->has_picture && (self->has_picture = decode_picture(self, bits));
    default: return type >= HEVC_VPS;
  }
}

bool hevc_still_decode(coded_bytes configuration, coded_bytes data, int64_t max_pixels, int max_qp,
                       hevc_picture *picture) {
  decoder self = {.max_pixels = max_pixels, .max_qp = max_qp, .picture = picture};
  size_t length_bytes;
  if (!hevc_read_configuration(configuration, &length_bytes, read_unit, &self)) return false;
  for (coded_bytes unit; data.length > 0;) {
    if (!take_unit(&data, length_bytes, &unit) || !read_unit(unit, &self)) return false;
  }
  return self.has_picture;
}

void hevc_still_release(void) {
  buffer_free(&payload);
  buffer_free(&pixels);
  if (has_tables) {
    cabac_clear(), hevc_residual_clear(), hevc_luma_modes_clear();
    hevc_prediction_clear(), hevc_transform_clear(), hevc_tree_clear();
  }
  has_tables = false;
}
