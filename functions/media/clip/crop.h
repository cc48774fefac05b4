// A container may show only a part of each frame. The size for showing that it states is then that part's, which the demuxers
// do not allow for when they derive the shape of pixels from it.
#pragma once

#include "clip/container.h"

// Sets the file's `margins` and `cropped_pixel`, for the selected track. A crop that leaves nothing, or reaches beyond the frame, is ignored.
void read_crop(container *file);
