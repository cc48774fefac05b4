// Parts of a clip as video that every browser plays: H.264 and AAC, upright, and in the colours of BT.709.
#pragma once

#include "clip/clip.h"
#include "video/parts.h"
#include "video/segments.h"

// One core does not encode a larger size than the usual one much faster than it is played (journal 1964).
enum { MAX_MOVIE_SIDE = 1920, USUAL_MAX_SIDE = 1280 };

typedef struct {
  buffer encoded;
  int64_t at_ms, length_ms;
  int width, height, frames;
} movie;

// An MP4 file. The arguments are those of clip_choose_excerpt.
movie movie_of_excerpt(clip *source, sampling part, bool from_keyframe, int max_side);

// A segment of a stream, in MPEG-TS. Video that would exceed the peak is encoded again, more coarsely.
buffer encode_segment(clip *source, segments parts, int number, int max_side, int64_t peak_bit_rate);

// A segment's frames and sound, for a file that is joined from all of them. A gain of 0 leaves the sound as it is.
// The source's size must be fixed. It gives only the frames, and `times` is its own timeline unless that plays through.
movie_part encode_part(clip *source, timeline *times, segments parts, int number, int max_side, double gain);

// The parts are those of segments_to_copy.
buffer copy_segment(clip *source, segments parts, int number);
