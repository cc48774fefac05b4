#include <driftwood.h>
#include <spng.h>
#include <stdlib.h>

#include "picture/decoding.h"
#include "picture/exif.h"

// Text and colour profiles are compressed, so a small file could claim gigabytes of them.
enum { MAX_METADATA_BYTES = 16 << 20 };

static int read_input(spng_ctx *png, void *source, void *to, size_t count) {
  (void)png;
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

static spng_ctx *open_png(reader *source, struct spng_ihdr *stored, picture_header *header) {
  spng_ctx *png = spng_ctx_new(0);
  spng_set_chunk_limits(png, MAX_METADATA_BYTES, MAX_METADATA_BYTES);
  check(source, spng_set_png_stream(png, read_input, source));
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
  spng_ctx_free(open_png(source, &stored, &header));
  return header;
}

static colour_transform *transform_of(spng_ctx *png, const struct spng_ihdr *stored) {
  struct spng_iccp iccp;
  if (spng_get_iccp(png, &iccp) != SPNG_OK) return NULL;
  return colour_transform_from_profile((uint8_t *)iccp.profile, iccp.profile_len, is_grey(stored) ? GREY_MODEL : RGB_MODEL);
}

void png_load(reader *source, decoding *decoding) {
  struct spng_ihdr stored;
  picture_header header;
  spng_ctx *png = open_png(source, &stored, &header);
  decoding_start(decoding, &header, MAX_FULLY_DECODED_PIXELS);
  colour_transform *colours = transform_of(png, &stored);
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
  free(held);
  free(narrowed);
  if (is_deep) colour_transform_free(colours);
  spng_ctx_free(png);
  decoding_end_frame(decoding, 0);
}
