#include "hevc/still.h"

#include "hevc/cabac.h"
#include "hevc/coding_tree.h"
#include "hevc/prediction.h"
#include "hevc/residual.h"
#include "hevc/slice.h"
#include "hevc/transform.h"
#include "io/memory.h"

enum { IDR_WITH_LEADING_PICTURES = 19, IDR = 20, VPS = 32, SPS = 33, PPS = 34, PREFIX_SEI = 39, UNIT_HEADER_BYTES = 2 };

static bool has_tables;
static buffer payload, pixels;

typedef struct {
  hevc_headers headers;
  int64_t max_pixels;
  int max_qp;
  bool has_sps, has_pps, has_picture;
  hevc_picture *picture;
} decoder;

// An encoder puts a 3 after each two zeros that could otherwise begin a start code.
static hevc_bits unescape(hevc_bytes unit) {
  enum { LANES = sizeof(v128_t) };
  uint8_t *start = buffer_reserve(&payload, unit.length + HEVC_SLICE_PADDING), *to = start;
  for (const uint8_t *at = unit.at + UNIT_HEADER_BYTES, *end = unit.at + unit.length; at < end;) {
    for (; end - at >= LANES; at += LANES, to += LANES) {
      v128_t bytes = wasm_v128_load(at), before = wasm_v128_load(at - 1) | wasm_v128_load(at - 2);
      if (!wasm_i8x16_all_true(before | (bytes ^ wasm_i8x16_splat(3)))) break;
      wasm_v128_store(to, bytes);
    }
    for (int i = 0; i < LANES && at < end; i++, at++) {
      if (at[0] != 3 || at[-1] != 0 || at[-2] != 0) *to++ = *at;
    }
  }
  store8(to, 0);
  return (hevc_bits){.bytes = start, .length = to - start};
}

static bool decode_picture(decoder *self, hevc_bits bits) {
  hevc_headers *headers = &self->headers;
  int width = headers->width, height = headers->height;
  if ((int64_t)width * height > self->max_pixels || !hevc_read_slice_header(&bits, headers)) return false;
  if (!headers->has_qp_deltas && headers->slice_qp > self->max_qp) return false;
  if (!has_tables)
    cabac_make_tables(), hevc_residual_make_tables(), hevc_prediction_make_tables(), hevc_transform_make_tables();
  has_tables = true;
  size_t area = (size_t)width * height, used = bits.position / 8;
  uint8_t *luma = buffer_reserve(&pixels, area + area / 2);
  *self->picture = (hevc_picture){headers->shown_width,
                                  headers->shown_height,
                                  headers->colours,
                                  {luma, luma + area, luma + area + area / 4},
                                  {width, width / 2, width / 2}};
  return hevc_decode_slice(headers, (hevc_bytes){bits.bytes + used, bits.length - used}, self->picture) &&
         hevc_tree_mean_qp() <= self->max_qp;
}

static bool take_unit(decoder *self, hevc_bytes unit) {
  enum { FORBIDDEN_AND_LAYER_BITS = 0x81, LOWEST_LAYERS = 1 };
  if (unit.length < UNIT_HEADER_BYTES || unit.at[0] & FORBIDDEN_AND_LAYER_BITS || unit.at[1] != LOWEST_LAYERS)
    return false;
  int type = unit.at[0] >> 1;
  hevc_bits bits = unescape(unit);
  switch (type) {
    case SPS:
      self->headers = (hevc_headers){0}, self->has_pps = false;
      return self->has_sps = hevc_read_sps(&bits, &self->headers);
    case PPS: return self->has_sps && !self->has_pps && (self->has_pps = hevc_read_pps(&bits, &self->headers));
    case PREFIX_SEI: return !hevc_sei_describes_light(&bits);
    case IDR_WITH_LEADING_PICTURES:
    case IDR: return self->has_pps && !self->has_picture && (self->has_picture = decode_picture(self, bits));
    default: return type >= VPS;
  }
}

// Takes a big-endian number from the front.
static bool take_number(hevc_bytes *from, size_t bytes, size_t *number) {
  if (from->length < bytes) return false;
  for (*number = 0; bytes > 0; bytes--, from->length--) *number = *number << 8 | *from->at++;
  return true;
}

static bool take_next_unit(decoder *self, hevc_bytes *from, size_t length_bytes) {
  size_t length;
  if (!take_number(from, length_bytes, &length) || length > from->length) return false;
  from->at += length, from->length -= length;
  return take_unit(self, (hevc_bytes){from->at - length, length});
}

//   configuration  profile and so on (21) | bytes in a length - 1 (2 low bits) | count (1) | lists
//   list           type (1) | count (2) | so many of  length (2) | unit
bool hevc_still_decode(hevc_bytes configuration, hevc_bytes data, int64_t max_pixels, int max_qp,
                       hevc_picture *picture) {
  decoder self = {.max_pixels = max_pixels, .max_qp = max_qp, .picture = picture};
  size_t length_field, lists, units;
  if (!take_number(&configuration, 22, &length_field) || !take_number(&configuration, 1, &lists)) return false;
  for (; lists > 0; lists--) {
    if (!take_number(&configuration, 3, &units)) return false;
    for (units &= UINT16_MAX; units > 0; units--) {
      if (!take_next_unit(&self, &configuration, 2)) return false;
    }
  }
  while (data.length > 0) {
    if (!take_next_unit(&self, &data, length_field % 4 + 1)) return false;
  }
  return self.has_picture;
}

void hevc_still_release(void) {
  buffer_free(&payload);
  buffer_free(&pixels);
  if (has_tables)
    cabac_clear(), hevc_residual_clear(), hevc_prediction_clear(), hevc_transform_clear(), hevc_tree_clear();
  has_tables = false;
}
