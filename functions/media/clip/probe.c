#include "clip/probe.h"

#include "clip/alpha.h"
#include "clip/broadcast.h"
#include "clip/container.h"
#include "clip/crop.h"
#include "clip/frame_shape.h"
#include "clip/joins.h"
#include "clip/length.h"
#include "clip/matroska_end.h"
#include "sound/frames.h"

// Enough for a parser to see a few frames of MP3 or ADTS, whose files have no header.
enum { PARSED_BYTES = 16 << 10 };

// Matroska's header names the kind of document within this many bytes.
enum { DOCUMENT_TYPE_WITHIN = 64 };

enum { FLAC_STREAM_INFO_BYTES = 34, ADTS_HEADER_BYTES = 7, AAC_FRAME_SAMPLES = 1024 };

static const char *format_of(container *file) {
  if (container_is(file, "mov")) {
    const AVDictionaryEntry *brand = av_dict_get(file->demuxer->metadata, "major_brand", NULL, 0);
    return brand == NULL || strncmp(brand->value, "qt", 2) == 0 ? "mov" : "mp4";
  }
  if (!container_is(file, "matroska")) return file->demuxer->iformat->name;
  for (int offset = 0; offset < DOCUMENT_TYPE_WITHIN; offset++) {
    if (reader_sees(&file->source, offset, "webm")) return "webm";
  }
  return "matroska";
}

static const char *codec_of(const AVStream *track) {
  enum AVCodecID codec = track->codecpar->codec_id;
  return avcodec_descriptor_get(codec) == NULL ? "unknown" : avcodec_get_name(codec);
}

static void describe_video(clip_info *info, container *file) {
  read_crop(file);
  frame_shape shape = read_frame_shape(file);
  aperture shown = aperture_of(file, shape);
  const AVStream *track = file->track;
  int width = FFMIN(INT_MAX, av_rescale(shown.width, shape.pixel.num, shape.pixel.den)), height = shown.height;
  bool is_sideways = track_orientation(track).transpose;
  info->video_codec = codec_of(track);
  info->has_alpha = track_has_alpha(track);
  info->width = is_sideways ? height : width;
  info->height = is_sideways ? width : height;
}

// FFmpeg leaves FLAC's stream information to its decoder. From byte 10 it is: rate (20 bits) | channels - 1 (3).
static void describe_flac(clip_info *info, const AVCodecParameters *track) {
  if (track->extradata_size < FLAC_STREAM_INFO_BYTES) return;
  const uint8_t *at = track->extradata + 10;
  info->sample_rate = at[0] << 12 | at[1] << 4 | at[2] >> 4;
  info->channels = (at[2] >> 1 & 7) + 1;
}

// And likewise ADTS's header, which from byte 2 is: profile (2 bits) | rate (4) | unused (1) | channels (3).
static void describe_adts(clip_info *info, const AVPacket *packet) {
  static const int RATES[16] = {96000, 88200, 64000, 48000, 44100, 32000, 24000, 22050, 16000, 12000, 11025, 8000, 7350};
  static const int CHANNELS[8] = {0, 1, 2, 3, 4, 5, 6, 8};
  if (packet->size < ADTS_HEADER_BYTES || packet->data[0] != 0xFF || (packet->data[1] & 0xF6) != 0xF0) return;
  info->sample_rate = RATES[packet->data[2] >> 2 & 15];
  info->channels = CHANNELS[(packet->data[2] & 1) << 2 | packet->data[3] >> 6];
}

// An MPEG stream has no header for its sound either. This must come before a track is selected.
static void describe_adts_in_broadcast(clip_info *info, container *file, const AVStream *track) {
  enum { SOUND_BEGINS_WITHIN = 8 << 20 };
  AVPacket *packet = av_packet_alloc();
  while (info->sample_rate == 0 && avio_tell(file->input) < SOUND_BEGINS_WITHIN && av_read_frame(file->demuxer, packet) >= 0) {
    if (packet->stream_index == track->index) describe_adts(info, packet);
    av_packet_unref(packet);
  }
  av_packet_free(&packet);
  broadcast_rewind(file);
}

// MP4's header says stereo of any MP3. A frame's header has its mode in the first two bits of byte 3.
static void describe_mp3_in_mp4(clip_info *info, container *file, AVStream *track) {
  enum { MONO = 3 };
  const AVIndexEntry *first = avformat_index_get_entry(track, 0);
  if (first == NULL || first->pos < 0 || first->pos >= file->stream.end) return;
  uint8_t header[4];
  int64_t demuxers_position = file->source.position;
  container_peek(file, file->stream.start + first->pos, header, sizeof header);
  file->source.position = demuxers_position;
  if (header[0] == 0xFF) info->channels = header[3] >> 6 == MONO ? 1 : 2;
}

// MP3 and ADTS say what they hold in each frame, and MP3 says how long it is only in an optional tag.
static void describe_raw_stream(clip_info *info, container *file) {
  AVPacket *packet = av_packet_alloc();
  int64_t first_byte = avio_tell(file->input), bytes = 0, samples = 0;
  bool goes_on;
  while ((goes_on = container_read(file, packet)) && bytes < PARSED_BYTES) {
    if (container_is(file, "aac")) {
      describe_adts(info, packet);
      samples += AAC_FRAME_SAMPLES;
    } else {
      info->sample_rate = file->track->codecpar->sample_rate;
      info->channels = file->track->codecpar->ch_layout.nb_channels;
      samples += av_rescale(packet->duration * file->track->time_base.num, info->sample_rate, file->track->time_base.den);
    }
    bytes += packet->size;
  }
  av_packet_free(&packet);
  if (info->sample_rate <= 0 || samples <= 0) container_fail_corrupt(file, "it holds no sound");
  if (container_is(file, "mp3")) info->duration_ms = mp3_played_ms(file, info->sample_rate) ?: info->duration_ms;
  if (info->duration_ms > 0) return;
  info->duration_ms = av_rescale(goes_on ? avio_size(file->input) - first_byte : bytes, samples * 1000, bytes * info->sample_rate);
  info->duration_is_estimate = goes_on;
}

// A piece that was cut from a longer Matroska file may keep its times, and its header may then count from the original's start.
// The demuxer has stopped after the first cluster's id. Each size has as many bytes after its first as that has leading zeros.
//
//   size | perhaps a checksum: BF 84 (4) | E7 | size | the cluster's time
static bool begins_late(container *file) {
  enum { LATEST_USUAL_START_MS = 1000, CHECKSUM = 0xBF, CHECKSUM_BYTES = 6, TIME = 0xE7 };
  uint8_t cluster[32];
  int64_t demuxers_position = file->source.position, time = 0;
  container_peek(file, file->stream.start + avio_tell(file->input), cluster, sizeof cluster);
  file->source.position = demuxers_position;
  const uint8_t *at = cluster + 8 - av_log2(cluster[0]);
  if (at[0] == CHECKSUM) at += CHECKSUM_BYTES;
  for (int i = 0; at[0] == TIME && i < (at[1] & 7); i++) time = time << 8 | at[2 + i];
  return av_rescale_q(time, file->track->time_base, (AVRational){1, 1000}) > LATEST_USUAL_START_MS;
}

// It is 0 if only the packets can tell. Matroska's header does not say whether the video begins after the sound.
static int64_t declared_ms(container *file, bool has_sound) {
  bool is_matroska = container_is(file, "matroska");
  if (is_matroska && begins_late(file)) return 0;
  int64_t start_us = is_matroska && has_sound ? first_frame_us(file) : AV_NOPTS_VALUE;
  if (start_us == AV_NOPTS_VALUE) start_us = declared_start_us(file, file->track);
  int64_t length_ms = declared_length_ms(file, start_us);
  if (length_ms == 0) return 0;
  if (!is_matroska) return checked_length_ms(file, start_us, length_ms);
  int64_t last_us = av_rescale_q_rnd(latest_time_at_end(file), file->track->time_base, AV_TIME_BASE_Q, AV_ROUND_DOWN | AV_ROUND_PASS_MINMAX);
  return av_sat_sub64(last_us, start_us) / 1000 - length_ms > USUAL_ERROR_OF_LENGTH_MS ? checked_length_ms(file, start_us, length_ms) : length_ms;
}

clip_info clip_probe(reader source) {
  container file;
  container_open(&file, source, "a picture, a clip or a recording");
  broadcast_find_late_track(&file, AVMEDIA_TYPE_VIDEO);
  broadcast_find_late_track(&file, AVMEDIA_TYPE_AUDIO);
  AVStream *video = container_find_track(&file, AVMEDIA_TYPE_VIDEO, NULL);
  AVStream *sound = container_find_track(&file, AVMEDIA_TYPE_AUDIO, NULL);
  if (video == NULL && sound == NULL) container_fail_corrupt(&file, "it has neither video nor sound");

  clip_info info = {0};
  if (sound != NULL) {
    info.sound_codec = codec_of(sound);
    info.sample_rate = sound->codecpar->sample_rate;
    info.channels = sound->codecpar->ch_layout.nb_channels;
    // Its header may name the rate of the original.
    if (sound->codecpar->codec_id == AV_CODEC_ID_OPUS) info.sample_rate = OPUS_RATE;
    if (sound->codecpar->codec_id == AV_CODEC_ID_FLAC) describe_flac(&info, sound->codecpar);
    if (sound->codecpar->codec_id == AV_CODEC_ID_MP3 && container_is(&file, "mov")) describe_mp3_in_mp4(&info, &file, sound);
    if (sound->codecpar->codec_id == AV_CODEC_ID_AAC && is_broadcast(&file)) describe_adts_in_broadcast(&info, &file, sound);
  }
  container_select(&file, video ?: sound);
  info.duration_ms = declared_ms(&file, sound != NULL);
  info.format = format_of(&file);
  if (container_is(&file, "mp3") || container_is(&file, "aac")) {
    describe_raw_stream(&info, &file);
  } else if (container_is(&file, "ogg") && first_stream_end(&file, file.stream.end) < file.stream.end) {
    info.duration_ms = ogg_chain_ms(&file) ?: info.duration_ms;
    info.duration_is_estimate = true;
  } else if (is_broadcast(&file)) {
    // FFmpeg leaves the length of AAC's frames to its decoder.
    if (file.track->codecpar->codec_id == AV_CODEC_ID_AAC && info.sample_rate > 0) {
      file.frame_length = av_rescale_q(AAC_FRAME_SAMPLES, (AVRational){1, info.sample_rate}, file.track->time_base);
    }
    info.duration_ms = broadcast_measure(&file).ms;
  } else if (info.duration_ms == 0) {
    info.duration_ms = measure_length_ms(&file, AV_NOPTS_VALUE);
  }
  if (file.track->codecpar->codec_type == AVMEDIA_TYPE_VIDEO) describe_video(&info, &file);
  container_close(&file);
  return info;
}
