// The encoded frames and sound of one segment, as an object in which they wait to be joined into a file.
#pragma once

#include "io/reader.h"
#include "video/track.h"

typedef struct {
  coded_track video, sound;
} movie_part;

// Frees the tracks.
buffer part_pack(movie_part *self);

movie_part part_unpack(reader *packed);
