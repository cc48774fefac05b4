// Turns a tile to RGB without losing any of its bits.
#pragma once

#include "picture/heif_tile.h"
#include "picture/planes.h"

// Gives row `y` of the tile's first `width` x `height` pixels, as opaque RGBA of 16 bits.
void tile_deep_row(const tile *self, colour_standard standard, int y, int width, int height, uint16_t *to);
