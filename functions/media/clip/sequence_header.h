// Reads the shape of frames from the headers that begin a sequence of them. FFmpeg tells it only through its decoders, which `probe`
// does not hold. Each function changes what the header states, and returns false if there is none among the bytes.
#pragma once

#include "clip/frame_shape.h"

bool read_h264_shape(const AVPacket *bytes, frame_shape *shape);

// In the codes of H.273, which are FFmpeg's too.
typedef struct {
  int primaries, transfer, matrix;
  bool is_full_range;
} colour_description;

bool read_h264_display(const AVPacket *bytes, frame_shape *shape, colour_description *colours);

// Also for MPEG-1.
bool read_mpeg2_shape(const AVPacket *bytes, frame_shape *shape);

bool read_mpeg4_shape(const AVPacket *bytes, frame_shape *shape);

// The former reads only the shape of pixels.
bool read_mpeg4_size(const AVPacket *bytes, frame_shape *shape);
