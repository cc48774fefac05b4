// Where a clip is cut into the segments of a stream. That follows from its index alone, so a playlist costs little, and every
// segment finds the same cuts by itself. Cuts fall on keyframes where they can, since a segment must decode from the one before it.
#pragma once

#include "clip/clip.h"

enum { NO_KEYFRAME = -1, SHORTEST_LAST_MS = 500 };

// A frame of ordinary video stays no longer than this. Players take a longer wait within a stream for a hole, and stall.
enum { LONGEST_USUAL_FRAME = 100 * TICKS_PER_MS };

// The most that an encoded variant has.
enum { STREAM_FRAMES_PER_SECOND = 30 };

typedef struct {
  int64_t at_ms;      // At a keyframe it may be off by a few frames, since the index says only when that is decoded.
  int64_t position;   // Of its keyframe in the file, or NO_KEYFRAME.
  int64_t seek_time;  // A time from which the demuxer goes back to that keyframe.
  int frame;          // That keyframe's place in the index.
} cut;

typedef struct {
  cut *cuts;  // There is one more than there are segments. The last is the clip's end.
  int count;
  int64_t decoding_delay;  // In ticks, from when a segment's first frame is decoded to when it is shown.
} segments;

typedef struct {
  clip *clip;
  int64_t version;
  segments keyframes;  // A segment for each keyframe, or only one if the index does not tell where they are.
} keyframed_clip;

enum { ANY_VERSION = -1 };

// Fails unless the object still has that version. Ruling out that an MPEG stream was joined from several takes the whole file.
keyframed_clip keyframed_clip_open(const char *key, int64_t version, bool rules_out_joins);
void keyframed_clip_close(keyframed_clip self);

// Of about two seconds each.
segments segments_to_encode(segments keyframes);

// The same, but longer where keyframes are further apart.
segments segments_at_keyframes(segments keyframes);

// Makes one of every so many, in place.
segments segments_grouped(segments self, int each);

int64_t longest_segment_ms(segments self);

// In ticks.
int64_t exact_time_of_cut(timeline *clip, cut cut);

// The container goes on from there.
AVPacket *read_keyframe_of_cut(container *file, cut cut);
