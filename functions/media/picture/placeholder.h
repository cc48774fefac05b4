// A few characters from which a page paints a blurred picture until the real one has loaded.
#pragma once

#include "picture/picture.h"

typedef struct {
  char text[40];
} placeholder;

// As https://blurha.sh defines it, with 4 x 3 components, or 3 x 4 for a tall picture. Transparency becomes white.
placeholder picture_blurhash(const picture *self);

// As https://evanw.github.io/thumbhash defines it, in Base64. It also holds the picture's shape and transparency.
placeholder picture_thumbhash(const picture *self);
