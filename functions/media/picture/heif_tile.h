// Decodes the coded pictures in a HEIC or AVIF file: HEVC with our own decoder or else FFmpeg, and AV1 with dav1d.
#pragma once

#include "picture/heif_file.h"

// What the coded picture itself says of its samples.
typedef struct {
  int planes;                          // One for grey, or three.
  int chroma_x_shift, chroma_y_shift;  // Whether the planes of colour have half the width, and half the height.
  int bits;                            // Samples of more than 8 take two bytes.
  int primaries, transfer, matrix;     // The code points of ITU-T H.273.
  bool full_range;
  peak_light peak;
} tile_format;

typedef struct {
  tile_format format;
  int width, height;
  const uint8_t *planes[RGB];
  ptrdiff_t strides[RGB];
} tile;

// The levels of 8 bits that a tile uses if its range is not full.
enum { LIMITED_BLACK = 16, LIMITED_LEVELS = 219 };

// Gives the first `count` samples of a row, in 8 bits.
void tile_narrow_row(const tile *self, int plane, int y, int count, uint8_t *to);

typedef struct tile_decoder tile_decoder;

// A picture that will shrink much is decoded without the filters that smooth the edges of its blocks. One that will
// shrink by half, or be encoded with losses, is too, if it is HEVC of a camera's quality.
typedef enum { SHRINKS_LITTLE, SHRINKS_BY_HALF, SHRINKS_MUCH } tile_shrinking;

tile_decoder *tile_decoder_new(heif_file *file, tile_shrinking shrinking);
void tile_decoder_free(tile_decoder *self);

// The result is at least as large as the item claims, and is valid until the next call. Of a sequence, each call gives
// the next frame, and the decoder must be for SHRINKS_LITTLE, since frames are predicted from filtered ones.
tile tile_decode(tile_decoder *self, const heif_item *item);
