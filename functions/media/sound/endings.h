// The demuxers of WAV and Ogg take the end of the file for the end of the sound, although the format tells them apart.
#pragma once

#include "clip/container.h"

// False for any other format. Nothing can be read from the container afterwards.
bool is_cut_short(container *file);

// Whether zeros have taken the place of this packet of an MP4 clip. Vorbis and Opus decode them without complaint.
// Zeros that could be silence count only if the last packet has them too.
bool is_lost_to_zeros(container *file, const AVPacket *packet);
