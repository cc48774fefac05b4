// Brings the planes of video to the colours of BT.709 in the limited range. The way through RGB and tone mapping is too slow
// for every pixel of every frame, so it is taken only for the corners of a grid of colours, between which the rest is interpolated.
#pragma once

#include "picture/planes.h"
#include "picture/tone_mapping.h"

static const colour_standard VIDEO_COLOURS = {0.2126, 0.0722, false};

typedef struct recolouring recolouring;

// Takes over `mapping`, which may be NULL.
recolouring *recolouring_new(colour_standard standard, tone_mapping *mapping);
void recolouring_free(recolouring *self);

bool recolouring_is_needed(const recolouring *self);

// Changes row `y` of the planes of colour, and the two rows of Y that it belongs to. `colours` has that row's Cb and Cr in 10 bits.
void recolour_row(recolouring *self, picture planes[RGB], int y, uint16_t *const colours[2]);

// In place, from Y, Cb and Cr on the scale of 8 bits to red, green and blue from 0 to 1. Rows have room for a multiple of four.
void apply_matrix(float *rows[RGB], int count, colour_standard standard);
