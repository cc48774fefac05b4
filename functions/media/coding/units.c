#include "coding/units.h"

bool take_number(coded_bytes *from, size_t bytes, size_t *number) {
  if (from->length < bytes) return false;
  for (*number = 0; bytes > 0; bytes--, from->length--) *number = *number << 8 | *from->at++;
  return true;
}

bool take_unit(coded_bytes *from, size_t length_bytes, coded_bytes *unit) {
  if (!take_number(from, length_bytes, &unit->length) || unit->length > from->length) return false;
  unit->at = from->at;
  from->at += unit->length, from->length -= unit->length;
  return true;
}

// An encoder puts a 3 after each two zeros that could otherwise begin a start code. A header does not end in a zero.
bit_reader unescape(coded_bytes unit, size_t header_bytes, buffer *room) {
  enum { LANES = sizeof(v128_t) };
  uint8_t *start = buffer_reserve(room, unit.length + UNIT_PADDING), *to = start;
  const uint8_t *at = unit.at + header_bytes, *end = unit.at + unit.length;
  if (at < end) *to++ = *at++;
  while (at < end) {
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
  return (bit_reader){.bytes = start, .length = to - start};
}

void read_appearance(bit_reader *in, coded_appearance *self) {
  enum { EXPLICIT_RATIO = 255, NAMED_RATIOS = 17, LAST_KNOWN_MATRIX = 14 };
  static const uint8_t RATIOS[NAMED_RATIOS][2] = {{0, 0},   {1, 1},    {12, 11}, {10, 11}, {16, 11}, {40, 33},
                                                  {24, 11}, {20, 11},  {32, 11}, {80, 33}, {18, 11}, {15, 11},
                                                  {64, 33}, {160, 99}, {4, 3},   {3, 2},   {2, 1}};
  int ratio = flag(in) ? take(in, 8) : 0;
  if (ratio == EXPLICIT_RATIO) self->pixel_width = take(in, 16), self->pixel_height = take(in, 16);
  if (ratio < NAMED_RATIOS) self->pixel_width = RATIOS[ratio][0], self->pixel_height = RATIOS[ratio][1];
  if (flag(in)) skip(in, 1);  // overscan_appropriate_flag
  if ((self->names_range = flag(in))) {
    skip(in, 3);  // video_format
    self->full_range = flag(in);
    if (flag(in)) self->primaries = take(in, 8), self->transfer = take(in, 8), self->matrix = take(in, 8);
    require(in, self->matrix <= LAST_KNOWN_MATRIX);
  }
  if (flag(in)) skip_numbers(in, 2);  // chroma_sample_loc_type
}

static size_t sum_of_bytes(bit_reader *in) {
  size_t sum = 0, byte;
  do sum += byte = take(in, 8);
  while (byte == UINT8_MAX);
  return sum;
}

bool read_messages(bit_reader *in, coded_light *light) {
  enum { FILM_GRAIN = 19, MASTERING_DISPLAY = 137, CONTENT_LIGHT_LEVEL = 144, ALTERNATIVE_TRANSFER = 147 };
  enum { PRIMARIES_AND_WHITE_BITS = 8 * 16 };
  while (!in->is_declined) {
    size_t type = sum_of_bytes(in), length = sum_of_bytes(in);
    bit_reader message = *in;
    skip(in, 8 * length);
    light->is_described |= type == MASTERING_DISPLAY || type == CONTENT_LIGHT_LEVEL;
    if (type == MASTERING_DISPLAY) skip(&message, PRIMARIES_AND_WHITE_BITS), light->display_peak = take(&message, 32);
    if (type == CONTENT_LIGHT_LEVEL) light->content_peak = take(&message, 16);
    if (type == ALTERNATIVE_TRANSFER) light->preferred_transfer = take(&message, 8);
    if (type == FILM_GRAIN) return false;
  }
  return true;
}
