// MPEG's transport and program streams, which camcorders, televisions and DVDs write, have neither a header nor an index.
// What other containers declare must be found among their packets.
#pragma once

#include "clip/container.h"

bool is_broadcast(const container *file);

// To the nearest. It is 0 if their length is unknown.
static inline int64_t whole_frames(int64_t time, int64_t frame_length) { return frame_length > 0 ? av_rescale(time, 1, frame_length) : 0; }

// A cut may leave a first time that is too late by a frame or two. The second written time is then so much earlier than the count.
static inline bool corrects_first_time(int64_t early, int64_t frame_length) {
  return early > frame_length / 3 && early <= 2 * frame_length + frame_length / 3;
}

// Fills in the tracks, their lengths and the size of their frames.
void broadcast_find_tracks(container *file);

// A program stream announces no tracks, and one may begin anywhere. So whoever would conclude that there is none of this type calls this
// first. It may read the whole file, and rewinds.
void broadcast_find_late_track(container *file, enum AVMediaType type);

// Prepares the demuxer for reading this track, which may be NULL.
void broadcast_select(container *file, const AVStream *track);

void broadcast_rewind(container *file);

// As container_read, for a caller that may go on for gigabytes.
bool broadcast_read(container *file, AVPacket *packet);

// For a packet with a written time. FFmpeg gives a part's time to the first frame that it recognises there, which may have begun a few
// bytes before that part.
bool broadcast_has_next_frames_time(container *file, const AVPacket *packet);

// Whether a program stream's time is not the one that counting gives. Ask this before broadcast_clock_jumps.
bool broadcast_is_out_of_step(const container *file, const AVPacket *packet);

// Whether this packet begins a recording that was joined on, with a clock of its own. It must see every packet that is read.
bool broadcast_clock_jumps(container *file, const AVPacket *packet);

// As container_seek, but never beyond the first join. Joined recordings may have the same times, and no sample of places
// can rule a join out. So this reads, once, every packet up to `time`.
bool broadcast_seek(container *file, int64_t time);

_Noreturn void broadcast_fail_joined(const container *file);

typedef struct {
  int64_t ms;  // Of all the recordings in the file.
  bool is_joined;
} broadcast_length;

// The first and last times say nothing of a joined file. So whoever states a length calls this, which reads all of it.
broadcast_length broadcast_measure(container *file);

// The demuxer splits a packet that holds two frames, and their times then go to the wrong ones.
void broadcast_refuse_packed_frames(const container *file, const AVPacket *packet);

// Interlaced H.264 may have a packet for each of a frame's two fields. If this packet is a field, it is taken to be the
// first, and the next one is added to it.
void broadcast_join_fields(container *file, AVPacket *packet);
