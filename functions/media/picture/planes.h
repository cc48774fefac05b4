// Pictures that are stored as brightness and two planes of colour, which often have fewer pixels. Each
// plane is resized by itself, so that only the result is ever converted.
#pragma once

#include <stdbool.h>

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

// What a black pixel has in this plane.
int black_of_plane(colour_standard standard, int plane);

// RGB is linear in the planes, so moving each sample towards its value for black premultiplies the pixel. The row is
// narrower than `alpha` by this many powers of two.
void premultiply_plane(uint8_t *row, int count, const uint8_t *alpha, int shift, int black);
