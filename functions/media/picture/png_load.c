#include <driftwood.h>
#include <spng.h>
#include <stdlib.h>
#include <zlib.h>

#include "io/bytes.h"
#include "picture/decoding.h"
#include "picture/exif.h"

// Colour profiles are compressed, so a small file could claim gigabytes of one.
enum { MAX_METADATA_BYTES = 16 << 20 };

//   file   signature (8) | IHDR (25) | more chunks
//   chunk  size (4) | name (4), in lower case at first if a decoder may do without it | data | checksum (4)
enum { FIRST_CHUNK_END = 33, CHUNK_HEADER_BYTES = 8, CHECKSUM_BYTES = 4 };

// The data of a cICP chunk, which libspng does not know.
typedef struct {
  uint8_t primaries, transfer, matrix, is_full_range;
} code_points;

typedef struct {
  reader *source;
  int64_t chunk_end;
  bool has_met_pixels, has_all_pixels;
  code_points colours;  // Zeros, unless it has some that we can follow.
} png_input;

static void read_code_points(png_input *self) {
  uint8_t chunk[4 + sizeof(code_points) + CHECKSUM_BYTES] = "cICP";
  reader_read_exactly(self->source, chunk + 4, sizeof chunk - 4);
  code_points found = {chunk[4], chunk[5], chunk[6], chunk[7]};
  bool is_whole = crc32(0, chunk, sizeof chunk - CHECKSUM_BYTES) == big32(chunk + sizeof chunk - CHECKSUM_BYTES);
  if (is_whole && found.matrix == 0 && found.is_full_range <= 1 && are_known_code_points(found.primaries, found.transfer)) {
    self->colours = found;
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
  for (uint8_t header[CHUNK_HEADER_BYTES];; self->source->position = self->chunk_end) {
    reader_read_exactly(self->source, header, sizeof header);
    self->chunk_end = self->source->position + big32(header) + CHECKSUM_BYTES;
    self->has_met_pixels |= memcmp(header + 4, "IDAT", 4) == 0;
    if (self->has_met_pixels || is_needed(header + 4, big32(header))) break;
    if (memcmp(header + 4, "cICP", 4) == 0 && big32(header) == sizeof(code_points) && self->colours.primaries == 0) read_code_points(self);
  }
  self->source->position -= CHUNK_HEADER_BYTES;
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

// The input must outlive the result.
static spng_ctx *open_png(reader *source, png_input *input, struct spng_ihdr *stored, picture_header *header) {
  *input = (png_input){source, .chunk_end = FIRST_CHUNK_END};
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

static colour_transform *transform_of(spng_ctx *png, const struct spng_ihdr *stored, code_points stated) {
  if (stated.primaries != 0) return colour_transform_from_code_points(stated.primaries, stated.transfer, stated.is_full_range);
  struct spng_iccp iccp;
  if (spng_get_iccp(png, &iccp) != SPNG_OK) return transform_without_profile(png, stored);
  return colour_transform_from_profile((uint8_t *)iccp.profile, iccp.profile_len, is_grey(stored) ? GREY_MODEL : RGB_MODEL);
}

void png_load(reader *source, decoding *decoding) {
  struct spng_ihdr stored;
  picture_header header;
  png_input input;
  spng_ctx *png = open_png(source, &input, &stored, &header);
  decoding_start(decoding, &header, MAX_FULLY_DECODED_PIXELS);
  colour_transform *colours = transform_of(png, &stored, input.colours);
  bool is_deep = stored.bit_depth > 8 && colour_transform_needs_depth(colours);
  if (!is_deep) decoding_set_colours(decoding, colours);
  layout layout = header.has_alpha || is_deep ? RGBA : is_grey(&stored) && stored.bit_depth <= 8 ? GREY : RGB;
  int format = is_deep ? SPNG_FMT_RGBA16 : layout == RGBA ? SPNG_FMT_RGBA8 : layout == RGB ? SPNG_FMT_RGB8 : SPNG_FMT_G8;
  decoding_expect_rows(decoding, layout, whole_grid(header.width, header.height));

  // An interlaced picture spreads each row over seven passes, so only a plain one can stream.
  bool streams = stored.interlace_method == SPNG_INTERLACE_NONE;
  size_t stride = (size_t)header.width * layout * (is_deep ? 2 : 1), rows = streams ? 1 : header.height;
  uint8_t *held = allocate(rows, stride), *narrowed = allocate(header.width, RGBA);
  check(source, spng_decode_image(png, held, stride * rows, format,
                                  SPNG_DECODE_TRNS | (streams ? SPNG_DECODE_PROGRESSIVE : 0)));
  for (uint32_t y = 0; y < header.height; y++) {
    uint8_t *row = held + (streams ? 0 : y) * stride;
    if (streams) check(source, spng_decode_row(png, row, stride));
    if (is_deep) {
      narrow_pixels(colours, (const uint16_t *)row, narrowed, header.width);
    } else if (layout == RGBA) {
      premultiply(row, header.width);
    }
    decoding_push(decoding, 0, is_deep ? narrowed : row);
  }
  // libspng looks at a chunk's checksum only on its way to the next. We let it get no further.
  input.has_all_pixels = true;
  if (spng_decode_chunks(png) == SPNG_ECHUNK_CRC) check(source, SPNG_ECHUNK_CRC);
  free(held);
  free(narrowed);
  if (is_deep) colour_transform_free(colours);
  spng_ctx_free(png);
  decoding_end_frame(decoding, 0);
}
