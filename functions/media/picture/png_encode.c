#include <driftwood.h>
#include <spng.h>

#include "picture/encoding.h"

// zlib's effort goes from 1 to 9. On photographs its default of 6 takes three times as long, for a few percent.
enum { EFFORT = 3 };

const picture_encoder PNG_ENCODER = {"png", "image/png", 100, png_encode, .is_lossless = true};

static int take_output(spng_ctx *png, void *encoded, void *bytes, size_t count) {
  (void)png;
  buffer_append(encoded, bytes, count);
  return SPNG_OK;
}

static void check(int status) {
  if (status != SPNG_OK) dw_fail("encoder_failed", "the PNG encoder failed: %s", spng_strerror(status));
}

// PNG is lossless, so it is at least as good as any quality that can be asked for.
buffer png_encode(picture *self, int quality) {
  (void)quality;
  static const uint8_t COLOUR_TYPES[] = {
      [GREY] = SPNG_COLOR_TYPE_GRAYSCALE, [RGB] = SPNG_COLOR_TYPE_TRUECOLOR, [RGBA] = SPNG_COLOR_TYPE_TRUECOLOR_ALPHA};
  if (self->layout == RGBA) unpremultiply(self->pixels, (size_t)self->width * self->height);
  buffer encoded = {0};
  spng_ctx *png = spng_ctx_new(SPNG_CTX_ENCODER);
  check(spng_set_png_stream(png, take_output, &encoded));
  check(spng_set_option(png, SPNG_IMG_COMPRESSION_LEVEL, EFFORT));
  struct spng_ihdr header = {self->width, self->height, .bit_depth = 8, .color_type = COLOUR_TYPES[self->layout]};
  check(spng_set_ihdr(png, &header));
  check(spng_encode_image(png, self->pixels, picture_stride(self) * self->height, SPNG_FMT_PNG, SPNG_ENCODE_FINALIZE));
  spng_ctx_free(png);
  picture_free(self);
  return encoded;
}
