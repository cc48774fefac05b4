// The size of a clip's frames and the shape of their pixels, as a decoder will give them, but without decoding one. MPEG streams
// state these only within the video, and the headers of other containers may leave them out, or miss the video's own crop.
#pragma once

#include "clip/container.h"

typedef struct {
  int width, height;
  AVRational pixel;  // Its width to its height.
} frame_shape;

// Of the selected track's first keyframe. This may rewind the container and read from it.
frame_shape read_frame_shape(container *file);

frame_shape shape_of_frame(const container *file, const AVFrame *frame);

// The stored pixels of such a frame that lie within the file's margins.
typedef struct {
  int left, top, width, height;
} aperture;

aperture aperture_of(const container *file, frame_shape shape);
