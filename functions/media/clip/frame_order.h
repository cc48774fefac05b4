// The order in which a decoder would give frames, from their headers alone.
#pragma once

#include "clip/container.h"

// Groups are shown in the order in which they are stored. Frames change places only within one.
typedef struct {
  int group, number;
} frame_rank;

bool is_shown_before(frame_rank first, frame_rank second);

// H.264 and HEVC number their frames in the order in which they are shown. In the others, only a B-frame overtakes, and only one frame.
static inline bool numbers_its_frames(const AVStream *track) {
  return track->codecpar->codec_id == AV_CODEC_ID_H264 || track->codecpar->codec_id == AV_CODEC_ID_HEVC;
}

static inline bool reorders_frames(const container *file) {
  const AVCodecDescriptor *codec = avcodec_descriptor_get(file->track->codecpar->codec_id);
  return codec != NULL && (codec->props & AV_CODEC_PROP_REORDER);
}

// It starts as all zeros.
typedef struct {
  AVCodecParserContext *parser;
  AVCodecContext *parsed;
  frame_rank latest;
  bool has_keyframe, has_packed_frame;
} frame_order;

// It must see every packet, in the order of decoding. Those before the first keyframe stay where they are.
frame_rank frame_order_next(frame_order *self, const container *file, const AVPacket *packet);

void frame_order_reset(frame_order *self);

// Whether some of these frames are shown out of turn, although their times never go back. The first is a keyframe.
bool have_decoding_times(const container *file, AVPacket *const *packets, int count);
