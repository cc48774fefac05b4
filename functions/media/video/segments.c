#include "video/segments.h"

#include "clip/descriptions.h"
#include "clip/frame_header.h"
#include "clip/frame_order.h"
#include "clip/frame_shape.h"
#include "picture/tone_mapping.h"

enum { USUAL_MS = 2000, SHORTEST_MS = 1500, SHORTEST_LAST_MS = 500 };
enum { LONGEST_COPIED_MS = 12000, MOST_COPIED_BYTES = 24 << 20 };

// The playlist of a longer clip would be several megabytes.
enum { MAX_HOURS = 6 };

// Reordering cannot delay a keyframe by more than this at any usual frame rate.
enum { MOST_ERROR_OF_CUT_MS = 400 };

static void add_cut(buffer *cuts, cut added) { buffer_append(cuts, &added, sizeof added); }
static segments between_cuts(buffer cuts) { return (segments){(cut *)cuts.bytes, cuts.length / sizeof(cut) - 1}; }

// From when the first keyframe is decoded to when it is shown.
static int64_t reordering_delay(container *file) {
  AVPacket *first = av_packet_alloc();
  int64_t delay = container_read(file, first) ? av_sat_sub64(first->pts, first->dts) : 0;
  av_packet_free(&first);
  return delay;
}

segments segments_between_keyframes(timeline *clip) {
  container *file = clip->file;
  if (clip->declared_ms == 0) {
    container_rewind(file);
    clip->declared_ms = span_ms((time_span){clip->start_us, container_measure(file).end_us});
  }
  int64_t end_ms = FFMAX(1, clip->declared_ms), bytes = 0;
  if (end_ms > MAX_HOURS * INT64_C(3600000)) dw_fail("too_large", "%s is too large: it lasts over %d hours", file->source.key, MAX_HOURS);
  bool has_index = container_is(file, "mov") && !file->has_fragments && !file->ignores_edits;
  int64_t delay = has_index ? reordering_delay(file) : 0;
  buffer cuts = {0};
  cut latest = {.position = NO_KEYFRAME};
  for (int i = 0; has_index && i < avformat_index_get_entries_count(file->track); i++) {
    const AVIndexEntry *entry = avformat_index_get_entry(file->track, i);
    int64_t at_ms = timeline_ticks(clip, av_sat_add64(entry->timestamp, delay)) / TICKS_PER_MS;
    if (entry->flags == AVINDEX_KEYFRAME && (i == 0 ? at_ms == 0 : at_ms > latest.at_ms && at_ms <= end_ms - SHORTEST_LAST_MS)) {
      if (i > 0) add_cut(&cuts, latest);
      latest = (cut){at_ms, entry->pos, .bytes_before = bytes};
      const AVIndexEntry *next = avformat_index_get_entry_from_timestamp(file->track, av_sat_add64(entry->timestamp, 1), 0);
      latest.seek_time = next == NULL ? av_sat_add64(clip->start, file->track->duration) : av_sat_add64(next->timestamp, delay - 1);
    }
    bytes += entry->size;
  }
  add_cut(&cuts, latest);
  add_cut(&cuts, (cut){end_ms, NO_KEYFRAME, .bytes_before = bytes});
  return between_cuts(cuts);
}

static segments regroup(segments keyframes, bool may_cut_anywhere) {
  buffer cuts = {0};
  const cut *from = keyframes.cuts, *end = from + keyframes.count;
  for (const cut *to = from + 1; to <= end; to++) {
    int64_t length_ms = to->at_ms - from->at_ms, parts = may_cut_anywhere ? (length_ms + USUAL_MS / 2) / USUAL_MS : 1;
    if (length_ms < SHORTEST_MS && to < end) continue;
    add_cut(&cuts, *from);
    for (int i = 1; i < parts; i++) add_cut(&cuts, (cut){from->at_ms + length_ms * i / parts, .position = NO_KEYFRAME});
    from = to;
  }
  add_cut(&cuts, *end);
  return between_cuts(cuts);
}

segments segments_to_encode(segments keyframes) { return regroup(keyframes, true); }

int64_t longest_segment_ms(segments self) {
  int64_t longest = 0;
  for (int i = 0; i < self.count; i++) longest = FFMAX(longest, self.cuts[i + 1].at_ms - self.cuts[i].at_ms);
  return longest;
}

static bool is_hidden(AVStream *track, int frame) { return avformat_index_get_entry(track, frame)->flags & AVINDEX_DISCARD_FRAME; }

// A transport stream cannot say that its frames are to be turned, or that some are hidden. Only the last ones can be left out.
static bool is_playable(AVStream *track) {
  enum { PROFILE_AT = 1, LEVEL_AT = 3, BASELINE = 66, MAIN = 77, HIGH = 100 };
  const AVCodecParameters *codec = track->codecpar;
  if (codec->codec_id != AV_CODEC_ID_H264 || codec->extradata_size <= LEVEL_AT) return false;
  for (int i = 1; i < avformat_index_get_entries_count(track); i++) {
    if (is_hidden(track, i - 1) && !is_hidden(track, i)) return false;
  }
  int profile = codec->extradata[PROFILE_AT];
  orientation turn = track_orientation(track);
  return (profile == BASELINE || profile == MAIN || profile == HIGH) && !turn.mirror_x && !turn.mirror_y && !turn.transpose &&
         !needs_tone_mapping(codec->color_primaries, codec->color_trc);
}

// Only an encoder can repeat a frame that stays.
static bool has_frames_throughout(const timeline *clip) {
  AVStream *track = clip->file->track;
  int64_t last_appears = 0;
  for (int i = 1; i < avformat_index_get_entries_count(track) && !is_hidden(track, i); i++) {
    int64_t since_first = av_sat_sub64(avformat_index_get_entry(track, i)->timestamp, avformat_index_get_entry(track, 0)->timestamp);
    int64_t appears = av_rescale_q(since_first, track->time_base, (AVRational){1, TICKS_PER_SECOND});
    if (av_sat_sub64(appears, last_appears) > LONGEST_USUAL_FRAME + TICKS_PER_MS) return false;
    last_appears = appears;
  }
  return last_appears > 0 && last_appears / TICKS_PER_MS > clip->declared_ms - SHORTEST_LAST_MS;
}

static bool has_square_pixels(container *file) {
  AVRational pixel = read_frame_shape(file).pixel;
  return pixel.num == pixel.den;
}

// An encoder closes all of its groups of pictures or none, so one keyframe after the first tells.
static bool can_start_at_each_keyframe(container *file, segments copied) {
  AVPacket *last = read_keyframe_of_cut(file, copied.cuts[copied.count - 1]);
  bool can = read_frame_header(file->track->codecpar, last).is_idr;
  av_packet_free(&last);
  return can;
}

// A player goes by the times, and not by the decoder's order. The index tells if they ever go back. If not, the first frames are a sample.
static bool begins_with_decoding_times(container *file, cut first) {
  enum { SAMPLED_FRAMES = 8 };
  if (file->track->codecpar->video_delay > 0) return false;
  AVPacket *packets[SAMPLED_FRAMES] = {read_keyframe_of_cut(file, first)};
  int count = 1;
  while (count < SAMPLED_FRAMES && container_read(file, packets[count] = av_packet_alloc())) count++;
  bool does = have_decoding_times(file, packets, count);
  for (int i = 0; i < SAMPLED_FRAMES; i++) av_packet_free(&packets[i]);
  return does;
}

segments segments_to_copy(timeline *clip, segments keyframes) {
  AVStream *track = clip->file->track;
  if (keyframes.cuts->position == NO_KEYFRAME || !is_playable(track) || count_descriptions(clip->file) > 1) return (segments){0};
  segments copied = regroup(keyframes, false);
  bool fits = longest_segment_ms(copied) <= LONGEST_COPIED_MS && has_frames_throughout(clip);
  for (int i = 0; i < copied.count; i++) fits &= copied.cuts[i + 1].bytes_before - copied.cuts[i].bytes_before <= MOST_COPIED_BYTES;
  fits = fits && has_square_pixels(clip->file) && !begins_with_decoding_times(clip->file, copied.cuts[0]);
  if (fits && can_start_at_each_keyframe(clip->file, copied)) return copied;
  free(copied.cuts);
  return (segments){0};
}

AVPacket *read_keyframe_of_cut(container *file, cut cut) {
  AVPacket *packet = av_packet_alloc();
  container_seek(file, cut.seek_time);
  for (bool is_rewound = false; true;) {
    bool has_packet = container_read(file, packet);
    if (has_packet && packet->pos == cut.position) return packet;
    if (has_packet && (is_rewound || packet->pos < cut.position)) continue;
    if (is_rewound) container_fail_corrupt(file, "a keyframe of its index is missing");
    container_rewind(file);
    is_rewound = true;
  }
}

int64_t exact_time_of_cut(timeline *clip, cut cut) {
  int64_t estimate = cut.at_ms * TICKS_PER_MS;
  if (cut.position == NO_KEYFRAME) return estimate;
  AVPacket *keyframe = read_keyframe_of_cut(clip->file, cut);
  int64_t exact = timeline_ticks(clip, keyframe->pts), most_error = (int64_t)MOST_ERROR_OF_CUT_MS * TICKS_PER_MS;
  // The demuxer announces new parameters only once, and the timeline must see them.
  if (count_descriptions(clip->file) > 1) container_rewind(clip->file);
  av_packet_free(&keyframe);
  return av_clip64(exact, estimate - most_error, estimate + most_error);
}
