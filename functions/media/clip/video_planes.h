// From a decoded frame to what an encoder of video takes.
#pragma once

#include "clip/frame.h"

// As frame_to_picture, but transparency becomes white. The plan's sides must be even. `colours` starts as NULL,
// and is made for the first frame.
void frame_to_planes(const container *file, AVFrame *frame, const AVFrame *alpha, resizing plan, recolouring **colours, picture planes[RGB]);
