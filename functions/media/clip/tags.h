// Programs put tags before and after MP3, ADTS and FLAC streams. A demuxer that met one would take it for damage.
#pragma once

#include "io/reader.h"

typedef struct {
  int64_t start, end;
} byte_range;

enum { ID3V2_HEADER_BYTES = 10, ID3V1_BYTES = 128 };

// The length of the tag that has this header.
int64_t id3v2_bytes(const uint8_t *header);

// Moves the reader.
byte_range without_tags(reader *source);
