// Ogg's demuxer passes over whatever is no page, and ignores the pages' numbers. The sound on both sides of a hole would be
// joined, and all that follows it would come too early. So we follow the headers behind the demuxer.
#pragma once

#include "clip/container.h"

// It is zeros at the start, and after a seek: pages have times, so it does not matter what is jumped over.
typedef struct {
  int64_t position;  // In the object, of the first header that has not been checked.
  bool has_started, has_met_another_stream;
  uint32_t stream, page;  // The track's serial number, and that of its next page, or 0 if any may come.
} continuity;

// Reads the track's next packet, as container_read does. Fails the function if a part of the sound is missing from what
// the demuxer has gone through.
bool continuity_read(continuity *self, container *file, AVPacket *packet);
