// Pictures from clips.
//
// Times count from the clip's first frame. A frame is the one that was asked for, or else the function fails.
#pragma once

#include "clip/frame_shape.h"
#include "clip/timeline.h"

typedef struct clip clip;

// Takes over the reader.
clip *clip_open(reader source);
void clip_close(clip *self);

timeline *clip_timeline(clip *self);

// A frame as a player shows it: upright, with square pixels, in sRGB, and shrunk to fit.
typedef struct {
  picture picture;
  int64_t at_ms;    // When it appears in the clip.
  int duration_ms;  // How long it stays in a moving excerpt.
} clip_frame;

// The frame that is on screen at `at_ms`.
clip_frame clip_still(clip *self, int64_t at_ms, const framing *framing);

// The keyframe that is nearest to `at_ms`, before or after it. It costs one frame, however the clip was encoded.
clip_frame clip_keyframe(clip *self, int64_t at_ms, const framing *framing);

// Any frame that is on screen between the two times: a keyframe, if there is one.
clip_frame clip_glimpse(clip *self, int64_t from_ms, int64_t to_ms, const framing *framing);

// Reads an excerpt, which ends early if the clip does. If `from_keyframe` is set, `part` is moved to begin at the nearest keyframe.
// If its timeline plays through, each excerpt follows the one before it, and decoding goes on from there.
const excerpt *clip_choose_excerpt(clip *self, sampling *part, bool from_keyframe);

int clip_frame_count(const clip *self);

// Gives the excerpt's next frame, whose picture the caller frees. All have the size of the first, with bars if their shape is
// another. False at the end.
bool clip_next(clip *self, const framing *framing, clip_frame *frame);

// The same for an encoder of video: Y, and Cb and Cr of half its width and height, in BT.709 and the limited range.
typedef struct {
  picture planes[RGB];
  int64_t start, end;  // Of its time on screen, in ticks.
} clip_planes;

bool clip_next_planes(clip *self, const framing *framing, clip_planes *frame);

typedef struct {
  int width, height;
} frame_size;

// The size that such a frame will have.
frame_size clip_planes_size(const container *file, frame_shape shape, int max_side);

// From now on every excerpt has the size of the clip's first frame, and not of its own. Call it before any is chosen.
void clip_fix_planes_size(clip *self, int max_side);
