#include "sound/limiter.h"

#include <math.h>

// A lossy codec overshoots the peaks of a recording that was within full scale, by up to about 3 dB. Cutting those off
// comes closer to the original than turning it down would.
static const float LOSSY_OVERSHOOT = 1.41f;

// The gain drops at once. It stays down while peaks come this near to full scale, and for longer than a wave of the
// lowest tone, so that it does not change within a wave. Then it recovers slowly.
static const double NEAR_FULL_SCALE = 0.9, HOLD_SECONDS = 0.05, RECOVERY_SECONDS = 0.5;

// A reduction that is smaller changes no sample of 16 bits.
static const double LEAST_REDUCTION = 1.0 / (1 << 16);

// This loop has no early exit, so that compilers make vector instructions of it.
static bool has_float_beyond(const AVFrame *frame, float limit) {
  int channels = frame->ch_layout.nb_channels, planes = av_sample_fmt_is_planar(frame->format) ? channels : 1;
  int found = 0, count = frame->nb_samples * channels / planes;
  for (int plane = 0; plane < planes; plane++) {
    const float *samples = (const float *)frame->extended_data[plane];
    for (int i = 0; i < count; i++) found |= !(fabsf(samples[i]) <= limit);
  }
  return found;
}

static void *sample_at(const AVFrame *frame, int index, int channel) {
  int bytes = av_get_bytes_per_sample(frame->format);
  if (av_sample_fmt_is_planar(frame->format)) return frame->extended_data[channel] + index * bytes;
  return frame->extended_data[0] + (index * frame->ch_layout.nb_channels + channel) * bytes;
}

// What is not a number counts as silence.
static double value_of(const void *sample, bool is_float) {
  double value = is_float ? *(const float *)sample : *(const double *)sample;
  return isfinite(value) ? value : 0;
}

// The gain for the next frame of samples, of which the largest is `peak`.
static double next_gain(limiter *self, double peak, double threshold, int rate) {
  if (self->held_frames > 0) {
    self->held_frames--;
  } else {
    self->reduction = self->reduction < LEAST_REDUCTION ? 0 : self->reduction * (1 - 1 / (RECOVERY_SECONDS * rate));
  }
  if (self->reduction == 0 && peak <= threshold) return 1;
  double level = peak * (1 - self->reduction);
  if (level > NEAR_FULL_SCALE) self->held_frames = HOLD_SECONDS * rate;
  if (level > 1) self->reduction = 1 - 1 / peak;
  return 1 - self->reduction;
}

int limiter_apply(limiter *self, AVFrame *frame, bool is_lossless) {
  enum AVSampleFormat type = av_get_packed_sample_fmt(frame->format);
  bool is_float = type == AV_SAMPLE_FMT_FLT;
  if (!is_float && type != AV_SAMPLE_FMT_DBL) return 0;
  float threshold = is_lossless ? 1 : LOSSY_OVERSHOOT;
  if (is_float && self->reduction == 0 && !has_float_beyond(frame, threshold)) return 0;

  int status = av_frame_make_writable(frame), channels = frame->ch_layout.nb_channels;
  for (int i = 0; status >= 0 && i < frame->nb_samples; i++) {
    double peak = 0;
    for (int c = 0; c < channels; c++) peak = fmax(peak, fabs(value_of(sample_at(frame, i, c), is_float)));
    double gain = next_gain(self, peak, threshold, frame->sample_rate);
    for (int c = 0; c < channels; c++) {
      void *sample = sample_at(frame, i, c);
      if (is_float) {
        *(float *)sample = gain * value_of(sample, true);
      } else {
        *(double *)sample = gain * value_of(sample, false);
      }
    }
  }
  return status;
}

void limiter_amplify(limiter *self, int16_t *samples, int frames, int channels, int rate, double gain) {
  const double ceiling = 0.891 * INT16_MAX;
  for (int i = 0; i < frames; i++, samples += channels) {
    int peak = 0;
    for (int c = 0; c < channels; c++) peak = FFMAX(peak, abs(samples[c]));
    double limited = gain * next_gain(self, gain * peak / ceiling, 1, rate);
    for (int c = 0; c < channels; c++) samples[c] = (int16_t)rint(limited * samples[c]);
  }
}
