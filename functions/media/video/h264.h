// OpenH264's encoder.
#pragma once

#include "picture/picture.h"
#include "video/track.h"

typedef struct h264_encoder h264_encoder;

// It aims to stay below this, and needs less for calm scenes.
int h264_bits_per_second(int width, int height);

// Each step of coarseness above 0 keeps less detail, and about halves the bits of a picture that has much of it.
enum { H264_MOST_COARSENESS = 4 };

// The parts of one file get the same parameter sets, whatever their rates of frames.
h264_encoder *h264_new(int width, int height, double frames_per_second, int coarseness, bool is_part_of_file);

// Takes a frame as clip_next_planes gives it, and returns how many bytes that took. Times are in ticks.
int h264_add(h264_encoder *self, const picture planes[RGB], int64_t time, int64_t duration);

// Frees the encoder.
coded_track h264_finish(h264_encoder *self);
