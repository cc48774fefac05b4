#include "clip/container.h"

#include <libavutil/avstring.h>

#include "clip/boxes.h"
#include "clip/broadcast.h"
#include "clip/descriptions.h"
#include "clip/fragments.h"
#include "clip/frame_order.h"
#include "clip/joins.h"
#include "clip/motion_photo.h"
#include "io/bytes.h"

enum { DEMUXER_BUFFER_BYTES = 32 << 10 };

// FFmpeg gives this score to almost any bytes, for the chance that they hold one frame of MP3.
enum { MEANINGLESS_PROBE_SCORE = 1 };

// The sources among those in codecs/ffmpeg.mk. The native build links a library that has hundreds more.
static const char DEMUXERS[] = "mov,matroska,mpegts,mpeg,avi,ogg,mp3,aac,ac3,eac3,amr,flac,wav,aiff,caf";

static int on_read(void *context, uint8_t *to, int count) {
  container *self = context;
  size_t read = reader_read(&self->source, to, av_clip64(self->stream.end - self->source.position, 0, count));
  return read > 0 ? (int)read : AVERROR_EOF;
}

static int64_t on_seek(void *context, int64_t offset, int whence) {
  container *self = context;
  if (whence == AVSEEK_SIZE) return self->stream.end - self->stream.start;
  if (whence != SEEK_SET || offset < 0) return AVERROR(EINVAL);
  self->source.position = av_sat_add64(self->stream.start, offset);
  return offset;
}

void container_fail_corrupt(const container *self, const char *cause) {
  dw_fail("bad_media", "%s is corrupt or truncated: %s", self->source.key, cause);
}

void container_check(const container *self, int status) {
  if (status >= 0) return;
  if (status == AVERROR(ENOMEM)) dw_fail("memory_limit", "%s needs too much memory", self->source.key);
  if (status == AVERROR_EOF) reader_fail_truncated(&self->source);
  if (status == AVERROR_PATCHWELCOME || status == AVERROR(ENOSYS)) {
    dw_fail("bad_media", "%s is corrupt, or uses a part of its format that is unsupported", self->source.key);
  }
  container_fail_corrupt(self, "it breaks the rules of its format");
}

static void open_demuxer(container *self, const AVInputFormat *format) {
  self->demuxer = avformat_alloc_context();
  if (self->demuxer == NULL) container_check(self, AVERROR(ENOMEM));
  self->demuxer->pb = self->input;
  // FFmpeg suspects that PCM in WAV is another codec in disguise, and would spend milliseconds searching it.
  if (strcmp(format->name, "wav") == 0) self->demuxer->max_probe_packets = 1;
  AVDictionary *options = NULL;
  if (self->ignores_edits) container_check(self, av_dict_set(&options, "ignore_editlist", "1", 0));
  container_check(self, avformat_open_input(&self->demuxer, NULL, format, &options));
  av_dict_free(&options);
  // These two keep each frame as a packet of its own. The other formats need a parser to find where frames end.
  if (container_is(self, "mov") || container_is(self, "matroska")) self->demuxer->flags |= AVFMT_FLAG_NOPARSE;
  if (container_is(self, "mov")) restore_frame_sizes(self);
  if (is_broadcast(self)) broadcast_find_tracks(self);
}

// An MP3 of a frame or two is too short for FFmpeg to recognise, but for the encoder's tag. That follows the first
// frame's header and side information, which has one of three lengths.
static bool has_encoders_tag(container *self) {
  static const int OFFSETS[] = {4 + 9, 4 + 17, 4 + 32};
  bool found = false;
  for (size_t i = 0; i < FF_ARRAY_ELEMS(OFFSETS); i++) {
    int64_t at = self->stream.start + OFFSETS[i];
    found |= reader_sees(&self->source, at, "Xing") || reader_sees(&self->source, at, "Info");
  }
  return found && reader_sees(&self->source, self->stream.start, "\xFF");
}

void container_open(container *self, reader source, const char *expected) {
  *self = (container){.source = source};
  // The function is most likely to move at its first read, and has least to carry before FFmpeg has started.
  if (!find_motion_photos_clip(&self->source, &self->stream)) self->stream = without_tags(&self->source);
  self->source.position = self->stream.start;

  av_log_set_level(AV_LOG_QUIET);
  self->input = avio_alloc_context(av_malloc(DEMUXER_BUFFER_BYTES), DEMUXER_BUFFER_BYTES, false, self, on_read, NULL,
                                   on_seek);
  if (self->input == NULL) container_check(self, AVERROR(ENOMEM));
  const AVInputFormat *format = NULL;
  int score = av_probe_input_buffer2(self->input, &format, "", NULL, 0, 0);
  if (score <= MEANINGLESS_PROBE_SCORE) format = has_encoders_tag(self) ? av_find_input_format("mp3") : NULL;
  if (format == NULL || av_match_list(format->name, DEMUXERS, ',') <= 0) {
    dw_fail("bad_media", "%s is corrupt or in an unsupported format: it is not %s", source.key, expected);
  }
  // The box may be at the far end, where the demuxer is about to go too. A later search would read both ends again.
  if (av_match_name("mov", format->name)) {
    int64_t demuxers_position = self->source.position;
    self->movie = box_find(&self->source, self->stream, "moov");
    self->source.position = demuxers_position;
  }
  open_demuxer(self, format);
}

void container_rewind(container *self) {
  if (is_broadcast(self)) return broadcast_rewind(self);
  const AVInputFormat *format = self->demuxer->iformat;
  unsigned selected = self->track->index;
  avformat_close_input(&self->demuxer);
  container_check(self, (int)avio_seek(self->input, 0, SEEK_SET));
  open_demuxer(self, format);
  if (selected >= self->demuxer->nb_streams) container_fail_corrupt(self, "its tracks change");
  container_select(self, self->demuxer->streams[selected]);
}

void container_open_again(container *self, const container *first) {
  container_open(self, reader_share(&first->source), "a clip");
  broadcast_find_late_track(self, first->track->codecpar->codec_type);
  if ((unsigned)first->track->index >= self->demuxer->nb_streams) container_fail_corrupt(self, "its tracks change");
  container_select(self, self->demuxer->streams[first->track->index]);
  if (first->ignores_edits) container_ignore_edits(self);
}

void container_ignore_edits(container *self) {
  self->ignores_edits = true;
  container_rewind(self);
}

void container_close(container *self) {
  buffer_free(&self->seek_points);
  av_parser_close(self->field_parser);
  avcodec_free_context(&self->parsed);
  avformat_close_input(&self->demuxer);
  av_free(self->input->buffer);
  avio_context_free(&self->input);
  reader_close(&self->source);
}

bool container_is(const container *self, const char *demuxer) {
  return av_match_name(demuxer, self->demuxer->iformat->name);
}

bool track_is_playable(const AVStream *track, enum AVMediaType type) {
  return track->codecpar->codec_type == type && !(track->disposition & AV_DISPOSITION_ATTACHED_PIC);
}

AVStream *container_find_track(const container *self, enum AVMediaType type, decoder_finder *find_decoder) {
  AVStream *best = NULL;
  int best_rank = -1;
  for (unsigned i = 0; i < self->demuxer->nb_streams; i++) {
    AVStream *track = self->demuxer->streams[i];
    enum AVCodecID codec = track->codecpar->codec_id;
    bool is_decodable = find_decoder == NULL ? codec != AV_CODEC_ID_NONE : find_decoder(codec) != NULL;
    int rank = 2 * is_decodable + ((track->disposition & AV_DISPOSITION_DEFAULT) != 0);
    if (track_is_playable(track, type) && rank > best_rank) {
      best = track;
      best_rank = rank;
    }
  }
  return best;
}

void container_select(container *self, AVStream *track) {
  self->track = track;
  broadcast_select(self, track);
  // Opus's header may name the rate of the original, in which the demuxer would count the padding at the end.
  if (track->codecpar->codec_id == AV_CODEC_ID_OPUS) track->codecpar->sample_rate = OPUS_RATE;
  // In Ogg FLAC only the first packet after the end of a page has a time. FFmpeg's guess for the others may be a page off.
  if (container_is(self, "ogg") && track->codecpar->codec_id == AV_CODEC_ID_FLAC) {
    self->demuxer->flags |= AVFMT_FLAG_NOPARSE | AVFMT_FLAG_NOFILLIN;
  }
  // Matroska gives no time to a frame from before zero. FFmpeg would make one up for a B-frame of the older codecs, which is another's.
  if (container_is(self, "matroska") && reorders_frames(self) && !numbers_its_frames(track)) self->demuxer->flags |= AVFMT_FLAG_NOFILLIN;
  for (unsigned i = 0; i < self->demuxer->nb_streams; i++) {
    if (self->demuxer->streams[i] != track) self->demuxer->streams[i]->discard = AVDISCARD_ALL;
  }
}

void container_select_decodable(container *self, enum AVMediaType type, decoder_finder *find_decoder) {
  const char *key = self->source.key, *kind = type == AVMEDIA_TYPE_VIDEO ? "video" : "sound";
  broadcast_find_late_track(self, type);
  AVStream *track = container_find_track(self, type, find_decoder);
  if (track == NULL) dw_fail("bad_media", "%s has no %s track", key, kind);
  if (find_decoder(track->codecpar->codec_id) == NULL) {
    dw_fail("bad_media", "%s is unsupported: this build has no decoder for its %s, which is %s", key, kind,
            track->codecpar->codec_id == AV_CODEC_ID_NONE ? "unknown" : avcodec_get_name(track->codecpar->codec_id));
  }
  if (track_side_data(track, AV_PKT_DATA_ENCRYPTION_INIT_INFO) || av_dict_get(track->metadata, "enc_key_id", NULL, 0)) {
    dw_fail("bad_media", "%s is unsupported: its %s is encrypted", key, kind);
  }
  self->has_fragments = container_is(self, "mov") && has_fragments(self);
  container_select(self, track);
}

AVCodecContext *container_new_decoder(const container *self, decoder_finder *find_decoder) {
  const AVCodecParameters *parameters = self->track->codecpar;
  AVCodecContext *decoder = avcodec_alloc_context3(find_decoder(parameters->codec_id));
  container_check(self, decoder == NULL ? AVERROR(ENOMEM) : avcodec_parameters_to_context(decoder, parameters));
  decoder->pkt_timebase = self->track->time_base;
  decoder->thread_count = 1;
  decoder->flags |= AV_CODEC_FLAG_UNALIGNED;  // Otherwise it rounds a crop on the left down.
  return decoder;
}

// FLAC and Ogg are searched by times, which begin again in a file that was joined to them. So a first attempt only shows
// how much of the file matters. The result is where that part ends, or the join if there is one within it.
static int64_t end_for_seeking(container *self, int64_t time) {
  enum { MARGIN_BYTES = 256 << 10 };
  if (!container_is(self, "flac") && !container_is(self, "ogg")) return self->stream.end;
  if (self->searched_end > 0 && time <= self->searched_time) return self->searched_end;
  bool found = av_seek_frame(self->demuxer, self->track->index, time, AVSEEK_FLAG_BACKWARD) >= 0;
  int64_t reached = found ? self->stream.start + avio_tell(self->input) + MARGIN_BYTES : INT64_MAX;
  container_rewind(self);
  self->searched_time = time;
  return self->searched_end = first_stream_end(self, FFMIN(reached, self->stream.end));
}

bool container_seek(container *self, int64_t time) {
  if (is_broadcast(self)) return broadcast_seek(self, time);
  if (self->has_fragments && has_false_list_of_fragments(self)) {
    container_rewind(self);
    return false;
  }
  int64_t end = self->stream.end;
  self->stream.end = end_for_seeking(self, time);
  if (self->stream.end < end) avio_flush(self->input);  // Its buffer may hold what lies beyond.
  // The index of a Matroska clip covers only its video. Seeking by another track would read the file from its start.
  AVStream *indexed = self->track;
  if (container_is(self, "matroska") && indexed->codecpar->codec_type != AVMEDIA_TYPE_VIDEO) {
    indexed = container_find_track(self, AVMEDIA_TYPE_VIDEO, NULL) ?: indexed;
  }
  enum AVDiscard discard = indexed->discard;
  indexed->discard = AVDISCARD_DEFAULT;
  time = av_rescale_q(time, self->track->time_base, indexed->time_base);
  bool found = av_seek_frame(self->demuxer, indexed->index, time, AVSEEK_FLAG_BACKWARD) >= 0;
  self->stream.end = end;
  indexed->discard = discard;
  if (!found) container_rewind(self);
  return found;
}

// The MP4 demuxer reports a plain end of file when its index points past that end.
static bool is_cut_mp4(container *self) {
  if (self->has_fragments) return lacks_fragments(self);
  const AVIndexEntry *last = avformat_index_get_entry(self->track, avformat_index_get_entries_count(self->track) - 1);
  return last != NULL && last->pos + last->size > self->stream.end - self->stream.start;
}

//   AVI  "RIFF" | size (4) | contents, and the same again for each further GiB. A writer to a pipe leaves all ones as the size.
static bool is_cut_avi(container *self) {
  uint8_t header[8];
  int64_t at = self->stream.start, demuxers_position = self->source.position;
  for (; at < self->stream.end; at += sizeof header + (int64_t)little32(header + 4)) {
    container_peek(self, at, header, sizeof header);
    if (memcmp(header, "RIFF", 4) != 0 || little32(header + 4) == UINT32_MAX) break;
  }
  self->source.position = demuxers_position;
  return at > self->stream.end;
}

bool container_read_either(container *self, const AVStream *other, AVPacket *packet) {
  bool is_mp4 = container_is(self, "mov"), is_avi = container_is(self, "avi");
  do {
    av_packet_unref(packet);
    int status = av_read_frame(self->demuxer, packet);
    if (status == AVERROR_EOF && !(is_mp4 && is_cut_mp4(self)) && !(is_avi && is_cut_avi(self))) return false;
    container_check(self, status);
  } while ((packet->stream_index != self->track->index && packet->stream_index != other->index) || packet->size == 0 ||
           FFMAX(0, packet->pos) < self->sought_position);
  self->sought_position = 0;
  if (packet->duration == 0 && self->track->codecpar->codec_type == AVMEDIA_TYPE_VIDEO) packet->duration = self->frame_length;
  if ((is_mp4 || is_avi) && (packet->flags & AV_PKT_FLAG_CORRUPT)) reader_fail_truncated(&self->source);
  return true;
}

bool container_read(container *self, AVPacket *packet) { return container_read_either(self, self->track, packet); }

void container_peek(container *self, int64_t at, uint8_t *to, int count) {
  memset(to, 0, count);
  self->source.position = at;
  reader_read(&self->source, to, av_clip64(self->stream.end - at, 0, count));
}

const uint8_t *track_side_data(const AVStream *track, enum AVPacketSideDataType type) {
#if LIBAVFORMAT_VERSION_MAJOR < 61
  return av_stream_get_side_data(track, type, NULL);
#else
  const AVCodecParameters *codec = track->codecpar;
  const AVPacketSideData *found = av_packet_side_data_get(codec->coded_side_data, codec->nb_coded_side_data, type);
  return found == NULL ? NULL : found->data;
#endif
}

// The matrix shows a stored (x, y) at (m[0] x + m[3] y, m[1] x + m[4] y).
orientation track_orientation(const AVStream *track) {
  const int32_t *m = (const int32_t *)track_side_data(track, AV_PKT_DATA_DISPLAYMATRIX);
  if (m == NULL) return (orientation){0};
  if (llabs(m[1]) > llabs(m[0])) return (orientation){.mirror_x = m[1] < 0, .mirror_y = m[3] < 0, .transpose = true};
  return (orientation){.mirror_x = m[0] < 0, .mirror_y = m[4] < 0};
}
