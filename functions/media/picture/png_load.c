#include <driftwood.h>
#include <spng.h>
#include <stdlib.h>
#include <zlib.h>

#include "io/bytes.h"
#include "picture/decoding.h"
#include "picture/exif.h"
#include "picture/png_frames.h"

// Colour profiles are compressed, so a small file could claim gigabytes of one.
enum { MAX_METADATA_BYTES = 16 << 20 };

// The data of a cICP chunk.
typedef struct {
  uint8_t primaries, transfer, matrix, is_full_range;
} code_points;

typedef struct {
  reader *source;
  int64_t chunk_end;
  bool has_met_pixels, has_all_pixels;

  // What the chunks say that libspng does not know. Each is zeros unless there is one that we can follow.
  code_points colours;
  peak_light peak;
  uint32_t frames, plays;
} png_input;

// Reads the chunk's data if it has this name and size. False if it has not, or is damaged.
static bool read_chunk(png_input *self, const uint8_t *header, const char *name, uint32_t size, uint8_t *data) {
  if (memcmp(header + 4, name, 4) != 0 || big32(header) != size) return false;
  reader_read_exactly(self->source, data, size + PNG_CHECKSUM_BYTES);
  return crc32(crc32(0, header + 4, 4), data, size) == big32(data + size);
}

static void read_newer_chunk(png_input *self, const uint8_t *header) {
  enum { MASTERING_BYTES = MASTERING_COLOURS_BYTES + 8 };
  uint8_t data[MASTERING_BYTES + PNG_CHECKSUM_BYTES];
  if (self->colours.primaries == 0 && read_chunk(self, header, "cICP", sizeof(code_points), data)) {
    code_points found = {data[0], data[1], data[2], data[3]};
    bool is_known = found.matrix == 0 && found.is_full_range <= 1 && are_known_code_points(found.primaries, found.transfer);
    if (is_known) self->colours = found;
  } else if (read_chunk(self, header, "cLLI", 8, data)) {
    self->peak.content = big32(data) * NITS_OF_A_LIGHT_UNIT;
  } else if (read_chunk(self, header, "mDCV", MASTERING_BYTES, data)) {
    self->peak.display = big32(data + MASTERING_COLOURS_BYTES) * NITS_OF_A_LIGHT_UNIT;
  } else if (read_chunk(self, header, "acTL", 8, data)) {
    self->frames = big32(data);
    self->plays = big32(data + 4) & INT32_MAX;
  }
}

static bool is_needed(const uint8_t *name, uint32_t size) {
  if (name[0] < 'a') return true;
  if (memcmp(name, "sRGB", 4) == 0) return size == 1;
  if (memcmp(name, "gAMA", 4) == 0) return size == 4;
  if (memcmp(name, "cHRM", 4) == 0) return size == 32;
  return size > 0 && (memcmp(name, "tRNS", 4) == 0 || memcmp(name, "iCCP", 4) == 0 || memcmp(name, "eXIf", 4) == 0);
}

// Goes to the next chunk that we need. libspng would keep all text, and give up on a picture that has much of it.
static void find_chunk(png_input *self) {
  for (uint8_t header[PNG_CHUNK_HEADER_BYTES];; self->source->position = self->chunk_end) {
    reader_read_exactly(self->source, header, sizeof header);
    self->chunk_end = self->source->position + big32(header) + PNG_CHECKSUM_BYTES;
    self->has_met_pixels |= memcmp(header + 4, "IDAT", 4) == 0;
    if (self->has_met_pixels || is_needed(header + 4, big32(header))) break;
    read_newer_chunk(self, header);
  }
  self->source->position -= PNG_CHUNK_HEADER_BYTES;
}

static int read_input(spng_ctx *png, void *input, void *to, size_t count) {
  (void)png;
  png_input *self = input;
  reader *source = self->source;
  if (self->has_all_pixels && source->position >= self->chunk_end) return SPNG_IO_EOF;
  if (self->has_all_pixels) return reader_read(source, to, count) == count ? SPNG_OK : SPNG_IO_EOF;
  if (source->position == self->chunk_end) find_chunk(self);
  reader_read_exactly(source, to, count);
  return SPNG_OK;
}

static void check(const reader *source, int status) {
  if (status != SPNG_OK && status != SPNG_EOI)
    dw_fail("bad_media", "%s is a corrupt PNG: %s", source->key, spng_strerror(status));
}

static orientation find_orientation(spng_ctx *png) {
  struct spng_exif exif;
  if (spng_get_exif(png, &exif) != SPNG_OK) return (orientation){0};
  return exif_read((const uint8_t *)exif.data, exif.length).orientation;
}

static bool is_grey(const struct spng_ihdr *header) {
  return header->color_type == SPNG_COLOR_TYPE_GRAYSCALE || header->color_type == SPNG_COLOR_TYPE_GRAYSCALE_ALPHA;
}

// An encoder that wrote to a pipe could not say how many frames follow, and claims the largest number.
static void count_frames(const png_input *input, picture_header *header) {
  int64_t position = input->source->position;
  png_frames frames = {.source = input->source};
  for (png_frame frame; png_frames_next(&frames, &frame, NULL); header->frames++) header->duration_ms += frame.duration_ms;
  png_frames_close(&frames);
  if ((uint32_t)header->frames < input->frames && input->frames != UINT32_MAX) reader_fail_truncated(input->source);
  header->plays = input->plays;
  input->source->position = position;
}

// The input must outlive the result.
static spng_ctx *open_png(reader *source, png_input *input, struct spng_ihdr *stored, picture_header *header) {
  *input = (png_input){source, .chunk_end = PNG_FIRST_CHUNK_END};
  spng_ctx *png = spng_ctx_new(0);
  spng_set_chunk_limits(png, MAX_METADATA_BYTES, MAX_METADATA_BYTES);
  check(source, spng_set_png_stream(png, read_input, input));
  check(source, spng_get_ihdr(png, stored));
  struct spng_trns transparent_colours;
  *header = (picture_header){
      .format = "png",
      .width = stored->width,
      .height = stored->height,
      .orientation = find_orientation(png),
      .has_alpha = stored->color_type == SPNG_COLOR_TYPE_TRUECOLOR_ALPHA ||
                   stored->color_type == SPNG_COLOR_TYPE_GRAYSCALE_ALPHA ||
                   spng_get_trns(png, &transparent_colours) == SPNG_OK,
  };
  if (input->frames > 0) count_frames(input, header);
  return png;
}

picture_header png_probe(reader *source) {
  struct spng_ihdr stored;
  picture_header header;
  png_input input;
  spng_ctx_free(open_png(source, &input, &stored, &header));
  return header;
}

static colour_transform *transform_without_profile(spng_ctx *png, const struct spng_ihdr *stored) {
  uint8_t intent;
  double inverse_gamma;
  if (spng_get_srgb(png, &intent) == SPNG_OK || spng_get_gama(png, &inverse_gamma) != SPNG_OK) return NULL;
  if (inverse_gamma < 0.1 || inverse_gamma > 10) return NULL;
  struct spng_chrm c = {0};
  bool has_primaries = !is_grey(stored) && spng_get_chrm(png, &c) == SPNG_OK;
  double xy[] = {c.white_point_x, c.white_point_y, c.red_x, c.red_y, c.green_x, c.green_y, c.blue_x, c.blue_y};
  return colour_transform_from_gamma(1 / inverse_gamma, has_primaries ? xy : NULL);
}

static colour_transform *transform_of(spng_ctx *png, const struct spng_ihdr *stored, const png_input *input) {
  code_points stated = input->colours;
  if (stated.primaries != 0) {
    return colour_transform_from_code_points(stated.primaries, stated.transfer, stated.is_full_range, input->peak);
  }
  struct spng_iccp iccp;
  if (spng_get_iccp(png, &iccp) != SPNG_OK) return transform_without_profile(png, stored);
  return colour_transform_from_profile((uint8_t *)iccp.profile, iccp.profile_len, is_grey(stored) ? GREY_MODEL : RGB_MODEL);
}

// An interlaced picture spreads each row over seven passes.
static bool can_stream(const struct spng_ihdr *stored) { return stored->interlace_method == SPNG_INTERLACE_NONE; }

// The rows of one coded picture, from the top.
typedef struct {
  const reader *source;
  spng_ctx *png;
  layout layout;
  const colour_transform *deep_colours;  // If it is set, rows are converted before they are cut to 8 bits.
  uint32_t width, y;
  size_t stride;
  bool streams;
  uint8_t *held, *narrowed;
} png_rows;

static png_rows rows_open(const reader *source, spng_ctx *png, layout layout, const colour_transform *deep_colours) {
  struct spng_ihdr stored;
  check(source, spng_get_ihdr(png, &stored));
  png_rows self = {source, png, layout, deep_colours, .width = stored.width};
  bool is_deep = deep_colours != NULL;
  int format = is_deep ? SPNG_FMT_RGBA16 : layout == RGBA ? SPNG_FMT_RGBA8 : layout == RGB ? SPNG_FMT_RGB8 : SPNG_FMT_G8;
  self.streams = can_stream(&stored);
  self.stride = (size_t)stored.width * layout * (is_deep ? 2 : 1);
  size_t count = self.streams ? 1 : stored.height;
  self.held = allocate(count, self.stride);
  self.narrowed = allocate(stored.width, RGBA);
  int flags = SPNG_DECODE_TRNS | (self.streams ? SPNG_DECODE_PROGRESSIVE : 0);
  check(source, spng_decode_image(png, self.held, self.stride * count, format, flags));
  return self;
}

static const uint8_t *rows_next(png_rows *self) {
  uint8_t *row = self->held + (self->streams ? 0 : self->y++) * self->stride;
  if (self->streams) check(self->source, spng_decode_row(self->png, row, self->stride));
  if (self->deep_colours != NULL) {
    narrow_pixels(self->deep_colours, (const uint16_t *)row, self->narrowed, self->width);
    return self->narrowed;
  }
  if (self->layout == RGBA) premultiply(row, self->width);
  return row;
}

static void rows_close(png_rows *self) {
  free(self->held);
  free(self->narrowed);
}

static void draw_frame(const reader *source, const buffer *file, png_frame frame, const colour_transform *deep_colours,
                       picture *canvas) {
  spng_ctx *png = spng_ctx_new(0);
  check(source, spng_set_png_buffer(png, file->bytes, file->length));
  png_rows rows = rows_open(source, png, RGBA, deep_colours);
  for (uint32_t y = 0; y < frame.height; y++) {
    const uint8_t *from = rows_next(&rows);
    uint8_t *to = picture_row(canvas, frame.top + y) + frame.left * RGBA;
    for (uint32_t x = 0; x < frame.width; x++, from += RGBA, to += RGBA) {
      int kept = frame.blends ? 255 - from[RGB] : 0;
      for (int c = 0; c < RGBA; c++) to[c] = from[c] + (to[c] * kept + 127) / 255;
    }
  }
  rows_close(&rows);
  spng_ctx_free(png);
}

static void load_animation(reader *source, decoding *decoding, const picture_header *header,
                           const colour_transform *deep_colours) {
  size_t bytes = (size_t)header->width * header->height * RGBA;
  picture canvas = {header->width, header->height, RGBA, dw_alloc(bytes)};
  png_frames frames = {.source = source};
  buffer file = {0};
  png_frame frame;
  for (bool is_wanted = true; is_wanted && png_frames_next(&frames, &frame, &file);) {
    uint8_t *before = frame.disposal == UNDO_FRAME ? memcpy(allocate(bytes, 1), canvas.pixels, bytes) : NULL;
    draw_frame(source, &file, frame, deep_colours, &canvas);
    is_wanted = decoding_take_frame(decoding, &canvas, frame.duration_ms);
    for (uint32_t y = 0; frame.disposal == ERASE_FRAME && y < frame.height; y++) {
      memset(picture_row(&canvas, frame.top + y) + frame.left * RGBA, 0, frame.width * RGBA);
    }
    if (before != NULL) memcpy(canvas.pixels, before, bytes);
    free(before);
  }
  buffer_free(&file);
  png_frames_close(&frames);
  picture_free(&canvas);
}

void png_load(reader *source, decoding *decoding) {
  struct spng_ihdr stored;
  picture_header header;
  png_input input;
  spng_ctx *png = open_png(source, &input, &stored, &header);
  decoding_start(decoding, &header, can_stream(&stored) && header.frames == 0 ? MAX_STREAMED_PIXELS : MAX_HELD_PIXELS);
  colour_transform *colours = transform_of(png, &stored, &input);
  colour_transform *deep_colours = stored.bit_depth > 8 && colour_transform_needs_depth(colours) ? colours : NULL;
  if (deep_colours == NULL) decoding_set_colours(decoding, colours);
  if (header.frames > 0) {
    load_animation(source, decoding, &header, deep_colours);
  } else {
    layout layout = header.has_alpha || deep_colours != NULL ? RGBA : is_grey(&stored) && stored.bit_depth <= 8 ? GREY : RGB;
    decoding_expect_rows(decoding, layout, whole_grid(header.width, header.height));
    png_rows rows = rows_open(source, png, layout, deep_colours);
    for (uint32_t y = 0; y < header.height; y++) decoding_push(decoding, 0, rows_next(&rows));
    rows_close(&rows);
    // libspng looks at a chunk's checksum only on its way to the next. We let it get no further.
    input.has_all_pixels = true;
    if (spng_decode_chunks(png) == SPNG_ECHUNK_CRC) check(source, SPNG_ECHUNK_CRC);
  }
  colour_transform_free(deep_colours);
  spng_ctx_free(png);
  decoding_end_frame(decoding, 0);
}
