#include "clip/clip.h"

#include <libavutil/dovi_meta.h>

#include "clip/decoder.h"
#include "clip/descriptions.h"
#include "clip/video_planes.h"
#include "picture/framing.h"

// This profile of Dolby Vision has a colour space of its own. The others are also plain HDR10, HLG or SDR.
enum { DOLBY_VISION_ONLY_PROFILE = 5 };

// An encoder of video needs a whole macroblock.
enum { LEAST_PLANES_SIDE = 16 };

struct clip {
  container file;
  timeline timeline;
  excerpt_decoder decoding;
  recolouring *recolouring;
  int64_t at_ms;
  int frames_taken;  // Of the excerpt that is being decoded.
  int frames_given;
  int width, height;  // Of the first picture given, before it was turned upright.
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
  read_clean_aperture(&self->file);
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
  recolouring_free(self->recolouring);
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
  replace_excerpts(self, timeline_read_excerpt(&self->timeline, *part));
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
  return decode_until(&self->decoding, times->pts, framing);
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

// A clip from a video call may change its size on the way.
static resizing with_first_size(clip *self, resizing plan) {
  if (self->frames_given++ == 0 && !self->is_size_fixed) {
    self->width = plan.width;
    self->height = plan.height;
  }
  plan.width = self->width;
  plan.height = self->height;
  return plan;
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
  resizing plan = with_first_size(self, plan_for(&self->file, shape_of_frame(&self->file, frame), framing));
  result->picture = frame_to_picture(&self->file, frame, alpha_of(self, frame), plan);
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
  resizing plan = plan_for_planes(&self->file, read_frame_shape(&self->file), &(framing){.max_side = max_side});
  self->width = plan.width;
  self->height = plan.height;
  self->is_size_fixed = true;
}

bool clip_next_planes(clip *self, const framing *framing, clip_planes *result) {
  wanted_frame times[2];
  AVFrame *frame = decode_next(self, framing, times);
  if (frame == NULL) return false;
  result->start = times[0].at_ticks;
  result->end = times[1].at_ticks;
  resizing plan = with_first_size(self, plan_for_planes(&self->file, shape_of_frame(&self->file, frame), framing));
  frame_to_planes(&self->file, frame, alpha_of(self, frame), plan, &self->recolouring, result->planes);
  av_frame_free(&frame);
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
