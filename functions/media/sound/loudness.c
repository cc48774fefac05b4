#include "sound/loudness.h"

#include <math.h>

enum { STEPS_PER_SECOND = 10, STEPS_PER_BLOCK = 4, STEREO = 2, FULL_SCALE = 1 << 15 };

// Blocks below the first level do not count, and nor do those that are the second below the mean of the others.
static const double SILENT_LUFS = -70, RELATIVE_GATE = -10;

typedef struct {
  double forward[3], back[2], state[2];
} biquad;

static double filter(biquad *self, double sample) {
  double result = self->forward[0] * sample + self->state[0];
  self->state[0] = self->forward[1] * sample - self->back[0] * result + self->state[1];
  self->state[1] = self->forward[2] * sample - self->back[1] * result;
  return result;
}

// The standard lists the coefficients of its two filters only for 48 kHz. These frequencies and qualities give those, and work at any rate.

static biquad high_shelf(int rate) {
  double k = tan(M_PI * 1681.974450955533 / rate), damping = k / 0.7071752369554196, scale = 1 + damping + k * k;
  double high = pow(10, 3.999843853973347 / 20), middle = pow(high, 0.4996667741545416);
  return (biquad){.forward = {(high + middle * damping + k * k) / scale, 2 * (k * k - high) / scale, (high - middle * damping + k * k) / scale},
                  .back = {2 * (k * k - 1) / scale, (1 - damping + k * k) / scale}};
}

static biquad high_pass(int rate) {
  double k = tan(M_PI * 38.13547087602444 / rate), damping = k / 0.5003270373238773, scale = 1 + damping + k * k;
  return (biquad){.forward = {1, -2, 1}, .back = {2 * (k * k - 1) / scale, (1 - damping + k * k) / scale}};
}

static double in_lufs(double power) { return -0.691 + 10 * log10(power); }

// Blocks overlap, and a recording that is shorter than a block counts as one.
void add_powers_of_blocks(buffer *powers, sound *excerpt) {
  int rate = sound_rate(excerpt), channels = sound_channels(excerpt), step_frames = rate / STEPS_PER_SECOND, frames = 0;
  biquad shelves[STEREO] = {high_shelf(rate), high_shelf(rate)}, passes[STEREO] = {high_pass(rate), high_pass(rate)};
  double energy = 0, energy_at_step[STEPS_PER_BLOCK] = {0};
  for (sound_block block; (block = sound_next(excerpt)).frames > 0;) {
    for (int i = 0; i < block.frames; i++) {
      for (int c = 0; c < channels; c++) {
        double heard = filter(&passes[c], filter(&shelves[c], (double)block.samples[i * channels + c] / FULL_SCALE));
        energy += heard * heard;
      }
      if (++frames % step_frames != 0) continue;
      double *earlier = &energy_at_step[frames / step_frames % STEPS_PER_BLOCK], power = (energy - *earlier) / (STEPS_PER_BLOCK * step_frames);
      if (frames >= STEPS_PER_BLOCK * step_frames) buffer_append(powers, &power, sizeof power);
      *earlier = energy;
    }
  }
  if (powers->length == 0 && frames > 0) buffer_append(powers, &(double){energy / frames}, sizeof energy);
}

static double loudness_above(const buffer *powers, double gate) {
  double sum = 0, count = 0;
  for (size_t i = 0; i < powers->length / sizeof sum; i++) {
    double power = ((const double *)powers->bytes)[i];
    if (in_lufs(power) > gate) sum += power, count++;
  }
  return count == 0 ? -INFINITY : in_lufs(sum / count);
}

double loudness_of_blocks(buffer *powers) {
  double lufs = loudness_above(powers, fmax(SILENT_LUFS, loudness_above(powers, SILENT_LUFS) + RELATIVE_GATE));
  buffer_free(powers);
  return lufs;
}

double gain_between(double from_lufs, double to_lufs) { return pow(10, (to_lufs - from_lufs) / 20); }
