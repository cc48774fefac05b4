// A tile that will shrink much is first averaged, so that neither the resizer nor tone mapping sees all its pixels.
#pragma once

#include "picture/heif_tile.h"

// Halves the tile's first `width` x `height` pixels so many times. Both must be multiples of 2 << halvings. Colour that has half
// the resolution both ways is halved once less. The result is in `memory`.
tile tile_averaged(tile self, int width, int height, int halvings, buffer *memory);
