// Pictures that are stored as brightness and two planes of colour, which often have fewer pixels. Each
// plane is resized by itself, so that only the result is ever converted.
#pragma once

#include <stdbool.h>

#include "picture/colours.h"
#include "picture/resizer.h"

typedef struct {
  double red, blue;  // Their shares of the brightness. Zeros mean that the planes are green, blue and red themselves.
  bool full_range;
} colour_standard;

static const colour_standard JPEG_COLOURS = {0.299, 0.114, true};

// The same plan for a plane that has these shares of the picture's width and height.
resizing plan_for_plane(resizing plan, double x_share, double y_share);

// Frees the planes, which are Y, Cb and Cr, and of one size.
picture planes_to_rgb(picture planes[RGB], colour_standard standard);

// The same for one row. It reads and writes whole vectors of 8 pixels.
void samples_to_rgb(const uint8_t *lumas, const uint8_t *cbs, const uint8_t *crs, size_t count,
                    colour_standard standard, uint8_t *to);

// Turns RGB pixels into Y, Cb and Cr. It writes whole vectors of 8 samples.
void rgb_to_jpeg_colours(const uint8_t *pixels, size_t count, uint8_t *const planes[RGB]);

// Averages two rows into `count` samples, each of four. It reads and writes for whole vectors of 8 samples.
void halve_rows(uint8_t *to, const uint8_t *upper, const uint8_t *lower, size_t count);

// Turns planes of the full range, whose colours are halved, into JPEG_COLOURS of sRGB. The transform must be mild. It
// sees only the mean of each four pixels, and their brightness changes as that of the mean does.
void transform_halved_planes(picture planes[RGB], colour_standard standard, const colour_transform *transform);

// What a black pixel has in this plane.
int black_of_plane(colour_standard standard, int plane);

// RGB is linear in the planes, so moving each sample towards its value for black premultiplies the pixel. The row is
// narrower than `alpha` by this many powers of two.
void premultiply_plane(uint8_t *row, int count, const uint8_t *alpha, int shift, int black);
