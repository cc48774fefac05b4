// Fits HDR pictures and clips (PQ and HLG) and wide gamuts (BT.2020 and P3) into what an ordinary screen can show.
//
// Diffuse white is taken to be 203 nits, as in ITU-R BT.2408. Light up to half of that is kept as it is, and everything
// from there to the source's peak is squeezed into the other half. All three channels are scaled alike, which keeps hues.
#pragma once

#include <stddef.h>
#include <stdint.h>

#include "picture/code_points.h"

typedef struct tone_mapping tone_mapping;

bool needs_tone_mapping(int primaries, int transfer);

// Give the result to free().
tone_mapping *tone_mapping_new(int primaries, int transfer, peak_light stated);

// Takes a row each of red, green and blue signals from 0 to 1, and gives `count` interleaved pixels.
void tone_map_rows(const tone_mapping *self, float *const signals[3], int count, uint8_t *pixels);

// The same in place, for pixels of `samples` each, or from `deep` ones of 16 bits if that is not NULL. Alpha is left alone.
// The signal of 1 lies `levels` above `black`, on the scale of 8 bits.
void tone_map_pixels(const tone_mapping *self, uint8_t *pixels, const uint16_t *deep, size_t count, int samples, float black, float levels);
