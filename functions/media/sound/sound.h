// An excerpt of a recording or of a clip's sound track, decoded a block at a time, and the encoders that consume it.
#pragma once

#include "io/memory.h"

typedef struct sound sound;

// A frame is one 16-bit sample for each channel. Frames follow each other.
typedef struct {
  const int16_t *samples;
  int frames;
} sound_block;

// Times count from the track's first sample. The excerpt ends early if the track does.
sound *sound_open(const char *key, int64_t start_ms, int64_t length_ms);

int sound_rate(const sound *self);

// One or two. More are mixed down to stereo.
int sound_channels(const sound *self);

// Lends the excerpt's next block until the next call. It has no frames at the end.
sound_block sound_next(sound *self);

// Returns how many milliseconds were decoded.
int64_t sound_close(sound *self);

buffer encode_as_opus(sound *self, int kbit_s);
buffer encode_as_mp3(sound *self, int kbit_s);
