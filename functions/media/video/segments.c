#include "video/segments.h"

#include "clip/broadcast.h"
#include "clip/descriptions.h"

enum { USUAL_MS = 2000, SHORTEST_MS = 1500 };

// The playlist of a longer clip would be several megabytes.
enum { MAX_HOURS = 6 };

// Reordering cannot delay a keyframe by more than this at any usual frame rate.
enum { MOST_ERROR_OF_CUT_MS = 400 };

static void add_cut(buffer *cuts, cut added) { buffer_append(cuts, &added, sizeof added); }
static segments between_cuts(buffer cuts) { return (segments){.cuts = (cut *)cuts.bytes, .count = cuts.length / sizeof(cut) - 1}; }

// From when the first keyframe is decoded to when it is shown.
static int64_t reordering_delay(container *file) {
  AVPacket *first = av_packet_alloc();
  int64_t delay = container_read(file, first) ? av_sat_sub64(first->pts, first->dts) : 0;
  av_packet_free(&first);
  return delay;
}

static segments segments_between_keyframes(timeline *clip) {
  container *file = clip->file;
  int64_t end_ms = FFMAX(1, timeline_length_ms(clip));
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
      latest = (cut){at_ms, entry->pos, .frame = i};
      const AVIndexEntry *next = avformat_index_get_entry_from_timestamp(file->track, av_sat_add64(entry->timestamp, 1), 0);
      latest.seek_time = next == NULL ? av_sat_add64(clip->start, file->track->duration) : av_sat_add64(next->timestamp, delay - 1);
    }
  }
  add_cut(&cuts, latest);
  add_cut(&cuts, (cut){end_ms, NO_KEYFRAME, .frame = avformat_index_get_entries_count(file->track)});
  return between_cuts(cuts);
}

keyframed_clip keyframed_clip_open(const char *key, int64_t version, bool rules_out_joins) {
  reader file = reader_open(key, SEEKING_WINDOW_BYTES);
  keyframed_clip self = {.version = dw_describe(file.object).version};
  if (version != ANY_VERSION && version != self.version) dw_fail("not_found", "%s has been replaced since version %lld", key, (long long)version);
  self.clip = clip_open(file);
  container *opened = clip_timeline(self.clip)->file;
  if (rules_out_joins && is_broadcast(opened) && broadcast_measure(opened).is_joined) broadcast_fail_joined(opened);
  self.keyframes = segments_between_keyframes(clip_timeline(self.clip));
  return self;
}

void keyframed_clip_close(keyframed_clip self) {
  free(self.keyframes.cuts);
  clip_close(self.clip);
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
segments segments_at_keyframes(segments keyframes) { return regroup(keyframes, false); }

segments segments_grouped(segments self, int each) {
  int count = (self.count + each - 1) / each;
  for (int i = 1; i <= count; i++) self.cuts[i] = self.cuts[FFMIN(i * each, self.count)];
  self.count = count;
  return self;
}

int64_t longest_segment_ms(segments self) {
  int64_t longest = 0;
  for (int i = 0; i < self.count; i++) longest = FFMAX(longest, self.cuts[i + 1].at_ms - self.cuts[i].at_ms);
  return longest;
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
