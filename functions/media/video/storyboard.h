// The small pictures that a player shows over its time line: sheets of tiles, and WebVTT that says which tile belongs to which time.
#pragma once

#include "clip/clip.h"
#include "video/segments.h"

typedef struct {
  int64_t length_ms, tile_ms;  // Of the clip, and of the part that each tile stands for.
  frame_size tile;
  int tiles, tiles_per_sheet, sheets;
  int max_side;
} storyboard_layout;

storyboard_layout storyboard_lay_out(container *file, segments keyframes, int max_side);

// Its links are like those of video/playlists.h.
buffer storyboard_cues(storyboard_layout layout, int64_t version);

picture storyboard_sheet(clip *source, storyboard_layout layout, int sheet);
