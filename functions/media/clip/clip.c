#include "clip/clip.h"

#include <libavutil/dovi_meta.h>
#include <libavutil/opt.h>

#include "clip/alpha.h"
#include "clip/frame.h"
#include "clip/frame_header.h"
#include "clip/timeline.h"
#include "io/ffmpeg.h"
#include "picture/framing.h"

enum { MAX_FRAME_PIXELS = 8192 * 4352 };

// Even frames in which nothing moves could not be decoded within a function's CPU limit beyond this many pixels.
static const int64_t MAX_DECODED_PIXELS = INT64_C(10) * 1000 * 1000 * 1000;

// This profile of Dolby Vision has a colour space of its own. The others are also plain HDR10, HLG or SDR.
enum { DOLBY_VISION_ONLY_PROFILE = 5 };

enum { H264_PROFILE_AT = 1, H264_HIGH_444_PROFILE = 244 };

struct clip {
  container file;
  timeline timeline;
  excerpt *excerpt;  // The one that is being decoded. Each has a decoder of its own.
  int64_t at_ms;
  AVCodecContext *decoder;
  AVCodecContext *alpha_decoder;  // NULL until a frame has transparency.
  AVFrame *alpha;                 // The latest that it gave.
  int x264_build;
  int packets_sent, frames_taken;  // Of this excerpt.
  int frames_given;
  int top_layer;      // The highest temporal layer in the excerpt.
  int width, height;  // Of the first picture given, before it was turned upright.
};

static const AVCodec *find_decoder(enum AVCodecID codec) {
  switch (codec) {
    case AV_CODEC_ID_H264: return h264_decoder();
    case AV_CODEC_ID_HEVC: return hevc_decoder();
    case AV_CODEC_ID_VP8: return FFMPEG_DECODER(vp8);
    case AV_CODEC_ID_VP9: return FFMPEG_DECODER(vp9);
    case AV_CODEC_ID_AV1: return FFMPEG_DECODER(libdav1d);
    default: return NULL;
  }
}

// Until 2017, x264 wrote 4:4:4 slightly wrongly. FFmpeg allows for that if it knows x264's version, which only the
// clip's first frame names. Returns -1 for any other clip.
static int find_x264_build(container *file) {
  static const char SIGNATURE[] = "x264 - core ";
  const AVCodecParameters *track = file->track->codecpar;
  if (track->codec_id != AV_CODEC_ID_H264 || track->extradata_size <= H264_PROFILE_AT ||
      track->extradata[H264_PROFILE_AT] != H264_HIGH_444_PROFILE) {
    return -1;
  }
  AVPacket *first = av_packet_alloc();
  int build = -1, length = strlen(SIGNATURE);
  container_read(file, first);
  for (int at = 0; build < 0 && at + length < first->size; at++) {
    if (memcmp(first->data + at, SIGNATURE, length) == 0) build = atoi((const char *)first->data + at + length);
  }
  av_packet_free(&first);
  container_rewind(file);
  return build;
}

static clip *open_track(const char *key) {
  reader source = reader_open(key, SEEKING_WINDOW_BYTES);
  clip *self = dw_alloc(sizeof *self);
  container_open(&self->file, source, "an MP4, MOV or WebM clip");
  container_select_decodable(&self->file, AVMEDIA_TYPE_VIDEO, find_decoder);
  const AVStream *track = self->file.track;
  require_decodable_size(&source, track->codecpar->width, track->codecpar->height, MAX_FRAME_PIXELS);
  const AVDOVIDecoderConfigurationRecord *dolby = (const void *)track_side_data(track, AV_PKT_DATA_DOVI_CONF);
  if (dolby != NULL && dolby->dv_profile == DOLBY_VISION_ONLY_PROFILE) {
    dw_fail("bad_media", "%s is unsupported: it is Dolby Vision of profile 5", key);
  }
  self->x264_build = find_x264_build(&self->file);
  self->timeline = timeline_open(&self->file);
  return self;
}

// HEVC may mark a frame as unreferenced although frames of a higher temporal layer refer to it.
static int temporal_layer(const clip *self, const AVPacket *packet) {
  return read_frame_header(self->file.track->codecpar, packet).temporal_layer;
}

// The most frames that are decoded before some frame, yet shown after it. A decoder that has to guess may drop a frame.
static int reordering_depth(const excerpt *excerpt) {
  enum { NEARBY = 32, MOST = 16 };
  int depth = 0;
  for (int i = 0; i < excerpt->packet_count; i++) {
    int ahead = 0;
    for (int j = FFMAX(0, i - NEARBY); j < i; j++) ahead += excerpt->packets[j]->pts > excerpt->packets[i]->pts;
    depth = FFMAX(depth, ahead);
  }
  return FFMIN(depth, MOST);
}

static void start_decoding(clip *self) {
  const AVCodecParameters *track = self->file.track->codecpar;
  const excerpt *excerpt = self->excerpt;
  if ((int64_t)track->width * track->height * excerpt->packet_count > MAX_DECODED_PIXELS) {
    dw_fail("too_large", "%s is too large: this needs %d frames of %d x %d from the keyframe before it. Ask for "
            "\"keyframe\": true", self->file.source.key, excerpt->packet_count, track->width, track->height);
  }
  self->packets_sent = self->frames_taken = self->top_layer = 0;
  for (int i = 0; i < excerpt->packet_count; i++) {
    self->top_layer = FFMAX(self->top_layer, temporal_layer(self, excerpt->packets[i]));
  }
  AVCodecContext *decoder = self->decoder = container_new_decoder(&self->file, find_decoder);
  decoder->max_pixels = MAX_FRAME_PIXELS;
  decoder->has_b_frames = reordering_depth(excerpt);
  if (self->x264_build > 0) av_opt_set_int(decoder->priv_data, "x264_build", self->x264_build, 0);
  // Otherwise the HEVC decoder skips what it cannot parse, and says nothing.
  if (track->codec_id == AV_CODEC_ID_HEVC) decoder->err_recognition = AV_EF_EXPLODE;
  container_check(&self->file, avcodec_open2(decoder, NULL, NULL));
}

static bool is_wanted(const excerpt *excerpt, const AVPacket *packet) {
  for (int i = 0; i < excerpt->wanted_count; i++) {
    if (excerpt->wanted[i].pts == packet->pts) return true;
  }
  return false;
}

// Then the resizer hides the edges of blocks, so a frame that no other will refer to need not be smoothed.
static bool shrinks_by_half(const clip *self, const framing *framing) {
  const AVCodecParameters *track = self->file.track->codecpar;
  resizing plan = plan_resizing(track->width, track->height, track_orientation(self->file.track), framing);
  return 2 * plan.width <= plan.x.end - plan.x.start;
}

// The size in the container's header has been checked, but a frame may claim another. Each decoder has its own way to
// refuse one that is too large: it keeps that size, or sets it to zero, or returns ERANGE.
static void check_decoder(const clip *self, const AVCodecContext *decoder, int status) {
  if (status >= 0) return;
  int64_t pixels = (int64_t)decoder->coded_width * decoder->coded_height;
  if (pixels > MAX_FRAME_PIXELS || decoder->width == 0 || status == AVERROR(ERANGE)) {
    dw_fail("too_large", "%s is too large: one of its frames claims more than the limit of %d megapixels",
            self->file.source.key, MAX_FRAME_PIXELS / 1000000);
  }
  container_check(&self->file, status);
}

// WebM's codecs give each frame as soon as they have its packet, so the alpha keeps in step with the colours.
static void decode_alpha(clip *self, const AVPacket *colours) {
  AVPacket packet = alpha_packet_of(self->file.track, colours);
  if (packet.size == 0) return;
  if (self->alpha_decoder == NULL) {
    self->alpha_decoder = container_new_decoder(&self->file, find_decoder);
    self->alpha_decoder->max_pixels = MAX_FRAME_PIXELS;
    container_check(&self->file, avcodec_open2(self->alpha_decoder, NULL, NULL));
    self->alpha = av_frame_alloc();
  }
  int status = avcodec_send_packet(self->alpha_decoder, &packet);
  AVFrame *frame = av_frame_alloc();
  while (status >= 0 && (status = avcodec_receive_frame(self->alpha_decoder, frame)) >= 0) {
    FFSWAP(AVFrame *, self->alpha, frame);
  }
  av_frame_free(&frame);
  if (status != AVERROR(EAGAIN)) check_decoder(self, self->alpha_decoder, status);
}

static void stop_decoding(clip *self) {
  avcodec_free_context(&self->decoder);
  avcodec_free_context(&self->alpha_decoder);
  av_frame_free(&self->alpha);
}

// Gives the decoder the next packet, or tells it that there are no more.
static void feed_decoder(clip *self, const framing *framing) {
  excerpt *excerpt = self->excerpt;
  AVPacket *packet = self->packets_sent < excerpt->packet_count ? excerpt->packets[self->packets_sent++] : NULL;
  enum AVCodecID codec = self->decoder->codec_id;
  if (packet != NULL && (codec == AV_CODEC_ID_H264 || codec == AV_CODEC_ID_HEVC)) {
    bool may_skip = !is_wanted(excerpt, packet) && temporal_layer(self, packet) == self->top_layer;
    self->decoder->skip_frame = may_skip ? AVDISCARD_NONREF : AVDISCARD_DEFAULT;
    if (self->packets_sent == excerpt->packet_count && shrinks_by_half(self, framing)) {
      self->decoder->skip_loop_filter = AVDISCARD_ALL;
    }
  }
  // Frames that an edit list hides must come out too, so that we see whether they are damaged.
  if (packet != NULL) packet->flags &= ~AV_PKT_FLAG_DISCARD;
  check_decoder(self, self->decoder, avcodec_send_packet(self->decoder, packet));
  if (packet == NULL) return;
  decode_alpha(self, packet);
  av_packet_unref(packet);
}

static AVFrame *decode_until(clip *self, int64_t time, const framing *framing) {
  AVFrame *frame = av_frame_alloc();
  while (true) {
    int status = avcodec_receive_frame(self->decoder, frame);
    if (status == AVERROR(EAGAIN)) {
      feed_decoder(self, framing);
      continue;
    }
    if (status == AVERROR_EOF) container_fail_corrupt(&self->file, "that frame cannot be rebuilt from its keyframe");
    check_decoder(self, self->decoder, status);
    // FFmpeg paints over damage. That would be a wrong answer.
    if (frame->decode_error_flags != 0) container_fail_corrupt(&self->file, "a frame is damaged");
    // H.264's decoder withholds frames until it reaches one that needs nothing from before the keyframe. All that are
    // shown later are then sound too, but it forgets that when it gives up its last ones.
    self->decoder->flags2 |= AV_CODEC_FLAG2_SHOW_ALL;
    if (frame->pts == time) return frame;
  }
}

// The plan is made for square pixels, as a player shows them, and then put back into stored ones.
static resizing plan_for(clip *self, AVFrame *frame, orientation orientation, const framing *framing) {
  AVRational shape = av_guess_sample_aspect_ratio(self->file.demuxer, self->file.track, frame);
  double stretch = shape.num > 0 ? av_q2d(shape) : 1;
  resizing plan = plan_resizing(frame->width * stretch, frame->height, orientation, framing);
  plan.x = (span){plan.x.start / stretch, plan.x.end / stretch};
  // A clip from a video call may change its size on the way.
  if (self->frames_given == 0) {
    self->width = plan.width;
    self->height = plan.height;
  }
  plan.width = self->width;
  plan.height = self->height;
  return plan;
}

bool clip_next(clip *self, const framing *framing, clip_frame *result) {
  if (self->frames_taken == self->excerpt->wanted_count) {
    if (self->excerpt->next == NULL) return false;
    self->excerpt = excerpt_free(self->excerpt);
    stop_decoding(self);
  }
  if (self->decoder == NULL) start_decoding(self);

  const excerpt *excerpt = self->excerpt;
  const wanted_frame *wanted = &excerpt->wanted[self->frames_taken++];
  AVFrame *frame = decode_until(self, wanted->pts, framing);
  orientation orientation = track_orientation(self->file.track);
  const AVFrame *alpha = self->alpha != NULL && self->alpha->pts == frame->pts ? self->alpha : NULL;
  result->picture = frame_to_picture(&self->file, frame, alpha, plan_for(self, frame, orientation, framing));
  av_frame_free(&frame);
  picture_turn_upright(&result->picture, orientation);

  int64_t until_ms = self->frames_taken == excerpt->wanted_count ? excerpt->end_ms : wanted[1].at_ms;
  result->at_ms = wanted->at_ms;
  result->duration_ms = FFMAX(1, until_ms - (self->frames_given == 0 ? self->at_ms : result->at_ms));
  self->frames_given++;
  return true;
}

int clip_frame_count(const clip *self) {
  int count = self->frames_given - self->frames_taken;
  for (const excerpt *excerpt = self->excerpt; excerpt != NULL; excerpt = excerpt->next) count += excerpt->wanted_count;
  return count;
}

void clip_close(clip *self) {
  stop_decoding(self);
  while (self->excerpt != NULL) self->excerpt = excerpt_free(self->excerpt);
  timeline_close(&self->timeline);
  container_close(&self->file);
  free(self);
}

clip *clip_open(const char *key, int64_t at_ms, bool from_keyframe, int64_t length_ms, int frames_per_second) {
  clip *self = open_track(key);
  if (from_keyframe) {
    excerpt *keyframe = timeline_read_nearest_keyframe(&self->timeline, at_ms);
    at_ms = keyframe->wanted[0].at_ms;
    excerpt_free(keyframe);
  }
  self->at_ms = at_ms;
  self->excerpt = timeline_read_excerpt(&self->timeline, (sampling){at_ms, length_ms, frames_per_second});
  return self;
}

static clip_frame take_only_frame(clip *self, const framing *framing) {
  clip_frame frame;
  clip_next(self, framing, &frame);
  clip_close(self);
  return frame;
}

clip_frame clip_still(const char *key, int64_t at_ms, const framing *framing) {
  return take_only_frame(clip_open(key, at_ms, false, 0, 1), framing);
}

clip_frame clip_keyframe(const char *key, int64_t at_ms, const framing *framing) {
  clip *self = open_track(key);
  self->excerpt = timeline_read_nearest_keyframe(&self->timeline, at_ms);
  return take_only_frame(self, framing);
}
