// Resamples a picture that arrives one row at a time, with a Lanczos filter that widens with the shrink factor, so
// that every source pixel counts and fine patterns do not alias. It holds the result and a few rows, never the source.
//
// The arithmetic is exact, so native and WebAssembly builds give the same bytes.
#pragma once

#include "picture/picture.h"

// A stretch of one axis of the source, in pixels.
typedef struct {
  double start, end;
} span;

// Which part of the source becomes a picture of which size.
typedef struct {
  span x, y;
  int width, height;
} resizing;

typedef struct resizer resizer;

resizer *resizer_new(resizing plan, int source_width, int source_height, layout layout);

// A bell curve that is cut off at this distance from its middle. Both are in the source's pixels.
typedef struct {
  double sigma, reach;
} gaussian;

// The same with this filter in place of Lanczos's, unless it is {0}.
resizer *resizer_new_blurring(resizing plan, int source_width, int source_height, layout layout, gaussian blur);

// Takes the source's next row, from the top. RGBA rows must be premultiplied.
void resizer_push(resizer *self, const uint8_t *row);

// Frees the resizer, once it has had every row.
picture resizer_finish(resizer *self);
