// Packets are stored in the order of decoding, and each says when its frame appears. How long it stays is known only
// from the frames around it: with a variable frame rate, the duration in the packet may be that of another frame.

#include "clip/timeline.h"

#include "clip/alpha.h"
#include "clip/broadcast.h"
#include "clip/frame_header.h"
#include "clip/frame_order.h"
#include "clip/length.h"
#include "clip/parameter_carrying.h"

// No format lets more frames than this be decoded before a frame that is shown earlier than all of them.
enum { MAX_REORDERED_FRAMES = 16 };

// An excerpt that is larger could not be decoded within a function's CPU limit, so we fail at once.
enum { MAX_EXCERPT_PACKETS = 20000, MAX_EXCERPT_BYTES = 128 << 20 };

// Usual encoders put keyframes no further apart.
enum { MOST_PACKETS_NEAR_KEYFRAME = 600 };

enum { FIRST_STEP_BACK_MS = 100, MAX_STEPS_BACK = 24 };

// Frames from before time zero are stored among the first few that follow it.
enum { TIMELESS_FRAMES_WITHIN_MS = 2000 };

static const AVRational MILLISECOND = {1, 1000};

static int64_t in_track_units(const timeline *self, int64_t ms) {
  return av_rescale_q_rnd(ms, MILLISECOND, self->file->track->time_base, AV_ROUND_DOWN);
}

static int64_t in_milliseconds(const timeline *self, int64_t length) {
  return av_rescale_q_rnd(length, self->file->track->time_base, MILLISECOND, AV_ROUND_UP);
}

static int64_t in_ticks(const timeline *self, int64_t length) {
  return av_rescale_q_rnd(length, self->file->track->time_base, (AVRational){1, TICKS_PER_SECOND}, AV_ROUND_UP);
}

int64_t timeline_ticks(const timeline *self, int64_t time) { return in_ticks(self, av_sat_sub64(time, self->start)); }

static const piece *piece_at(const timeline *self, int64_t ms) {
  const piece *found = self->edits.pieces, *last = found + self->edits.count - 1;
  for (int64_t time = in_track_units(self, ms); found < last && found[1].shown_at <= time;) found++;
  return found;
}

// The stored time within this piece that is shown nearest to `ms`.
static int64_t time_of(const timeline *self, const piece *piece, int64_t ms) {
  return av_clip64(av_sat_add64(piece->from, in_track_units(self, ms) - piece->shown_at), piece->from, piece->to - 1);
}

// A piece may begin while its first frame is already on screen.
static int64_t shown_at(const piece *piece, int64_t time) {
  return av_sat_add64(piece->shown_at, FFMAX(0, av_sat_sub64(time, piece->from)));
}

static wanted_frame want(const timeline *self, const piece *piece, int64_t pts) {
  return (wanted_frame){pts, in_milliseconds(self, shown_at(piece, pts)), .at_ticks = in_ticks(self, shown_at(piece, pts))};
}

static bool is_cut_up(const timeline *self) { return self->file->ignores_edits; }

// An edit list hides frames that are only there for others to refer to.
static bool is_visible(const AVPacket *packet) { return !(packet->flags & AV_PKT_FLAG_DISCARD); }

static bool is_keyframe(const AVPacket *packet) { return packet->flags & AV_PKT_FLAG_KEY; }

// Returns NULL at the end. The demuxer announces new codec parameters only once, perhaps on a packet that we drop. So
// every keyframe that we read carries the current ones.
static AVPacket *read_stored_packet(timeline *self) {
  AVPacket *packet = av_packet_alloc();
  if (!container_read(self->file, packet)) {
    av_packet_free(&packet);
    return NULL;
  }
  // Matroska may hold a track in the manner of AVI, which has only times of decoding.
  bool lacks_pts = container_is(self->file, "matroska") && !numbers_its_frames(self->file->track) && packet->pts == AV_NOPTS_VALUE;
  if (container_is(self->file, "avi") || lacks_pts) packet->pts = packet->dts;
  self->lacks_times |= broadcast_is_out_of_step(self->file, packet);
  if (broadcast_clock_jumps(self->file, packet) && self->is_after_keyframe) {
    self->has_clock_jumped = true;
    av_packet_free(&packet);
    return NULL;
  }
  if (is_keyframe(packet)) broadcast_refuse_packed_frames(self->file, packet);
  // Only from a keyframe on is it known which fields belong together.
  self->is_after_keyframe |= is_keyframe(packet);
  if (self->is_after_keyframe) {
    broadcast_join_fields(self->file, packet);
  } else if (is_broadcast(self->file)) {
    packet->flags = AV_PKT_FLAG_DISCARD;
    return packet;
  }
  if (packet->pts == AV_NOPTS_VALUE && is_broadcast(self->file)) {
    self->lacks_times = true;
  } else if (packet->pts == AV_NOPTS_VALUE) {
    // A Matroska clip that was trimmed may begin with frames from before the cut, whose times are negative.
    if (self->latest > in_track_units(self, TIMELESS_FRAMES_WITHIN_MS)) container_fail_corrupt(self->file, "a frame has no time");
    packet->pts = -1;
    packet->flags |= AV_PKT_FLAG_DISCARD;
  }
  // In fragments, FFmpeg does not hide the frames from before an edit. It only gives them negative times.
  if (self->file->has_fragments && !is_cut_up(self) && packet->pts < 0 && packet->pts + packet->duration <= 0) {
    packet->flags |= AV_PKT_FLAG_DISCARD;
  }
  self->latest = packet->pts;
  frame_header header = read_frame_header(self->file->track->codecpar, packet);
  // The encoder of the alpha chooses its keyframes by itself, and decoding can begin only where both have one.
  AVPacket alpha = alpha_packet_of(self->file->track, packet);
  if (alpha.size > 0) header.is_predicted |= read_frame_header(self->file->track->codecpar, &alpha).is_predicted;
  if (header.is_predicted) packet->flags &= ~AV_PKT_FLAG_KEY;
  if (header.is_hidden) packet->flags |= AV_PKT_FLAG_DISCARD;
  intra_refresh_mark(&self->refresh, self->file->track->codecpar, packet);
  if (is_keyframe(packet) && !self->has_sets_among_frames) self->has_sets_among_frames = has_sequence_set(self->file->track->codecpar, packet);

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

// Without retiming, the track seems to end at a packet that has no time.
static AVPacket *read_packet(timeline *self) {
  if (self->retiming != NULL) {
    while (retiming_needs_packet(self->retiming)) retiming_add(self->retiming, read_stored_packet(self));
    return retiming_take(self->retiming);
  }
  AVPacket *packet = read_stored_packet(self);
  if (self->lacks_times) av_packet_free(&packet);
  return packet;
}

// The first read after a seek.
static AVPacket *read_keyframe(timeline *self) {
  AVPacket *packet;
  if (self->retiming != NULL) retiming_restart(self->retiming);
  self->has_passed_frames = self->is_after_keyframe = false;
  while ((packet = read_packet(self)) != NULL && !is_keyframe(packet)) {
    self->has_passed_frames |= is_visible(packet);
    av_packet_free(&packet);
  }
  return packet;
}

// In following an edit, FFmpeg may leave out the clip's true start.
static void note_seek(timeline *self, bool is_rewound) {
  bool may_lack_start = self->has_one_edit && !is_cut_up(self) && !self->file->has_fragments;
  self->refresh = intra_refresh_after_seek(is_rewound && !may_lack_start);
  self->latest = 0;
}

static void rewind_track(timeline *self) {
  container_rewind(self->file);
  note_seek(self, true);
}

// No frame is shown before it is decoded, so none that follows the first other packet is shown before that time.
static bool is_due_before(const AVPacket *packet, int64_t time) {
  return packet->pts < time || (packet->dts != AV_NOPTS_VALUE && packet->dts < time);
}

// Of the keyframe that was just read, and those frames before it that decoding from there gives.
static int64_t earliest_time_from(timeline *self, const AVPacket *keyframe) {
  int64_t time = keyframe->pts;
  bool had_clock_jumped = self->has_clock_jumped;
  AVPacket *packet = NULL;
  while (reorders_frames(self->file) && (packet = read_packet(self)) != NULL && is_due_before(packet, keyframe->pts)) {
    if (is_visible(packet) && is_decodable_from(self->file->track->codecpar, keyframe, packet)) time = FFMIN(time, packet->pts);
    av_packet_free(&packet);
  }
  av_packet_free(&packet);
  self->has_clock_jumped = had_clock_jumped;
  return time;
}

static int64_t time_of_first_frame(timeline *self) {
  AVPacket *first = read_keyframe(self);
  if (first == NULL && self->lacks_times && self->retiming == NULL) return AV_NOPTS_VALUE;
  if (first == NULL) container_fail_corrupt(self->file, "it has no keyframe");
  self->has_sets_among_frames |= is_broadcast(self->file) && numbers_its_frames(self->file->track);
  int64_t time = is_visible(first) || container_is(self->file, "mov") ? earliest_time_from(self, first) : FFMAX(0, first->pts);
  av_packet_free(&first);
  return time;
}

// All times count from the first, which a cut may have spoilt. Reading on to the next written ones shows that.
static void check_first_time(timeline *self) {
  AVPacket *packet;
  for (int written = 0; written < 2 && (packet = read_packet(self)) != NULL; av_packet_free(&packet)) written += packet->pos >= 0;
  self->has_clock_jumped = false;
}

// Returns when the first frame is really shown.
static int64_t start_retiming(timeline *self) {
  AVPacket *first;
  rewind_track(self);
  self->is_after_keyframe = false;
  while ((first = read_stored_packet(self)) != NULL && !is_keyframe(first)) av_packet_free(&first);
  if (first == NULL) container_fail_corrupt(self->file, "it has no keyframe");
  self->retiming = retiming_new(self->file, first, self->lacks_times);
  av_packet_free(&first);
  rewind_track(self);
  return time_of_first_frame(self);
}

// For an open timeline. The clip begins after those frames before its first keyframe that refer to what was cut off.
static void retime(timeline *self) {
  int64_t first = start_retiming(self);
  if (is_cut_up(self) || (first <= self->start && !container_is(self->file, "mpeg"))) return;
  self->declared_ms = FFMAX(0, self->declared_ms - in_milliseconds(self, av_sat_sub64(first, self->start)));
  self->start = self->edits.pieces->from = FFMIN(first, INT64_MAX - 1);
  self->start_us = av_rescale_q(self->start, self->file->track->time_base, AV_TIME_BASE_Q);
}

static timeline open_following(container *file, bool follows_one_edit) {
  timeline self = {file, edit_list_read(file, file->track), .start = file->track->start_time};
  self.has_one_edit = self.edits.count == 1;
  if (self.edits.is_cut_up || follows_one_edit) {
    const piece *last = &self.edits.pieces[self.edits.count - 1];
    self.declared_ms = declared_length_ms(file, declared_start_us(file, file->track));
    self.declared_ms = FFMAX(self.declared_ms, in_milliseconds(&self, shown_at(last, last->to)));
    container_ignore_edits(file);
  }
  note_seek(&self, true);
  // Unless the demuxer follows an edit list, only the first packet tells.
  if (self.start == AV_NOPTS_VALUE || !container_is(file, "mov") || is_cut_up(&self)) {
    self.start = time_of_first_frame(&self);
    if (container_is(file, "mpeg")) check_first_time(&self);
    if (self.lacks_times) self.start = start_retiming(&self);
  } else {
    self.has_sets_among_frames = first_frame_has_sequence_set(file);
  }
  if (!is_cut_up(&self)) {
    self.declared_ms = declared_length_ms(file, av_rescale_q(self.start, file->track->time_base, AV_TIME_BASE_Q));
    if (file->has_fragments) self.start = FFMAX(0, self.start);
    self.start_us = av_rescale_q(self.start, file->track->time_base, AV_TIME_BASE_Q);
    free(self.edits.pieces);
    self.edits = (edit_list){allocate(1, sizeof(piece)), .count = 1};
    *self.edits.pieces = (piece){0, FFMIN(self.start, INT64_MAX - 1), INT64_MAX};
  }
  if (container_is(file, "avi") && reorders_frames(file)) retime(&self);
  return self;
}

timeline timeline_open(container *file) { return open_following(file, false); }

void timeline_close(timeline *self) {
  free(self->edits.pieces);
  buffer_free(&self->parameters);
  if (self->retiming != NULL) retiming_free(self->retiming);
}

static void keep_packets(excerpt *self, int count) {
  while (self->packet_count > count) av_packet_free(&self->packets[--self->packet_count]);
}

excerpt *excerpt_free(excerpt *self) {
  excerpt *next = self->next;
  keep_packets(self, 0);
  free(self->packets);
  free(self->wanted);
  free(self);
  return next;
}

bool excerpt_wants(const excerpt *self, const AVPacket *packet) {
  for (int i = 0; i < self->wanted_count; i++) {
    if (self->wanted[i].pts == packet->pts) return true;
  }
  return false;
}

static excerpt *excerpt_new(int most_packets, int most_wanted) {
  excerpt *self = dw_alloc(sizeof *self);
  self->packets = allocate(most_packets, sizeof(AVPacket *));
  self->wanted = allocate(most_wanted, sizeof(wanted_frame));
  return self;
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

// Times that ever go back are those at which frames are shown.
static bool times_go_back(const excerpt *excerpt) {
  for (int i = 1; i < excerpt->packet_count; i++) {
    if (excerpt->packets[i]->pts < excerpt->packets[i - 1]->pts) return true;
  }
  return false;
}

// If an MP4's index says that a frame is shown as it is decoded, none that follows overtakes it. Some say so of every frame,
// which only their B-frames give away.
static bool ends_in_place(const timeline *self, const excerpt *read) {
  const AVPacket *latest = read->packets[read->packet_count - 1];
  bool is_in_place = container_is(self->file, "mov") && !self->file->has_fragments && self->retiming == NULL && latest->pts == latest->dts;
  for (int i = 0; is_in_place && i < read->packet_count; i++) {
    is_in_place = !read_frame_header(self->file->track->codecpar, read->packets[i]).is_bidirectional;
  }
  return is_in_place;
}

static _Noreturn void fail_too_large(const timeline *self) {
  dw_fail("too_large", "%s is too large: this needs more than %d frames or %d MiB from the keyframe before it. Ask for "
          "\"keyframe\": true", self->file->source.key, MAX_EXCERPT_PACKETS, MAX_EXCERPT_BYTES >> 20);
}

// Reads, from where the demuxer is, every frame that appears up to `last`, but keeps none from before the last keyframe
// at or before `first`. Returns false if the track ended before any later frame.
static bool read_through(timeline *self, excerpt *excerpt, int64_t first, int64_t last) {
  int most_later = reorders_frames(self->file) ? MAX_REORDERED_FRAMES : 0, later = 0;
  int64_t bytes = 0;
  keep_packets(excerpt, 0);
  for (AVPacket *packet = read_keyframe(self); packet != NULL; packet = read_packet(self)) {
    if (is_keyframe(packet) && is_visible(packet) && packet->pts <= first) {
      keep_packets(excerpt, 0);
      bytes = 0;
    }
    // What follows the keyframe but is shown before it may refer to frames that we have not read. MPEG-4's decoder drops that
    // itself, and has to, since the keyframe's packet may hold the first of those frames.
    if (excerpt->packet_count > 0 && packet->pts < excerpt->packets[0]->pts &&
        !is_decodable_from(self->file->track->codecpar, excerpt->packets[0], packet)) {
      if (self->file->track->codecpar->codec_id != AV_CODEC_ID_MPEG4) {
        av_packet_free(&packet);
        continue;
      }
      packet->flags |= AV_PKT_FLAG_DISCARD;
    }
    bool is_far = excerpt->packet_count > MOST_PACKETS_NEAR_KEYFRAME && packet->pts < first && !is_cut_up(self);
    if (is_far && self->on_far_keyframe != NULL) self->on_far_keyframe();
    if (excerpt->packet_count == MAX_EXCERPT_PACKETS || (bytes += packet->size) > MAX_EXCERPT_BYTES) fail_too_large(self);
    excerpt->packets[excerpt->packet_count++] = packet;
    if (!is_visible(packet)) continue;
    bool is_in_place = most_later == 0 || packet->pts == self->start || read_frame_header(self->file->track->codecpar, packet).is_idr;
    if (packet->pts == first && first == last && (is_in_place || self->retiming != NULL || times_go_back(excerpt))) return true;
    if (packet->pts > last && (++later > most_later || ends_in_place(self, excerpt))) return true;
  }
  return later > 0;
}

// Returns false if it went to the start instead.
static bool seek(timeline *self, int64_t time) {
  bool is_found = container_seek(self->file, time);
  note_seek(self, !is_found);
  return is_found;
}

// A demuxer may land too late: its index is in the order of decoding, and knows nothing of edit lists. So callers step
// further back each time, and in the end read from the start. Returns false once there is nowhere left to go.
static bool step_back(timeline *self, int64_t time, int step) {
  if (step == 0) return seek(self, FFMAX(time, self->start));
  int64_t from = av_sat_sub64(time, in_track_units(self, (int64_t)FIRST_STEP_BACK_MS << (step - 1)));
  if (from > self->start && step < MAX_STEPS_BACK) return seek(self, from);
  rewind_track(self);
  return false;
}

static bool repeats_a_time(const excerpt *read) {
  for (int i = 1; i < read->packet_count; i++) {
    for (int j = FFMAX(0, i - MAX_REORDERED_FRAMES); j < i; j++) {
      if (read->packets[j]->pts == read->packets[i]->pts) return true;
    }
  }
  return false;
}

static bool needs_retiming(timeline *self, const excerpt *read) {
  if (self->retiming != NULL) return false;
  self->lacks_times |= is_broadcast(self->file) && repeats_a_time(read);
  return self->lacks_times || have_decoding_times(self->file, read->packets, read->packet_count);
}

static bool seek_and_read_through(timeline *self, excerpt *excerpt, int64_t first, int64_t last) {
  for (int step = 0;; step++) {
    bool may_be_late = step_back(self, first, step), goes_on = read_through(self, excerpt, first, last);
    if (!may_be_late || on_screen_at(excerpt, first) >= 0 || needs_retiming(self, excerpt)) return goes_on;
  }
}

// For an excerpt that reaches the end of its clip. The last frame stays on screen for as long as the sound goes on.
static int64_t find_end_ms(timeline *self, const excerpt *excerpt, int64_t at_ms) {
  if (self->has_clock_jumped) broadcast_fail_joined(self->file);
  int64_t end_ms = self->declared_ms == 0 ? 0 : timeline_length_ms(self);
  if (end_ms == 0 && excerpt->packet_count > 0 && container_find_track(self->file, AVMEDIA_TYPE_AUDIO, NULL) != NULL) {
    container_seek(self->file, excerpt->packets[0]->pts);
    end_ms = measure_length_ms(self->file, self->start_us);
  }
  for (int i = 0; i < excerpt->packet_count && !is_cut_up(self); i++) {
    const AVPacket *packet = excerpt->packets[i];
    if (is_visible(packet)) end_ms = FFMAX(end_ms, in_milliseconds(self, packet->pts + packet->duration - self->start));
  }
  if (at_ms > end_ms) {
    dw_fail("bad_arguments", "the argument \"at_ms\" is past the end of %s, which lasts %lld ms", self->file->source.key,
            (long long)end_ms);
  }
  return end_ms;
}

// An edit list may begin a little before the track's first frame does. INT64_MAX if no frame is shown.
static int64_t earliest_frame(const excerpt *excerpt) {
  int64_t earliest = INT64_MAX;
  for (int i = 0; i < excerpt->packet_count; i++) {
    if (is_visible(excerpt->packets[i])) earliest = FFMIN(earliest, excerpt->packets[i]->pts);
  }
  return earliest;
}

static int looks_per_second(sampling sampling) { return sampling.follows_frames ? 1000 : sampling.per_second; }

static int64_t moment_ms(sampling sampling, int look) {
  return sampling.at_ms + (look * 1000 + looks_per_second(sampling) - 1) / looks_per_second(sampling);
}

// A frame that comes too soon waits for its turn, and is left out if another replaces it about then. A phone's frames do not come
// quite evenly, so each may be somewhat early. The last one stays until `end_ms`.
static void limit_rate(excerpt *self, int per_second, int64_t end_ms) {
  int64_t period = TICKS_PER_SECOND / per_second, slack = period / 4, due = 0;
  int kept = 0;
  for (int i = 0; i < self->wanted_count; i++) {
    wanted_frame frame = self->wanted[i];
    if (frame.at_ticks < due - slack) {
      int64_t replaced = i + 1 < self->wanted_count ? self->wanted[i + 1].at_ticks : end_ms * TICKS_PER_MS;
      if (replaced <= due + period / 2) continue;
      frame.at_ticks = due;
    }
    due = FFMAX(due - period / 100, frame.at_ticks) + period;
    self->wanted[kept++] = frame;
  }
  self->wanted_count = kept;
}

// Clips that were joined with a description each have their sets announced by the demuxer.
void timeline_carry_sets(timeline *self, AVPacket **packets, int count) {
  if (self->has_sets_among_frames && self->parameters.length == 0) carry_parameter_sets(self->file, packets, count);
}

// Finds the frames of those looks among the packets that have been read, and returns how many of the packets they need.
static int choose_wanted(timeline *self, excerpt *read, sampling sampling, int first, int end) {
  const piece *piece = piece_at(self, moment_ms(sampling, first));
  read->end_ms = sampling.at_ms + sampling.length_ms;
  if (read->has_last_packet || is_cut_up(self)) read->end_ms = FFMIN(read->end_ms, find_end_ms(self, read, sampling.at_ms));
  int64_t earliest = earliest_frame(read);
  if (earliest == INT64_MAX) container_fail_corrupt(self->file, "it has no frame to show at that time");
  int needed = 0;
  for (int i = first; i < end && (i == first || moment_ms(sampling, i) < read->end_ms); i++) {
    int index = on_screen_at(read, FFMAX(time_of(self, piece, moment_ms(sampling, i)), earliest));
    int64_t pts = read->packets[index]->pts;
    if (i == first || pts != read->wanted[read->wanted_count - 1].pts) read->wanted[read->wanted_count++] = want(self, piece, pts);
    needed = FFMAX(needed, index + 1);
  }
  if (sampling.follows_frames) limit_rate(read, sampling.per_second, FFMIN(read->end_ms, moment_ms(sampling, end)));
  return needed;
}

// For the looks from `first` to just before `end`, which all fall within one piece. NULL if the timeline had to be corrected.
static excerpt *read_piece(timeline *self, sampling sampling, int first, int end) {
  const piece *piece = piece_at(self, moment_ms(sampling, first));
  excerpt *result = excerpt_new(MAX_EXCERPT_PACKETS, end - first);
  int64_t last_ms = moment_ms(sampling, end - 1), end_ms = sampling.at_ms + sampling.length_ms;
  // The clip may end between the last look and the excerpt's end. Only its packets can tell.
  if (!is_cut_up(self) && end_ms > self->declared_ms) last_ms = FFMAX(last_ms, end_ms - 1);
  bool goes_on =
      seek_and_read_through(self, result, time_of(self, piece, moment_ms(sampling, first)), time_of(self, piece, last_ms));
  if (needs_retiming(self, result)) {
    retime(self);
    return excerpt_free(result);
  }
  // In following an edit, FFmpeg may leave out a frame that appeared before it, or the true keyframe before one that only claims to be.
  int64_t earliest = earliest_frame(result);
  bool is_late = earliest > time_of(self, piece, moment_ms(sampling, first));
  if (self->has_one_edit && !is_cut_up(self) && is_late && (earliest == INT64_MAX || self->has_passed_frames)) {
    timeline before = *self;
    timeline_close(self);
    *self = open_following(self->file, true);
    self->has_sets_among_frames |= before.has_sets_among_frames;
    return excerpt_free(result);
  }
  result->has_last_packet = !goes_on;
  int needed = choose_wanted(self, result, sampling, first, end);
  if (!self->plays_through) {
    keep_packets(result, needed);
    result->packets = realloc(result->packets, needed * sizeof *result->packets) ?: result->packets;
  }
  timeline_carry_sets(self, result->packets, result->packet_count);
  return result;
}

static int count_looks(sampling sampling) { return FFMAX(1, (sampling.length_ms * looks_per_second(sampling) + 999) / 1000); }

bool timeline_read_ahead(timeline *self, excerpt *excerpt) {
  if (excerpt->packet_count == MAX_EXCERPT_PACKETS) fail_too_large(self);
  AVPacket *packet = excerpt->has_last_packet ? NULL : read_packet(self);
  excerpt->has_last_packet = packet == NULL;
  if (packet != NULL) excerpt->packets[excerpt->packet_count++] = packet;
  return packet != NULL;
}

static int count_shown_after(const excerpt *excerpt, int from, int64_t time) {
  int count = 0;
  for (int i = from; i < excerpt->packet_count; i++) count += is_visible(excerpt->packets[i]) && excerpt->packets[i]->pts > time;
  return count;
}

bool timeline_move_on(timeline *self, excerpt *excerpt, sampling sampling, int *decoded) {
  int dropped = 0, looks = count_looks(sampling);
  int64_t on_screen = excerpt->wanted[excerpt->wanted_count - 1].pts, last = time_of(self, self->edits.pieces, moment_ms(sampling, looks - 1));
  while (dropped < *decoded && excerpt->packets[dropped]->pts < on_screen) av_packet_free(&excerpt->packets[dropped++]);
  *decoded -= dropped;
  excerpt->packet_count -= dropped;
  memmove((void *)excerpt->packets, (void *)(excerpt->packets + dropped), excerpt->packet_count * sizeof *excerpt->packets);

  int later = count_shown_after(excerpt, 0, last);
  while (later <= MAX_REORDERED_FRAMES && timeline_read_ahead(self, excerpt)) later += count_shown_after(excerpt, excerpt->packet_count - 1, last);
  // Only the times are left of those that have been decoded.
  if (needs_retiming(self, &(struct excerpt){excerpt->packets + *decoded, .packet_count = excerpt->packet_count - *decoded})) return false;
  free(excerpt->wanted);
  excerpt->wanted = allocate(looks, sizeof(wanted_frame));
  excerpt->wanted_count = 0;
  choose_wanted(self, excerpt, sampling, 0, looks);
  return true;
}

excerpt *timeline_read_excerpt(timeline *self, sampling sampling) {
  self->plays_through &= !is_cut_up(self);
  int looks = count_looks(sampling);
  excerpt *result = NULL, *last = NULL;
  for (int first = 0, end = 1; first < looks; first = end++) {
    const piece *piece = piece_at(self, moment_ms(sampling, first));
    while (end < looks && piece_at(self, moment_ms(sampling, end)) == piece) end++;
    excerpt *added = read_piece(self, sampling, first, end);
    if (added == NULL) {
      while (result != NULL) result = excerpt_free(result);
      return timeline_read_excerpt(self, sampling);
    }
    if (last == NULL) {
      result = added;
    } else {
      last->next = added;
      last->end_ms = added->wanted[0].at_ms;
    }
    last = added;
  }
  return result;
}

typedef struct {
  int64_t target;  // From the clip's first frame.
  AVPacket *packet;
  const piece *piece;
  int64_t distance;
} keyframe_search;

// Takes over the packet, which is NULL at the end. Keeps it if it is a keyframe that the piece shows nearer than the best so far.
static int64_t consider(timeline *self, AVPacket *packet, const piece *piece, keyframe_search *best) {
  int64_t pts = packet == NULL ? INT64_MAX : packet->pts;
  if (pts < piece->to && is_keyframe(packet) && is_visible(packet) && (pts >= piece->from || !is_cut_up(self))) {
    int64_t later_by = shown_at(piece, pts) - best->target;
    if (llabs(later_by) < best->distance || (llabs(later_by) == best->distance && later_by < 0)) {
      FFSWAP(AVPacket *, best->packet, packet);
      best->piece = piece;
      best->distance = llabs(later_by);
    }
  }
  av_packet_free(&packet);
  return pts;
}

// Reads on from where the demuxer is, for as long as a nearer keyframe may come.
static void search_packets(timeline *self, const piece *piece, keyframe_search *best) {
  int64_t pts;
  do pts = consider(self, read_packet(self), piece, best);
  while (pts < piece->to && shown_at(piece, pts) - best->target < best->distance);
}

static void search_piece(timeline *self, const piece *piece, int64_t at_ms, keyframe_search *best) {
  int64_t time = time_of(self, piece, at_ms), found = INT64_MAX;
  if (llabs(shown_at(piece, time) - best->target) > best->distance) return;
  for (int step = 0, may_be_late = true; may_be_late && found > time; step++) {
    may_be_late = step_back(self, time, step);
    found = consider(self, read_keyframe(self), piece, best);
  }
  if (found == time) return;
  // The demuxer knows only the keyframes of those fragments that it has read, and none of a broadcast.
  if (self->file->has_fragments || is_broadcast(self->file)) return search_packets(self, piece, best);
  // Without flags, this seeks forwards. It fails if no keyframe follows, and in Matroska also if the rest is lost.
  if (av_seek_frame(self->file->demuxer, self->file->track->index, time, 0) >= 0) {
    consider(self, read_keyframe(self), piece, best);
  } else if (container_is(self->file, "matroska")) {
    step_back(self, time, 0);
    consider(self, read_keyframe(self), piece, best);
    search_packets(self, piece, best);
  }
}

// The packet after a keyframe tells whether frames lead it, which times of decoding do not allow for.
static bool is_shown_later_than_it_says(timeline *self, const AVPacket *keyframe) {
  if (keyframe == NULL || !reorders_frames(self->file) || read_frame_header(self->file->track->codecpar, keyframe).is_idr) return false;
  step_back(self, keyframe->pts, 0);
  AVPacket *pair[2] = {read_keyframe(self)};
  while (pair[0] != NULL && pair[0]->pts < keyframe->pts) {
    av_packet_free(&pair[0]);
    pair[0] = read_keyframe(self);
  }
  bool is_later = pair[0] != NULL && (pair[1] = read_packet(self)) != NULL && have_decoding_times(self->file, pair, 2);
  for (int i = 0; i < 2; i++) av_packet_free(&pair[i]);
  return is_later;
}

excerpt *timeline_read_nearest_keyframe(timeline *self, int64_t at_ms) {
  // It is past the end, unless the header does not know where that is. Only the packets can tell.
  if (at_ms > self->declared_ms) excerpt_free(timeline_read_excerpt(self, (sampling){at_ms, .per_second = 1}));
  keyframe_search best = {in_track_units(self, at_ms), .distance = INT64_MAX};
  const piece *pieces = self->edits.pieces;
  for (int own = piece_at(self, at_ms) - pieces, away = 0; away < self->edits.count; away++) {
    if (own - away >= 0) search_piece(self, &pieces[own - away], at_ms, &best);
    if (away > 0 && own + away < self->edits.count) search_piece(self, &pieces[own + away], at_ms, &best);
  }
  if (self->retiming == NULL && (self->lacks_times || is_shown_later_than_it_says(self, best.packet))) {
    av_packet_free(&best.packet);
    retime(self);
    return timeline_read_nearest_keyframe(self, at_ms);
  }
  // This fails if the time lies beyond the join.
  if (self->has_clock_jumped) excerpt_free(timeline_read_excerpt(self, (sampling){at_ms, .per_second = 1}));
  // A clip that was trimmed may show none of its keyframes. Its first frame is the nearest thing to one.
  if (best.packet == NULL) return timeline_read_excerpt(self, (sampling){.per_second = 1});

  excerpt *result = excerpt_new(1, 1);
  result->packets[result->packet_count++] = best.packet;
  result->wanted[result->wanted_count++] = want(self, best.piece, best.packet->pts);
  result->end_ms = result->wanted[0].at_ms;
  timeline_carry_sets(self, result->packets, 1);
  return result;
}

int64_t timeline_length_ms(timeline *self) {
  if (self->declared_ms == 0) {
    container_rewind(self->file);
    self->declared_ms = measure_length_ms(self->file, self->start_us);
  } else if (!self->is_length_checked) {
    self->declared_ms = checked_length_ms(self->file, self->start_us, self->declared_ms);
  }
  self->is_length_checked = true;
  return self->declared_ms;
}
