#include "clip/broadcast.h"

#include "clip/frame_header.h"
#include "clip/frame_order.h"
#include "clip/length.h"

// At the highest bit rate of a camcorder, this is over half a second, within which every track has begun.
enum { SEARCHED_BYTES = 2 << 20 };

// A frame that is larger than this begins a part of its own, and so has a time.
enum { LAST_BYTES = 128 << 10 };

// A video CD has a system header for each track, in its first parts.
enum { SYSTEM_HEADERS_WITHIN = 8 << 10 };

// A smaller step back may be no more than reordering, unless it leads to a keyframe. A smaller step forward is a pause.
enum { LEAST_JUMP_BACK_MS = 1000, LEAST_JUMP_FORWARD_MS = 10000, LEAST_JUMP_FRAMES = 16 };

// Film on a DVD shows its frames for two and for three fields in turn. These bound one frame's length in sixths of the next one's.
enum { FEWEST_SIXTHS = 4, MOST_SIXTHS = 9, SIXTHS_OF_A_PAUSE = 18 };

// Every frame may be a keyframe, and a function that moves would carry them all.
enum { LEAST_MS_BETWEEN_SEEK_POINTS = 250 };

// A search that goes on for long needs larger reads, or it would run out of effects. Camcorders begin a new file by 4 GiB.
enum { LONG_SEARCH_BYTES = 8 << 20, MAX_SEARCHED_GIB = 4 };

// A part of the stream may begin with the end of a frame, which after a seek would take the time of the next one. So reading
// begins at `lead_in`, which is the part with a time before that.
typedef struct {
  int64_t time, position, lead_in;
} seek_point;

static int64_t in_track_units(const container *file, int ms) { return av_rescale_q(ms, (AVRational){1, 1000}, file->track->time_base); }

bool is_broadcast(const container *file) { return container_is(file, "mpegts") || container_is(file, "mpeg"); }

static void go_to(container *file, seek_point point) {
  container_check(file, av_seek_frame(file->demuxer, -1, point.lead_in, AVSEEK_FLAG_BYTE));
  file->sought_position = point.position;
  file->latest_dts = AV_NOPTS_VALUE;
}

void broadcast_rewind(container *file) { go_to(file, (seek_point){0}); }

// For a track that need not be selected.
static bool read_of(container *file, const AVStream *track, AVPacket *packet) {
  do {
    av_packet_unref(packet);
    if (av_read_frame(file->demuxer, packet) < 0) return false;
  } while (packet->stream_index != track->index);
  return true;
}

// FFmpeg would ask a decoder. The parser knows it too, from the first keyframe on.
static void find_frame_size(container *file, AVStream *track) {
  AVPacket *packet = av_packet_alloc();
  broadcast_rewind(file);
  while (track->codecpar->width <= 0 && read_of(file, track, packet)) {
    const AVCodecParserContext *parser = av_stream_get_parser(track);
    if (parser == NULL) break;
    track->codecpar->width = parser->width;
    track->codecpar->height = parser->height;
    file->frame_length = packet->duration;
  }
  av_packet_free(&packet);
}

// A program stream has times for only some of its frames. To work out the others, FFmpeg must know that MPEG-1 shows a frame
// only once the next is decoded, which it would learn from a decoder.
static void fill_in_times(container *file) {
  AVPacket *packet = av_packet_alloc();
  while (avio_tell(file->input) < SEARCHED_BYTES && av_read_frame(file->demuxer, packet) >= 0) {
    AVCodecParameters *codec = file->demuxer->streams[packet->stream_index]->codecpar;
    av_packet_unref(packet);
    if (codec->codec_id == AV_CODEC_ID_MPEG1VIDEO || codec->codec_id == AV_CODEC_ID_MPEG2VIDEO) codec->video_delay = 1;
    if (codec->codec_type == AVMEDIA_TYPE_VIDEO) break;
  }
  av_packet_free(&packet);
  broadcast_rewind(file);
  file->demuxer->flags |= AVFMT_FLAG_GENPTS;
}

static bool is_mpeg_video(const AVStream *track) {
  return track->codecpar->codec_id == AV_CODEC_ID_MPEG1VIDEO || track->codecpar->codec_id == AV_CODEC_ID_MPEG2VIDEO;
}

// FFmpeg cannot work out the missing times of later codecs, and in trying it spoils some of those that are written.
void broadcast_select(container *file, const AVStream *track) {
  if (!container_is(file, "mpeg")) return;
  file->demuxer->flags &= ~AVFMT_FLAG_NOFILLIN;
  if (track != NULL && track->codecpar->codec_type == AVMEDIA_TYPE_VIDEO && !is_mpeg_video(track)) {
    file->demuxer->flags |= AVFMT_FLAG_NOFILLIN;
  }
}

// A packet before the first keyframe may be taken for a single field.
static int64_t stated_frame_length(container *file, const AVStream *track) {
  AVPacket *packet = av_packet_alloc();
  broadcast_rewind(file);
  while (read_of(file, track, packet) && !(packet->flags & AV_PKT_FLAG_KEY)) continue;
  int64_t length = packet->duration;
  av_packet_free(&packet);
  return length;
}

// For video that states no rate. A written time may be too late for its frame, but not too early, so the shortest result is right.
static void measure_frame_length(container *file, AVStream *track) {
  AVPacket *packet = av_packet_alloc();
  int64_t first = AV_NOPTS_VALUE, frames = 0;
  broadcast_select(file, track);
  broadcast_rewind(file);
  while (avio_tell(file->input) < SEARCHED_BYTES && read_of(file, track, packet)) {
    if (first == AV_NOPTS_VALUE) first = packet->dts;
    if (frames > 0 && packet->dts > first) file->frame_length = FFMIN(file->frame_length ?: INT32_MAX, (packet->dts - first) / frames);
    frames += first != AV_NOPTS_VALUE;
  }
  broadcast_select(file, NULL);
  av_packet_free(&packet);
}

//   MPEG-1   00 00 01 | id | length (2) | any FF | perhaps a buffer's size (2) | one time (5) or two | payload
//   MPEG-2   00 00 01 | id | length (2) | flags (2) | length of the rest (1) | the rest | payload
static int payload_offset(const uint8_t *part) {
  enum { MOST_STUFFING = 16 };
  if (part[6] >> 6 == 2) return 9 + part[8];
  int at = 6;
  while (at < 6 + MOST_STUFFING && part[at] == 0xFF) at++;
  if (part[at] >> 6 == 1) at += 2;
  return at + (part[at] >> 4 == 3 ? 10 : 5);
}

bool broadcast_has_next_frames_time(container *file, const AVPacket *packet) {
  enum { MOST_HEADER_BYTES = 9 + UINT8_MAX, COMPARED_BYTES = 16, RECOGNISED_WITHIN_BYTES = 256 };
  if (!container_is(file, "mpeg")) return false;
  uint8_t part[MOST_HEADER_BYTES + COMPARED_BYTES];
  int64_t demuxers_position = file->source.position;
  container_peek(file, file->stream.start + packet->pos, part, sizeof part);
  file->source.position = demuxers_position;
  // HEVC's parser leaves a frame's first zero to the frame before.
  for (int before = file->demuxer->streams[packet->stream_index]->codecpar->codec_id != AV_CODEC_ID_HEVC;
       before <= RECOGNISED_WITHIN_BYTES && before < packet->size; before++) {
    if (memcmp(part + payload_offset(part), packet->data + before, FFMIN(COMPARED_BYTES, packet->size - before)) == 0) return true;
  }
  return false;
}

// Follows a track's times of decoding, and counts the packets that have none.
typedef struct {
  int64_t end;
  int64_t written_times;
  int64_t excess;  // By which the last written time is too late.
} frame_count;

static void count_frame(frame_count *count, container *file, const AVPacket *packet, int64_t length) {
  if (packet->dts != AV_NOPTS_VALUE && packet->pos >= 0) {
    bool skips = count->end != AV_NOPTS_VALUE && whole_frames(packet->dts - count->end, length) == 1;
    count->excess = skips && broadcast_has_next_frames_time(file, packet) ? length : 0;
    count->written_times++;
  }
  if (packet->dts != AV_NOPTS_VALUE) count->end = packet->dts;
  if (count->end != AV_NOPTS_VALUE) count->end += length;
}

// FFmpeg has a track end with the last time that is written, but any number of small frames may follow that.
static void count_last_frames(container *file, AVStream *track) {
  if (track->duration <= 0 || track->start_time == AV_NOPTS_VALUE) return;
  AVPacket *packet = av_packet_alloc();
  frame_count count = {.end = AV_NOPTS_VALUE};
  broadcast_select(file, track);
  broadcast_rewind(file);
  bool has_times = read_of(file, track, packet) && packet->pts != AV_NOPTS_VALUE && packet->dts != AV_NOPTS_VALUE;
  int64_t delay = has_times ? packet->pts - packet->dts : packet->duration ?: file->frame_length;
  if (!numbers_its_frames(track)) delay = packet->flags & AV_PKT_FLAG_KEY ? FFMIN(delay, file->frame_length) : file->frame_length;
  go_to(file, (seek_point){.lead_in = FFMAX(0, avio_size(file->input) - LAST_BYTES)});
  while (read_of(file, track, packet)) count_frame(&count, file, packet, packet->duration ?: file->frame_length);
  broadcast_select(file, NULL);
  av_packet_free(&packet);
  if (count.end != AV_NOPTS_VALUE) track->duration = FFMAX(track->duration, count.end - count.excess + delay - track->start_time);
}

void broadcast_find_tracks(container *file) {
  if (container_is(file, "mpeg")) fill_in_times(file);
  file->demuxer->probesize = SEARCHED_BYTES;
  file->demuxer->fps_probe_size = 0;
  file->demuxer->codec_whitelist = av_strdup("none");  // The native build would find decoders, and run them.
  container_check(file, avformat_find_stream_info(file->demuxer, NULL));
  AVStream *video = container_find_track(file, AVMEDIA_TYPE_VIDEO, NULL);
  if (video != NULL) find_frame_size(file, video);
  if (video != NULL && container_is(file, "mpeg")) {
    file->frame_length = stated_frame_length(file, video);
    if (file->frame_length == 0) measure_frame_length(file, video);
    count_last_frames(file, video);
  }
  broadcast_rewind(file);
}

bool broadcast_is_out_of_step(const container *file, const AVPacket *packet) {
  if (!container_is(file, "mpeg") || packet->dts == AV_NOPTS_VALUE || file->latest_dts == AV_NOPTS_VALUE) return false;
  int64_t sixths = whole_frames(6 * (packet->dts - file->latest_dts), packet->duration);
  return sixths < FEWEST_SIXTHS || (sixths > MOST_SIXTHS && sixths < SIXTHS_OF_A_PAUSE);
}

bool broadcast_clock_jumps(container *file, const AVPacket *packet) {
  if (!is_broadcast(file) || packet->dts == AV_NOPTS_VALUE) return false;
  int64_t step = file->latest_dts == AV_NOPTS_VALUE ? 0 : av_sat_sub64(packet->dts, file->latest_dts);
  file->latest_dts = packet->dts;
  if ((packet->flags & AV_PKT_FLAG_KEY) && step < -2 * packet->duration) return true;
  int64_t least = LEAST_JUMP_FRAMES * packet->duration;
  return step < -FFMAX(least, in_track_units(file, LEAST_JUMP_BACK_MS)) || step > FFMAX(least, in_track_units(file, LEAST_JUMP_FORWARD_MS));
}

void broadcast_fail_joined(const container *file) {
  dw_fail("bad_media", "%s is unsupported from where its clock jumps, as it does where recordings were joined", file->source.key);
}

static void require_searchable(const container *file, int64_t position) {
  if (position > (int64_t)MAX_SEARCHED_GIB << 30) {
    dw_fail("too_large", "%s is too large: an MPEG stream has no index, and only its first %d GiB are searched", file->source.key,
            MAX_SEARCHED_GIB);
  }
}

bool broadcast_read(container *file, AVPacket *packet) {
  require_searchable(file, file->source.position);
  if (file->source.position > LONG_SEARCH_BYTES) reader_grow_window(&file->source, STREAMING_WINDOW_BYTES);
  return container_read(file, packet);
}

// Whether a program stream's system headers rule out any sound. AC-3 and PCM are in a private stream, which need not be counted.
//
//   00 00 01 BB | length (2) | rate (3) | most sound tracks (6 bits) | 18 other bits | for each stream: id | its buffer (2)
static bool promises_silence(container *file) {
  enum { SOUND_TRACKS_AT = 9, STREAMS_AT = 12, STREAM_BYTES = 3, PRIVATE_STREAM = 0xBD };
  uint8_t head[SYSTEM_HEADERS_WITHIN], *end = head + sizeof head;
  int64_t demuxers_position = file->source.position;
  container_peek(file, file->stream.start, head, sizeof head);
  file->source.position = demuxers_position;
  bool has_header = false;
  for (const uint8_t *at = head; at + STREAMS_AT < end; at++) {
    if (memcmp(at, "\0\0\1\xBB", 4) != 0) continue;
    has_header = true;
    if (at[SOUND_TRACKS_AT] >> 2 != 0) return false;
    for (int i = STREAMS_AT; i < end - at && at[i] & 0x80; i += STREAM_BYTES) {
      if (at[i] == PRIVATE_STREAM) return false;
    }
  }
  return has_header;
}

void broadcast_find_late_track(container *file, enum AVMediaType type) {
  if (!container_is(file, "mpeg") || file->is_searched_whole || container_find_track(file, type, NULL) != NULL) return;
  if (type == AVMEDIA_TYPE_AUDIO && promises_silence(file)) return;
  AVPacket *packet = av_packet_alloc();
  AVStream *found = NULL;
  broadcast_rewind(file);
  while (found == NULL && file->source.position < (int64_t)MAX_SEARCHED_GIB << 30 && av_read_frame(file->demuxer, packet) >= 0) {
    if (file->source.position > LONG_SEARCH_BYTES) reader_grow_window(&file->source, STREAMING_WINDOW_BYTES);
    AVStream *track = file->demuxer->streams[packet->stream_index];
    if (track->codecpar->codec_type == type) found = track;
    av_packet_unref(packet);
  }
  av_packet_free(&packet);
  file->is_searched_whole = found == NULL;
  if (found != NULL && type == AVMEDIA_TYPE_VIDEO) find_frame_size(file, found);
  broadcast_rewind(file);
}

// The start of the file, if no known keyframe is shown by then.
static seek_point last_point_by(const container *file, int64_t time) {
  const seek_point *points = (const seek_point *)file->seek_points.bytes;
  size_t count = file->seek_points.length / sizeof *points;
  while (count > 0 && points[count - 1].time > time) count--;
  return count > 0 ? points[count - 1] : (seek_point){.time = INT64_MIN};
}

static void find_seek_points(container *file, int64_t time) {
  seek_point last = last_point_by(file, INT64_MAX);
  if (last.time >= time) return;
  go_to(file, last);
  seek_point before = last;
  AVPacket *packet = av_packet_alloc();
  while (broadcast_read(file, packet) && !broadcast_clock_jumps(file, packet) && packet->dts <= time) {
    // Of the packets that begin in one part of the stream, only the first has a position.
    if (packet->pos > last.position) {
      before = last;
      last = (seek_point){last.time, packet->pos, last.position};
    }
    if ((packet->flags & AV_PKT_FLAG_KEY) && packet->pts > last.time + in_track_units(file, LEAST_MS_BETWEEN_SEEK_POINTS)) {
      last.time = before.time = packet->pts;
      // A program stream's time is checked against the one before it.
      buffer_append(&file->seek_points, container_is(file, "mpeg") ? &before : &last, sizeof last);
    }
  }
  av_packet_free(&packet);
}

bool broadcast_seek(container *file, int64_t time) {
  find_seek_points(file, time);
  seek_point point = last_point_by(file, time);
  go_to(file, point);
  return point.position > 0;
}

typedef struct {
  int64_t undecodable_length;  // Of the frames that a cut has left without those that they refer to.
  int64_t time;                // When the first other frame is shown, if that is written.
  int64_t early_pause;         // Among the first frames.
} beginning;

// An encoder decodes its first frame early by as long as its first frames last, so a pause among them is twice in the times of decoding.
static int64_t pause_within_delay(const container *file, const AVPacket *first) {
  enum { USUAL_DELAYED_FRAMES = 2, MOST_DELAYED_FRAMES = 5 };
  if (first->pts == AV_NOPTS_VALUE || first->dts == AV_NOPTS_VALUE) return 0;
  int64_t delay = first->pts - first->dts, length = first->duration ?: file->frame_length;
  return whole_frames(delay, length) <= MOST_DELAYED_FRAMES ? 0 : delay - (numbers_its_frames(file->track) ? USUAL_DELAYED_FRAMES : 1) * length;
}

static int64_t written_time(container *file, const AVPacket *packet) {
  return packet->pos < 0 || packet->pts == AV_NOPTS_VALUE || broadcast_has_next_frames_time(file, packet) ? AV_NOPTS_VALUE : packet->pts;
}

// Frames that cannot be decoded are stored or shown before the first keyframe.
static beginning find_beginning(container *file) {
  const AVCodecParameters *codec = file->track->codecpar;
  AVPacket *packet = av_packet_alloc(), *keyframe = av_packet_alloc();
  frame_order order = {0};
  frame_rank keyframes_rank = {0};
  beginning found = {.time = AV_NOPTS_VALUE};
  broadcast_rewind(file);
  for (bool is_first = true; broadcast_read(file, packet); is_first = false) {
    if (read_frame_header(codec, packet).is_predicted && frames_to_recover(codec, packet) < 0) packet->flags &= ~AV_PKT_FLAG_KEY;
    bool follows_keyframe = order.has_keyframe;
    frame_rank rank = frame_order_next(&order, file, packet);
    if (follows_keyframe && !is_shown_before(rank, keyframes_rank)) break;
    if (follows_keyframe != order.has_keyframe) {
      keyframes_rank = rank;
      found.time = is_first && packet->pos >= 0 ? packet->pts : written_time(file, packet);
      found.early_pause = is_first ? pause_within_delay(file, packet) : 0;
      av_packet_move_ref(keyframe, packet);
      continue;
    }
    found.early_pause = 0;  // Frames that are shown before a keyframe delay it too.
    if (follows_keyframe && is_decodable_from(codec, keyframe, packet)) {
      found.time = FFMIN(found.time, written_time(file, packet));
    } else {
      found.undecodable_length += packet->duration;
    }
  }
  av_packet_free(&keyframe);
  frame_order_reset(&order);
  av_packet_free(&packet);
  return found;
}

// Each program of a transport stream has a clock of its own.
static bool shares_clock(const container *file, const AVStream *track) {
  return av_find_program_from_stream(file->demuxer, NULL, track->index) == av_find_program_from_stream(file->demuxer, NULL, file->track->index);
}

// From that time of the selected track, or else from each track's own start.
static int64_t longest_sound_ms(const container *file, int64_t from) {
  int64_t longest = 0;
  for (unsigned i = 0; i < file->demuxer->nb_streams; i++) {
    const AVStream *track = file->demuxer->streams[i];
    if (track->codecpar->codec_type != AVMEDIA_TYPE_AUDIO || track->duration <= 0) continue;
    int64_t late_by = from == AV_NOPTS_VALUE || track->start_time == AV_NOPTS_VALUE || !shares_clock(file, track) ? 0 : track->start_time - from;
    longest = FFMAX(longest, av_rescale_q(track->duration + late_by, track->time_base, (AVRational){1, 1000}));
  }
  return longest;
}

// What FFmpeg declares lacks the frames before a track's first time and after its last, and has those that cannot be shown. So frames are
// counted along their times of decoding. Those lag behind a change of pace, so the times of showing count too, and alone if none is missing.
broadcast_length broadcast_measure(container *file) {
  require_searchable(file, file->source.size);
  bool is_video = file->track->codecpar->codec_type == AVMEDIA_TYPE_VIDEO, is_counted = is_video && container_is(file, "mpeg");
  beginning first = is_video ? find_beginning(file) : (beginning){.time = AV_NOPTS_VALUE};
  int64_t length = -first.undecodable_length - first.early_pause, shown_end = first.time;
  broadcast_rewind(file);
  AVPacket *packet = av_packet_alloc();
  frame_count count = {.end = AV_NOPTS_VALUE};
  bool is_joined = false, lacks_times = false;
  while (broadcast_read(file, packet)) {
    packet->duration = packet->duration ?: file->frame_length;
    if (packet->dts == AV_NOPTS_VALUE) packet->pos = -1;
    if (packet->pos >= 0 && packet->pts != AV_NOPTS_VALUE) shown_end = FFMAX(shown_end, packet->pts + packet->duration);
    lacks_times |= packet->pos < 0 || packet->pts == AV_NOPTS_VALUE;
    if (packet->dts == AV_NOPTS_VALUE || (is_counted && packet->pos < 0)) packet->dts = count.end;
    bool jumps = broadcast_clock_jumps(file, packet);
    is_joined |= jumps;
    int64_t early = jumps || count.end == AV_NOPTS_VALUE ? 0 : count.end - packet->dts;
    length += packet->duration - (count.written_times == 1 && corrects_first_time(early, packet->duration) ? 0 : early);
    count_frame(&count, file, packet, packet->duration);
  }
  av_packet_free(&packet);
  length -= count.excess;
  if (first.time != AV_NOPTS_VALUE && !is_joined) length = FFMAX(lacks_times ? length : 0, shown_end - first.time);
  int64_t measured_ms = av_rescale_q(length, file->track->time_base, (AVRational){1, 1000});
  if (is_joined) return (broadcast_length){measured_ms, true};
  return (broadcast_length){.ms = measured_ms > 0 ? FFMAX(measured_ms, longest_sound_ms(file, first.time)) : declared_length_ms(file, declared_start_us(file, file->track))};
}

// Such an encoder names itself in user data, as in "DivX503b1393p".
static bool is_mark_of_packing(const uint8_t *unit) {
  const char *text = (const char *)unit;
  return strncmp(text, "\262DivX", 5) == 0 && text[5 + strspn(text + 5, "0123456789bBuild")] == 'p';
}

void broadcast_refuse_packed_frames(const container *file, const AVPacket *packet) {
  if (is_broadcast(file) && file->track->codecpar->codec_id == AV_CODEC_ID_MPEG4 && first_unit(packet, is_mark_of_packing) != NULL) {
    dw_fail("bad_media", "%s is unsupported: it is an MPEG stream with the packed frames of DivX or Xvid", file->source.key);
  }
}

// The demuxer's own parser may be some packets ahead.
static bool is_field(container *file, const AVPacket *packet) {
  if (file->field_parser == NULL) {
    file->field_parser = av_parser_init(AV_CODEC_ID_H264);
    file->parsed = avcodec_alloc_context3(NULL);
    if (file->field_parser == NULL || file->parsed == NULL) container_check(file, AVERROR(ENOMEM));
    file->field_parser->flags |= PARSER_FLAG_COMPLETE_FRAMES;
    file->parsed->codec_id = AV_CODEC_ID_H264;
  }
  uint8_t *frame;
  int size;
  av_parser_parse2(file->field_parser, file->parsed, &frame, &size, packet->data, packet->size, packet->pts, packet->dts, packet->pos);
  enum AVPictureStructure structure = file->field_parser->picture_structure;
  return structure == AV_PICTURE_STRUCTURE_TOP_FIELD || structure == AV_PICTURE_STRUCTURE_BOTTOM_FIELD;
}

void broadcast_join_fields(container *file, AVPacket *packet) {
  if (!is_broadcast(file) || file->track->codecpar->codec_id != AV_CODEC_ID_H264 || !is_field(file, packet)) return;
  AVPacket *second = av_packet_alloc();
  if (container_read(file, second)) {
    container_check(file, av_grow_packet(packet, second->size));
    memcpy(packet->data + packet->size - second->size, second->data, second->size);
    packet->duration += second->duration;
  }
  av_packet_free(&second);
}
