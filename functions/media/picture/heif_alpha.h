// The transparency of a HEIC or AVIF picture, which is coded as grey pictures of its own.
#pragma once

#include "picture/heif_tile.h"

// Decodes it into `plane`, which is grey and as large as the primary item. Of a sequence, each call gives the next frame.
void heif_decode_alpha(heif_file *file, tile_decoder *decoder, picture *plane);
