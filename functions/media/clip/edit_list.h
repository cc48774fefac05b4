// An MP4 or MOV clip may be a series of pieces of the track that it stores. FFmpeg joins them into one series of packets
// whose times go back and forth, and are off by a few frames after each cut. So we follow such a list ourselves.
#pragma once

#include "clip/container.h"

// All times are in the track's own unit.
typedef struct {
  int64_t shown_at;  // Counted from the clip's first frame. Its last frame stays until the next piece is shown.
  int64_t from, to;  // Which stored times it shows. The second is not among them.
} piece;

typedef struct {
  piece *pieces;  // The caller frees them.
  int count;
  bool is_cut_up;  // Whether another piece or a pause follows the first piece.
} edit_list;

// It has no pieces if the track has no such list.
edit_list edit_list_read(container *file, const AVStream *track);
