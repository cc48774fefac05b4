// What the demuxer of MP4 and MOV does not pass on of a track's descriptions of its codec.
#pragma once

#include "clip/container.h"

// For MPEG-4 and H.263 it forgets the size of the frames, and leaves that to the decoder.
void restore_frame_sizes(container *file);

// Of the selected track. Clips that were joined may each have their own.
int count_descriptions(container *file);

// Sets the file's margins to what the selected track's `clap` box leaves out. One that reaches beyond the frame is ignored.
void read_clean_aperture(container *file);
