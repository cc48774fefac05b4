// The SDK's calls for pictures. They check what a user's function passes, and hide the rest of this library.

#include <driftwood_picture.h>
#include <math.h>

#include "picture/filters.h"
#include "picture/rendition.h"

static const picture_encoder *const USUAL_ENCODERS[] = {&JPEG_ENCODER, &WEBP_ENCODER, &PNG_ENCODER, NULL};

static dw_picture exported(picture self) { return (dw_picture){self.width, self.height, self.layout, self.pixels}; }

static picture imported(const dw_picture *self) {
  bool has_layout = self->channels == GREY || self->channels == RGB || self->channels == RGBA;
  if (self->pixels == NULL || self->width < 1 || self->height < 1 || !has_layout) {
    dw_fail("bad_arguments", "a picture needs pixels, a size, and 1, 3 or 4 channels");
  }
  return (picture){self->width, self->height, self->channels, self->pixels};
}

static void require(bool is_met, const char *rule) {
  if (!is_met) dw_fail("bad_arguments", "%s", rule);
}

static bool is_within(double value, double least, double most) { return value >= least && value <= most; }

static framing framing_of(dw_box box) {
  require(box.width >= 0 && box.height >= 0 && fabs(box.gravity_x) <= 1 && fabs(box.gravity_y) <= 1,
          "a box needs sides that are not negative, and a gravity from -1 to 1");
  require(is_within(box.focus_x, 0, 1) && is_within(box.focus_y, 0, 1) && is_within(box.dpr, 0, MAX_DPR),
          "a box needs a focus from 0 to 1, and a dpr from 0 to 8");
  anchor anchor = {.gravity = {box.gravity_x, box.gravity_y}, .is_focus = box.has_focus, .is_smart = box.smart};
  if (box.has_focus) anchor.offset[X_AXIS] = box.focus_x, anchor.offset[Y_AXIS] = box.focus_y;
  return (framing){.width = box.width,
                   .height = box.height,
                   .dpr = box.dpr,
                   .enlarges = box.enlarge,
                   .fit = box.cover ? COVER : CONTAIN,
                   .anchor = anchor};
}

dw_picture dw_picture_open(const char *key, dw_box box) {
  framing framing = framing_of(box);
  return exported(picture_load(key, &framing));
}

void dw_picture_free(dw_picture *self) {
  free(self->pixels);
  *self = (dw_picture){0};
}

void dw_picture_resize(dw_picture *self, dw_box box) {
  picture source = imported(self);
  framing framing = framing_of(box);
  *self = exported(picture_resize(&source, &framing));
  picture_free(&source);
}

static picture copy_of_part(const dw_picture *self, int left, int top, int width, int height) {
  picture source = imported(self);
  if (left < 0 || top < 0 || width < 1 || height < 1 || width > source.width - left || height > source.height - top) {
    dw_fail("bad_arguments", "cannot crop %d x %d pixels at %d, %d from a picture of %d x %d", width, height, left, top,
            source.width, source.height);
  }
  return picture_part(&source, left, top, width, height);
}

void dw_picture_crop(dw_picture *self, int left, int top, int width, int height) {
  picture part = copy_of_part(self, left, top, width, height);
  free(self->pixels);
  *self = exported(part);
}

void dw_picture_rotate(dw_picture *self, int degrees) {
  require(degrees % 90 == 0, "a picture can be rotated only by a multiple of 90 degrees");
  picture changed = imported(self);
  picture_turn_upright(&changed, orientation_from_degrees(degrees));
  *self = exported(changed);
}

void dw_picture_blur(dw_picture *self, double sigma) {
  require(is_within(sigma, 0, MAX_BLUR_SIGMA), "a blur needs a sigma from 0 to 1000");
  picture changed = imported(self);
  if (sigma > 0) picture_blur(&changed, sigma);
  *self = exported(changed);
}

void dw_picture_sharpen(dw_picture *self, double sigma) {
  require(is_within(sigma, 0, MAX_SHARPEN_SIGMA), "sharpening needs a sigma from 0 to 10");
  picture changed = imported(self);
  if (sigma > 0) picture_sharpen(&changed, sigma);
}

void dw_picture_pad(dw_picture *self, int left, int top, int right, int bottom, const uint8_t *rgb) {
  int margins[] = {left, top, right, bottom};
  for (int side = 0; side < SIDES; side++)
    require(is_within(margins[side], 0, MAX_OUTPUT_SIDE), "padding must be 0 to 4096 pixels");
  picture changed = imported(self);
  picture_pad(&changed, margins, rgb);
  *self = exported(changed);
}

void dw_picture_draw(dw_picture *self, const dw_picture *other, int left, int top, double opacity) {
  require(is_within(opacity, 0, 1) && self->pixels != other->pixels,
          "drawing needs another picture, and an opacity from 0 to 1");
  picture canvas = imported(self), tile = imported(other);
  if (canvas.layout == GREY) picture_to_rgb(&canvas);
  if (left < canvas.width && top < canvas.height) picture_blend(&canvas, &tile, left, top, opacity);
  *self = exported(canvas);
}

static char *hash_of(const dw_picture *self, placeholder (*hash)(const picture *)) {
  picture source = imported(self);
  placeholder made = hash(&source);
  return memcpy(dw_alloc(sizeof made.text), made.text, sizeof made.text);
}

char *dw_picture_blurhash(const dw_picture *self) { return hash_of(self, picture_blurhash); }
char *dw_picture_thumbhash(const dw_picture *self) { return hash_of(self, picture_thumbhash); }

static int quality_for(const picture_encoder *encoder, int quality) {
  if (quality < 0 || quality > 100) dw_fail("bad_arguments", "the quality must be from 1 to 100, or 0");
  return quality == 0 ? encoder->usual_quality : quality;
}

void dw_picture_convert(const char *source, const char *output, dw_box box, int quality) {
  const picture_encoder *encoder = encoder_for(output, USUAL_ENCODERS);
  rendition only = {.framing = framing_of(box), .encoder = encoder, .quality = quality_for(encoder, quality)};
  picture_render(source, &only, 1);
  dw_put(output, only.encoded.bytes, only.encoded.length, encoder->content_type);
  buffer_free(&only.encoded);
}

static void save(const char *key, const dw_picture *self, int quality, const picture_encoder *const offered[]) {
  const picture_encoder *encoder = encoder_for(key, offered);
  picture copy = copy_of_part(self, 0, 0, self->width, self->height);
  buffer encoded = encoder->encode(&copy, quality_for(encoder, quality));
  dw_put(key, encoded.bytes, encoded.length, encoder->content_type);
  buffer_free(&encoded);
}

void dw_picture_save(const char *key, const dw_picture *self, int quality) { save(key, self, quality, USUAL_ENCODERS); }

void dw_picture_save_with_avif(const char *key, const dw_picture *self, int quality) {
  const picture_encoder *offered[] = {&JPEG_ENCODER, &WEBP_ENCODER, &PNG_ENCODER, &AVIF_ENCODER, NULL};
  save(key, self, quality, offered);
}
