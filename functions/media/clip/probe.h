// What a stored clip or recording is, from its header. Nothing is decoded, so a number that the header leaves out is 0.
#pragma once

#include "io/reader.h"

typedef struct {
  const char *format;  // "mp4", "mov", "webm", or else the name of FFmpeg's demuxer.
  int64_t duration_ms;
  bool duration_is_estimate;  // From the size and the bit rate, since nothing in the file says how long it is.

  const char *video_codec;  // NULL if it has no video.
  int width, height;        // As a player shows it: upright, with square pixels.
  bool has_alpha;

  const char *sound_codec;  // NULL if it has no sound.
  int sample_rate, channels;
} clip_info;

// Closes the reader. Fails the function if the object is neither a clip nor a recording.
clip_info clip_probe(reader source);
