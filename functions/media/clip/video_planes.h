// From a decoded frame to what an encoder of video takes.
#pragma once

#include "clip/frame.h"

// It starts as {0}, and is made again whenever a frame has other colours than the one before it.
typedef struct {
  frame_colours colours;
  recolouring *made;
} kept_recolouring;

// As frame_to_picture, but transparency becomes white. The plan's sides must be even.
void frame_to_planes(const container *file, AVFrame *frame, const AVFrame *alpha, resizing plan, kept_recolouring *colours, picture planes[RGB]);

// Lays such planes in the middle of a black frame. All sides are even.
void add_bars_to_planes(picture planes[RGB], int width, int height);
