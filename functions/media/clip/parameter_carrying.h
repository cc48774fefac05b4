// H.264 and HEVC may give parameter sets among their frames, once, and those then hold for all later keyframes. Decoding that
// begins at such a keyframe would take the header's sets instead, and give wrong pixels.
#pragma once

#include "clip/container.h"

bool has_sequence_set(const AVCodecParameters *track, const AVPacket *packet);

// Of the selected track of an MP4 or MOV. It leaves the demuxer where it is.
bool first_frame_has_sequence_set(container *file);

// Gives each keyframe that has no sets the latest that came before it. The first packet is a keyframe. If that has none, this
// reads the track's earlier keyframes. It leaves the demuxer where it is.
void carry_parameter_sets(container *file, AVPacket **packets, int count);
