// How stored pixels must be turned for a viewer.
#pragma once

#include <stdbool.h>

#include "picture/picture.h"

// The meaning of a value of the orientation tag of TIFF and EXIF. One that has none means upright.
orientation orientation_from_tag(uint32_t value);

// A turn clockwise by a multiple of 90 degrees.
orientation orientation_from_degrees(int degrees);

// One turn that does what these two do, one after the other.
orientation orientation_then(orientation first, orientation second);

void picture_turn_upright(picture *self, orientation orientation);
