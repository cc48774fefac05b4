// Fits HDR pictures and clips (PQ and HLG) and wide gamuts (BT.2020 and P3) into what an ordinary screen can show.
//
// Diffuse white is taken to be 203 nits, as in ITU-R BT.2408. Light up to half of that is kept as it is, and everything
// from there to the source's peak is squeezed into the other half. All three channels are scaled alike, which keeps hues.
#pragma once

#include <stdint.h>

#include "picture/code_points.h"

typedef struct tone_mapping tone_mapping;

bool needs_tone_mapping(int primaries, int transfer);

// Give the result to free().
tone_mapping *tone_mapping_new(int primaries, int transfer, peak_light stated);

// Takes red, green and blue signals from 0 to 1, and gives the three bytes of a pixel.
void tone_map_pixel(const tone_mapping *self, float red, float green, float blue, uint8_t *pixel);

// The same for a row of each signal, which gives `count` interleaved pixels.
void tone_map_rows(const tone_mapping *self, float *const signals[3], int count, uint8_t *pixels);
