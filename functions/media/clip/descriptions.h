// What the demuxer of MP4 and MOV does not pass on of a track's descriptions of its codec.
#pragma once

#include "clip/container.h"

// For MPEG-4 and H.263 it forgets the size of the frames, and leaves that to the decoder.
void restore_frame_sizes(container *file);

// Of the selected track. Clips that were joined may each have their own.
int count_descriptions(container *file);

// The contents of a box in the selected video track's first description. It moves the reader.
byte_range find_in_description(container *file, const char *name);
