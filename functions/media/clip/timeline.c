// Packets are stored in the order of decoding, and each says when its frame appears. How long it stays is known only
// from the frames around it: with a variable frame rate, the duration in the packet may be that of another frame.

#include "clip/timeline.h"

#include "clip/frame_header.h"

// No format lets more frames than this be decoded before a frame that is shown earlier than all of them.
enum { MAX_REORDERED_FRAMES = 16 };

// An excerpt that is larger could not be decoded within a function's CPU limit, so we fail at once.
enum { MAX_EXCERPT_PACKETS = 20000, MAX_EXCERPT_BYTES = 128 << 20 };

enum { FIRST_STEP_BACK_MS = 100 };

static const AVRational MILLISECOND = {1, 1000};

static int64_t in_track_units(const timeline *self, int64_t ms) {
  return av_rescale_q_rnd(ms, MILLISECOND, self->file->track->time_base, AV_ROUND_DOWN);
}

static int64_t time_of(const timeline *self, int64_t ms) { return self->start + in_track_units(self, ms); }

int64_t timeline_milliseconds(const timeline *self, int64_t time) {
  return av_rescale_q_rnd(time - self->start, self->file->track->time_base, MILLISECOND, AV_ROUND_UP);
}

// An edit list hides frames that are only there for others to refer to.
static bool is_visible(const AVPacket *packet) { return !(packet->flags & AV_PKT_FLAG_DISCARD); }

static bool is_keyframe(const AVPacket *packet) { return packet->flags & AV_PKT_FLAG_KEY; }

// Returns NULL at the end. The demuxer announces new codec parameters only once, perhaps on a packet that we drop. So
// every keyframe that we read carries the current ones.
static AVPacket *read_packet(timeline *self) {
  AVPacket *packet = av_packet_alloc();
  if (!container_read(self->file, packet)) {
    av_packet_free(&packet);
    return NULL;
  }
  if (packet->pts == AV_NOPTS_VALUE) container_fail_corrupt(self->file, "a frame has no time");
  frame_header header = read_frame_header(self->file->track->codecpar, packet);
  if (header.is_predicted) packet->flags &= ~AV_PKT_FLAG_KEY;
  if (header.is_hidden) packet->flags |= AV_PKT_FLAG_DISCARD;

  size_t size;
  const uint8_t *announced = av_packet_get_side_data(packet, AV_PKT_DATA_NEW_EXTRADATA, &size);
  if (announced != NULL) {
    self->parameters.length = 0;
    buffer_append(&self->parameters, announced, size);
  } else if (self->parameters.length > 0 && is_keyframe(packet)) {
    uint8_t *copy = av_packet_new_side_data(packet, AV_PKT_DATA_NEW_EXTRADATA, self->parameters.length);
    container_check(self->file, copy == NULL ? AVERROR(ENOMEM) : 0);
    memcpy(copy, self->parameters.bytes, self->parameters.length);
  }
  return packet;
}

static AVPacket *read_keyframe(timeline *self) {
  AVPacket *packet;
  while ((packet = read_packet(self)) != NULL && !is_keyframe(packet)) av_packet_free(&packet);
  return packet;
}

timeline timeline_open(container *file) {
  timeline self = {file, .start = file->track->start_time};
  // Without an edit list, only the first packet tells.
  if (self.start == AV_NOPTS_VALUE || !container_is(file, "mov")) {
    AVPacket *first = read_keyframe(&self);
    if (first == NULL) container_fail_corrupt(file, "it has no keyframe");
    self.start = first->pts;
    av_packet_free(&first);
  }
  return self;
}

void timeline_close(timeline *self) { buffer_free(&self->parameters); }

static void keep_packets(excerpt *self, int count) {
  while (self->packet_count > count) av_packet_free(&self->packets[--self->packet_count]);
}

void excerpt_free(excerpt *self) {
  keep_packets(self, 0);
  free(self->packets);
  free(self->wanted);
}

static excerpt excerpt_new(int most_packets, int most_wanted) {
  return (excerpt){.packets = allocate(most_packets, sizeof(AVPacket *)),
                   .wanted = allocate(most_wanted, sizeof(int64_t))};
}

// The index of the packet whose frame is on screen at `time`, or -1 if all of them appear later.
static int on_screen_at(const excerpt *excerpt, int64_t time) {
  int found = -1;
  for (int i = 0; i < excerpt->packet_count; i++) {
    const AVPacket *packet = excerpt->packets[i];
    if (is_visible(packet) && packet->pts <= time && (found < 0 || packet->pts > excerpt->packets[found]->pts)) {
      found = i;
    }
  }
  return found;
}

// Reads, from where the demuxer is, every frame that appears up to `last`, but keeps none from before the last keyframe
// at or before `first`. Returns false if the track ended before any later frame.
static bool read_through(timeline *self, excerpt *excerpt, int64_t first, int64_t last) {
  bool has_decoding_times = container_is(self->file, "mov");
  enum AVCodecID codec = self->file->track->codecpar->codec_id;
  int most_later = codec == AV_CODEC_ID_H264 || codec == AV_CODEC_ID_HEVC ? MAX_REORDERED_FRAMES : 0, later = 0;
  int64_t bytes = 0;
  keep_packets(excerpt, 0);
  for (AVPacket *packet = read_keyframe(self); packet != NULL; packet = read_packet(self)) {
    bool visible = is_visible(packet);
    if (is_keyframe(packet) && visible && packet->pts <= first) {
      keep_packets(excerpt, 0);
      bytes = 0;
    }
    // What follows the keyframe but is shown before it may refer to frames that we have not read.
    if (excerpt->packet_count > 0 && packet->pts < excerpt->packets[0]->pts && visible) {
      av_packet_free(&packet);
      continue;
    }
    if (excerpt->packet_count == MAX_EXCERPT_PACKETS || (bytes += packet->size) > MAX_EXCERPT_BYTES) {
      dw_fail("too_large", "%s is too large: this needs more than %d frames or %d MiB from the keyframe before it. Ask for "
              "\"keyframe\": true", self->file->source.key, MAX_EXCERPT_PACKETS, MAX_EXCERPT_BYTES >> 20);
    }
    excerpt->packets[excerpt->packet_count++] = packet;
    if (!visible) continue;
    if (packet->pts == first && first == last) return true;
    // No frame is shown before it is decoded.
    if (packet->pts > last && (++later > most_later || (has_decoding_times && packet->dts > last))) return true;
  }
  return later > 0;
}

// A demuxer may land too late: its index is in the order of decoding, and knows nothing of edit lists.
static bool seek_and_read_through(timeline *self, excerpt *excerpt, int64_t first, int64_t last) {
  for (int64_t back_ms = 0;; back_ms = FFMAX(2 * back_ms, FIRST_STEP_BACK_MS)) {
    int64_t from = first - in_track_units(self, back_ms);
    container_seek(self->file, FFMAX(from, self->start));
    bool goes_on = read_through(self, excerpt, first, last);
    if (on_screen_at(excerpt, first) >= 0 || from <= self->start) return goes_on;
  }
}

// For an excerpt that reaches the end of its track. The last frame stays on screen for as long as the sound goes on.
static int64_t find_end_ms(const timeline *self, const excerpt *excerpt, int64_t at_ms) {
  int64_t end_ms = container_declared_ms(self->file);
  for (int i = 0; i < excerpt->packet_count; i++) {
    const AVPacket *packet = excerpt->packets[i];
    if (is_visible(packet)) end_ms = FFMAX(end_ms, timeline_milliseconds(self, packet->pts + packet->duration));
  }
  if (at_ms > end_ms) {
    dw_fail("bad_arguments", "the argument \"at_ms\" is past the end of %s, which lasts %lld ms", self->file->source.key,
            (long long)end_ms);
  }
  return end_ms;
}

// An edit list may begin a little before its first frame does.
static int64_t earliest_frame(const timeline *self, const excerpt *excerpt) {
  int64_t earliest = INT64_MAX;
  for (int i = 0; i < excerpt->packet_count; i++) {
    if (is_visible(excerpt->packets[i])) earliest = FFMIN(earliest, excerpt->packets[i]->pts);
  }
  if (earliest == INT64_MAX) container_fail_corrupt(self->file, "it has no frame to show at that time");
  return earliest;
}

excerpt timeline_read_excerpt(timeline *self, sampling sampling) {
  int looks = FFMAX(1, (sampling.length_ms * sampling.per_second + 999) / 1000);
  int64_t moments[looks];
  for (int i = 0; i < looks; i++) {
    moments[i] = time_of(self, sampling.at_ms + (i * 1000 + sampling.per_second - 1) / sampling.per_second);
  }
  excerpt result = excerpt_new(MAX_EXCERPT_PACKETS, looks);
  result.end_ms = sampling.at_ms + sampling.length_ms;
  if (!seek_and_read_through(self, &result, moments[0], moments[looks - 1])) {
    result.end_ms = FFMIN(result.end_ms, find_end_ms(self, &result, sampling.at_ms));
  }

  int64_t earliest = earliest_frame(self, &result);
  int needed = 0;
  for (int i = 0; i < looks && (i == 0 || moments[i] < time_of(self, result.end_ms)); i++) {
    int index = on_screen_at(&result, FFMAX(moments[i], earliest));
    int64_t appears = result.packets[index]->pts;
    if (i == 0 || appears != result.wanted[result.wanted_count - 1]) result.wanted[result.wanted_count++] = appears;
    needed = FFMAX(needed, index + 1);
  }
  keep_packets(&result, needed);
  return result;
}

// Reads the keyframe that the demuxer is at, and keeps it if it is nearer to `time` than the best so far.
static int64_t consider_keyframe(timeline *self, int64_t time, AVPacket **best) {
  AVPacket *packet = read_keyframe(self);
  int64_t appears = packet == NULL ? INT64_MAX : packet->pts;
  if (packet != NULL && is_visible(packet)) {
    int64_t nearer_by = *best == NULL ? 1 : llabs((*best)->pts - time) - llabs(appears - time);
    if (nearer_by > 0 || (nearer_by == 0 && appears < time)) FFSWAP(AVPacket *, *best, packet);
  }
  av_packet_free(&packet);
  return appears;
}

excerpt timeline_read_nearest_keyframe(timeline *self, int64_t at_ms) {
  if (at_ms > container_declared_ms(self->file)) {
    // It is past the end, unless the header does not know where that is. Only the packets can tell.
    excerpt exact = timeline_read_excerpt(self, (sampling){at_ms, .per_second = 1});
    excerpt_free(&exact);
  }
  int64_t time = time_of(self, at_ms), found;
  AVPacket *nearest = NULL;
  for (int64_t back_ms = 0;; back_ms = FFMAX(2 * back_ms, FIRST_STEP_BACK_MS)) {
    int64_t from = time - in_track_units(self, back_ms);
    container_seek(self->file, FFMAX(from, self->start));
    if ((found = consider_keyframe(self, time, &nearest)) <= time || from <= self->start) break;
  }
  // Without flags, this seeks forwards. It fails if no keyframe follows.
  if (found != time && av_seek_frame(self->file->demuxer, self->file->track->index, time, 0) >= 0) {
    consider_keyframe(self, time, &nearest);
  }
  // A clip that was trimmed may show none of its keyframes. Its first frame is the nearest thing to one.
  if (nearest == NULL) return timeline_read_excerpt(self, (sampling){.per_second = 1});

  excerpt result = excerpt_new(1, 1);
  result.packets[result.packet_count++] = nearest;
  result.wanted[result.wanted_count++] = nearest->pts;
  result.end_ms = timeline_milliseconds(self, nearest->pts);
  return result;
}
