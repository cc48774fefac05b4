// Lays out small pictures as one.
#pragma once

#include <driftwood.h>

#include "picture/picture.h"

enum { MAX_TILES = 64, MAX_TILE_SIDE = 1024 };

// A tile as a task of a fork returns it: JPEG, which is about a sixth of its pixels' size. It frees the picture.
dw_bytes tile_encode(picture *tile);

// The grid is as square as it can be, and each tile is centred in its square cell.
picture grid_of_tiles(const dw_bytes tiles[], int count, int side);
