// Finds out, without decoding anything, which frames of a clip are on screen at which times, and reads the packets
// that those frames depend on. Reading comes first so that a function has no decoder to carry if it moves.
//
// Times in milliseconds and in ticks count from the clip's first frame. All others are in the video track's own unit.
#pragma once

#include "clip/edit_list.h"
#include "clip/intra_refresh.h"
#include "clip/retiming.h"
#include "io/memory.h"

// MPEG's unit of time, in which the frames of every usual rate have whole lengths.
enum { TICKS_PER_MS = 90, TICKS_PER_SECOND = 1000 * TICKS_PER_MS };

typedef struct {
  container *file;
  edit_list edits;      // A clip that was not cut up is one piece without an end.
  int64_t start;        // When the first frame that the demuxer gives is shown.
  int64_t start_us;     // When the clip's first frame is shown, on the clock that its tracks share.
  int64_t latest;       // When the last frame that the demuxer gave is shown.
  int64_t declared_ms;  // How long the header says that the clip is, or 0.
  bool is_length_checked;
  // Whether a keyframe that has been read, such as its first, brings parameter sets. Searching every other clip for some would cost a read for each keyframe.
  bool has_sets_among_frames;
  buffer parameters;    // The codec's latest parameters, if they have changed since the header.
  bool has_one_edit;
  retiming *retiming;  // NULL until packets have shown that their times are not those at which their frames appear.
  bool lacks_times;    // In a broadcast: a frame that could be shown had none of its own.
  intra_refresh refresh;
  bool is_after_keyframe;
  bool has_clock_jumped;  // In a broadcast. Nothing beyond that place is read.
  bool has_passed_frames;  // That are shown, on the way to the latest keyframe.
  // If it is set, it is called in place of reading an excerpt that begins far from its keyframe, and does not return.
  void (*on_far_keyframe)(void);
  // An excerpt then keeps all that was read for it, and nothing else may move the container. See timeline_move_on.
  bool plays_through;
} timeline;

// The moments at which a viewer looks: `at_ms`, and then `per_second` times a second until `length_ms` has passed.
typedef struct {
  int64_t at_ms, length_ms;
  int per_second;
  bool follows_frames;  // The viewer looks whenever a frame appears, but on average no more often than that.
} sampling;

typedef struct {
  int64_t pts;
  int64_t at_ms;  // When it appears. This is rounded up, so that asking for it gives the same frame.
  int64_t at_ticks;
  AVRational pixel;  // Unless it is zeros, it replaces the shape of pixels that the decoder reports.
} wanted_frame;

// What is needed of one piece of the clip.
typedef struct excerpt {
  AVPacket **packets;  // In the order of decoding, from a keyframe to the last frame that is wanted.
  int packet_count;
  wanted_frame *wanted;  // Ascending.
  int wanted_count;
  int64_t end_ms;        // Where the next excerpt begins, or else where the sampling ends, or the clip if that is sooner.
  bool has_last_packet;  // Of the clip.
  struct excerpt *next;  // If the sampling goes on into another piece.
} excerpt;

// The container's video track must be selected, and nothing read from it yet.
timeline timeline_open(container *file);
void timeline_close(timeline *self);

// For a clip that was not cut up.
int64_t timeline_ticks(const timeline *self, int64_t time);

// These two fail the function if `at_ms` is past the clip's end.
excerpt *timeline_read_excerpt(timeline *self, sampling sampling);
excerpt *timeline_read_nearest_keyframe(timeline *self, int64_t at_ms);

// For a timeline that plays through. This adds the next packet to the excerpt, unless the clip has ended.
bool timeline_read_ahead(timeline *self, excerpt *excerpt);

// And this makes it the excerpt of a sampling that begins at its own last look or later. It drops some of its first `*decoded` packets, and
// lowers that number. If it returns false, the excerpt is of no more use.
bool timeline_move_on(timeline *self, excerpt *excerpt, sampling sampling, int *decoded);

// For a caller that reads packets itself, from a keyframe on. Excerpts have been through this. See clip/parameter_carrying.h.
void timeline_carry_sets(timeline *self, AVPacket **packets, int count);

bool excerpt_wants(const excerpt *self, const AVPacket *packet);

// Returns the next one.
excerpt *excerpt_free(excerpt *self);

// If the header does not say, this reads the whole file. Otherwise it may read the end.
int64_t timeline_length_ms(timeline *self);
