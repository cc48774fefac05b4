// Where a decoder sends its pixels. They pass row by row through one resizer for each rendition, so the source is
// decoded once and is never held whole. Colours are converted, and the picture turned upright, only once it is small.
//
// A decoder calls, in this order:
//
//   decoding_start
//   decoding_set_colours, if the file says anything of them
//   for each frame:  decoding_expect_rows or decoding_expect_planes, decoding_push for each row, decoding_end_frame
#pragma once

#include "picture/colours.h"
#include "picture/formats.h"
#include "picture/framing.h"
#include "picture/planes.h"
#include "picture/rendition.h"

decoding *decoding_new(const reader *source, rendition renditions[], int count);
void decoding_finish(decoding *self);

// Runs the decoder of the source's format, and finishes the decoding.
void picture_decode(reader *source, decoding *decoding);

// Says that the source is a shrunken copy of an upright picture of these sides, to which the framings apply. It is
// sharper than a camera's picture, so it is decoded more finely.
void decoding_stand_in(decoding *self, const int original_sides[AXES]);

// Whether any rendition would take more than one frame.
bool decoding_wants_motion(const decoding *self);

// Whether every rendition is encoded with losses, at no more than its format's usual quality.
bool decoding_is_lossy(const decoding *self);

// Fails the function if the picture, or the animation that is wanted of it, is too large.
void decoding_start(decoding *self, const picture_header *header, uint32_t max_pixels);

// Takes over the transform, which may be NULL.
void decoding_set_colours(decoding *self, colour_transform *transform);

// Browsers show a frame of a GIF or PNG for 100 ms if it asks for 10 or less, and animations are made to rely on it.
static inline int shown_ms(int asked_ms) { return asked_ms <= 10 ? 100 : asked_ms; }

// What the renditions together need of the stored picture, for a decoder that can save work by giving less.
typedef struct {
  span x, y;                // The part that any of them shows.
  double x_scale, y_scale;  // The most samples that any of them has for each stored pixel.
} demand;

// Plane 0 is brightness, or all the channels of rows. Planes 1 and 2 are Cb and Cr in JPEG_COLOURS.
demand decoding_demand(const decoding *self, int plane);

// The grid of samples that the decoder will push. The stored pixel at x is at (x - left) * x_scale in it.
typedef struct {
  int width, height;
  double x_scale, y_scale;
  double left, top;
} sample_grid;

static inline sample_grid whole_grid(int width, int height) { return (sample_grid){width, height, 1, 1, 0, 0}; }

// The frame comes as rows of pixels, to plane 0. Inks come in the layout RGBA, with a transform from CMYK.
void decoding_expect_rows(decoding *self, layout layout, sample_grid grid);

// The frame comes as Y, Cb and Cr, and then alpha if `count` is 4, by which the others must be premultiplied.
void decoding_expect_planes(decoding *self, int count, const sample_grid grids[], colour_standard standard);

void decoding_push(decoding *self, int plane, const uint8_t *row);

// Returns whether any rendition wants the next frame. It does nothing if no frame is under way.
bool decoding_end_frame(decoding *self, int duration_ms);

// All of the three calls above, for a frame that is in memory.
bool decoding_take_frame(decoding *self, const picture *frame, int duration_ms);
