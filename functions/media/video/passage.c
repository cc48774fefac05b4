#include "video/passage.h"

#include <libswresample/swresample.h>

#include "video/track.h"

// Clocks that differ by more than one part in so many have jumped, and the sound jumps with them.
enum { LEAST_FRAMES_PER_DRIFTED_FRAME = 8 };

// Every usual rate has a whole number of samples in this time.
enum { EXACT_STEP_MS = 40 };

// An amplifier's limiter remembers peaks for about this long. Two passages that have both heard them agree on its gain.
enum { LIMITER_MEMORY_MS = 3000 };

AVFrame *new_samples(const AVCodecContext *encoder, int frames) {
  AVFrame *samples = av_frame_alloc();
  samples->format = encoder->sample_fmt;
  samples->ch_layout = encoder->ch_layout;
  samples->nb_samples = frames;
  check_encoding(av_frame_get_buffer(samples, 0));
  av_samples_set_silence(samples->data, 0, frames, encoder->ch_layout.nb_channels, samples->format);
  return samples;
}

static SwrContext *new_converter(AVCodecContext *encoder, enum AVSampleFormat format, int from_rate, int to_rate) {
  SwrContext *converter = NULL;
  check_encoding(swr_alloc_set_opts2(&converter, &encoder->ch_layout, encoder->sample_fmt, to_rate, &encoder->ch_layout, format,
                                     from_rate, 0, NULL));
  check_encoding(swr_init(converter));
  return converter;
}

static void copy_samples(AVFrame *to, int to_frame, const AVFrame *from, int from_frame, int count) {
  av_samples_copy(to->data, from->data, to_frame, from_frame, count, to->ch_layout.nb_channels, to->format);
}

static void fill(passage *self, sound *source, AVCodecContext *encoder, int64_t first, int64_t end, double gain) {
  int rate = encoder->sample_rate;
  int64_t start_ms = FFMAX(0, first * 1000 / rate - (gain > 0 ? LIMITER_MEMORY_MS : 0)) / EXACT_STEP_MS * EXACT_STEP_MS;
  sound_amplify(source, gain);
  sound_choose_for_video(source, start_ms, end * 1000 / rate + EXACT_STEP_MS - start_ms);
  SwrContext *converter = new_converter(encoder, AV_SAMPLE_FMT_S16, sound_rate(source), rate);
  int64_t position = start_ms * rate / 1000;
  for (sound_block block; (block = sound_next(source)).frames > 0;) {
    sound_mark mark = sound_latest_mark(source);
    AVFrame *part = new_samples(encoder, swr_get_out_samples(converter, block.frames));
    int count = swr_convert(converter, part->data, part->nb_samples, (const uint8_t *[]){(const uint8_t *)block.samples}, block.frames);
    check_encoding(count);
    int64_t from = FFMAX(position, first), to = FFMIN(position + count, end);
    if (from < to) {
      copy_samples(self->samples, from - first, part, from - position, to - from);
      if (mark.timestamp != AV_NOPTS_VALUE) buffer_append(&self->marks, &mark, sizeof mark);
    }
    position += count;
    av_frame_free(&part);
  }
  swr_free(&converter);
}

passage passage_decode(sound *source, AVCodecContext *encoder, int64_t first, int length, double gain) {
  passage self = {new_samples(encoder, length), .source_rate = sound_rate(source)};
  if (first + length > 0) fill(&self, source, encoder, first, first + length, gain);
  self.has_drifted = sound_has_drifted(source);
  sound_close(source);
  return self;
}

// How much later this passage has the packet with which the next one begins, at the source's rate. 0 if it lacks that.
static int64_t lag_behind(const passage *self, const passage *next) {
  if (next->marks.length == 0) return 0;
  const sound_mark *marks = (const sound_mark *)self->marks.bytes, *wanted = (const sound_mark *)next->marks.bytes;
  for (size_t i = 0; i < self->marks.length / sizeof *marks; i++) {
    if (marks[i].timestamp == wanted->timestamp) return marks[i].position - wanted->position;
  }
  return 0;
}

void passage_lead_into(passage *self, AVCodecContext *encoder, int from, int to, const passage *next) {
  int length = to - from, rest = self->samples->nb_samples - from;
  int64_t lag = av_rescale(lag_behind(self, next), encoder->sample_rate, self->source_rate);
  if (lag != 0 && llabs(lag) <= length / LEAST_FRAMES_PER_DRIFTED_FRAME) {
    AVFrame *before = new_samples(encoder, rest), *after = new_samples(encoder, length);
    copy_samples(before, 0, self->samples, from, rest);
    SwrContext *converter = new_converter(encoder, encoder->sample_fmt, length + lag, length);
    check_encoding(swr_convert(converter, after->data, length, (const uint8_t **)before->data, rest));
    copy_samples(self->samples, from, after, 0, length);
    swr_free(&converter);
    av_frame_free(&before);
    av_frame_free(&after);
  }
  copy_samples(self->samples, to, next->samples, 0, next->samples->nb_samples);
}

void passage_free(passage *self) {
  av_frame_free(&self->samples);
  buffer_free(&self->marks);
}
