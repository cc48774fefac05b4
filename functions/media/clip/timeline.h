// Finds out, without decoding anything, which frames of a clip are on screen at which times, and reads the packets
// that those frames depend on. Reading comes first so that a function has no decoder to carry if it moves.
//
// Times in milliseconds count from the clip's first frame. All others are in the video track's own unit.
#pragma once

#include "clip/container.h"
#include "io/memory.h"

typedef struct {
  container *file;
  int64_t start;      // When the first frame is shown.
  buffer parameters;  // The codec's latest parameters, if they have changed since the header.
} timeline;

// The moments at which a viewer looks: `at_ms`, and then `per_second` times a second until `length_ms` has passed.
typedef struct {
  int64_t at_ms, length_ms;
  int per_second;
} sampling;

typedef struct {
  AVPacket **packets;  // In the order of decoding, from a keyframe to the last frame that is wanted.
  int packet_count;
  int64_t *wanted;  // When each wanted frame appears, ascending.
  int wanted_count;
  int64_t end_ms;  // Where the sampling ends, or the clip if that is sooner.
} excerpt;

// The container's video track must be selected, and nothing read from it yet.
timeline timeline_open(container *file);
void timeline_close(timeline *self);

// Rounds up, so that asking for the result gives the same frame.
int64_t timeline_milliseconds(const timeline *self, int64_t time);

// These two fail the function if `at_ms` is past the clip's end.
excerpt timeline_read_excerpt(timeline *self, sampling sampling);
excerpt timeline_read_nearest_keyframe(timeline *self, int64_t at_ms);

void excerpt_free(excerpt *self);
