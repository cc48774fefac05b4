// Checks our decoders of H.264 and HEVC clips against FFmpeg's, natively and under the sanitizers.
//
//   clip_frames MUTATIONS CLIP...
//
// From each of a clip's keyframes on, it asks for all frames at once, and for some by themselves, which needs only a
// few of the others. For each clip it prints "same", "declined" or "DIFFERENT", and how many of its mutations gave
// frames. A mutation must touch no memory but the decoder's own.

#include <libavcodec/avcodec.h>
#include <libavformat/avformat.h>

#include "coding/sequence.h"
#include "mutation.h"

enum { MAX_FRAMES = 64, ALL = -1, LONE_FRAMES = 4 };

typedef struct {
  const AVCodecParameters *track;
  int count;
  AVPacket *packets[MAX_FRAMES];
  AVFrame *frames[MAX_FRAMES];  // FFmpeg's, in the same order.
} clip;

static void decode_with_ffmpeg(clip *self) {
  AVCodecContext *decoder = avcodec_alloc_context3(avcodec_find_decoder(self->track->codec_id));
  expect(avcodec_parameters_to_context(decoder, self->track) >= 0 && avcodec_open2(decoder, NULL, NULL) == 0,
         "decode it");
  AVFrame *frame = av_frame_alloc();
  for (int sent = 0; sent <= self->count; sent++) {
    expect(avcodec_send_packet(decoder, sent < self->count ? self->packets[sent] : NULL) == 0, "decode a frame");
    while (avcodec_receive_frame(decoder, frame) == 0) {
      for (int i = 0; i < self->count; i++) {
        if (self->packets[i]->pts == frame->pts) self->frames[i] = av_frame_clone(frame);
      }
    }
  }
  av_frame_free(&frame);
  avcodec_free_context(&decoder);
}

static bool is_same(const sequence *own, const coded_frame *ours, const AVFrame *theirs) {
  static uint8_t chroma[2][MAX_FRAME_HEIGHT / 2][MAX_FRAME_WIDTH];
  const frame_format *format = sequence_format(own);
  if (theirs == NULL || format->shown_width != theirs->width || format->shown_height != theirs->height) return false;
  sequence_split_chroma(own, ours, chroma[0][0], chroma[1][0], MAX_FRAME_WIDTH);
  for (int plane = 0; plane < 3; plane++) {
    for (int y = 0, shift = plane > 0; y < theirs->height >> shift; y++) {
      const uint8_t *row = plane == 0 ? ours->luma + y * FRAME_STRIDE : chroma[plane - 1][y];
      if (memcmp(row, theirs->data[plane] + y * theirs->linesize[plane],
                 theirs->width >> shift << (format->depth > 8)) != 0)
        return false;
    }
  }
  return true;
}

// `mutated` is the index of a frame, or the count of them for the configuration, or else -1.
static verdict compare(const clip *self, int first, int wanted, int mutated) {
  coded_frame *frames = calloc(self->count, sizeof *frames);
  coded_bytes copies[MAX_FRAMES],
      configuration = copy_of(self->track->extradata, self->track->extradata_size, mutated == self->count);
  int places[MAX_FRAMES], count = 0;
  for (int i = first; i < self->count && (wanted == ALL || i <= wanted); i++) {
    if (self->packets[i]->pts < self->packets[first]->pts) continue;
    copies[count] = copy_of(self->packets[i]->data, self->packets[i]->size, i == mutated);
    frames[count] = (coded_frame){copies[count], .is_wanted = wanted == ALL || i == wanted};
    places[count++] = i;
  }
  sequence *own = sequence_plan(self->track->codec_id == AV_CODEC_ID_H264 ? &H264_DECODER : &HEVC_DECODER,
                                configuration, frames, count);
  verdict found = own == NULL ? DECLINED : SAME;
  for (int i = 0; i < count && found != DECLINED; i++) {
    if (!frames[i].is_wanted) continue;
    const coded_frame *frame = sequence_decode(own, i);
    if (frame == NULL) found = found == SAME || mutated >= 0 ? DECLINED : DIFFERENT;
    if (frame == NULL) break;
    if (!is_same(own, frame, self->frames[places[i]])) found = DIFFERENT;
  }
  sequence_free(own);
  free((void *)configuration.at);
  while (count > 0) free((void *)copies[--count].at);
  return found;
}

static verdict check_clip(const char *path, int mutations) {
  AVFormatContext *file = NULL;
  expect(avformat_open_input(&file, path, NULL, NULL) == 0, "open the clip");
  int video = av_find_best_stream(file, AVMEDIA_TYPE_VIDEO, -1, -1, NULL, 0), accepted = 0;
  expect(video >= 0, "find its video");
  clip self = {.track = file->streams[video]->codecpar};
  AVPacket *packet = av_packet_alloc();
  for (; self.count < MAX_FRAMES && av_read_frame(file, packet) == 0; av_packet_unref(packet)) {
    packet->flags &= ~AV_PKT_FLAG_DISCARD;
    if (packet->stream_index == video) self.packets[self.count++] = av_packet_clone(packet);
  }
  decode_with_ffmpeg(&self);
  verdict worst = SAME;
  for (int first = 0; first < self.count; first++) {
    for (int i = 0; self.packets[first]->flags & AV_PKT_FLAG_KEY && i <= LONE_FRAMES; i++) {
      verdict found = compare(&self, first, i == 0 ? ALL : first + random() % (self.count - first), -1);
      if (found > worst) worst = found;
    }
  }
  for (int i = 0; i < mutations; i++)
    accepted += compare(&self, 0, ALL, random() % 4 == 0 ? self.count : random() % self.count) != DECLINED;
  printf("%s %d %s\n", VERDICTS[worst], accepted, path);
  for (int i = 0; i < self.count; i++) av_packet_free(&self.packets[i]), av_frame_free(&self.frames[i]);
  av_packet_free(&packet);
  avformat_close_input(&file);
  return worst;
}

int main(int count, char **arguments) { return check_each(count, arguments, check_clip); }
