// A camera's raw file holds the sensor's data, and previews that the camera has developed from it. In most, each is a
// page of a TIFF. We show the largest preview, which on phones and most cameras has the full size.
#pragma once

#include "picture/formats.h"

typedef struct {
  bool is_raw;                       // Otherwise the file is an ordinary TIFF, whose first page is its picture.
  uint32_t directory;                // Where its tags are, if it is a page.
  uint32_t jpeg_start, jpeg_bytes;   // These are zeros unless it is one whole JPEG.
  uint32_t full_width, full_height;  // Of the photograph, as stored.
  exif exif;
} raw_preview;

// Fails the function if it is a raw file without a preview.
raw_preview raw_preview_find(reader *source);

raw_preview raf_preview(reader *source);
raw_preview cr3_preview(reader *source);
static inline bool is_raf(reader *source) { return reader_sees(source, 0, "FUJIFILMCCD-RAW"); }
static inline bool is_cr3(reader *source) { return reader_sees(source, 4, "ftypcrx "); }
static inline bool is_rw2(reader *source) { return reader_sees(source, 0, "IIU"); }

// The header of a JPEG that lies in these bytes of the file.
picture_header jpeg_probe_within(reader *source, uint32_t start, uint32_t bytes);

// Whether a preview of this size is the photograph. A sensor has margins, and a camera may crop to another shape.
bool raw_preview_is_full(const raw_preview *self, uint32_t width, uint32_t height);

// Whether it shows the photograph without bars at its sides.
bool raw_preview_has_its_shape(const raw_preview *self, uint32_t width, uint32_t height);
