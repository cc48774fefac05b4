// What happens to a frame once it is resized, upright and in sRGB.
#pragma once

#include "picture/framing.h"

typedef struct {
  picture picture;  // There is no watermark unless this has pixels.
  anchor anchor;
  double opacity;
  double scale;  // The share of the result's width and height that it fits in. With zero it keeps its size.
} watermark;

// They are made in this order. {0} changes nothing. Lengths are multiplied by the framing's density, and sigmas are
// not.
typedef struct {
  double blur, sharpen;
  bool extends;     // Whether the result is as large as the box, even if the picture does not fill it.
  anchor position;  // Where it then lies.
  int padding[SIDES];
  bool has_background;  // Without one, whatever the picture does not cover is transparent.
  uint8_t background[RGB];
  watermark watermark;
} edits;

// Whether finish_frame would change an opaque frame.
bool needs_finishing(const framing_plan *plan, const edits *edits);

int finished_side(const framing_plan *plan, const edits *edits, int axis);

// The first frame decides where a smart crop lies, so that an animation does not shake. It starts as {0}.
typedef struct {
  bool is_known;
  int start[AXES];
} smart_crop;

void finish_frame(picture *frame, const framing_plan *plan, const edits *edits, smart_crop *crop);
