// Pictures from clips: H.264, HEVC, VP8, VP9 and AV1, in MP4, MOV, WebM and Matroska.
//
// Times count from the clip's first frame. A frame is the one that was asked for, or else the function fails.
#pragma once

#include <stdbool.h>

#include "picture/picture.h"

typedef struct clip clip;

// A frame as a player shows it: upright, with square pixels, in sRGB, and shrunk to fit.
typedef struct {
  picture picture;
  int64_t at_ms;    // When it appears in the clip.
  int duration_ms;  // How long it stays in a moving excerpt.
} clip_frame;

// The frame that is on screen at `at_ms`.
clip_frame clip_still(const char *key, int64_t at_ms, const framing *framing);

// The keyframe that is nearest to `at_ms`, before or after it. It costs one frame, however the clip was encoded.
clip_frame clip_keyframe(const char *key, int64_t at_ms, const framing *framing);

// Opens an excerpt, of which at most `frames_per_second` frames are kept. It ends early if the clip does. If
// `from_keyframe` is set, it begins at the keyframe that is nearest to `at_ms`.
clip *clip_open(const char *key, int64_t at_ms, bool from_keyframe, int64_t length_ms, int frames_per_second);

// Gives the excerpt's next frame, whose picture the caller frees. All have the size of the first. False at the end.
bool clip_next(clip *self, const framing *framing, clip_frame *frame);

int clip_frame_count(const clip *self);
void clip_close(clip *self);
