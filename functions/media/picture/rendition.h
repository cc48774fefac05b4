// Makes several pictures from one decoding of a stored one.
#pragma once

#include "picture/encoding.h"

enum { MAX_RENDITIONS = 16 };

typedef struct {
  framing framing;
  const picture_encoder *encoder;  // NULL leaves the result in `picture`.
  int quality;

  // If this is set, it takes the place of the two above for a still result that has transparency.
  const picture_encoder *alpha_encoder;
  int alpha_quality;

  // The result. An animated source gives several frames in WebP, and its first frame in any other format.
  int width, height, frames;
  buffer encoded;
  picture picture;
} rendition;

void picture_render(const char *key, rendition renditions[], int count);
