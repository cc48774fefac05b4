// How stored pixels must be turned for a viewer.
#pragma once

#include <stdbool.h>

#include "picture/picture.h"

// The mirrors apply to the stored axes, and then the axes are swapped. {0} is upright.
typedef struct {
  bool mirror_x, mirror_y, transpose;
} orientation;

// The meaning of a value of the orientation tag of TIFF and EXIF. One that has none means upright.
orientation orientation_from_tag(uint32_t value);

// Which stored side a viewer sees as LEFT, TOP, RIGHT or BOTTOM.
int orientation_stored_side(orientation self, int seen_side);

void picture_turn_upright(picture *self, orientation orientation);
