// Reads what `thumbnail` is asked to make of a picture. docs/shipped-functions.md says what each option means.
#pragma once

#include "picture/rendition.h"

#define RENDITION_OPTIONS                                                                                           \
  "output", "max_side", "width", "height", "dpr", "enlarge", "fit", "gravity", "offset", "focus", "crop", "region", \
      "rotate", "flip", "blur", "sharpen", "extend", "padding", "background", "watermark", "placeholder", "format", \
      "alpha_format", "quality", "direct"

// `options` is the outline of the arguments, or an item of a list among them. It has no effect, and of "output" it
// looks only at the extension.
rendition rendition_from(const dw_json *options);
