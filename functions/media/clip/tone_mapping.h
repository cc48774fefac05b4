// Fits HDR video (PQ and HLG) and wide gamuts (BT.2020 and P3) into what an ordinary screen can show.
//
// Diffuse white is taken to be 203 nits, as in ITU-R BT.2408. Light up to half of that is kept as it is, and everything
// from there to the clip's peak is squeezed into the other half. All three channels are scaled alike, which keeps hues.
#pragma once

#include <libavutil/pixfmt.h>
#include <stdbool.h>
#include <stdint.h>

typedef struct tone_mapping tone_mapping;

bool needs_tone_mapping(enum AVColorPrimaries primaries, enum AVColorTransferCharacteristic transfer);

// `peak_nits` is 0 if it is unknown. Give the result to free().
tone_mapping *tone_mapping_new(enum AVColorPrimaries primaries, enum AVColorTransferCharacteristic transfer,
                               double peak_nits);

// Takes rows of red, green and blue signals from 0 to 1, and gives `count` interleaved pixels.
void tone_mapping_apply(const tone_mapping *self, float *const signals[3], int count, uint8_t *pixels);
