#include "clip/retiming.h"

#include "clip/broadcast.h"
#include "clip/decoder.h"
#include "clip/frame_order.h"

// A frame changes places only with those this near to it. A part of an MPEG stream, which has one time, can hold hundreds of empty frames.
enum { NEARBY_FRAMES = 64, MOST_WAITING_FRAMES = 448, KEPT_FRAMES = NEARBY_FRAMES + MOST_WAITING_FRAMES };

// H.264 need not state its delay. No encoder in use has a longer one than this.
enum { USUAL_MOST_DELAY = 4 };

typedef struct {
  AVPacket *packet;  // Until it is taken.
  frame_rank rank;
  int64_t time;   // Of decoding.
  int64_t shown_at;  // As it is written for this very frame, if that is later than its time of decoding.
  bool is_edited_out;  // An edit list goes by times, so this is about whichever frame is shown in this one's place.
} stored_frame;

struct retiming {
  container *file;
  bool goes_by_dts;
  int delay;
  int64_t lag;  // By which all times are brought forward, so that the sound stays in step. Unknown until the first keyframe is taken.
  int64_t frame_length;
  bool has_uneven_frames;  // Film on a DVD shows some of its frames for a third field.
  frame_order order;
  int64_t added, taken, written_times;
  int64_t settled;  // The times of the frames before this one are final.
  bool has_ended;
  stored_frame frames[KEPT_FRAMES];
};

static int find_delay(const container *file, const AVPacket *keyframe) {
  AVCodecContext *decoder = container_new_decoder(file, find_video_decoder);
  decoder->max_pixels = MAX_FRAME_PIXELS;
  decoder->skip_loop_filter = AVDISCARD_ALL;
  container_check(file, avcodec_open2(decoder, NULL, NULL));
  // Damage is reported to whoever asks for this frame.
  avcodec_send_packet(decoder, keyframe);
  int delay = decoder->has_b_frames;
  avcodec_free_context(&decoder);
  return delay;
}

retiming *retiming_new(container *file, const AVPacket *first_keyframe, bool goes_by_dts) {
  retiming *self = dw_alloc(sizeof *self);
  self->file = file;
  self->goes_by_dts = goes_by_dts;
  self->delay = find_delay(file, first_keyframe);
  self->lag = AV_NOPTS_VALUE;
  return self;
}

void retiming_restart(retiming *self) {
  while (self->taken < self->added) av_packet_free(&self->frames[self->taken++ % KEPT_FRAMES].packet);
  frame_order_reset(&self->order);
  self->added = self->taken = self->settled = self->written_times = 0;
  self->has_ended = false;
}

void retiming_free(retiming *self) {
  retiming_restart(self);
  free(self);
}

static stored_frame frame_at(const retiming *self, int64_t index) { return self->frames[index % KEPT_FRAMES]; }

// After the last packet, the decoder gives up its frames at an even pace.
static int64_t time_at(const retiming *self, int64_t index) {
  int64_t known = FFMIN(index, self->added - 1);
  return av_sat_add64(frame_at(self, known).time, (index - known) * FFMAX(1, self->frame_length));
}

// Of the frames that wait behind this one.
static int count_shown_sooner(const retiming *self, int64_t index) {
  int count = 0;
  for (int64_t i = index + 1; i < self->added; i++) count += is_shown_before(frame_at(self, i).rank, frame_at(self, index).rank);
  return count;
}

// In the order in which frames are shown.
static int64_t place_of(const retiming *self, int64_t index) {
  int64_t place = index + count_shown_sooner(self, index);
  for (int64_t i = FFMAX(0, index - NEARBY_FRAMES); i < index; i++) place -= is_shown_before(frame_at(self, index).rank, frame_at(self, i).rank);
  return place;
}

// Once more frames than the delay wait to be shown after the next one, none can follow that is shown before it.
bool retiming_needs_packet(const retiming *self) {
  return !self->has_ended && self->settled - self->taken - count_shown_sooner(self, self->taken) <= FFMAX(self->delay, USUAL_MOST_DELAY);
}

static _Noreturn void fail_untimed(const retiming *self) { container_fail_corrupt(self->file, "a frame has no time"); }

// A packet without a time follows the one before it evenly. The first ones are counted back from the first time.
static int64_t fill_in_times(retiming *self, int64_t stated) {
  bool has_earlier = self->added > 0 && frame_at(self, self->added - 1).time != AV_NOPTS_VALUE, has_own = stated != AV_NOPTS_VALUE;
  if (self->added == 0 || has_earlier == has_own) return stated;
  if (self->frame_length == 0 && self->order.has_keyframe) fail_untimed(self);
  if (has_earlier) return time_at(self, self->added);
  for (int i = 0; i < self->added; i++) self->frames[i].time = av_sat_sub64(stated, (self->added - i) * self->frame_length);
  return stated;
}

static void spread(retiming *self, int64_t first, int64_t end, int64_t end_time) {
  int64_t from = time_at(self, first);
  for (int64_t i = first + 1; i < end; i++) {
    self->frames[i % KEPT_FRAMES].time = from + av_rescale(end_time - from, i - first, end - first);
  }
}

static void bring_forward(retiming *self, int64_t first, int64_t by) {
  for (int64_t i = first; i < self->added; i++) {
    self->frames[i % KEPT_FRAMES].time -= by;
    self->frames[i % KEPT_FRAMES].shown_at = AV_NOPTS_VALUE;
  }
}

// A frame that begins just before a part of an MPEG stream may be given the next frame's time. The following time shows that.
// It also shows the true length of the frames that were counted, which need not be the first one's, nor whole ticks.
static void settle(retiming *self, int64_t stated) {
  if (self->goes_by_dts && self->written_times++ == 0) return;
  int64_t first = self->settled;
  self->settled = self->added;
  if (!self->goes_by_dts) return;
  int64_t early = av_sat_sub64(time_at(self, self->added), stated), frames = whole_frames(early, self->frame_length);
  if ((self->added - first > 1 && !self->has_uneven_frames) || stated <= time_at(self, self->added - 1)) {
    if (first == 0 && corrects_first_time(early, self->frame_length)) bring_forward(self, first, early);
    if (first > 0 && frames == 1) bring_forward(self, first, self->frame_length);
  }
  if (stated <= time_at(self, self->added - 1) || (frames >= 0 && !self->has_uneven_frames)) spread(self, first, self->added, stated);
}

// No time follows the last one, so only its part can show that.
static void settle_last(retiming *self) {
  if (self->written_times < 2) return;
  bool skips = whole_frames(time_at(self, self->settled) - time_at(self, self->settled - 1), self->frame_length) == 2;
  if (skips && broadcast_has_next_frames_time(self->file, frame_at(self, self->settled).packet)) {
    bring_forward(self, self->settled, self->frame_length);
  }
}

void retiming_add(retiming *self, AVPacket *packet) {
  self->has_ended = packet == NULL;
  if (self->has_ended) return settle_last(self);
  if (self->added - self->taken == MOST_WAITING_FRAMES) fail_untimed(self);
  self->has_uneven_frames |= self->order.has_keyframe && packet->duration > 0 && packet->duration != self->frame_length;
  if (packet->duration > 0) self->frame_length = FFMIN(packet->duration, INT32_MAX);
  // A packet without a position has no written time. FFmpeg may have counted one, which is better than ours only for uneven frames.
  int64_t stated = !self->goes_by_dts ? packet->pts : packet->pos >= 0 || self->has_uneven_frames ? packet->dts : AV_NOPTS_VALUE;
  int64_t time = fill_in_times(self, stated);
  if (!self->goes_by_dts && self->order.has_keyframe && time < time_at(self, self->added - 1)) {
    container_fail_corrupt(self->file, "only some of its times are in the order in which frames are shown");
  }
  if (!self->goes_by_dts || (stated != AV_NOPTS_VALUE && packet->pos >= 0)) settle(self, stated);
  frame_rank rank = frame_order_next(&self->order, self->file, packet);
  bool says_when_shown = self->goes_by_dts && packet->pos >= 0 && packet->dts != AV_NOPTS_VALUE && packet->pts > packet->dts;
  int64_t shown_at = says_when_shown ? packet->pts : AV_NOPTS_VALUE;
  self->frames[self->added++ % KEPT_FRAMES] = (stored_frame){packet, rank, time, shown_at, packet->flags & AV_PKT_FLAG_DISCARD};
}

// A container that knows of the delay says when the first keyframe is shown. Any other has its sound begin without it.
static int64_t find_lag(const retiming *self, stored_frame first, int64_t shown_at) {
  const AVPacket *packet = first.packet;
  if (self->goes_by_dts) {
    if (packet->pts == AV_NOPTS_VALUE || packet->pos < 0) return 0;
    if (packet->pts > packet->dts) return av_sat_sub64(shown_at, packet->pts);
  }
  return first.is_edited_out ? self->delay * self->frame_length : av_sat_sub64(time_at(self, self->taken + self->delay), first.time);
}

// No packet is decoded while the last frames are shown, so only their own times tell of a pause among them.
static int64_t least_time_at(const retiming *self, int64_t place) {
  int64_t least = AV_NOPTS_VALUE, first_place = self->added - self->delay;
  for (int64_t i = FFMAX(0, self->added - NEARBY_FRAMES); place >= first_place && i < self->added; i++) {
    int64_t own = place_of(self, i), written = frame_at(self, i).shown_at;
    if (written == AV_NOPTS_VALUE || own < first_place || own > place) continue;
    least = FFMAX(least, av_sat_add64(written, (place - own) * FFMAX(1, self->frame_length)));
  }
  return least;
}

AVPacket *retiming_take(retiming *self) {
  if (self->taken == self->added) return NULL;
  stored_frame next = frame_at(self, self->taken);
  if (next.time == AV_NOPTS_VALUE) fail_untimed(self);
  int64_t place = place_of(self, self->taken), shown_at = time_at(self, place + self->delay);
  AVPacket *packet = next.packet;
  if (self->lag == AV_NOPTS_VALUE && (packet->flags & AV_PKT_FLAG_KEY)) self->lag = find_lag(self, next, shown_at);
  packet->pts = FFMAX(av_sat_sub64(shown_at, self->lag == AV_NOPTS_VALUE ? 0 : self->lag), least_time_at(self, place));
  packet->flags = (packet->flags & ~AV_PKT_FLAG_DISCARD) | (frame_at(self, place).is_edited_out ? AV_PKT_FLAG_DISCARD : 0);
  self->taken++;
  return packet;
}
