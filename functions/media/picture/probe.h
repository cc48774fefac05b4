// What a stored picture is, from its header.
#pragma once

#include "io/reader.h"

typedef struct {
  const char *format;  // "jpeg", "png", "webp", "gif", "tiff", "raw", "heic", "avif", "jxl" or "bmp".
  int width, height;   // As a viewer sees it: upright.
  bool has_alpha;
  int frames;           // One for a still picture. Counting those of an animation walks through its file.
  int64_t duration_ms;  // Of one play of an animation.
} picture_info;

// Returns false if the object has no picture's signature, and fails the function if it has one and is damaged.
bool picture_probe(reader *source, picture_info *info);
