#include "picture/picture.h"

#include <stdlib.h>
#include <string.h>

#include "io/bytes.h"

picture picture_new(int width, int height, layout layout) {
  size_t stride = (size_t)width * layout, spare_rows = stride == 0 ? 0 : SPARE_PICTURE_BYTES / stride + 1;
  return (picture){width, height, layout, allocate(height + spare_rows, stride)};
}

void picture_free(picture *self) {
  free(self->pixels);
  self->pixels = NULL;
}

static void draw_row(uint8_t *to, const uint8_t *from, int width, layout layout) {
  switch (layout) {
    case GREY:
      for (int x = 0; x < width; x++, to += RGB) to[0] = to[1] = to[2] = from[x];
      break;
    case RGB: memcpy(to, from, (size_t)width * RGB); break;
    case RGBA:
      for (int x = 0; x < width; x++, to += RGB, from += RGBA) {
        for (int c = 0; c < RGB; c++) to[c] = from[c] + to[c] * (255 - from[3]) / 255;
      }
      break;
  }
}

void picture_draw(picture *canvas, const picture *tile, int left, int top) {
  for (int y = 0; y < tile->height; y++) {
    draw_row(picture_row(canvas, top + y) + left * RGB, picture_row(tile, y), tile->width, tile->layout);
  }
}

void picture_to_rgb(picture *self) {
  if (self->layout == RGB) return;
  picture canvas = picture_new(self->width, self->height, RGB);
  memset(canvas.pixels, 255, picture_stride(&canvas) * canvas.height);
  picture_draw(&canvas, self, 0, 0);
  picture_free(self);
  *self = canvas;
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
