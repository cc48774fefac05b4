// Guesses which part of a picture a viewer would look at: where it has detail, strong colour, or the colour of skin.
#pragma once

#include "picture/picture.h"

// Sets the left and the top edge of the best part of this size.
void find_smart_crop(const picture *self, const int sides[AXES], int start[AXES]);
