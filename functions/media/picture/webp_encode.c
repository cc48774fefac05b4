#include <driftwood.h>
#include <webp/encode.h>
#include <webp/mux.h>

#include "picture/animation.h"
#include "picture/encoding.h"

// libwebp's effort goes from 0 to 6. Its default of 4 takes over twice as long, for a few percent.
enum { EFFORT = 2, MAX_PLAYS = 0xFFFF };

const picture_encoder WEBP_ENCODER = {"webp", "image/webp", DEFAULT_QUALITY, webp_encode};

static WebPConfig config_for(int quality) {
  WebPConfig config;
  WebPConfigPreset(&config, WEBP_PRESET_PHOTO, quality);
  config.method = EFFORT;
  return config;
}

static void check(bool succeeded, const WebPPicture *webp) {
  if (!succeeded) dw_fail("encoder_failed", "the WebP encoder gave error %d", webp->error_code);
}

// Frees the picture.
static void import(WebPPicture *webp, picture *self) {
  webp->width = self->width;
  webp->height = self->height;
  if (self->layout == RGBA) {
    unpremultiply(self->pixels, (size_t)self->width * self->height);
    check(WebPPictureImportRGBA(webp, self->pixels, picture_stride(self)), webp);
  } else {
    picture_to_rgb(self);
    check(WebPPictureImportRGB(webp, self->pixels, picture_stride(self)), webp);
  }
  picture_free(self);
}

static int take_output(const uint8_t *bytes, size_t count, const WebPPicture *webp) {
  buffer_append(webp->custom_ptr, bytes, count);
  return 1;
}

buffer webp_encode(picture *self, int quality) {
  WebPConfig config = config_for(quality);
  buffer encoded = {0};
  WebPPicture webp;
  WebPPictureInit(&webp);
  webp.writer = take_output;
  webp.custom_ptr = &encoded;
  import(&webp, self);
  check(WebPEncode(&config, &webp), &webp);
  WebPPictureFree(&webp);
  return encoded;
}

struct animation {
  WebPConfig config;
  WebPAnimEncoderOptions options;
  WebPAnimEncoder *encoder;  // NULL until the first frame gives the size.
  int elapsed_ms;
};

animation *animation_new(int quality, int plays) {
  animation *self = dw_alloc(sizeof *self);
  self->config = config_for(quality);
  WebPAnimEncoderOptionsInit(&self->options);
  self->options.anim_params.loop_count = plays < MAX_PLAYS ? plays : MAX_PLAYS;
  self->options.anim_params.bgcolor = 0;
  return self;
}

static void check_animation(bool succeeded, const animation *self) {
  if (!succeeded) dw_fail("encoder_failed", "the WebP encoder failed: %s", WebPAnimEncoderGetError(self->encoder));
}

void animation_add(animation *self, picture *frame, int duration_ms) {
  if (self->encoder == NULL) self->encoder = WebPAnimEncoderNew(frame->width, frame->height, &self->options);
  if (self->encoder == NULL) dw_fail("memory_limit", "the animation needs too much memory");
  WebPPicture webp;
  WebPPictureInit(&webp);
  webp.use_argb = true;
  import(&webp, frame);
  check_animation(WebPAnimEncoderAdd(self->encoder, &webp, self->elapsed_ms, &self->config), self);
  WebPPictureFree(&webp);
  if (__builtin_add_overflow(self->elapsed_ms, duration_ms, &self->elapsed_ms)) {
    dw_fail("too_large", "the animation is too long: it lasts for weeks");
  }
}

buffer animation_finish(animation *self) {
  WebPData data = {0};
  check_animation(WebPAnimEncoderAdd(self->encoder, NULL, self->elapsed_ms, NULL), self);
  check_animation(WebPAnimEncoderAssemble(self->encoder, &data), self);
  WebPAnimEncoderDelete(self->encoder);
  free(self);
  buffer encoded = {0};
  buffer_append(&encoded, data.bytes, data.size);
  WebPDataClear(&data);
  return encoded;
}
