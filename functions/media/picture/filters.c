#include "picture/filters.h"

#include <math.h>
#include <stdlib.h>

#include "picture/resizer.h"
#include "picture/vectors.h"

// libvips cuts its bell curve off where it falls to a fifth for blurring, and to a tenth for sharpening.
static const double BLUR_REACH_SIGMAS = 1.794, SHARPEN_REACH_SIGMAS = 2.146;

static picture resampled(const picture *source, int width, int height, gaussian kernel) {
  resizing plan = {{0, source->width}, {0, source->height}, width, height};
  resizer *resizer = resizer_new_blurring(plan, source->width, source->height, source->layout, kernel);
  for (int y = 0; y < source->height; y++) resizer_push(resizer, picture_row(source, y));
  return resizer_finish(resizer);
}

// A wide blur leaves no detail, so it is computed at few points, and its cost does not grow with sigma.
void picture_blur(picture *self, double sigma) {
  const double POINTS_IN_A_SIGMA = 2, LEAST_STEP = 2.5;
  double step = sigma < LEAST_STEP * POINTS_IN_A_SIGMA ? 1 : sigma / POINTS_IN_A_SIGMA;
  picture blurred = resampled(self, ceil(self->width / step), ceil(self->height / step),
                              (gaussian){sigma, BLUR_REACH_SIGMAS * sigma});
  picture_free(self);
  *self = step == 1 ? blurred : resampled(&blurred, self->width, self->height, (gaussian){0});
  if (step > 1) picture_free(&blurred);
  if (self->layout == RGBA) picture_tidy_alpha(self);
}

static picture brightness_of(const picture *self) {
  picture result = picture_new(self->width, self->height, GREY);
  const uint8_t *pixel = self->pixels;
  for (size_t i = 0, count = (size_t)self->width * self->height, step = self->layout; i < count; i++, pixel += step) {
    result.pixels[i] = step == GREY ? pixel[0] : (54 * pixel[0] + 183 * pixel[1] + 19 * pixel[2] + 128) >> 8;
  }
  return result;
}

// These are sharp's settings, in levels: faint detail is added once and the rest twice, within limits.
INLINE int boost_of(int detail) {
  enum { FAINT = 5, MOST_DARKENING = 51, MOST_BRIGHTENING = 25 };
  return clamp(2 * detail - clamp(detail, -FAINT, FAINT), -MOST_DARKENING, MOST_BRIGHTENING);
}

// Inlined once for each layout.
INLINE void boost(uint8_t *pixel, const uint8_t *sharp, const uint8_t *soft, size_t count, layout layout) {
  for (size_t i = 0; i < count; i++, pixel += layout) {
    int change = boost_of(sharp[i] - soft[i]), white = layout == RGBA ? pixel[RGB] : UINT8_MAX;
    for (int c = 0; c < least(layout, RGB); c++) pixel[c] = clamp(pixel[c] + change, 0, white);
  }
}

void picture_sharpen(picture *self, double sigma) {
  picture sharp = brightness_of(self);
  picture soft = resampled(&sharp, self->width, self->height, (gaussian){sigma, fmax(1, SHARPEN_REACH_SIGMAS * sigma)});
  size_t count = (size_t)self->width * self->height;
  switch (self->layout) {
    case GREY: boost(self->pixels, sharp.pixels, soft.pixels, count, GREY); break;
    case RGB: boost(self->pixels, sharp.pixels, soft.pixels, count, RGB); break;
    case RGBA: boost(self->pixels, sharp.pixels, soft.pixels, count, RGBA); break;
  }
  picture_free(&sharp);
  picture_free(&soft);
}
