// The formats that can be written, and which of them an output's name asks for.
#pragma once

#include <driftwood.h>

#include "picture/picture.h"

typedef struct {
  const char *name, *content_type;
  int usual_quality;
  buffer (*encode)(picture *self, int quality);
  bool is_lossless;  // At every quality.
} picture_encoder;

// A module links only those that it names. AVIF's is by far the largest.
extern const picture_encoder JPEG_ENCODER, WEBP_ENCODER, PNG_ENCODER, AVIF_ENCODER;

// Chooses among `offered`, which ends with NULL, the one that the output's extension names. A name that promises no
// format gets the first. It fails with "bad_arguments" rather than put one format under the name of another.
const picture_encoder *encoder_for(const char *output, const picture_encoder *const offered[]);

// The one that `format` names, by any of its extensions. That is the value of this argument. It is NULL if `format` is.
const picture_encoder *encoder_named(const char *argument, const char *format, const picture_encoder *const offered[]);

// The one that `format` names, or if that is NULL, the one for the argument "output" in `options`. Of that name it looks
// only at the extension.
const picture_encoder *encoder_for_output(const dw_json *options, const char *format, const picture_encoder *const offered[]);

// From this quality on, halving the colour's resolution would be the largest loss.
static inline bool jpeg_halves_colour(int quality) { return quality < 90; }

// Encodes and frees Y, Cb and Cr in JPEG's own colours. The last two are half as wide and high, rounded up.
buffer jpeg_encode_planes(picture planes[RGB], int quality);
