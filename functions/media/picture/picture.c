#include "picture/picture.h"

#include <stdlib.h>
#include <string.h>

#include "io/bytes.h"
#include "io/vectors.h"

picture picture_new(int width, int height, layout layout) {
  size_t stride = (size_t)width * layout, spare_rows = stride == 0 ? 0 : SPARE_PICTURE_BYTES / stride + 1;
  return (picture){width, height, layout, allocate(height + spare_rows, stride)};
}

void picture_free(picture *self) {
  free(self->pixels);
  self->pixels = NULL;
}

picture picture_part(const picture *self, int left, int top, int width, int height) {
  picture part = picture_new(width, height, self->layout);
  for (int y = 0; y < height; y++)
    memcpy(picture_row(&part, y), picture_row(self, top + y) + left * self->layout, picture_stride(&part));
  return part;
}

// Inlined for the usual layouts.
INLINE void blend_row(uint8_t *under, layout under_layout, const uint8_t *over, layout layout, int count,
                      unsigned strength) {
  for (; count > 0; count--, under += under_layout, over += layout) {
    unsigned alpha = layout == RGBA ? scaled_level(over[RGB], strength) : strength;
    if (alpha == 0) continue;
    for (unsigned c = 0; c < under_layout; c++) {
      unsigned level = c == RGB ? (layout == RGBA ? over[RGB] : 255) : over[layout == GREY ? 0 : c];
      under[c] = alpha == 255
                     ? level
                     : (unsigned)least(255, scaled_level(level, strength) + scaled_level(under[c], 255 - alpha));
    }
  }
}

void picture_blend(picture *canvas, const picture *tile, int left, int top, double opacity) {
  unsigned strength = opacity * 255 + 0.5;
  int first = most(0, left), count = least(canvas->width, left + tile->width) - first;
  for (int y = most(0, top); count > 0 && y < least(canvas->height, top + tile->height); y++) {
    uint8_t *under = picture_row(canvas, y) + first * canvas->layout;
    const uint8_t *over = picture_row(tile, y - top) + (first - left) * tile->layout;
    if (canvas->layout == RGB && tile->layout == RGB && strength == 255) {
      memcpy(under, over, (size_t)count * RGB);
    } else if (canvas->layout == RGB) {
      blend_row(under, RGB, over, tile->layout, count, strength);
    } else {
      blend_row(under, RGBA, over, tile->layout, count, strength);
    }
  }
}

void picture_pad(picture *self, const int margins[SIDES], const uint8_t *rgb) {
  picture ground = picture_new(margins[LEFT] + self->width + margins[RIGHT],
                               margins[TOP] + self->height + margins[BOTTOM], rgb ? RGB : RGBA);
  for (size_t i = 0; i < picture_stride(&ground); i++) ground.pixels[i] = rgb ? rgb[i % RGB] : 0;
  for (int y = 1; y < ground.height; y++) memcpy(picture_row(&ground, y), ground.pixels, picture_stride(&ground));
  picture_draw(&ground, self, margins[LEFT], margins[TOP]);
  picture_free(self);
  *self = ground;
}

void picture_to_rgb(picture *self) {
  if (self->layout != RGB) picture_pad(self, (int[SIDES]){0}, (uint8_t[]){255, 255, 255});
}

void picture_add_alpha(picture *self, picture *alpha) {
  picture result = picture_new(self->width, self->height, RGBA);
  const uint8_t *colours = self->pixels, *alphas = alpha->pixels;
  for (size_t i = 0; i < (size_t)result.width * result.height; i++) {
    for (int c = 0; c < RGB; c++) result.pixels[i * RGBA + c] = colours[i * RGB + c];
    result.pixels[i * RGBA + RGB] = alphas[i];
  }
  picture_free(self);
  picture_free(alpha);
  *self = result;
}

void picture_tidy_alpha(picture *self) {
  uint8_t *pixel = self->pixels, least_alpha = 255;
  for (size_t left = (size_t)self->width * self->height; left > 0; left--, pixel += RGBA) {
    for (int c = 0; c < RGB; c++) pixel[c] = pixel[c] > pixel[3] ? pixel[3] : pixel[c];
    least_alpha &= pixel[3];
  }
  if (least_alpha == 255) picture_to_rgb(self);
}

void premultiply(uint8_t *pixel, size_t count) {
  for (; count > 0; count--, pixel += RGBA) {
    if (pixel[3] == 255) continue;
    for (int c = 0; c < RGB; c++) pixel[c] = (pixel[c] * pixel[3] + 127) / 255;
  }
}

void unpremultiply(uint8_t *pixel, size_t count) {
  for (; count > 0; count--, pixel += RGBA) {
    if (pixel[3] == 0 || pixel[3] == 255) continue;
    for (int c = 0; c < RGB; c++) pixel[c] = clamp_to_byte((pixel[c] * 255 + pixel[3] / 2) / pixel[3]);
  }
}
