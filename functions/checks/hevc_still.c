// Checks our decoder of HEVC stills against FFmpeg's, natively and under the sanitizers.
//
//   hevc_still MUTATIONS CLIP.mp4...
//
// Each frame of a clip is one still. For each clip it prints "same", "declined" or "DIFFERENT", and how many of its
// mutations were accepted. A mutation must touch no memory but the decoder's own.

#include <libavcodec/avcodec.h>
#include <libavformat/avformat.h>

#include "hevc/still.h"
#include "mutation.h"

static bool has_same_pixels(const hevc_picture *ours, const AVFrame *theirs) {
  if (ours->width != theirs->width || ours->height != theirs->height) return false;
  for (int plane = 0; plane < 3; plane++) {
    for (int y = 0, shift = plane > 0; y < ours->height >> shift; y++) {
      const uint8_t *row = theirs->data[plane] + y * theirs->linesize[plane];
      if (memcmp(ours->planes[plane] + y * ours->strides[plane], row, ours->width >> shift) != 0) return false;
    }
  }
  return true;
}

static bool has_same_colours(coded_appearance ours, const AVFrame *theirs) {
  return ours.primaries == (int)theirs->color_primaries && ours.transfer == (int)theirs->color_trc &&
         ours.matrix == (int)theirs->colorspace && ours.full_range == (theirs->color_range == AVCOL_RANGE_JPEG);
}

static int64_t most_pixels(const AVCodecParameters *track) { return (track->width + 128LL) * (track->height + 128); }

static verdict compare(AVCodecContext *decoder, const AVCodecParameters *track, const AVPacket *packet) {
  hevc_picture ours;
  coded_bytes configuration = {track->extradata, track->extradata_size}, data = {packet->data, packet->size};
  if (!hevc_still_decode(configuration, data, most_pixels(track), HEVC_MAX_QP, &ours)) return DECLINED;
  AVFrame *theirs = av_frame_alloc();
  avcodec_flush_buffers(decoder);
  expect(avcodec_send_packet(decoder, packet) == 0 && avcodec_send_packet(decoder, NULL) == 0 &&
              avcodec_receive_frame(decoder, theirs) == 0,
          "decode a frame");
  bool is_same = has_same_pixels(&ours, theirs) && has_same_colours(ours.colours, theirs);
  av_frame_free(&theirs);
  return is_same ? SAME : DIFFERENT;
}

static bool accepts_a_mutation(const AVCodecParameters *track, const AVPacket *packet) {
  bool is_in_configuration = random() % 3 == 0;
  coded_bytes configuration = copy_of(track->extradata, track->extradata_size, is_in_configuration);
  coded_bytes data = copy_of(packet->data, packet->size, !is_in_configuration);
  hevc_picture ours;
  bool is_accepted = hevc_still_decode(configuration, data, most_pixels(track), HEVC_MAX_QP, &ours);
  hevc_still_release();
  free((void *)configuration.at);
  free((void *)data.at);
  return is_accepted && !is_in_configuration;
}

static verdict check_clip(const char *path, int mutations) {
  AVFormatContext *clip = NULL;
  expect(avformat_open_input(&clip, path, NULL, NULL) == 0 && clip->nb_streams > 0, "open the clip");
  const AVCodecParameters *track = clip->streams[0]->codecpar;
  AVCodecContext *decoder = avcodec_alloc_context3(avcodec_find_decoder(AV_CODEC_ID_HEVC));
  decoder->skip_loop_filter = AVDISCARD_ALL;
  expect(avcodec_parameters_to_context(decoder, track) >= 0 && avcodec_open2(decoder, NULL, NULL) == 0, "decode HEVC");
  verdict worst = SAME;
  int accepted = 0;
  AVPacket *packet = av_packet_alloc();
  for (; av_read_frame(clip, packet) == 0; av_packet_unref(packet)) {
    verdict found = compare(decoder, track, packet);
    if (found > worst) worst = found;
    for (int i = 0; i < mutations; i++) accepted += accepts_a_mutation(track, packet);
  }
  printf("%s %d %s\n", VERDICTS[worst], accepted, path);
  av_packet_free(&packet);
  avcodec_free_context(&decoder);
  avformat_close_input(&clip);
  return worst;
}

int main(int count, char **arguments) { return check_each(count, arguments, check_clip); }
