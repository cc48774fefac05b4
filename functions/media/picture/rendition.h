// Makes several pictures from one decoding of a stored one.
#pragma once

#include "picture/encoding.h"
#include "picture/finishing.h"
#include "picture/placeholder.h"

enum { MAX_RENDITIONS = 16 };

typedef struct {
  framing framing;
  edits edits;
  const char *watermark_key;  // If it is set, picture_render loads this object as the picture of the watermark.
  placeholder (*hash)(const picture *first_frame);  // If it is set, it makes `placeholder`.
  const char *intermediate_maker;  // If it is set, the result may be made of that function's intermediate of the source.

  const picture_encoder *encoder;  // NULL leaves the result in `picture`.
  int quality;
  bool may_halve_colour;  // Even at a quality at which JPEG otherwise does not.
  bool (*judge)(const picture *first_plane);  // If it is set, it makes `verdict` as soon as the picture has been resized.

  // If this is set, it takes the place of the two above for a still result that has transparency.
  const picture_encoder *alpha_encoder;
  int alpha_quality;

  // The result. An animated source gives several frames in WebP, and its first frame in any other format.
  int width, height, frames;
  int source_sides[AXES];  // Upright.
  buffer encoded;
  picture picture;
  placeholder placeholder;
  bool verdict;
} rendition;

void picture_render(const char *key, rendition renditions[], int count);
