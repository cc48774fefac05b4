// The formats that can be read. Each has a call that reads only its header, and one that decodes it.
#pragma once

#include <math.h>

#include "io/reader.h"
#include "picture/exif.h"

typedef enum {
  NO_PICTURE,
  JPEG_FILE,
  PNG_FILE,
  WEBP_FILE,
  GIF_FILE,
  TIFF_FILE,
  HEIF_FILE,
  JXL_FILE,
  BMP_FILE
} picture_file;

// Looks only at the signature. Every camera's raw file counts as a TIFF.
picture_file picture_file_of(reader *source);

typedef struct {
  const char *format;
  uint32_t width, height;  // As stored.
  orientation orientation;
  bool has_alpha;
  double pixel_shape;  // Its width over its height. Zero is square too.

  // These three are zero for a still picture.
  int frames;
  int64_t duration_ms;
  int plays;  // How many times the animation is shown. Zero is for ever.
} picture_header;

// With square pixels, but not yet upright. As in a clip, the height stays.
static inline uint32_t shown_width_of(const picture_header *header) {
  return header->pixel_shape == 0 ? header->width : fmin(fmax(1, round(header->width * header->pixel_shape)), INT32_MAX);
}

picture_header jpeg_probe(reader *source);
picture_header png_probe(reader *source);
picture_header webp_probe(reader *source);
picture_header gif_probe(reader *source);
picture_header tiff_probe(reader *source);
picture_header heif_probe(reader *source);
picture_header jxl_probe(reader *source);
picture_header bmp_probe(reader *source);

typedef struct decoding decoding;

void jpeg_load(reader *source, decoding *decoding);
void png_load(reader *source, decoding *decoding);
void webp_load(reader *source, decoding *decoding);
void gif_load(reader *source, decoding *decoding);
void tiff_load(reader *source, decoding *decoding);
void heif_load(reader *source, decoding *decoding);
void jxl_load(reader *source, decoding *decoding);
void bmp_load(reader *source, decoding *decoding);

// For a JPEG inside another file. What that file says about it counts in place of its own EXIF, unless that is NULL.
void jpeg_load_embedded(reader *source, decoding *decoding, const exif *outer);
