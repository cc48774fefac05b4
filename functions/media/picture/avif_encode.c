#include <avif/avif.h>
#include <driftwood.h>

#include "picture/encoding.h"

// libaom's speed goes from 0 to 9, and its quantiser from 0, which is lossless, to 63.
enum { SPEED = 8, COARSEST_QUANTISER = 63, USUAL_QUALITY = 65 };

const picture_encoder AVIF_ENCODER = {"avif", "image/avif", USUAL_QUALITY, .encode = avif_encode};

static void check(avifResult result) {
  if (result != AVIF_RESULT_OK) dw_fail("encoder_failed", "the AVIF encoder failed: %s", avifResultToString(result));
}

// Frees the picture.
static avifImage *import(picture *self) {
  if (self->layout == RGBA) unpremultiply(self->pixels, (size_t)self->width * self->height);
  if (self->layout == GREY) picture_to_rgb(self);
  avifImage *image = avifImageCreate(self->width, self->height, 8, AVIF_PIXEL_FORMAT_YUV420);
  image->colorPrimaries = AVIF_COLOR_PRIMARIES_BT709;
  image->transferCharacteristics = AVIF_TRANSFER_CHARACTERISTICS_SRGB;
  image->matrixCoefficients = AVIF_MATRIX_COEFFICIENTS_BT601;
  avifRGBImage rgb;
  avifRGBImageSetDefaults(&rgb, image);
  rgb.format = self->layout == RGBA ? AVIF_RGB_FORMAT_RGBA : AVIF_RGB_FORMAT_RGB;
  rgb.pixels = self->pixels;
  rgb.rowBytes = picture_stride(self);
  check(avifImageRGBToYUV(image, &rgb));
  picture_free(self);
  return image;
}

buffer avif_encode(picture *self, int quality) {
  avifImage *image = import(self);
  avifEncoder *encoder = avifEncoderCreate();
  encoder->codecChoice = AVIF_CODEC_CHOICE_AOM;
  encoder->speed = SPEED;
  int quantiser = 1 + (100 - quality) * (COARSEST_QUANTISER - 1) / 99;
  encoder->minQuantizer = encoder->maxQuantizer = encoder->minQuantizerAlpha = encoder->maxQuantizerAlpha = quantiser;
  avifRWData data = AVIF_DATA_EMPTY;
  check(avifEncoderWrite(encoder, image, &data));
  avifEncoderDestroy(encoder);
  avifImageDestroy(image);
  buffer encoded = {0};
  buffer_append(&encoded, data.data, data.size);
  avifRWDataFree(&data);
  return encoded;
}
