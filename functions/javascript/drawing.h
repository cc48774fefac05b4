// Draws text.
#pragma once

#include <driftwood_picture.h>

typedef struct {
  uint8_t red, green, blue, alpha;  // not multiplied by the alpha
} colour;

typedef struct {
  dw_bytes font;  // TrueType or OpenType
  double size;    // of the em square, in pixels
  double max_width;
  double alignment;  // 0 for the left, 0.5 for the middle and 1 for the right
  colour fill, outline;
  double outline_width;
} text_style;

// The text on a transparent ground. Lines break at newlines, and between words to keep within the greatest width.
dw_picture picture_of_text(const char *utf8, size_t length, const text_style *style);
