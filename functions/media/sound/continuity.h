// The demuxers of Ogg, MP3 and ADTS pass over whatever is no page or frame, without a word. The sound on both sides of a
// hole would be joined, and all that follows it would come too early. So we follow the headers behind the demuxer.
#pragma once

#include "clip/container.h"

// It starts as zeros.
typedef struct {
  int64_t position;       // In the object, of the first header that has not been checked.
  bool has_started;
  bool has_other_data;    // After the last frame.
  uint32_t stream, page;  // Of Ogg: the track's serial number, and that of its next page, or 0 if any may come.
} continuity;

// Reads the track's next packet, as container_read does. Fails the function if a part of the sound is missing from what
// the demuxer has gone through.
bool continuity_read(continuity *self, container *file, AVPacket *packet);

// The container is about to seek. Ogg's pages have times, so there it does not matter what is jumped over.
void continuity_expect_seek(continuity *self, const container *file);
