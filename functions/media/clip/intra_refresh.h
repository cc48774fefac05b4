// Live encoders of H.264 may send one keyframe, and then only refresh the picture a strip at a time. A piece of such a recording
// has no keyframe. Its first recovery point stands in for one, and its frames are hidden until the picture is whole.
//
// Later recovery points are not used, since decoding from them need only come close to the true picture.
#pragma once

#include "clip/frame_header.h"

typedef struct {
  bool is_at_start;    // Reading began with the clip's first packet, and has met nowhere to begin decoding.
  int frames_left;     // Reference frames, until the picture is whole.
  int64_t whole_from;  // No frame is shown before this time, and every one from then on.
} intra_refresh;

static inline intra_refresh intra_refresh_after_seek(bool is_at_start) { return (intra_refresh){is_at_start, 0, INT64_MIN}; }

// Sets the packet's flags. It must see every packet, in the order of decoding.
void intra_refresh_mark(intra_refresh *self, const AVCodecParameters *track, AVPacket *packet);
