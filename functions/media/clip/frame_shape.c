#include "clip/frame_shape.h"

#include <libavutil/intreadwrite.h>

#include "clip/broadcast.h"
#include "clip/sequence_header.h"
#include "io/ffmpeg.h"

// What the container says of the pixels comes first, as it does in players.
static frame_shape as_shown(const container *file, frame_shape coded) {
  AVRational pixel = av_guess_sample_aspect_ratio(file->demuxer, file->track, &(AVFrame){.sample_aspect_ratio = coded.pixel});
  if (file->cropped_pixel.num > 0 && file->cropped_pixel.den > 0) pixel = file->cropped_pixel;
  return (frame_shape){coded.width, coded.height, pixel.num > 0 ? pixel : (AVRational){1, 1}};
}

frame_shape shape_of_frame(const container *file, const AVFrame *frame) {
  return as_shown(file, (frame_shape){frame->width, frame->height, frame->sample_aspect_ratio});
}

aperture aperture_of(const container *file, frame_shape shape) {
  const double *margins = file->margins;
  int left = round(margins[LEFT] * shape.width), right = round(margins[RIGHT] * shape.width);
  int top = round(margins[TOP] * shape.height), bottom = round(margins[BOTTOM] * shape.height);
  if (left + right >= shape.width || top + bottom >= shape.height) return (aperture){0, 0, shape.width, shape.height};
  return (aperture){left, top, shape.width - left - right, shape.height - top - bottom};
}

// This decoder reads the parameters as it is opened.
static bool read_hevc_shape(const AVPacket *headers, frame_shape *shape) {
  AVCodecContext *decoder = avcodec_alloc_context3(hevc_decoder());
  if (decoder == NULL) return false;
  decoder->extradata = av_memdup(headers->data, headers->size + AV_INPUT_BUFFER_PADDING_SIZE);
  decoder->extradata_size = decoder->extradata == NULL ? 0 : headers->size;
  decoder->thread_count = 1;
  bool is_found = avcodec_open2(decoder, NULL, NULL) >= 0 && decoder->width > 0;
  if (is_found) *shape = (frame_shape){decoder->width, decoder->height, decoder->sample_aspect_ratio};
  avcodec_free_context(&decoder);
  return is_found;
}

//   start (2) | marker (2) | length (2) | "JFIF" 0 | version (2) | unit | the pixel's width (2) | its height (2)
static bool read_jpeg_shape(const AVPacket *picture, frame_shape *shape) {
  if (picture->size < 18 || AV_RB16(picture->data) != 0xFFD8) return false;
  if (memcmp(picture->data + 6, "JFIF", 5) == 0) shape->pixel = (AVRational){AV_RB16(picture->data + 14), AV_RB16(picture->data + 16)};
  return true;
}

// Bits 35 to 37 name one of five sizes, which all have the same pixels, or else announce a longer header.
static bool read_h263_shape(const AVPacket *picture, frame_shape *shape) {
  if (picture->size < 5 || AV_RB24(picture->data) >> 2 != 0x20) return false;
  if ((picture->data[4] >> 2 & 7) <= 5) shape->pixel = (AVRational){12, 11};
  return true;
}

// False if the header is not among these bytes.
typedef bool shape_reader(const AVPacket *bytes, frame_shape *shape);

static shape_reader *reader_for(enum AVCodecID codec) {
  switch (codec) {
    case AV_CODEC_ID_H264: return read_h264_shape;
    case AV_CODEC_ID_HEVC: return hevc_decoder() == NULL ? NULL : read_hevc_shape;
    case AV_CODEC_ID_MPEG1VIDEO:
    case AV_CODEC_ID_MPEG2VIDEO: return read_mpeg2_shape;
    case AV_CODEC_ID_MPEG4: return read_mpeg4_shape;
    case AV_CODEC_ID_H263: return read_h263_shape;
    case AV_CODEC_ID_MJPEG: return read_jpeg_shape;
    default: return NULL;
  }
}

static void search_packets(container *file, shape_reader *read_shape, frame_shape *shape) {
  container_rewind(file);
  AVPacket *packet = av_packet_alloc();
  bool is_over = false;
  for (int i = 0; !is_over && i < MAX_PACKETS_BEFORE_KEYFRAME && av_read_frame(file->demuxer, packet) >= 0; i++) {
    is_over = packet->stream_index == file->track->index && packet->size > 0 && (read_shape(packet, shape) || !is_broadcast(file));
    av_packet_unref(packet);
  }
  av_packet_free(&packet);
}

frame_shape read_frame_shape(container *file) {
  const AVCodecParameters *track = file->track->codecpar;
  frame_shape shape = {track->width, track->height, track->sample_aspect_ratio};
  shape_reader *read_shape = reader_for(track->codec_id);
  AVPacket parameters = {.data = track->extradata, .size = track->extradata_size};
  // After parameters in MP4's form, which begin with a 1, packets have no start codes to search for.
  bool is_settled = read_shape == NULL || (parameters.size > 0 && (read_shape(&parameters, &shape) || parameters.data[0] == 1));
  if (!is_settled) search_packets(file, read_shape, &shape);
  return as_shown(file, shape);
}
