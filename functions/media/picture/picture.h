// Pictures in memory, and how one is made from a stored picture that may be far larger.
#pragma once

#include <stdbool.h>

#include "io/memory.h"

// Each layout's value is its number of bytes to a pixel. Colours are sRGB, and RGBA is premultiplied by its alpha.
typedef enum { GREY = 1, RGB = 3, RGBA = 4 } layout;

typedef struct {
  int width, height;
  layout layout;
  uint8_t *pixels;
} picture;

enum { LEFT, TOP, RIGHT, BOTTOM, SIDES };

// What is wanted of a picture, as a viewer sees it: upright. It is cut first, and then shrunk to fit within a box.
// It is never enlarged. {0} asks for all of it, at its own size.
typedef struct {
  double cut[SIDES];  // The fraction to cut from each side.
  int width, height;  // The box. Zero leaves that side unlimited.
  int max_side;       // A square box, in place of the two above.

  // With `cover`, the picture is also cut to the shape of the box, so that it fills it. The gravity says which part
  // stays: -1 is the left or the top, 0 is the middle, and 1 is the right or the bottom.
  bool cover;
  double gravity_x, gravity_y;
} framing;

enum { MAX_OUTPUT_SIDE = 4096, DEFAULT_QUALITY = 85 };

// Decodes a stored picture, or the first frame of an animated one.
picture picture_load(const char *key, const framing *framing);

// Makes a new picture from one in memory.
picture picture_resize(const picture *self, const framing *framing);

// The spare bytes follow its last row, so that a loop over vectors may run past the end.
enum { SPARE_PICTURE_BYTES = 32 };
picture picture_new(int width, int height, layout layout);
void picture_free(picture *self);

static inline size_t picture_stride(const picture *self) { return (size_t)self->width * self->layout; }
static inline uint8_t *picture_row(const picture *self, int y) { return self->pixels + y * picture_stride(self); }

// Draws `tile` over an RGB `canvas` that has room for it.
void picture_draw(picture *canvas, const picture *tile, int left, int top);

// Turns a picture to RGB, on white where it is transparent.
void picture_to_rgb(picture *self);

// Turns RGB to RGBA, without changing its colours. It frees `alpha`, which is grey and of the same size.
void picture_add_alpha(picture *self, picture *alpha);

// For RGBA that has been resized, since the filter's overshoot can lift a premultiplied colour above its alpha. A
// picture that turns out to be opaque, as most GIFs and screenshots do, becomes RGB.
void picture_tidy_alpha(picture *self);

// Files store colours apart from their alpha, and resizing needs them multiplied by it. These convert RGBA pixels.
void premultiply(uint8_t *pixels, size_t count);
void unpremultiply(uint8_t *pixels, size_t count);

// Each of these frees the picture, so that it does not travel with the write that follows. None writes metadata.
buffer jpeg_encode(picture *self, int quality);
buffer webp_encode(picture *self, int quality);
buffer png_encode(picture *self, int quality);
buffer avif_encode(picture *self, int quality);

// The inverse of jpeg_encode, for bytes that this function made itself. It frees them.
picture jpeg_decode(buffer *encoded);
