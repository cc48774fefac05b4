#include "clip/decoder.h"

#include <libavutil/opt.h>

#include "clip/alpha.h"
#include "clip/frame_header.h"
#include "clip/mpeg2_changes.h"
#include "clip/nal_units.h"
#include "clip/own_decoding.h"
#include "clip/sequence_header.h"
#include "io/ffmpeg.h"
#include "picture/framing.h"

// Even frames in which nothing moves could not be decoded within a function's CPU limit beyond this many pixels.
static const int64_t MAX_DECODED_PIXELS = INT64_C(10) * 1000 * 1000 * 1000;

enum { H264_PROFILE_AT = 1, H264_HIGH_444_PROFILE = 244 };

const AVCodec *find_video_decoder(enum AVCodecID codec) {
  switch (codec) {
    case AV_CODEC_ID_H264: return PATENTED_DECODER(h264, h264);
    case AV_CODEC_ID_HEVC: return hevc_decoder();
    case AV_CODEC_ID_VP8: return FFMPEG_DECODER(vp8);
    case AV_CODEC_ID_VP9: return FFMPEG_DECODER(vp9);
    case AV_CODEC_ID_AV1: return FFMPEG_DECODER(libdav1d);
    case AV_CODEC_ID_MPEG1VIDEO: return FFMPEG_DECODER(mpeg1video);
    case AV_CODEC_ID_MPEG2VIDEO: return FFMPEG_DECODER(mpeg2video);
    case AV_CODEC_ID_MPEG4: return PATENTED_DECODER(mpeg4, mpeg4);
    case AV_CODEC_ID_H263: return FFMPEG_DECODER(h263);
    case AV_CODEC_ID_MJPEG: return FFMPEG_DECODER(mjpeg);
    case AV_CODEC_ID_PRORES: return PATENTED_DECODER(prores, prores);
    default: return NULL;
  }
}

int find_x264_build(container *file) {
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

// HEVC may mark a frame as unreferenced although frames of a higher temporal layer refer to it.
static int temporal_layer(const excerpt_decoder *self, const AVPacket *packet) {
  return read_frame_header(self->file->track->codecpar, packet).temporal_layer;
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

// Unless they are told otherwise, these decoders skip what they cannot parse, and say nothing.
static bool hides_damage(enum AVCodecID codec) {
  return codec != AV_CODEC_ID_H264 && codec != AV_CODEC_ID_VP8 && codec != AV_CODEC_ID_VP9 && codec != AV_CODEC_ID_AV1;
}

static void require_decodable(const excerpt_decoder *self) {
  const AVCodecParameters *track = self->file->track->codecpar;
  const excerpt *excerpt = self->excerpt;
  if ((int64_t)track->width * track->height * excerpt->packet_count > MAX_DECODED_PIXELS) {
    dw_fail("too_large", "%s is too large: this needs %d frames of %d x %d from the keyframe before it. Ask for "
            "\"keyframe\": true", self->file->source.key, excerpt->packet_count, track->width, track->height);
  }
  if (announces_alpha_layer(track, excerpt->packets[0])) {
    dw_fail("bad_media", "%s has transparency, which is not decoded in HEVC. Convert it to WebM or ProRes", self->file->source.key);
  }
}

static void start_ffmpeg(excerpt_decoder *self) {
  const AVCodecParameters *track = self->file->track->codecpar;
  const excerpt *excerpt = self->excerpt;
  self->packets_sent = self->top_layer = 0;
  self->is_draining = false;
  hide_changes_of_shape(self->file, self->excerpt);
  for (int i = 0; i < excerpt->packet_count; i++) {
    self->top_layer = FFMAX(self->top_layer, temporal_layer(self, excerpt->packets[i]));
  }
  AVCodecContext *decoder = self->decoder = container_new_decoder(self->file, find_video_decoder);
  decoder->max_pixels = MAX_FRAME_PIXELS;
  decoder->has_b_frames = reordering_depth(excerpt);
  if (self->x264_build > 0) av_opt_set_int(decoder->priv_data, "x264_build", self->x264_build, 0);
  // After a recovery point the timeline has hidden what is not whole. The decoder would withhold more, if the excerpt ends soon.
  if (track->codec_id == AV_CODEC_ID_H264 && read_frame_header(track, excerpt->packets[0]).is_predicted) {
    decoder->flags2 |= AV_CODEC_FLAG2_SHOW_ALL;
  }
  if (hides_damage(track->codec_id)) decoder->err_recognition = AV_EF_EXPLODE;
  container_check(self->file, avcodec_open2(decoder, NULL, NULL));
}

// Then the resizer hides the edges of blocks, so a frame that no other will refer to need not be smoothed.
static bool shrinks_by_half(const excerpt_decoder *self, const framing *framing) {
  const AVCodecParameters *track = self->file->track->codecpar;
  resizing plan = plan_resizing(track->width, track->height, track_orientation(self->file->track), framing);
  return 2 * plan.width <= plan.x.end - plan.x.start;
}

// The size in the container's header has been checked, but a frame may claim another. Each decoder has its own way to
// refuse one that is too large: it keeps that size, or sets it to zero, or returns ERANGE.
static void check_decoder(const excerpt_decoder *self, const AVCodecContext *decoder, int status) {
  if (status >= 0) return;
  int64_t pixels = (int64_t)decoder->coded_width * decoder->coded_height;
  if (pixels > MAX_FRAME_PIXELS || decoder->width == 0 || status == AVERROR(ERANGE)) {
    dw_fail("too_large", "%s is too large: one of its frames claims more than the limit of %d megapixels",
            self->file->source.key, MAX_FRAME_PIXELS / 1000000);
  }
  container_check(self->file, status);
}

// WebM's codecs give each frame as soon as they have its packet, so the alpha keeps in step with the colours.
static void decode_alpha(excerpt_decoder *self, const AVPacket *colours) {
  AVPacket packet = alpha_packet_of(self->file->track, colours);
  if (packet.size == 0) return;
  if (self->alpha_decoder == NULL) {
    self->alpha_decoder = container_new_decoder(self->file, find_video_decoder);
    self->alpha_decoder->max_pixels = MAX_FRAME_PIXELS;
    container_check(self->file, avcodec_open2(self->alpha_decoder, NULL, NULL));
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

static void stop_own(excerpt_decoder *self) {
  sequence_free(self->own);
  self->own = NULL;
}

void stop_decoding(excerpt_decoder *self) {
  stop_own(self);
  avcodec_free_context(&self->decoder);
  avcodec_free_context(&self->alpha_decoder);
  av_frame_free(&self->alpha);
  av_frame_free(&self->latest);
}

// The end of an excerpt that moves on must not look like the end of the clip, to the packet that is sent next or to the one after it.
static void read_ahead(excerpt_decoder *self) {
  while (self->excerpt->packet_count < self->packets_sent + 2 && timeline_read_ahead(self->plays_through, self->excerpt)) continue;
}

static bool may_be_wanted(const excerpt_decoder *self, const AVPacket *packet) {
  const excerpt *excerpt = self->excerpt;
  return excerpt_wants(excerpt, packet) || (self->plays_through != NULL && packet->pts > excerpt->wanted[excerpt->wanted_count - 1].pts);
}

// MPEG-4's decoder forgets the frame that it holds when its size changes. No frame of the new size can refer to that one.
static bool changes_size(const AVCodecContext *decoder, const AVPacket *packet) {
  frame_shape shape;
  return decoder->codec_id == AV_CODEC_ID_MPEG4 && (packet->flags & AV_PKT_FLAG_KEY) && read_mpeg4_size(packet, &shape) &&
         (shape.width != decoder->width || shape.height != decoder->height);
}

static bool needs_draining(const excerpt_decoder *self) {
  int next = self->packets_sent;
  return next > 0 && next < self->excerpt->packet_count &&
         (may_start_anew(self->decoder->codec_id, self->excerpt, next) || changes_size(self->decoder, self->excerpt->packets[next]));
}

// Gives the decoder the next packet, or tells it that there are no more.
static void feed_decoder(excerpt_decoder *self, const framing *framing) {
  excerpt *excerpt = self->excerpt;
  enum AVCodecID codec = self->decoder->codec_id;
  if (avcodec_descriptor_get(codec)->props & AV_CODEC_PROP_INTRA_ONLY) {
    while (self->packets_sent < excerpt->packet_count && !may_be_wanted(self, excerpt->packets[self->packets_sent])) self->packets_sent++;
  }
  if (self->plays_through != NULL) read_ahead(self);
  self->is_draining = !self->is_draining && needs_draining(self);
  if (self->is_draining) return check_decoder(self, self->decoder, avcodec_send_packet(self->decoder, NULL));
  AVPacket *packet = self->packets_sent < excerpt->packet_count ? excerpt->packets[self->packets_sent++] : NULL;
  if (packet != NULL && (codec == AV_CODEC_ID_H264 || codec == AV_CODEC_ID_HEVC)) {
    // A higher layer may be yet to come, if the excerpt moves on.
    bool is_top_known = self->plays_through == NULL || codec == AV_CODEC_ID_H264;
    bool may_skip = !may_be_wanted(self, packet) && is_top_known && temporal_layer(self, packet) == self->top_layer;
    self->decoder->skip_frame = may_skip ? AVDISCARD_NONREF : AVDISCARD_DEFAULT;
    if (!may_skip || read_frame_header(self->file->track->codecpar, packet).is_reference) refuse_zeros_in_slices(self->file, packet);
    if (self->packets_sent == excerpt->packet_count && shrinks_by_half(self, framing)) {
      self->decoder->skip_loop_filter = AVDISCARD_ALL;
    }
  }
  // Frames that an edit list hides must come out too, so that we see whether they are damaged.
  if (packet != NULL) packet->flags &= ~AV_PKT_FLAG_DISCARD;
  check_decoder(self, self->decoder, avcodec_send_packet(self->decoder, packet));
  if (packet == NULL) return;
  decode_alpha(self, packet);
  av_buffer_unref(&packet->buf);  // Only its time is still needed.
}

static AVFrame *copy_of(const excerpt_decoder *self, const AVFrame *frame) {
  AVFrame *copy = av_frame_clone(frame);
  container_check(self->file, copy == NULL ? AVERROR(ENOMEM) : 0);
  return copy;
}

bool move_decoding_on(excerpt_decoder *self, sampling sampling) {
  if (self->latest == NULL || !timeline_move_on(self->plays_through, self->excerpt, sampling, &self->packets_sent)) return false;
  self->decoder->has_b_frames = FFMAX(self->decoder->has_b_frames, reordering_depth(self->excerpt));
  return true;
}

AVFrame *decode_until(excerpt_decoder *self, int64_t time, const framing *framing) {
  if (self->latest != NULL && self->latest->pts == time) return copy_of(self, self->latest);
  if (self->own == NULL && self->decoder == NULL) {
    require_decodable(self);
    if (self->plays_through == NULL) self->own = plan_own_decoding(self->file, self->excerpt, shrinks_by_half(self, framing));
  }
  AVFrame *frame = self->own == NULL ? NULL : decode_own(self->own, self->file, self->excerpt, time);
  if (frame != NULL) return frame;
  stop_own(self);
  if (self->decoder == NULL) start_ffmpeg(self);
  frame = av_frame_alloc();
  while (true) {
    int status = avcodec_receive_frame(self->decoder, frame);
    if (status == AVERROR(EAGAIN)) {
      feed_decoder(self, framing);
      continue;
    }
    if (status == AVERROR_EOF && self->is_draining) {
      avcodec_flush_buffers(self->decoder);
      continue;
    }
    if (status == AVERROR_EOF) container_fail_corrupt(self->file, "that frame cannot be rebuilt from its keyframe");
    check_decoder(self, self->decoder, status);
    // FFmpeg paints over damage. That would be a wrong answer.
    if (frame->decode_error_flags != 0) container_fail_corrupt(self->file, "a frame is damaged");
    // H.264's decoder withholds frames until it reaches one that needs nothing from before the keyframe. All that are
    // shown later are then sound too, but it forgets that when it gives up its last ones.
    self->decoder->flags2 |= AV_CODEC_FLAG2_SHOW_ALL;
    if (frame->pts == time) break;
  }
  av_frame_free(&self->latest);
  if (self->plays_through != NULL) self->latest = copy_of(self, frame);
  return frame;
}
