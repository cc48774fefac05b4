#include <driftwood.h>
#include <math.h>
#include <stdlib.h>
#include <string.h>
#include <webp/encode.h>
#include <webp/mux.h>

#include "io/bytes.h"
#include "picture/animation.h"
#include "picture/encoding.h"

// libwebp's effort goes from 0 to 6. Its default of 4 takes over twice as long, for a few percent.
enum { EFFORT = 2, MAX_PLAYS = 0xFFFF };

const picture_encoder WEBP_ENCODER = {"webp", "image/webp", DEFAULT_QUALITY, .encode = webp_encode};

static WebPConfig config_for(int quality) {
  WebPConfig config;
  WebPConfigPreset(&config, WEBP_PRESET_PHOTO, quality);
  config.method = EFFORT;
  return config;
}

static void check(bool succeeded, const WebPPicture *webp) {
  if (!succeeded) dw_fail("encoder_failed", "the WebP encoder gave error %d", webp->error_code);
}

// Leaves it as RGB, or as RGBA that is not premultiplied.
static void prepare(picture *self) {
  if (self->layout == RGBA) unpremultiply(self->pixels, (size_t)self->width * self->height);
  else picture_to_rgb(self);
}

// Frees the picture.
static void import(WebPPicture *webp, picture *self) {
  webp->width = self->width;
  webp->height = self->height;
  prepare(self);
  check((self->layout == RGBA ? WebPPictureImportRGBA : WebPPictureImportRGB)(webp, self->pixels, picture_stride(self)), webp);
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
  WebPPicture shown;         // What the encoder was last given.
  int elapsed_ms;
  bool has_alpha;
};

animation *animation_new(int quality, int plays) {
  animation *self = dw_alloc(sizeof *self);
  self->config = config_for(quality);
  WebPPictureInit(&self->shown);
  self->shown.use_argb = true;
  WebPAnimEncoderOptionsInit(&self->options);
  self->options.anim_params.loop_count = plays < MAX_PLAYS ? plays : MAX_PLAYS;
  self->options.anim_params.bgcolor = 0;
  return self;
}

static void check_animation(bool succeeded, const animation *self) {
  if (!succeeded) dw_fail("encoder_failed", "the WebP encoder failed: %s", WebPAnimEncoderGetError(self->encoder));
}

// The encoder leaves out the edges of a frame, and its blocks of this size, that are close to the frame before. A slow fade
// would never be shown. So a pixel keeps its old value until the encoder is sure to write the new one.
enum { BLOCK_SIDE = 8 };

// This and are_close follow QualityToMaxDiff and PixelsAreSimilar in libwebp. They must find no change that those do not.
static int tolerance_at(float quality) { return (int)(31.5 - 30 * sqrt(quality / 100.)); }

static bool are_close(uint32_t one, uint32_t other, int tolerance) {
  if (one == other) return true;
  int alpha = one >> 24;
  bool are = alpha == (int)(other >> 24);
  for (int shift = 0; shift < 24; shift += 8) {
    are &= abs((uint8_t)(one >> shift) - (uint8_t)(other >> shift)) * alpha <= tolerance * 255;
  }
  return are;
}

static uint32_t argb_at(const picture *frame, int x, int y) {
  const uint8_t *pixel = frame->pixels + ((size_t)y * frame->width + x) * (frame->layout == RGBA ? 4 : 3);
  return (frame->layout == RGBA ? pixel[3] : 255u) << 24 | pixel[0] << 16 | pixel[1] << 8 | pixel[2];
}

// Copies the smallest rectangle that holds the block's changes.
static void update_block(WebPPicture *shown, const picture *frame, int block_x, int block_y, int tolerance) {
  int left = frame->width, right = 0, top = frame->height, bottom = 0;
  for (int y = block_y; y < block_y + BLOCK_SIDE && y < frame->height; y++) {
    for (int x = block_x; x < block_x + BLOCK_SIDE && x < frame->width; x++) {
      if (are_close(shown->argb[y * shown->argb_stride + x], argb_at(frame, x, y), tolerance)) continue;
      if (x < left) left = x;
      if (x >= right) right = x + 1;
      if (y < top) top = y;
      bottom = y + 1;
    }
  }
  for (int y = top; y < bottom; y++) {
    for (int x = left; x < right; x++) shown->argb[y * shown->argb_stride + x] = argb_at(frame, x, y);
  }
}

// Frees the frame. It is read where it is, since the largest leave no memory for a copy.
static void show(animation *self, picture *frame) {
  if (frame->width != self->shown.width || frame->height != self->shown.height) return import(&self->shown, frame);
  prepare(frame);
  int tolerance = tolerance_at(self->config.quality);
  for (int y = 0; y < frame->height; y += BLOCK_SIDE) {
    for (int x = 0; x < frame->width; x += BLOCK_SIDE) update_block(&self->shown, frame, x, y, tolerance);
  }
  picture_free(frame);
}

void animation_add(animation *self, picture *frame, int duration_ms) {
  if (self->encoder == NULL) self->encoder = WebPAnimEncoderNew(frame->width, frame->height, &self->options);
  if (self->encoder == NULL) dw_fail("memory_limit", "the animation needs too much memory");
  self->has_alpha |= frame->layout == RGBA;
  show(self, frame);
  check_animation(WebPAnimEncoderAdd(self->encoder, &self->shown, self->elapsed_ms, &self->config), self);
  if (__builtin_add_overflow(self->elapsed_ms, duration_ms, &self->elapsed_ms)) {
    dw_fail("too_large", "the animation is too long: it lasts for weeks");
  }
}

//   file   RIFF header (12) | chunks
//   chunk  name (4) | size (4) | data, padded to an even size
static int count_frames(const WebPData *file) {
  int frames = 0;
  for (size_t at = 12; at + 8 <= file->size; at += 8 + (little32(file->bytes + at + 4) + 1) / 2 * 2) {
    frames += memcmp(file->bytes + at, "ANMF", 4) == 0;
  }
  return frames > 0 ? frames : 1;
}

// The encoder cuts transparent edges off each frame, and sets the flag only if what is left has alpha. Readers that go by
// the flag would show the bare canvas as black.
//   VP8X   flags (1) | ...   comes first, if there is more than pixels
static void declare_alpha(buffer *file) {
  if (memcmp(file->bytes + 12, "VP8X", 4) == 0) file->bytes[12 + 8] |= ALPHA_FLAG;
}

buffer animation_finish(animation *self, int *frames) {
  WebPData data = {0};
  check_animation(WebPAnimEncoderAdd(self->encoder, NULL, self->elapsed_ms, NULL), self);
  check_animation(WebPAnimEncoderAssemble(self->encoder, &data), self);
  *frames = count_frames(&data);
  WebPAnimEncoderDelete(self->encoder);
  WebPPictureFree(&self->shown);
  buffer encoded = {0};
  buffer_append(&encoded, data.bytes, data.size);
  WebPDataClear(&data);
  if (self->has_alpha) declare_alpha(&encoded);
  free(self);
  return encoded;
}
