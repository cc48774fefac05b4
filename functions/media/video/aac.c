// Each packet of AAC overlaps the next by half. So all segments divide the sound into packets at the same samples, and each
// encodes a few packets on both sides of its own, which it drops. Two encoders then agree on the shape of the overlap
// between them (journal 1964).
//
// They must also hear the same there. A segment finds its start by a timestamp and then counts samples, and in a recording the two
// drift apart. So it takes what it shares with the next segment as that one will, and stretches its own middle to meet it.

#include "video/aac.h"

#include <libavutil/opt.h>

#include "clip/broadcast.h"
#include "io/ffmpeg.h"
#include "sound/decoders.h"
#include "sound/loudness.h"
#include "video/bit_rates.h"
#include "video/passage.h"

enum { PACKET_FRAMES = 1024, LEAD_FRAMES = 6 * PACKET_FRAMES, TAIL_FRAMES = 3 * PACKET_FRAMES };
enum { SHARED_FRAMES = LEAD_FRAMES + TAIL_FRAMES, MOST_DRIFT_FRAMES = 8 * PACKET_FRAMES };
enum { CD_RATE = 44100, VIDEO_RATE = 48000, STEREO = 2 };

// Each attempt aims at so much of the last one's rate.
enum { MOST_ATTEMPTS = 5, RETRY_PERCENT = 75 };

static AVCodecContext *new_encoder(int rate, int channels) {
  if (IS_LEFT_OUT(aac)) dw_fail("bad_arguments", "this build leaves out AAC, which that format needs");
  AVCodecContext *encoder = avcodec_alloc_context3(FFMPEG_ENCODER(aac));
  encoder->sample_fmt = AV_SAMPLE_FMT_FLTP;
  encoder->sample_rate = rate;
  encoder->bit_rate = (int64_t)AAC_BITS_PER_CHANNEL_SECOND * channels;
  encoder->flags |= AV_CODEC_FLAG_BITEXACT;
  av_channel_layout_default(&encoder->ch_layout, channels);
  check_encoding(av_opt_set(encoder->priv_data, "aac_coder", "fast", 0));
  check_encoding(avcodec_open2(encoder, NULL, NULL));
  return encoder;
}

static const AVStream *find_sound(const timeline *video) {
  broadcast_find_late_track(video->file, AVMEDIA_TYPE_AUDIO);
  return container_find_track(video->file, AVMEDIA_TYPE_AUDIO, find_sound_decoder);
}

static sound *open_sound(const timeline *video) {
  if (find_sound(video) == NULL) return NULL;
  return sound_open_unless_empty(reader_share(&video->file->source));
}

bool lacks_sound_decoder(const timeline *video) {
  const AVStream *track = find_sound(video);
  return track != NULL && find_sound_decoder(track->codecpar->codec_id) == NULL;
}

int channels_of_segments(const timeline *video) {
  sound *source = lacks_sound_decoder(video) ? NULL : open_sound(video);
  if (source == NULL) return 0;
  int channels = sound_channels(source);
  sound_close(source);
  return channels;
}

static int64_t next_packet_start(int64_t frame) { return (frame + PACKET_FRAMES - 1) / PACKET_FRAMES * PACKET_FRAMES; }

// In frames. Those from `first` on are heard, and the packets from `start` to `end` are kept.
typedef struct {
  int64_t first, start, end;
} packet_range;

static coded_track encode_passage(AVCodecContext *encoder, const passage *heard, packet_range kept) {
  coded_track track = track_new(encoder->sample_rate);
  check_encoding(avcodec_parameters_from_context(track.codec, encoder));
  for (int at = 0; at < kept.end + TAIL_FRAMES - kept.first; at += PACKET_FRAMES) {
    AVFrame *samples = new_samples(encoder, PACKET_FRAMES);
    av_samples_copy(samples->data, heard->samples->data, 0, at, PACKET_FRAMES, encoder->ch_layout.nb_channels, samples->format);
    samples->pts = kept.first + at;
    check_encoding(avcodec_send_frame(encoder, samples));
    av_frame_free(&samples);
    AVPacket *packet = av_packet_alloc();
    int status = avcodec_receive_packet(encoder, packet);
    if (status != AVERROR(EAGAIN)) check_encoding(status);
    if (status >= 0 && packet->pts >= kept.start && packet->pts < kept.end) {
      track_add(&track, packet);
    } else {
      av_packet_free(&packet);
    }
  }
  return track;
}

static bool exceeds_peak(coded_track *track) {
  int count = track_count(track);
  int64_t bytes = 0;
  for (int i = 0; i < count; i++) bytes += track_packets(track)[i]->size;
  int64_t peak = bit_rates_of_sound(track->codec->ch_layout.nb_channels).peak;
  return bits_of_sound(bytes, count) * track->units_per_second > peak * count * PACKET_FRAMES;
}

// A packet begins at `origin`, which is the result's time zero. A decoder needs the packet before it too.
static coded_track encode(const timeline *video, int64_t start, int64_t end, bool is_segment, double gain) {
  int64_t origin = is_segment ? 0 : start;
  sound *source = open_sound(video);
  if (source == NULL) return (coded_track){0};
  AVCodecContext *encoder = new_encoder(sound_rate(source) == CD_RATE ? CD_RATE : VIDEO_RATE, sound_channels(source));
  int rate = encoder->sample_rate;
  int64_t kept_start = start == origin ? -PACKET_FRAMES : next_packet_start(av_rescale(start - origin, rate, TICKS_PER_SECOND));
  int64_t kept_end = next_packet_start(av_rescale(end - origin, rate, TICKS_PER_SECOND)), first = kept_start - LEAD_FRAMES;
  int64_t shift = av_rescale(origin, rate, TICKS_PER_SECOND) + av_rescale(av_sat_sub64(video->start_us, sound_start_us(source)), rate, AV_TIME_BASE);
  int length = kept_end + TAIL_FRAMES - first;
  passage heard = passage_decode(source, encoder, first + shift, length + (is_segment ? MOST_DRIFT_FRAMES : 0), gain);
  if (is_segment && heard.has_drifted && length > 2 * SHARED_FRAMES) {
    passage next = passage_decode(open_sound(video), encoder, kept_end - LEAD_FRAMES + shift, SHARED_FRAMES, gain);
    passage_lead_into(&heard, encoder, SHARED_FRAMES, length - SHARED_FRAMES, &next);
    passage_free(&next);
  }

  packet_range kept = {first, kept_start, kept_end};
  coded_track track = encode_passage(encoder, &heard, kept);
  // Loud noise after silence takes far more than the encoder aims at.
  for (int attempt = 1; is_segment && attempt < MOST_ATTEMPTS && exceeds_peak(&track); attempt++) {
    AVCodecContext *next = new_encoder(rate, encoder->ch_layout.nb_channels);
    // The shapes of the overlaps follow the rate with which it was opened, and must stay those of the neighbours.
    next->bit_rate = encoder->bit_rate * RETRY_PERCENT / 100;
    avcodec_free_context(&encoder);
    track_free(&track);
    track = encode_passage(encoder = next, &heard, kept);
  }
  passage_free(&heard);
  avcodec_free_context(&encoder);
  return track;
}

static coded_track ending_at(coded_track track, int64_t end) {
  if (track_count(&track) == 0) return track;
  AVPacket *last = track_packets(&track)[track_count(&track) - 1];
  last->duration = av_rescale(end, track.units_per_second, TICKS_PER_SECOND) - last->pts;
  return track;
}

coded_track aac_of_excerpt(const timeline *video, int64_t start, int64_t end) {
  return ending_at(encode(video, start, end, false, 0), end - start);
}

coded_track aac_of_segment(const timeline *video, int64_t start, int64_t end) {
  return lacks_sound_decoder(video) ? (coded_track){0} : encode(video, start, end, true, 0);
}

coded_track aac_of_part(const timeline *video, int64_t start, int64_t end, bool is_last, double gain) {
  coded_track track = encode(video, start, end, true, gain);
  return is_last ? ending_at(track, end) : track;
}

void add_powers_of_sound(buffer *powers, const timeline *video, int64_t start_ms, int64_t end_ms) {
  sound *source = open_sound(video);
  if (source == NULL) return;
  int64_t shift_ms = av_sat_sub64(video->start_us, sound_start_us(source)) / 1000, first_ms = FFMAX(0, start_ms + shift_ms);
  if (end_ms + shift_ms > first_ms) {
    sound_choose_for_video(source, first_ms, end_ms + shift_ms - first_ms);
    add_powers_of_blocks(powers, source);
  }
  sound_close(source);
}
