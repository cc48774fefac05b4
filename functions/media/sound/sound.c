// Positions are counted in frames from the track's first sample. A packet's timestamp is used to find our place after a
// seek, and from then on only to notice that something is missing, since many are rounded to a millisecond.

#include "sound/sound.h"

#include <libswresample/swresample.h>

#include "clip/broadcast.h"
#include "clip/edit_list.h"
#include "clip/length.h"
#include "sound/continuity.h"
#include "sound/decoders.h"
#include "sound/endings.h"
#include "sound/frames.h"
#include "sound/limiter.h"
#include "sound/speakers.h"

enum { MIN_RATE = 8000, MAX_RATE = 192000, STEREO = 2 };

// A lossy decoder needs what came before to give its first frames exactly. MP3 at a low bit rate needs the most.
enum { PREROLL_MS = 500 };

// An excerpt that starts sooner than this is reached by decoding, which counts samples exactly.
enum { LEAST_LOSSY_SEEK_MS = 5000, LEAST_LOSSLESS_SEEK_MS = 1000 };

// By this many frames a lossy format's timestamps and length may be off although nothing is missing.
enum { LOSSY_SLACK_FRAMES = 4096 };

// Tracks that were recorded together begin no further apart than this, through their encoders' delays.
enum { LONGEST_ENCODERS_DELAY_MS = 100 };

// MPEG's unit of time does not divide every rate.
enum { ROUNDING_FRAMES = 2 };

enum { SILENT_BLOCK_FRAMES = 4096 };

static const int64_t UNKNOWN = INT64_MIN;

struct sound {
  container file;
  continuity continuity;
  frames frames;
  AVCodecContext *decoder;
  AVPacket *packet;
  AVFrame *decoded;
  limiter limiter, amplifiers_limiter;
  double gain;  // Or 0.
  SwrContext *converter;
  int rate, channels, first_block_frames;  // All are 0 until the first sound has been decoded.
  int stump_bytes;
  bool is_lossless, has_sought, has_drifted, is_for_video;
  int64_t origin;                // The timestamp of the first sample.
  int64_t start, position, end;  // Of the excerpt, and of the next frame to give.
  AVFrame *block;                // The latest sound that was decoded, in the format that we give.
  int64_t block_start;           // Or UNKNOWN, after a seek.
  int64_t packets_end;           // The timestamp at which the latest packet ends.
  int64_t clock_shift;           // What is added to the timestamps of a recording that was joined on.
  int16_t *silence;

  // If the track is shown in several pieces, each is an excerpt of its own, and these count in what is shown.
  edit_list edits;
  int next_piece;
  int64_t shown_start, shown, shown_end;
};

int sound_rate(const sound *self) { return self->rate; }
int sound_channels(const sound *self) { return self->channels; }
bool sound_has_drifted(const sound *self) { return self->has_drifted; }
sound_mark sound_latest_mark(const sound *self) { return (sound_mark){self->decoded->pts, self->block_start}; }

static int64_t frames_in(const sound *self, int64_t time) {
  return av_rescale_q(time, self->file.track->time_base, (AVRational){1, self->rate});
}

static int64_t slack_frames(const sound *self) { return self->is_lossless ? self->rate / 500 : LOSSY_SLACK_FRAMES; }

static int64_t decoded_end(const sound *self) {
  return self->block_start == UNKNOWN ? UNKNOWN : self->block_start + self->block->nb_samples;
}

static bool is_ogg_flac(const sound *self) {
  return container_is(&self->file, "ogg") && self->decoder->codec_id == AV_CODEC_ID_FLAC;
}

static bool is_cut_up(const sound *self) { return self->file.ignores_edits; }

static bool has_bare_frames(const sound *self) { return container_is(&self->file, "mp3") || container_is(&self->file, "aac"); }

// After a seek, Ogg's demuxer drops the later streams of a chain, or mistakes their times. It follows them if it reads from the start.
static bool must_rewind(const sound *self) { return self->has_sought && self->continuity.has_met_another_stream; }

// Each Opus stream of a chain has a header of its own, which ends with its gain and how its channels are coded.
static void follow_opus_header(sound *self) {
  enum { GAIN_AT = 16 };
  const AVCodecParameters *latest = self->file.track->codecpar;
  int size = latest->extradata_size;
  if (latest->codec_id != AV_CODEC_ID_OPUS || size <= GAIN_AT) return;
  if (size == self->decoder->extradata_size &&
      memcmp(latest->extradata + GAIN_AT, self->decoder->extradata + GAIN_AT, size - GAIN_AT) == 0) {
    return;
  }
  avcodec_free_context(&self->decoder);
  self->decoder = container_new_decoder(&self->file, find_sound_decoder);
  container_check(&self->file, avcodec_open2(self->decoder, NULL, NULL));
}

// A recording whose clock starts again follows the one before it. A long step forward could be a join or a pause.
static void follow_joins(sound *self) {
  if (self->packet->pts == AV_NOPTS_VALUE) return;
  if (broadcast_clock_jumps(&self->file, self->packet)) {
    if (self->packet->pts + self->clock_shift > self->packets_end) broadcast_fail_joined(&self->file);
    self->clock_shift = self->packets_end - self->packet->pts;
  }
  self->packet->pts += self->clock_shift;
}

static bool read_packet(sound *self) {
  bool has_packet = has_bare_frames(self)              ? frames_read(&self->frames, &self->file, self->packet)
                    : container_is(&self->file, "ogg") ? continuity_read(&self->continuity, &self->file, self->packet)
                    : is_broadcast(&self->file)        ? broadcast_read(&self->file, self->packet)
                                                       : container_read(&self->file, self->packet);
  if (!has_packet || must_rewind(self)) return false;
  if (container_is(&self->file, "ogg") && !self->has_sought) follow_opus_header(self);
  if (is_lost_to_zeros(&self->file, self->packet)) reader_fail_truncated(&self->file.source);
  follow_joins(self);
  // The pages of the header end at zero, wherever the sound begins.
  if (self->packet->pts == 0 && is_ogg_flac(self)) self->packet->pts = AV_NOPTS_VALUE;
  if (self->packet->pts != AV_NOPTS_VALUE) self->packets_end = av_sat_add64(self->packet->pts, self->packet->duration);
  return true;
}

// Whether what cannot be decoded comes after the sound.
static bool is_after_sound(sound *self) {
  int64_t duration = self->file.track->duration;
  if (container_is(&self->file, "flac")) return duration > 0 && decoded_end(self) >= duration;
  return container_is(&self->file, "mp3") && !read_packet(self);
}

// An MPEG stream that was split by size begins with the end of a frame, which is passed over as the pictures before a keyframe are.
static bool is_before_sound(sound *self) {
  enum { MOST_FRAME_BYTES = 4096 };
  if (!is_broadcast(&self->file) || self->rate != 0 || self->stump_bytes >= MOST_FRAME_BYTES) return false;
  self->stump_bytes += self->packet->size;
  return self->packet->size > 0;
}

// Decodes the next piece of sound into `decoded`. False at the end.
static bool decode(sound *self) {
  int status;
  while ((status = avcodec_receive_frame(self->decoder, self->decoded)) == AVERROR(EAGAIN)) {
    bool has_packet = read_packet(self);  // It may replace the decoder.
    status = avcodec_send_packet(self->decoder, has_packet ? self->packet : NULL);
    if (status < 0 && !is_before_sound(self)) break;
  }
  if (status == AVERROR_EOF || (status < 0 && is_after_sound(self))) return false;
  container_check(&self->file, status);
  return true;
}

static void require_usual_format(const sound *self) {
  int rate = self->decoded->sample_rate, channels = self->decoded->ch_layout.nb_channels;
  if (channels < 1 || channels > MAX_CHANNELS || rate < MIN_RATE || rate > MAX_RATE) {
    dw_fail("bad_media", "%s is unsupported: it has %d channels at %d Hz, not 1 to %d at %d to %d Hz",
            self->file.source.key, channels, rate, MAX_CHANNELS, MIN_RATE, MAX_RATE);
  }
  if (self->decoded->ch_layout.order == AV_CHANNEL_ORDER_AMBISONIC && channels > 1) {
    dw_fail("bad_media", "%s is unsupported: its sound is ambisonic", self->file.source.key);
  }
}

// A broadcast may change its rate or channels on the way. The converter then starts anew.
static void convert(sound *self) {
  require_usual_format(self);
  choose_speakers(self->decoded);
  container_check(&self->file, limiter_apply(&self->limiter, self->decoded, self->is_lossless));
  for (int attempt = 0;; attempt++) {
    av_frame_unref(self->block);
    self->block->format = AV_SAMPLE_FMT_S16;
    self->block->sample_rate = self->rate;
    av_channel_layout_default(&self->block->ch_layout, self->channels);
    int status = swr_convert_frame(self->converter, self->block, self->decoded);
    if (status != AVERROR_INPUT_CHANGED || attempt > 0) return container_check(&self->file, status);
    swr_close(self->converter);
  }
}

// Matroska rounds times to a millisecond. A lossy codec's packets are multiples of a length that is longer, which gives the exact place.
static int64_t place_of(const sound *self, int64_t time) {
  enum { PACKET_STEP_FRAMES = 64 };
  int64_t rounded = frames_in(self, time - self->origin);
  if (self->is_lossless || !container_is(&self->file, "matroska")) return rounded;
  int64_t exact = self->first_block_frames + av_rescale(rounded - self->first_block_frames, 1, PACKET_STEP_FRAMES) * PACKET_STEP_FRAMES;
  return llabs(exact - rounded) <= self->rate / 2000 + 1 ? exact : rounded;
}

// Puts the piece that was just decoded after the one before it. A clip may have pauses in its sound, which are given as
// silence. In FLAC a gap means that the demuxer has skipped something damaged. Ogg's timestamps are too often wrong to
// mean anything, and the other formats have none of their own.
static void take_decoded(sound *self) {
  int64_t counted = decoded_end(self);
  int64_t stamped = self->decoded->pts == AV_NOPTS_VALUE ? counted : place_of(self, self->decoded->pts);
  // A short pause before the excerpt must count, as it would have if we had found our place by seeking.
  bool is_before_excerpt = self->start > 0 && self->position == self->start;
  bool keeps_short_pauses = is_before_excerpt || (self->is_for_video && !self->is_lossless);
  bool has_gap = counted != UNKNOWN && stamped > counted + slack_frames(self) / (keeps_short_pauses ? 3 : 1);
  if (has_gap && container_is(&self->file, "flac")) container_fail_corrupt(&self->file, "a part of its sound is missing");
  bool has_pause = has_gap && (container_is(&self->file, "mov") || container_is(&self->file, "matroska") || is_broadcast(&self->file));
  self->block_start = counted == UNKNOWN || has_pause ? stamped : counted;
  self->has_drifted |= av_sat_sub64(FFMAX(stamped, self->block_start), FFMIN(stamped, self->block_start)) > ROUNDING_FRAMES;
  convert(self);
}

// Called when the track has no more sound. These formats have no index that would show that their end is missing. An
// MP3's length counts the encoder's delay and padding, which are in its packets but not in its sound.
static void check_end(sound *self) {
  int64_t duration = self->file.track->duration;
  bool is_mp3 = container_is(&self->file, "mp3"), declares_length = duration > 0 && (is_mp3 || container_is(&self->file, "flac"));
  int64_t reached = is_mp3 ? frames_in(self, self->packets_end) : FFMAX(0, decoded_end(self));
  if ((declares_length && reached + slack_frames(self) < frames_in(self, duration)) || is_cut_short(&self->file)) {
    reader_fail_truncated(&self->file.source);
  }
}

static void start_past_end(sound *self) {
  if (is_cut_short(&self->file)) reader_fail_truncated(&self->file.source);
  if (!self->is_for_video) dw_fail("bad_arguments", "the argument \"start_ms\" is past the end of %s", self->file.source.key);
  self->end = self->position;
}

// Decodes from `lead` frames before the excerpt. False if the demuxer lands too late, as one without an index may.
static bool seek_to_start(sound *self, int64_t lead) {
  AVRational unit = self->file.track->time_base;
  int64_t time = self->origin + av_rescale_q(self->start - lead, (AVRational){1, self->rate}, unit);
  self->continuity = (continuity){0};
  if (lead >= self->start) container_rewind(&self->file);
  bool is_rewound = lead >= self->start || !container_seek(&self->file, time);
  self->has_sought = lead < self->start;
  avcodec_flush_buffers(self->decoder);
  self->block_start = UNKNOWN;
  while (self->block_start == UNKNOWN && decode(self)) {
    take_decoded(self);
    if (is_rewound && self->block_start == UNKNOWN) self->block_start = 0;
  }
  return self->block_start != UNKNOWN && self->block_start <= self->start - (self->is_lossless ? 0 : lead / 2);
}

// The code of an ADTS frame's rate is in bits 2 to 5 of its third byte.
static int adts_rate(const AVPacket *packet) {
  static const int RATES[16] = {96000, 88200, 64000, 48000, 44100, 32000, 24000, 22050, 16000, 12000, 11025, 8000, 7350};
  return packet->size > 2 ? RATES[packet->data[2] >> 2 & 15] : 0;
}

// ADTS has neither an index nor timestamps, but all its packets of one rate are equally long. Those of MP3 say how long they are.
static void skip_to_start(sound *self, int64_t lead) {
  if (container_is(&self->file, "aac")) {
    int first_rate = adts_rate(self->packet);
    for (double start = self->block_start; start < self->start - lead && read_packet(self); self->block_start = start) {
      int rate = adts_rate(self->packet);
      start += self->block->nb_samples * (rate > 0 && first_rate > 0 ? (double)first_rate / rate : 1);
    }
    return;
  }
  while (frames_in(self, self->packets_end - self->origin) < self->start - lead && read_packet(self)) continue;
  avcodec_flush_buffers(self->decoder);
  self->block_start = UNKNOWN;
}

// A seek would read as much, stop at a join, and in a program stream land within a packet.
static void read_to_start(sound *self, int64_t lead) {
  avcodec_flush_buffers(self->decoder);
  self->block_start = UNKNOWN;
  while (read_packet(self)) {
    if (frames_in(self, self->packets_end - self->origin) <= self->start - lead) continue;
    return container_check(&self->file, avcodec_send_packet(self->decoder, self->packet));
  }
}

// Bare AC-3 has no times, and FFmpeg's own add up their rounding. It finds its place in a WAV by the bit rate, which is rounded in ADPCM.
static bool has_inexact_times(const sound *self) {
  bool is_adpcm = strncmp(self->decoder->codec->name, "adpcm", strlen("adpcm")) == 0;
  return container_is(&self->file, "ac3") || container_is(&self->file, "eac3") || (is_adpcm && container_is(&self->file, "wav"));
}

// A packet may hold several blocks, so the count begins again at the first.
static void count_to_start(sound *self, int64_t lead) {
  container_rewind(&self->file);
  avcodec_flush_buffers(self->decoder);
  self->block_start = -self->block->nb_samples;
  for (int64_t frames = 0; decoded_end(self) + frames < self->start - lead && read_packet(self); self->block_start += frames) {
    frames = av_get_audio_frame_duration(self->decoder, self->packet->size) ?: self->block->nb_samples;
  }
}

// Ogg FLAC says only when each page ends, and one that was trimmed does not begin at zero. So we count back from the first.
static void find_origin(sound *self) {
  for (int64_t counted = self->decoded->nb_samples; decode(self); counted += self->decoded->nb_samples) {
    if (self->decoded->pts == AV_NOPTS_VALUE) continue;
    self->origin = self->decoded->pts - av_rescale_q(counted, (AVRational){1, self->rate}, self->file.track->time_base);
    return;
  }
}

static void go_to_start(sound *self) {
  int64_t lead = self->is_lossless ? 1 : PREROLL_MS * self->rate / 1000;
  if (has_bare_frames(self)) return skip_to_start(self, lead);
  if (is_broadcast(&self->file)) return read_to_start(self, lead);
  if (has_inexact_times(self)) return count_to_start(self, lead);
  if (is_ogg_flac(self)) find_origin(self);
  while (!seek_to_start(self, lead) && lead < self->start) lead = FFMIN(self->start, 2 * lead + self->rate);
}

static void open_decoder(sound *self) {
  container_select_decodable(&self->file, AVMEDIA_TYPE_AUDIO, find_sound_decoder);
  self->edits = edit_list_read(&self->file, self->file.track);
  // FFmpeg skips to an edit by counting samples, and forgets that the first packet of Vorbis gives none.
  bool is_miscounted = self->edits.count == 1 && self->file.track->codecpar->codec_id == AV_CODEC_ID_VORBIS && !self->file.has_fragments;
  if (self->edits.is_cut_up || is_miscounted) container_ignore_edits(&self->file);
  self->decoder = container_new_decoder(&self->file, find_sound_decoder);
  self->is_lossless = avcodec_descriptor_get(self->decoder->codec_id)->props & AV_CODEC_PROP_LOSSLESS;
  enum AVCodecID codec = self->decoder->codec_id;
  bool has_checksums = codec == AV_CODEC_ID_FLAC || codec == AV_CODEC_ID_AC3 || codec == AV_CODEC_ID_EAC3;
  if (has_checksums) self->decoder->err_recognition = AV_EF_CRCCHECK | AV_EF_EXPLODE;
  container_check(&self->file, avcodec_open2(self->decoder, NULL, NULL));
  self->packet = av_packet_alloc();
  self->decoded = av_frame_alloc();
  self->block = av_frame_alloc();
  self->converter = swr_alloc();
}

static void release(sound *self) {
  free(self->edits.pieces);
  swr_free(&self->converter);
  av_frame_free(&self->block);
  av_frame_free(&self->decoded);
  av_packet_free(&self->packet);
  avcodec_free_context(&self->decoder);
  container_close(&self->file);
  free(self->silence);
  free(self);
}

sound *sound_open_unless_empty(reader source) {
  sound *self = dw_alloc(sizeof *self);
  container_open(&self->file, source, "WAV, FLAC, MP3, AAC, Ogg, AIFF, CAF, AC-3, AMR or a clip");
  open_decoder(self);
  self->block_start = UNKNOWN;

  // Only the first samples tell for sure where the track begins, and at which rate: AAC's header may give half of it.
  if (!decode(self)) {
    release(self);
    return NULL;
  }
  require_usual_format(self);
  self->rate = self->decoded->sample_rate;
  self->channels = FFMIN(self->decoded->ch_layout.nb_channels, STEREO);
  self->origin = self->decoded->pts == AV_NOPTS_VALUE ? 0 : self->decoded->pts;
  self->block_start = 0;
  convert(self);
  self->first_block_frames = self->block->nb_samples;
  // In fragments, what comes before an edit only has negative times. An encoder's mere delay is played, as in FFmpeg.
  if (is_cut_up(self) || (self->file.has_fragments && frames_in(self, self->origin) < -LOSSY_SLACK_FRAMES)) {
    self->block_start = frames_in(self, self->origin);
    self->origin = 0;
  }
  return self;
}

sound *sound_open(reader source) {
  sound *self = sound_open_unless_empty(source);
  if (self == NULL) dw_fail("bad_media", "%s is truncated, or holds no sound", source.key);
  return self;
}

int64_t sound_start_us(const sound *self) { return av_rescale_q(self->origin, self->file.track->time_base, AV_TIME_BASE_Q); }

static void choose(sound *self, int64_t start_ms, int64_t length_ms) {
  self->position = self->start = start_ms * self->rate / 1000;
  self->end = self->start + length_ms * self->rate / 1000;
  if (is_cut_up(self)) {
    self->shown = self->shown_start = self->start;
    self->shown_end = self->end;
    self->end = self->position;
    return;
  }
  // FFmpeg follows a single edit, but on to the end of a packet. That of a fragmented clip may know only its first fragment.
  if (self->edits.count == 1 && !self->file.has_fragments) {
    self->end = FFMIN(self->end, frames_in(self, self->edits.pieces->to - self->edits.pieces->from));
    if (self->end <= self->start) return start_past_end(self);
  }
  if (start_ms <= (self->is_lossless ? LEAST_LOSSLESS_SEEK_MS : LEAST_LOSSY_SEEK_MS)) return;
  // The length of an Ogg file leaves out whatever comes before time zero, and that of an MP3 or a broadcast whatever was joined to it.
  bool knows_length = self->file.track->duration > 0 && !container_is(&self->file, "ogg") && !has_bare_frames(self) && !is_broadcast(&self->file);
  int64_t declared_ms = knows_length ? declared_length_ms(&self->file, declared_start_us(&self->file, self->file.track)) : 0;
  if (declared_ms > 0 && start_ms > declared_ms + PREROLL_MS) return start_past_end(self);
  go_to_start(self);
}

void sound_choose(sound *self, int64_t start_ms, int64_t length_ms) {
  int64_t first_frame = first_frame_us(&self->file);
  int64_t delay_ms = first_frame == AV_NOPTS_VALUE ? 0 : av_rescale(av_sat_sub64(sound_start_us(self), first_frame), 1, 1000);
  bool is_delayed = delay_ms > LONGEST_ENCODERS_DELAY_MS || delay_ms < -LONGEST_ENCODERS_DELAY_MS;
  choose(self, start_ms - (is_delayed ? av_clip64(delay_ms, -INT32_MAX, INT32_MAX) : 0), length_ms);
}

void sound_choose_for_video(sound *self, int64_t start_ms, int64_t length_ms) {
  self->is_for_video = true;
  choose(self, start_ms, length_ms);
}

static sound_block silence(sound *self, int64_t frames) {
  self->silence = self->silence ?: dw_alloc(SILENT_BLOCK_FRAMES * STEREO * sizeof(int16_t));
  return (sound_block){self->silence, FFMIN(frames, SILENT_BLOCK_FRAMES)};
}

static sound_block next_stored(sound *self) {
  if (self->position == self->end) return (sound_block){0};
  while (self->block_start == UNKNOWN || self->position >= self->block_start + self->block->nb_samples) {
    if (!decode(self)) {
      if (must_rewind(self)) {
        seek_to_start(self, self->start);
        continue;
      }
      check_end(self);
      if (self->position == self->start && !is_cut_up(self)) start_past_end(self);
      self->end = self->position;
      return (sound_block){0};
    }
    take_decoded(self);
  }
  sound_block block;
  int64_t offset = self->position - self->block_start;
  if (offset >= 0) {
    block = (sound_block){(int16_t *)self->block->data[0] + offset * self->channels, self->block->nb_samples - offset};
  } else {
    block = silence(self, -offset);
  }
  block.frames = FFMIN(block.frames, self->end - self->position);
  self->position += block.frames;
  return block;
}

static void enter_piece(sound *self, const piece *piece) {
  int64_t until = FFMIN(self->shown_end, frames_in(self, piece->shown_at + (piece->to - piece->from)));
  if (until <= self->shown) return;
  self->position = self->start = frames_in(self, piece->from) + (self->shown - frames_in(self, piece->shown_at));
  self->end = self->start + (until - self->shown);
  bool is_just_ahead = self->block_start != UNKNOWN && self->start >= self->block_start && self->start - self->block_start < self->rate;
  if (!is_just_ahead) go_to_start(self);
}

// FFmpeg would cut at whole packets, and decode each piece as if it followed the one before.
static sound_block next_shown(sound *self) {
  sound_block block;
  while ((block = next_stored(self)).frames == 0 && self->shown < self->shown_end && self->next_piece < self->edits.count) {
    const piece *next = &self->edits.pieces[self->next_piece];
    int64_t pause_end = FFMIN(frames_in(self, next->shown_at), self->shown_end);
    if (pause_end > self->shown) {
      block = silence(self, pause_end - self->shown);
      break;
    }
    self->next_piece++;
    enter_piece(self, next);
  }
  self->shown += block.frames;
  if (self->shown == self->shown_start) start_past_end(self);
  return block;
}

void sound_amplify(sound *self, double gain) { self->gain = gain; }

sound_block sound_next(sound *self) {
  sound_block block = is_cut_up(self) ? next_shown(self) : next_stored(self);
  if (self->gain > 0) limiter_amplify(&self->amplifiers_limiter, (int16_t *)block.samples, block.frames, self->channels, self->rate, self->gain);
  return block;
}

int64_t sound_close(sound *self) {
  int64_t given = is_cut_up(self) ? self->shown - self->shown_start : self->position - self->start;
  int64_t decoded_ms = (given * 1000 + self->rate / 2) / self->rate;
  release(self);
  return decoded_ms;
}
