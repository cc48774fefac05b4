// Parts of a clip as video that every browser plays: H.264 and AAC, upright, and in the colours of BT.709.
#pragma once

#include "clip/clip.h"
#include "video/segments.h"

enum { MAX_MOVIE_SIDE = 1920 };

typedef struct {
  buffer encoded;
  int64_t at_ms, length_ms;
  int width, height, frames;
} movie;

// An MP4 file. The arguments are those of clip_choose_excerpt.
movie movie_of_excerpt(clip *source, sampling part, bool from_keyframe, int max_side);

// A segment of a stream, in MPEG-TS, from its own cut to the next one. Both have a keyframe if it is copied.
buffer encode_segment(clip *source, const cut cuts[2], int max_side);
buffer copy_segment(clip *source, const cut cuts[2]);
