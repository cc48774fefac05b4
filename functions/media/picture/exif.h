// What a camera's metadata says about how to show its picture.
#pragma once

#include "picture/orientation.h"

typedef struct {
  orientation orientation;
  bool is_adobe_rgb;  // Cameras say so here, and embed no profile.
} exif;

// Metadata that is damaged or missing means upright, and sRGB.
exif exif_read(const uint8_t *bytes, size_t length);
