// A stretch of a clip's sound, held whole, at the rate and in the format of an encoder.
#pragma once

#include <libavcodec/avcodec.h>

#include "sound/sound.h"

typedef struct {
  AVFrame *samples;
  buffer marks;  // A sound_mark for each block, at the source's rate.
  int source_rate;
  bool has_drifted;
} passage;

// They are silent.
AVFrame *new_samples(const AVCodecContext *encoder, int frames);

// Closes the source. Frames are at the encoder's rate, and `first` counts from the sound's own first one. A gain of 0 changes nothing.
passage passage_decode(sound *source, AVCodecContext *encoder, int64_t first, int length, double gain);

// Puts `next` at the frame `to`, and resamples what lies between `from` and there, so that nothing is repeated or skipped.
void passage_lead_into(passage *self, AVCodecContext *encoder, int from, int to, const passage *next);

void passage_free(passage *self);
