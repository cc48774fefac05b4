// Where a clip begins and ends, for every function alike: at its first frame, and at the latest end of a track that is played.
//
// Times in microseconds are on the clock that its tracks share.
#pragma once

#include "clip/container.h"

// By this much a header's length and its packets' differ through rounding and an encoder's padding.
enum { USUAL_ERROR_OF_LENGTH_MS = 100 };

// When the header says that a track begins, or else 0.
int64_t declared_start_us(container *file, AVStream *track);

// When the video begins, or AV_NOPTS_VALUE if the file has none or does not tell. The container's place is left alone.
int64_t first_frame_us(container *file);

// How long the header says that the clip goes on from its start. It is 0 if only the packets can tell.
int64_t declared_length_ms(container *file, int64_t start_us);

// A browser's recorder, or a program that wrote to a pipe, never went back to put the length in the header. This reads the rest of
// the selected track, and of the sound, which may outlast it. If `start_us` is AV_NOPTS_VALUE, it counts from that track's first frame.
int64_t measure_length_ms(container *file, int64_t start_us);

// The length in a Matroska header may be a recorder's guess, and an MP4's edit may outlast its track's. So this looks for packets beyond it.
int64_t checked_length_ms(container *file, int64_t start_us, int64_t declared_ms);
