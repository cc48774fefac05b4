// Gives each packet the time at which its frame is shown, where the container does not. AVI says only when a packet is decoded, and so
// does a clip that was copied from it or from a bare stream. An MPEG stream may have times for only some of its packets.
//
// A decoder is a fixed number of packets behind. So the Nth frame on screen appears when packet N plus that delay is decoded.
#pragma once

#include "clip/container.h"

typedef struct retiming retiming;

// Decodes the clip's first keyframe, since only a decoder knows its delay. The packets' times of decoding are their `dts`, or else
// their `pts`.
retiming *retiming_new(container *file, const AVPacket *first_keyframe, bool goes_by_dts);
void retiming_free(retiming *self);

// Forgets all packets, as after a seek. Those that come first after `retiming_new` must be the clip's first.
void retiming_restart(retiming *self);

bool retiming_needs_packet(const retiming *self);

// Takes over the packet, which is NULL at the end.
void retiming_add(retiming *self, AVPacket *packet);

// In the order in which they were added, and only while no more are needed. NULL at the end.
AVPacket *retiming_take(retiming *self);
