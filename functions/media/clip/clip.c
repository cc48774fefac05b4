#include "clip/clip.h"

#include <libavcodec/avcodec.h>

#include "clip/frame.h"
#include "clip/mp4.h"
#include "io/ffmpeg.h"
#include "picture/framing.h"

enum { MAX_FRAME_PIXELS = 4096 * 2304 };

// What decoding may cost, in pixels. It is counted and not timed, so that a replay stops at the same
// frame. A coded byte takes about as long as COST_OF_A_BYTE pixels.
enum { DECODING_BUDGET = 80 * 1000 * 1000, COST_OF_A_BYTE = 8 };

// Frames are stored in the order of decoding, and the decoder gives them back in the order of showing.
typedef struct {
  mp4 *file;
  AVCodecContext *decoder;
  int64_t wanted;
  int max_side;
  AVFrame *best, *next;
  int64_t spent;
} search;

static bool has_frame(const search *self) { return self->best->buf[0] != NULL; }

static AVCodecContext *open_decoder(mp4 *file) {
  const AVCodecParameters *track = file->video->codecpar;
  require_decodable_size(&file->source, track->width, track->height, MAX_FRAME_PIXELS);
  const AVCodec *h264 = h264_decoder();
  AVCodecContext *decoder = avcodec_alloc_context3(h264);
  mp4_check(file, decoder == NULL ? AVERROR(ENOMEM) : avcodec_parameters_to_context(decoder, track));
  decoder->max_pixels = MAX_FRAME_PIXELS;
  decoder->thread_count = 1;
  mp4_check(file, avcodec_open2(decoder, h264, NULL));
  return decoder;
}

// Gives the decoder a packet, or NULL for the end, and keeps the latest frame that is not too late.
static void decode(search *self, const AVPacket *packet) {
  mp4_check(self->file, avcodec_send_packet(self->decoder, packet));
  int status;
  while ((status = avcodec_receive_frame(self->decoder, self->next)) != AVERROR(EAGAIN) && status != AVERROR_EOF) {
    mp4_check(self->file, status);
    // FFmpeg paints over damage. That would be a wrong answer.
    if (self->next->decode_error_flags != 0) mp4_check(self->file, AVERROR_INVALIDDATA);
    self->spent += self->next->width * self->next->height;
    if (has_frame(self) && self->next->pts > self->wanted) continue;
    av_frame_unref(self->best);
    av_frame_move_ref(self->best, self->next);
  }
}

static bool is_on_screen(const AVPacket *packet, int64_t time) {
  return packet->pts == time || (packet->pts < time && time < packet->pts + packet->duration);
}

static bool is_over(const AVPacket *packet, int64_t time) {
  return packet->duration > 0 && packet->pts + packet->duration <= time;
}

// Then the resizer hides the edges of blocks, and the last frame, which no other will refer to, need not be smoothed.
static bool shrinks_by_half(const search *self) {
  const AVCodecParameters *track = self->file->video->codecpar;
  return 2 * self->max_side <= (track->width > track->height ? track->width : track->height);
}

static void find_frame(search *self) {
  AVPacket *packet = av_packet_alloc();
  mp4_read_keyframe(self->file, self->wanted, packet);
  int64_t keyframe_time = packet->pts;
  do {
    // What is shown before the keyframe may refer to frames that we have not read.
    if (packet->pts < keyframe_time) continue;
    self->decoder->skip_frame = is_over(packet, self->wanted) ? AVDISCARD_NONREF : AVDISCARD_DEFAULT;
    if (is_on_screen(packet, self->wanted) && shrinks_by_half(self)) self->decoder->skip_loop_filter = AVDISCARD_ALL;
    decode(self, packet);
    self->spent += (int64_t)packet->size * COST_OF_A_BYTE;
    if (is_on_screen(packet, self->wanted) || self->spent > DECODING_BUDGET) break;
  } while (mp4_read(self->file, packet) && packet->dts <= self->wanted);
  av_packet_free(&packet);
  decode(self, NULL);
  if (!has_frame(self)) reader_fail_truncated(&self->file->source);
}

// The plan is made for square pixels, as a player shows them, and then put back into stored ones.
static resizing plan_for(const mp4 *file, AVFrame *frame, orientation orientation, const framing *framing) {
  AVRational shape = av_guess_sample_aspect_ratio(file->demuxer, file->video, frame);
  double stretch = shape.num > 0 ? av_q2d(shape) : 1;
  resizing plan = plan_resizing(frame->width * stretch, frame->height, orientation, framing);
  plan.x = (span){plan.x.start / stretch, plan.x.end / stretch};
  return plan;
}

still clip_still(const char *key, int64_t at_ms, const framing *framing) {
  mp4 file;
  mp4_open(&file, key);
  search search = {
      &file, open_decoder(&file), mp4_time(&file, at_ms), framing->max_side, av_frame_alloc(), av_frame_alloc(), 0};
  find_frame(&search);

  orientation orientation = mp4_orientation(&file);
  still result = {frame_to_picture(search.best, plan_for(&file, search.best, orientation, framing)),
                  mp4_milliseconds(&file, search.best->pts)};
  picture_turn_upright(&result.picture, orientation);
  av_frame_free(&search.best);
  av_frame_free(&search.next);
  avcodec_free_context(&search.decoder);
  mp4_close(&file);
  return result;
}
