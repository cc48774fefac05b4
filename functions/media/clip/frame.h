// From a decoded video frame to a picture in sRGB.
#pragma once

#include <libavutil/frame.h>

#include "clip/container.h"
#include "clip/recolouring.h"

// Shrinks first, and only then converts the few pixels that remain. What the frame does not say about its colours is
// taken from the container's selected track. `alpha` is NULL if it is opaque.
picture frame_to_picture(const container *file, AVFrame *frame, const AVFrame *alpha, resizing plan);

// All that decides how a frame's samples become colours. The last three are zeros unless it needs tone mapping.
typedef struct {
  colour_standard standard;
  int primaries, transfer;
  peak_light peak;
} frame_colours;

frame_colours colours_of_frame(const container *file, AVFrame *frame);

// NULL if they need none.
tone_mapping *tone_mapping_for(frame_colours colours);

// One plane of a frame. Samples of more than 8 bits take two bytes each.
typedef struct {
  const uint8_t *samples;
  int stride, width, height, depth;
  int x_shift, y_shift;  // By how many powers of two it is smaller than the frame.
} plane;

plane plane_of(const AVFrame *frame, int component);
bool is_rgb(const AVFrame *frame);

// The plan is that of the whole frame. The result has 8 bits.
picture resize_plane(plane plane, resizing plan);
