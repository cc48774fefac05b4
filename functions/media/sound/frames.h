// MP3 and ADTS are frames in a row, with no times and no index. FFmpeg's demuxers pass over a hole without a word, and look
// for frames within the tags of recordings that were joined. So they read only the header, and we take the frames ourselves.
#pragma once

#include "clip/container.h"

// It starts as zeros.
typedef struct {
  int64_t position, last_frame;  // In the object.
  bool has_started;

  // Only for MP3.
  int64_t time;                        // Of the next frame, in the track's unit.
  int64_t padding_start, padding_end;  // In samples.
} frames;

// Reads the next frame, as container_read does. Fails the function if a part of the sound is missing before it, or at the end.
bool frames_read(frames *self, container *file, AVPacket *packet);

// An MP3's length without its encoder's delay and padding, or 0 if no tag states them. The demuxer loses its place.
int64_t mp3_played_ms(container *file, int rate);
