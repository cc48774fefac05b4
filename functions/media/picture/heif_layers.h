// HEIF pictures that are put together from whole pictures: overlays, and grids whose tiles are derived themselves.
#pragma once

#include "picture/decoding.h"
#include "picture/heif_file.h"

bool heif_has_layers(const heif_file *file, const heif_item *item);

// Decodes the file's primary item.
typedef void heif_loader(heif_file *file, decoding *decoding);

// The primary item in RGBA, before its own crop and turn. Each layer becomes the primary item while it is loaded.
picture heif_draw_layers(heif_file *file, heif_loader *load);
