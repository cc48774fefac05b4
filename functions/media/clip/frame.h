// From a decoded video frame to a picture in sRGB.
#pragma once

#include <libavutil/frame.h>

#include "clip/container.h"
#include "picture/resizer.h"

// Shrinks first, and only then converts the few pixels that remain. What the frame does not say about its colours is
// taken from the container's selected track. `alpha` is NULL if it is opaque.
picture frame_to_picture(const container *file, AVFrame *frame, const AVFrame *alpha, resizing plan);
