#include "clip/clip.h"

#include <libavutil/dovi_meta.h>

#include "clip/crop.h"
#include "clip/decoder.h"
#include "clip/video_planes.h"
#include "picture/framing.h"

// This profile of Dolby Vision has a colour space of its own. The others are also plain HDR10, HLG or SDR.
enum { DOLBY_VISION_ONLY_PROFILE = 5 };

// Proportions that differ by less, as those of 1920 x 1088 and 854 x 480 do from 16:9, count as one.
static const double LEAST_CHANGE_OF_PROPORTION = 0.02;

// An encoder of video needs a whole macroblock.
enum { LEAST_PLANES_SIDE = 16 };

struct clip {
  container file;
  timeline timeline;
  excerpt_decoder decoding;
  kept_recolouring colours;
  int64_t at_ms;
  int frames_taken;  // Of the excerpt that is being decoded.
  int frames_given;
  int width, height;  // Of the first picture given, before it was turned upright.
  double proportion;  // Of its frame as shown: the width over the height.
  bool is_size_fixed;
};

// FFmpeg closes an MPEG stream's parser before it gives the last packet. If no other tells the size, the track has none yet.
static void complete_frame_size(container *file) {
  AVCodecParameters *track = file->track->codecpar;
  if (track->width > 0) return;
  frame_shape shape = read_frame_shape(file);
  track->width = shape.width;
  track->height = shape.height;
  container_rewind(file);
}

clip *clip_open(reader source) {
  clip *self = dw_alloc(sizeof *self);
  container_open(&self->file, source, "an MP4, MOV, WebM, AVI or MPEG clip, or a motion photo");
  container_select_decodable(&self->file, AVMEDIA_TYPE_VIDEO, find_video_decoder);
  complete_frame_size(&self->file);
  read_crop(&self->file);
  const AVStream *track = self->file.track;
  require_decodable_size(&source, track->codecpar->width, track->codecpar->height, MAX_FRAME_PIXELS);
  const AVDOVIDecoderConfigurationRecord *dolby = (const void *)track_side_data(track, AV_PKT_DATA_DOVI_CONF);
  if (dolby != NULL && dolby->dv_profile == DOLBY_VISION_ONLY_PROFILE) {
    dw_fail("bad_media", "%s is unsupported: it is Dolby Vision of profile 5", source.key);
  }
  self->decoding = (excerpt_decoder){&self->file, .x264_build = find_x264_build(&self->file)};
  self->timeline = timeline_open(&self->file);
  return self;
}

timeline *clip_timeline(clip *self) { return &self->timeline; }

static void end_excerpt(clip *self) {
  stop_decoding(&self->decoding);
  self->decoding.excerpt = excerpt_free(self->decoding.excerpt);
  self->frames_taken = 0;
}

static void replace_excerpts(clip *self, excerpt *first) {
  while (self->decoding.excerpt != NULL) end_excerpt(self);
  self->decoding.excerpt = first;
  self->frames_given = 0;
}

void clip_close(clip *self) {
  replace_excerpts(self, NULL);
  recolouring_free(self->colours.made);
  timeline_close(&self->timeline);
  container_close(&self->file);
  free(self);
}

const excerpt *clip_choose_excerpt(clip *self, sampling *part, bool from_keyframe) {
  if (from_keyframe) {
    excerpt *keyframe = timeline_read_nearest_keyframe(&self->timeline, part->at_ms);
    part->at_ms = keyframe->wanted[0].at_ms;
    excerpt_free(keyframe);
  }
  self->at_ms = part->at_ms;
  if (move_decoding_on(&self->decoding, *part)) {
    self->frames_taken = self->frames_given = 0;
  } else {
    replace_excerpts(self, timeline_read_excerpt(&self->timeline, *part));
    self->decoding.plays_through = self->timeline.plays_through ? &self->timeline : NULL;
  }
  return self->decoding.excerpt;
}

int clip_frame_count(const clip *self) {
  int count = self->frames_given - self->frames_taken;
  for (const excerpt *excerpt = self->decoding.excerpt; excerpt != NULL; excerpt = excerpt->next) count += excerpt->wanted_count;
  return count;
}

// Also says when that frame appears, and when the next one does. NULL at the end.
static AVFrame *decode_next(clip *self, const framing *framing, wanted_frame times[2]) {
  if (self->frames_taken == self->decoding.excerpt->wanted_count) {
    if (self->decoding.excerpt->next == NULL) return NULL;
    end_excerpt(self);
  }
  const excerpt *excerpt = self->decoding.excerpt;
  times[0] = excerpt->wanted[self->frames_taken++];
  times[1] = self->frames_taken < excerpt->wanted_count ? excerpt->wanted[self->frames_taken]
             : excerpt->next != NULL                    ? excerpt->next->wanted[0]
                                                        : (wanted_frame){.at_ms = excerpt->end_ms, excerpt->end_ms * TICKS_PER_MS};
  AVFrame *frame = decode_until(&self->decoding, times->pts, framing);
  AVRational pixel = excerpt->wanted[self->frames_taken - 1].pixel;
  if (pixel.num > 0) frame->sample_aspect_ratio = pixel;
  return frame;
}

// The plan is made for square pixels, as a player shows them, and then put back into stored ones.
static resizing plan_for(const container *file, frame_shape shape, const framing *framing) {
  double stretch = av_q2d(shape.pixel);
  aperture shown = aperture_of(file, shape);
  resizing plan = plan_resizing(shown.width * stretch, shown.height, track_orientation(file->track), framing);
  plan.x = (span){shown.left + plan.x.start / stretch, shown.left + plan.x.end / stretch};
  plan.y = (span){shown.top + plan.y.start, shown.top + plan.y.end};
  return plan;
}

static double proportion_of(const container *file, frame_shape shape) {
  aperture shown = aperture_of(file, shape);
  return shown.width * av_q2d(shape.pixel) / shown.height;
}

static void keep_size(clip *self, frame_shape shape, resizing plan) {
  self->width = plan.width;
  self->height = plan.height;
  self->proportion = proportion_of(&self->file, shape);
}

// A clip may change its size and its shape on the way, as when a phone is turned. The sides of the result are multiples of `step`.
static resizing within_first_size(clip *self, frame_shape shape, resizing plan, int step) {
  if (self->frames_given++ == 0 && !self->is_size_fixed) keep_size(self, shape, plan);
  double widening = proportion_of(&self->file, shape) / self->proportion;
  if (fabs(widening - 1) < LEAST_CHANGE_OF_PROPORTION) widening = 1;
  plan.width = step * fmax(1, round(self->width * fmin(1, widening) / step));
  plan.height = step * fmax(1, round(self->height / fmax(1, widening) / step));
  return plan;
}

// They are black, unless the frame has transparency.
static void add_bars(const clip *self, picture *frame) {
  int across = self->width - frame->width, down = self->height - frame->height;
  if (across == 0 && down == 0) return;
  const int margins[SIDES] = {across / 2, down / 2, across - across / 2, down - down / 2};
  picture_pad(frame, margins, frame->layout == RGBA ? NULL : (const uint8_t[RGB]){0});
}

static const AVFrame *alpha_of(const clip *self, const AVFrame *frame) {
  const AVFrame *alpha = self->decoding.alpha;
  return alpha != NULL && alpha->pts == frame->pts ? alpha : NULL;
}

bool clip_next(clip *self, const framing *framing, clip_frame *result) {
  wanted_frame times[2];
  AVFrame *frame = decode_next(self, framing, times);
  if (frame == NULL) return false;
  result->at_ms = times[0].at_ms;
  result->duration_ms = FFMAX(1, times[1].at_ms - (self->frames_given == 0 ? self->at_ms : result->at_ms));
  frame_shape shape = shape_of_frame(&self->file, frame);
  resizing plan = within_first_size(self, shape, plan_for(&self->file, shape, framing), 1);
  result->picture = frame_to_picture(&self->file, frame, alpha_of(self, frame), plan);
  add_bars(self, &result->picture);
  av_frame_free(&frame);
  picture_turn_upright(&result->picture, track_orientation(self->file.track));
  return true;
}

static resizing plan_for_planes(const container *file, frame_shape shape, const framing *framing) {
  resizing plan = plan_for(file, shape, framing);
  plan.width = FFMAX(LEAST_PLANES_SIDE, plan.width / 2 * 2);
  plan.height = FFMAX(LEAST_PLANES_SIDE, plan.height / 2 * 2);
  return plan;
}

frame_size clip_planes_size(const container *file, frame_shape shape, int max_side) {
  resizing plan = plan_for_planes(file, shape, &(framing){.max_side = max_side});
  return track_orientation(file->track).transpose ? (frame_size){plan.height, plan.width} : (frame_size){plan.width, plan.height};
}

void clip_fix_planes_size(clip *self, int max_side) {
  frame_shape shape = read_frame_shape(&self->file);
  keep_size(self, shape, plan_for_planes(&self->file, shape, &(framing){.max_side = max_side}));
  self->is_size_fixed = true;
}

bool clip_next_planes(clip *self, const framing *framing, clip_planes *result) {
  wanted_frame times[2];
  AVFrame *frame = decode_next(self, framing, times);
  if (frame == NULL) return false;
  result->start = times[0].at_ticks;
  result->end = times[1].at_ticks;
  frame_shape shape = shape_of_frame(&self->file, frame);
  resizing plan = within_first_size(self, shape, plan_for_planes(&self->file, shape, framing), 2);
  frame_to_planes(&self->file, frame, alpha_of(self, frame), plan, &self->colours, result->planes);
  av_frame_free(&frame);
  add_bars_to_planes(result->planes, self->width, self->height);
  for (int c = 0; c < RGB; c++) picture_turn_upright(&result->planes[c], track_orientation(self->file.track));
  return true;
}

static clip_frame only_frame(clip *self, excerpt *excerpt, const framing *framing) {
  clip_frame frame;
  replace_excerpts(self, excerpt);
  clip_next(self, framing, &frame);
  replace_excerpts(self, NULL);
  return frame;
}

clip_frame clip_still(clip *self, int64_t at_ms, const framing *framing) {
  return only_frame(self, timeline_read_excerpt(&self->timeline, (sampling){at_ms, .per_second = 1}), framing);
}

clip_frame clip_keyframe(clip *self, int64_t at_ms, const framing *framing) {
  return only_frame(self, timeline_read_nearest_keyframe(&self->timeline, at_ms), framing);
}

clip_frame clip_glimpse(clip *self, int64_t from_ms, int64_t to_ms, const framing *framing) {
  excerpt *keyframe = timeline_read_nearest_keyframe(&self->timeline, (from_ms + to_ms - 1) / 2);
  if (keyframe->wanted->at_ms >= from_ms && keyframe->wanted->at_ms < to_ms) return only_frame(self, keyframe, framing);
  excerpt_free(keyframe);
  return clip_still(self, from_ms, framing);
}
