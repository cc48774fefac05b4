// Programs put tags before and after MP3, ADTS and FLAC streams. A demuxer that met one would take it for damage.
#pragma once

#include "io/reader.h"

typedef struct {
  int64_t start, end;
} byte_range;

// Moves the reader.
byte_range without_tags(reader *source);
