// Turns the samples of a TIFF file into pixels: grey, palette, RGB, CMYK or Lab, whole or in floating point, with or
// without alpha. libtiff's own reader of RGBA knows only some of those, and ignores the alpha of others.
#pragma once

#include <tiffio.h>

#include "picture/colours.h"

typedef struct {
  uint16_t photometric, format, bits, count;  // The last is how many samples a pixel has.
  bool has_planes;                            // Whether each of them is stored apart from the others.
  int colour_count;
  int alpha;  // Which sample it is, or 0 if none is.
  bool is_premultiplied;
  colour_model model;
  const uint16_t *palette[RGB];
  int palette_gain;
} tiff_samples;

enum { MAX_USED_SAMPLES = 5 };

// Reads only tags, and accepts any. `colour_count` is 0 for the kinds that are not listed above.
tiff_samples tiff_samples_of(TIFF *file);

// Why they cannot be read, or NULL.
const char *tiff_samples_flaw(const tiff_samples *self, TIFF *file);

// Whether tiff_samples_convert must apply the transform, because it could not be applied after shrinking.
bool tiff_samples_convert_early(const tiff_samples *self, const colour_transform *colours);

// Makes pixels in the layout RGBA. `rows` has the stored row of each colour, and then that of alpha: all the same one,
// unless there are planes. `colours` is NULL unless it must be applied early.
void tiff_samples_convert(const tiff_samples *self, const colour_transform *colours,
                          const uint8_t *const rows[MAX_USED_SAMPLES], int width, uint8_t *to);
