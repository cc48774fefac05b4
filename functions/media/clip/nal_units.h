// Walks the units of a packet of H.264 or HEVC, each of which follows its length or a start code.
#pragma once

#include "clip/container.h"

typedef enum { OTHER_UNIT, SLICE, SEQUENCE_SET, OTHER_SET } unit_kind;

typedef struct {
  const uint8_t *start;   // Of its length or its start code.
  const uint8_t *header;  // At least one byte of it lies within the packet.
  const uint8_t *end;     // No further than the packet's.
  unit_kind kind;
} nal_unit;

// Goes on from `unit`, which is {0} at first. False at the end, and for any other codec.
bool next_nal_unit(const AVCodecParameters *track, const AVPacket *packet, nal_unit *unit);

// An encoder escapes zeros, so three of them can only pad a slice or begin the next start code. Any others are damage, which
// decoders often take for a picture.
void refuse_zeros_in_slices(const container *file, const AVPacket *packet);
