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

// An axis is also the index of the side at which it starts.
enum { X_AXIS, Y_AXIS, AXES };
enum { LEFT, TOP, RIGHT, BOTTOM, SIDES };

// How pixels must be turned. The mirrors apply first, and then the axes are swapped. {0} changes nothing.
typedef struct {
  bool mirror_x, mirror_y, transpose;
} orientation;

// Where one rectangle lies in another. {0} is the middle.
typedef struct {
  double gravity[AXES];  // -1 is the left or the top, and 1 is the right or the bottom.
  double offset[AXES];   // Away from that side, or rightwards and downwards from the middle. Under 1, it is a fraction.
  bool is_focus;         // The offset is instead the point, in fractions, that its middle should be on.
  bool is_smart;         // The picture itself decides.
} anchor;

typedef enum {
  CONTAIN,  // All of the picture is within the box.
  COVER,    // It fills the box, and the rest is cut off. One that is too small is still cut to the box's shape.
  CLIP,     // The same, but one that is too small loses only what sticks out.
  STRETCH,  // It gives up its shape.
  AUTO_FIT  // CLIP if the picture and the box are both wide or both tall, and otherwise CONTAIN.
} fit;

// What is wanted of a picture, as a viewer sees it: upright. It is turned, cut, and then fitted to a box, in that
// order. {0} asks for all of it, at its own size.
typedef struct {
  orientation turn;
  double cut[SIDES];  // The fraction to cut from each side.
  struct {
    double sides[AXES];  // In the source's pixels. Under 1 it is a fraction, and zero is all.
    anchor anchor;
  } region;

  int width, height;  // The box. Zero leaves that side unlimited.
  int max_side;       // A square box, in place of the two above.
  double dpr;         // Multiplies the box, unless it is zero.
  bool enlarges;
  fit fit;
  anchor anchor;  // Which part stays, of a picture that sticks out of the box.
} framing;

enum { MAX_OUTPUT_SIDE = 4096, MAX_DPR = 8, DEFAULT_QUALITY = 85 };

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

// A copy of a rectangle that lies within the picture.
picture picture_part(const picture *self, int left, int top, int width, int height);

// Lays `tile` over a `canvas` that is not grey. What falls outside it is left out.
void picture_blend(picture *canvas, const picture *tile, int left, int top, double opacity);
static inline void picture_draw(picture *canvas, const picture *tile, int left, int top) {
  picture_blend(canvas, tile, left, top, 1);
}

// Lays it on a ground that is larger by these margins. That is of this colour, or else transparent.
void picture_pad(picture *self, const int margins[SIDES], const uint8_t *rgb);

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
