#include "clip/own_decoding.h"

#include <libavutil/mastering_display_metadata.h>
#include <libavutil/pixdesc.h>

#include "clip/nal_units.h"
#include "io/ffmpeg.h"

static const frame_decoder *own_decoder_for(enum AVCodecID codec) {
  if (codec == AV_CODEC_ID_H264 && !IS_LEFT_OUT(h264)) return &H264_DECODER;
  return codec == AV_CODEC_ID_HEVC && !IS_LEFT_OUT(hevc) ? &HEVC_DECODER : NULL;
}

sequence *plan_own_decoding(const container *file, const excerpt *excerpt, bool skips_last_filters) {
  const AVCodecParameters *track = file->track->codecpar;
  const frame_decoder *decoder = own_decoder_for(track->codec_id);
  int count = excerpt->packet_count;
  for (int i = 0; i < count; i++) {
    if (av_packet_get_side_data(excerpt->packets[i], AV_PKT_DATA_NEW_EXTRADATA, NULL) != NULL) return NULL;
  }
  if (decoder == NULL) return NULL;
  coded_frame *frames = allocate(count, sizeof *frames);
  for (int i = 0; i < count; i++) {
    const AVPacket *packet = excerpt->packets[i];
    frames[i] = (coded_frame){{packet->data, packet->size},
                              excerpt_wants(excerpt, packet),
                              .skips_filters = skips_last_filters && i + 1 == count};
  }
  sequence *own = sequence_plan(decoder, (coded_bytes){track->extradata, track->extradata_size}, frames, count);
  for (int i = 0; own != NULL && i < count; i++) {
    if (frames[i].last_user >= 0) refuse_zeros_in_slices(file, excerpt->packets[i]);
  }
  // Only the track's size has been checked against the limits, and FFmpeg may crop to it.
  if (own == NULL ||
      (sequence_format(own)->shown_width == track->width && sequence_format(own)->shown_height == track->height))
    return own;
  sequence_free(own);
  return NULL;
}

static void describe_colours(AVFrame *frame, const coded_appearance *appearance, int preferred_transfer,
                             const AVCodecParameters *track) {
  bool prefers = preferred_transfer > 0 && preferred_transfer != AVCOL_TRC_UNSPECIFIED &&
                 av_color_transfer_name(preferred_transfer) != NULL;
  int transfer = prefers ? preferred_transfer : appearance->transfer;
  frame->color_primaries =
      av_color_primaries_name(appearance->primaries) != NULL ? appearance->primaries : AVCOL_PRI_UNSPECIFIED;
  frame->color_trc = av_color_transfer_name(transfer) != NULL ? transfer : AVCOL_TRC_UNSPECIFIED;
  frame->colorspace = appearance->matrix;
  frame->color_range = !appearance->names_range ? track->color_range
                       : appearance->full_range ? AVCOL_RANGE_JPEG
                                                : AVCOL_RANGE_MPEG;
}

static void describe_light(AVFrame *frame, coded_light light, const container *file) {
  enum { UNITS_IN_A_NIT = 10000 };
  if (!light.is_described) return;
  AVMasteringDisplayMetadata *display = av_mastering_display_metadata_create_side_data(frame);
  AVContentLightMetadata *content = av_content_light_metadata_create_side_data(frame);
  if (display == NULL || content == NULL) return container_check(file, AVERROR(ENOMEM));
  display->max_luminance = (AVRational){light.display_peak, UNITS_IN_A_NIT}, display->has_luminance = true;
  content->MaxCLL = light.content_peak;
}

AVFrame *decode_own(sequence *own, const container *file, const excerpt *excerpt, int64_t time) {
  int index = 0;
  while (excerpt->packets[index]->pts != time) index++;
  const coded_frame *decoded = sequence_decode(own, index);
  if (sequence_is_damaged(own)) container_fail_corrupt(file, "a frame is damaged");
  if (decoded == NULL) return NULL;
  const frame_format *format = sequence_format(own);
  int stride = FFALIGN(format->width << (format->depth > 8), 64) / 2, plane_bytes = stride * format->height / 2;
  AVFrame *frame = av_frame_alloc();
  if (frame == NULL || (frame->buf[0] = av_buffer_alloc(2 * plane_bytes)) == NULL)
    return container_check(file, AVERROR(ENOMEM)), NULL;
  frame->data[0] = decoded->luma, frame->data[1] = frame->buf[0]->data, frame->data[2] = frame->data[1] + plane_bytes;
  frame->linesize[0] = FRAME_STRIDE, frame->linesize[1] = frame->linesize[2] = stride;
  sequence_split_chroma(own, decoded, frame->data[1], frame->data[2], stride);
  frame->format = format->depth > 8 ? AV_PIX_FMT_YUV420P10 : AV_PIX_FMT_YUV420P;
  frame->width = format->shown_width, frame->height = format->shown_height, frame->pts = time;
  const coded_appearance *appearance = &format->appearance;
  if (appearance->pixel_height > 0)
    frame->sample_aspect_ratio = (AVRational){appearance->pixel_width, appearance->pixel_height};
  describe_colours(frame, appearance, decoded->light.preferred_transfer, file->track->codecpar);
  describe_light(frame, decoded->light, file);
  return frame;
}
