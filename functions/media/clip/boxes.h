// The boxes of an MP4 or MOV clip, for what its demuxer keeps to itself.
#pragma once

#include "clip/tags.h"
#include "io/reader.h"

enum { BOX_HEADER_BYTES = 8 };

// Reads a number of up to eight bytes.
uint64_t box_take(reader *source, int bytes);

// The contents of the first such box within the range. They are empty if there is none.
byte_range box_find(reader *source, byte_range within, const char *name);

static inline bool box_is_empty(byte_range box) { return box.start >= box.end; }

// Goes past the box's version and flags, and returns how many bytes its times have.
int box_enter(reader *source, byte_range box);
