// From what a caller wants of a picture to what a decoder and a resizer must do.
#pragma once

#include "io/reader.h"
#include "picture/orientation.h"
#include "picture/resizer.h"

typedef struct {
  resizing resizing;  // Which stored pixels are wanted, and their size afterwards, on the stored axes.
  orientation turn;   // What is then done to them.
  int kept[AXES];     // Their size after that. A smart crop keeps less than was resized.
  double density;     // As much of `dpr` as the picture is large enough for.
  int box[AXES];      // At that density.
} framing_plan;

// The width, the height and the orientation are those of the stored picture.
framing_plan plan_framing(double width, double height, orientation stored, const framing *wanted);

static inline resizing plan_resizing(double width, double height, orientation stored, const framing *wanted) {
  return plan_framing(width, height, stored, wanted).resizing;
}

// Where the inner length starts, which may be outside the outer one. The density multiplies an offset in pixels.
double anchored_start(anchor anchor, int axis, double outer, double inner, double density);

// A picture that passes through a band at a time is limited by CPU time, and whatever is held at once by memory.
enum { MAX_STREAMED_PIXELS = 1 << 28, MAX_HELD_PIXELS = 1 << 26, MAX_SOURCE_SIDE = 1 << 16 };

// Fails at once on a picture that could not be decoded within a function's limits.
void require_decodable_size(const reader *source, uint32_t width, uint32_t height, uint32_t max_pixels);
