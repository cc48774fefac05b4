// Decodes one excerpt's packets, and gives the frames that are wanted of it.
#pragma once

#include "clip/timeline.h"
#include "coding/sequence.h"

enum { MAX_FRAME_PIXELS = 8192 * 4352 };

decoder_finder find_video_decoder;

// Until 2017, x264 wrote 4:4:4 slightly wrongly. FFmpeg allows for that if it knows x264's version, which only the
// clip's first frame names. Returns -1 for any other clip.
int find_x264_build(container *file);

// The caller sets the first four, and leaves the others zero.
typedef struct {
  container *file;
  excerpt *excerpt;
  int x264_build;
  timeline *plays_through;  // If it is set, this gives further packets as they are needed, and the decoder is kept for the next sampling.

  sequence *own;                  // Our own decoder, until it declines.
  AVCodecContext *decoder;        // FFmpeg's, from then on.
  AVCodecContext *alpha_decoder;  // NULL until a frame has transparency.
  AVFrame *alpha;                 // The latest that it gave.
  AVFrame *latest;                // While it plays through: the frame that it gave last, which the next sampling may want again.
  int packets_sent;
  bool is_draining;  // It has been told that there are no more packets, although there are. See clip/mpeg2_changes.h.
  int top_layer;  // The highest temporal layer in the excerpt.
} excerpt_decoder;

// The caller frees the frame, before it asks for the next. `framing` says how much of its detail will show.
AVFrame *decode_until(excerpt_decoder *self, int64_t time, const framing *framing);

// For one that plays through, and has given all that its excerpt wanted. See timeline_move_on.
bool move_decoding_on(excerpt_decoder *self, sampling sampling);

// It may then be given another excerpt.
void stop_decoding(excerpt_decoder *self);
