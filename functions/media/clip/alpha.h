// WebM stores transparency as a second video in the same codec, whose brightness is the alpha. Each of its packets is
// attached to the packet of that frame's colours.
#pragma once

#include <libavformat/avformat.h>

bool track_has_alpha(const AVStream *track);

// The attached packet, whose bytes are borrowed. Its size is 0 if the frame is opaque.
AVPacket alpha_packet_of(const AVStream *track, const AVPacket *packet);
