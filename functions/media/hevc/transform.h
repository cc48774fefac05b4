// The inverse transforms (section 8.6.4.2).
#pragma once

#include "io/vectors.h"

// A block of numbers of 16 bits, in groups of 4 x 4. Both the groups and the numbers in each go column by column, so
// the one at (x, y) is number  x % 4 * 4 + y % 4  of the group  x / 4 * 8 + y / 4.
typedef v128_t hevc_groups[64][2];

// All zeros between two blocks.
extern hevc_groups hevc_coefficients;

void hevc_transform_make_tables(void);
void hevc_transform_clear(void);

// These add the transform of the coefficients to the block at this offset of the canvas, and zero the coefficients.
// `groups` has a bit for each group that may hold any.
void hevc_add_residual_4x4(int at, bool is_sine);
void hevc_add_residual(int at, int log, uint64_t groups);

// The same for a block in a frame of a clip, of 8 or 10 bits. For either plane of chroma, `to` is the first sample of
// Cb.
typedef enum { COSINE_TRANSFORM, SINE_TRANSFORM, NO_TRANSFORM } hevc_transform_kind;
void hevc_add_4x4_at_8(uint8_t *to, int plane, hevc_transform_kind kind);
void hevc_add_4x4_at_10(uint8_t *to, int plane, hevc_transform_kind kind);
void hevc_add_at_8(uint8_t *to, int plane, int log, uint64_t groups);
void hevc_add_at_10(uint8_t *to, int plane, int log, uint64_t groups);
