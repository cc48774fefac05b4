// Converts pictures to sRGB, which is what a viewer assumes of a picture that has no profile.
#pragma once

#include "picture/code_points.h"
#include "picture/picture.h"

// Both go from 0 to 1.
double srgb_light(double level);

// NULL is the transform that changes nothing.
typedef struct colour_transform colour_transform;

// What a file's channels mean. CMYK is in the layout RGBA, and 255 is no ink, as JPEG stores it. CIE Lab has
// 128 for no colour, and needs no profile.
typedef enum { GREY_MODEL, RGB_MODEL, CMYK_MODEL, LAB_MODEL } colour_model;

// As in browsers, an ICC profile that is missing, damaged or of another model means sRGB, or ideal inks. One whose
// own code points say HDR is taken by those.
colour_transform *colour_transform_from_profile(const uint8_t *profile, size_t length, colour_model model);

// PQ and HLG are tone-mapped. In the narrow range, black is 16 and white is 235.
colour_transform *colour_transform_from_code_points(int primaries, int transfer, bool is_full_range, peak_light peak);

// Whether these say how to show a picture. Any others are taken for sRGB's.
bool are_known_code_points(int primaries, int transfer);

// Red's and blue's shares of the brightness of white. They are left alone for sRGB's primaries, and for unknown ones.
void derive_shares_of_brightness(int primaries, double *red, double *blue);

colour_transform *colour_transform_from_adobe_rgb(void);

// As a PNG without a profile states its colours: light is the level to this power, and `xy` has x and y of white, red,
// green and blue. Where it is NULL or makes no sense, the primaries are sRGB's.
colour_transform *colour_transform_from_gamma(double gamma, const double xy[8]);

// Whether its curve is so steep, as a linear or an HDR one is, that samples which were first cut to 8 bits would reach
// only some of sRGB's levels. A deeper picture must then be converted as it is decoded, by narrow_pixels.
bool colour_transform_needs_depth(const colour_transform *self);

// Whether it leaves greys as they are and changes other colours little, as that of Display P3 does.
bool colour_transform_is_mild(const colour_transform *self);

enum { DEEP_WHITE = UINT16_MAX };

// Turns RGBA of 16 bits, which is not premultiplied, into the layout RGBA. The transform is NULL, or one that needs depth.
void narrow_pixels(const colour_transform *self, const uint16_t *from, uint8_t *to, size_t count);
void unpremultiply_deep(uint16_t *pixels, size_t count);

// Inks and HDR greys become RGB. Any other picture keeps its layout.
void colour_transform_apply(const colour_transform *self, picture *picture);

void colour_transform_free(colour_transform *self);
