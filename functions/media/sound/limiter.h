// Samples in floating point may go far beyond full scale, where 16 bits, and the encoders too, would cut their peaks
// off. The limiter turns such a passage down instead, and leaves all other sound exactly as it is (journal 1583).
#pragma once

#include <libavutil/frame.h>
#include <stdbool.h>

// Starts as {0}.
typedef struct {
  double reduction;  // The gain is 1 minus this.
  int held_frames;   // For how much longer the gain stays where it is.
} limiter;

// Changes the frame's samples. Returns 0, or one of FFmpeg's errors.
int limiter_apply(limiter *self, AVFrame *frame, bool is_lossless);

// Multiplies interleaved samples by `gain`, and limits them to 1 dB below full scale, which leaves room for an encoder's overshoot.
void limiter_amplify(limiter *self, int16_t *samples, int frames, int channels, int rate, double gain);
