#include "clip/sequence_header.h"

#include "clip/frame_header.h"

// What lies beyond the end reads as zeros.
typedef struct {
  const uint8_t *at, *end;
  bool has_escapes;  // H.264 puts a 3 after any two zeros, which is no part of the header.
  int used, zeros;
} bits;

static uint32_t take(bits *self, int count) {
  uint32_t value = 0;
  while (count-- > 0) {
    value <<= 1;
    if (self->at >= self->end) continue;
    value |= *self->at >> (7 - self->used) & 1;
    if (++self->used < 8) continue;
    self->used = 0;
    self->zeros = *self->at++ == 0 ? self->zeros + 1 : 0;
    if (self->has_escapes && self->zeros >= 2 && self->at < self->end && *self->at == 3) self->at++, self->zeros = 0;
  }
  return value;
}

static int64_t take_golomb(bits *self) {
  int zeros = 0;
  while (zeros < 32 && !take(self, 1)) zeros++;
  return (INT64_C(1) << zeros) - 1 + take(self, zeros);
}

static void skip_golombs(bits *self, int64_t count) {
  while (count-- > 0 && self->at < self->end) take_golomb(self);
}

// Table E-1 of H.264, of which MPEG-4 has the first five. The highest code is followed by the two numbers themselves.
static AVRational take_pixel(bits *self, int code_bits) {
  static const AVRational PIXELS[] = {{0, 1},   {1, 1},   {12, 11}, {10, 11}, {16, 11},  {40, 33}, {24, 11}, {20, 11}, {32, 11},
                                      {80, 33}, {18, 11}, {15, 11}, {64, 33}, {160, 99}, {4, 3},   {3, 2},   {2, 1}};
  uint32_t code = take(self, code_bits);
  if (code != (1u << code_bits) - 1) return PIXELS[code < FF_ARRAY_ELEMS(PIXELS) ? code : 0];
  int width = take(self, 2 * code_bits);
  return (AVRational){width, take(self, 2 * code_bits)};
}

// H.264's sequence parameter set is laid out in its section 7.3.2.1.1.

enum { CHROMA_420 = 1, CHROMA_422, CHROMA_444 };

static bool is_h264_sequence(const uint8_t *unit) { return (unit[0] & 31) == 7; }

// In an MP4's parameters it follows 8 bytes, and elsewhere a start code.
static const uint8_t *find_h264_sequence(const AVPacket *bytes) {
  enum { COUNT_AT = 5, FIRST_AT = 8 };
  if (bytes->size <= FIRST_AT) return NULL;
  if (bytes->data[0] == 1) return (bytes->data[COUNT_AT] & 31) > 0 ? bytes->data + FIRST_AT : NULL;
  return first_unit(bytes, is_h264_sequence);
}

static void skip_scaling_list(bits *self, int size) {
  for (int64_t scale = 8; size > 0 && scale != 0; size--) {
    int64_t code = take_golomb(self);
    scale = (scale + (code % 2 ? (code + 1) / 2 : -code / 2)) & 255;
  }
}

static int64_t take_chroma_format(bits *self) {
  enum { BASELINE = 66, MAIN = 77, EXTENDED = 88 };
  uint32_t profile = take(self, 24) >> 16;
  take_golomb(self);  // The set's id.
  if (profile == BASELINE || profile == MAIN || profile == EXTENDED) return CHROMA_420;
  int64_t format = take_golomb(self);
  if (format == CHROMA_444) take(self, 1);
  skip_golombs(self, 2);  // The depths.
  take(self, 1);
  int lists = !take(self, 1) ? 0 : format == CHROMA_444 ? 12 : 8;
  for (int i = 0; i < lists; i++) {
    if (take(self, 1)) skip_scaling_list(self, i < 6 ? 16 : 64);
  }
  return format;
}

static void skip_numbering_of_frames(bits *self) {
  take_golomb(self);
  int64_t kind_of_order = take_golomb(self);
  if (kind_of_order == 0) take_golomb(self);
  if (kind_of_order == 1) {
    take(self, 1);
    skip_golombs(self, 2);
    skip_golombs(self, take_golomb(self));
  }
  take_golomb(self);
  take(self, 1);
}

// A decoder lets the container crop further, within the last macroblock.
static bool is_slightly_less(int declared, int64_t coded) { return declared <= coded && (declared + 15) / 16 == (coded + 15) / 16; }

static colour_description take_colours(bits *self, bool describes_display) {
  colour_description colours = {AVCOL_PRI_UNSPECIFIED, AVCOL_TRC_UNSPECIFIED, AVCOL_SPC_UNSPECIFIED, false};
  if (!describes_display) return colours;
  if (take(self, 1)) take(self, 1);  // Overscan.
  if (!take(self, 1)) return colours;
  colours.is_full_range = take(self, 4) & 1;
  if (!take(self, 1)) return colours;
  colours.primaries = take(self, 8);
  colours.transfer = take(self, 8);
  colours.matrix = take(self, 8);
  return colours;
}

bool read_h264_display(const AVPacket *bytes, frame_shape *shape, colour_description *colours) {
  enum { LEFT, RIGHT, TOP, BOTTOM, SIDES };
  const uint8_t *unit = find_h264_sequence(bytes);
  if (unit == NULL) return false;
  bits header = {unit + 1, bytes->data + bytes->size, .has_escapes = true};
  int64_t chroma = take_chroma_format(&header), crop[SIDES] = {0};
  skip_numbering_of_frames(&header);
  int64_t width = 16 * (take_golomb(&header) + 1), height = 16 * (take_golomb(&header) + 1);
  int fields = take(&header, 1) ? 1 : 2;
  take(&header, fields);  // One flag, and another if there are fields.
  for (int side = take(&header, 1) ? LEFT : SIDES; side < SIDES; side++) crop[side] = take_golomb(&header);
  width -= (crop[LEFT] + crop[RIGHT]) * (chroma == CHROMA_420 || chroma == CHROMA_422 ? 2 : 1);
  height = fields * (height - (crop[TOP] + crop[BOTTOM]) * (chroma == CHROMA_420 ? 2 : 1));
  if (width < 1 || width > UINT16_MAX || height < 1 || height > UINT16_MAX) return false;
  if (crop[LEFT] > 0 || crop[TOP] > 0 || !is_slightly_less(shape->width, width) || !is_slightly_less(shape->height, height)) {
    shape->width = width;
    shape->height = height;
  }
  bool describes_display = take(&header, 1);
  if (describes_display && take(&header, 1)) shape->pixel = take_pixel(&header, 8);
  *colours = take_colours(&header, describes_display);
  return true;
}

bool read_h264_shape(const AVPacket *bytes, frame_shape *shape) { return read_h264_display(bytes, shape, &(colour_description){0}); }

static bool is_mpeg2_sequence(const uint8_t *unit) { return unit[0] == 0xB3; }
static bool is_mpeg2_extension(const uint8_t *unit) { return unit[0] == 0xB5; }

//   width (12 bits) | height (12) | shape (4), which in MPEG-1 is that of a pixel, and in MPEG-2 that of the frame
bool read_mpeg2_shape(const AVPacket *bytes, frame_shape *shape) {
  static const int MPEG1_PIXEL_HEIGHTS[16] = {0, 10000, 6735, 7031, 7615, 8055, 8437, 8935, 9157, 9815, 10255, 10695, 10950, 11575, 12015};
  static const AVRational MPEG2_FRAMES[16] = {[2] = {4, 3}, {16, 9}, {221, 100}};
  const uint8_t *unit = first_unit(bytes, is_mpeg2_sequence);
  if (unit == NULL) return false;
  bits header = {unit + 1, .end = bytes->data + bytes->size};
  int width = take(&header, 12), height = take(&header, 12), code = take(&header, 4);
  if (first_unit(bytes, is_mpeg2_extension) == NULL) {
    av_reduce(&shape->pixel.num, &shape->pixel.den, 10000, MPEG1_PIXEL_HEIGHTS[code], UINT8_MAX);
  } else if (MPEG2_FRAMES[code].num > 0) {
    shape->pixel = av_div_q(MPEG2_FRAMES[code], (AVRational){width, height});
  }
  return true;
}

static bool is_mpeg4_layer(const uint8_t *unit) { return unit[0] >> 4 == 2; }

//   random access (1 bit) | type (8) | has a version (1) | perhaps the version and a priority (7) | the pixel's shape
static AVRational take_mpeg4_pixel(bits *self) {
  if (take(self, 10) & 1) take(self, 7);
  return take_pixel(self, 4);
}

bool read_mpeg4_shape(const AVPacket *bytes, frame_shape *shape) {
  const uint8_t *unit = first_unit(bytes, is_mpeg4_layer);
  if (unit == NULL) return false;
  shape->pixel = take_mpeg4_pixel(&(bits){unit + 1, .end = bytes->data + bytes->size});
  return true;
}

// What follows the pixel's shape, with markers of one bit around each number:
//
//   has controls (1) | perhaps colours and delay (3), has a buffer (1), and perhaps that (79) | outline (2), which is 0 for a rectangle |
//   ticks in a second (16) | has a fixed rate (1) | perhaps ticks in a frame | width (13) | height (13)
bool read_mpeg4_size(const AVPacket *bytes, frame_shape *shape) {
  const uint8_t *unit = first_unit(bytes, is_mpeg4_layer);
  if (unit == NULL) return false;
  bits header = {unit + 1, .end = bytes->data + bytes->size};
  take_mpeg4_pixel(&header);
  if (take(&header, 1) && (take(&header, 4) & 1)) take(&header, 79);
  if (take(&header, 2) != 0) return false;
  int ticks = take(&header, 18) >> 1 & UINT16_MAX;
  if (take(&header, 1)) take(&header, av_log2(FFMAX(1, ticks - 1)) + 1);
  shape->width = take(&header, 14) & 0x1FFF;
  shape->height = take(&header, 14) & 0x1FFF;
  return true;
}
