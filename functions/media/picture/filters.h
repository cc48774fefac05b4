// Blurring and sharpening, in place. A sigma means what it does in libvips, and so in sharp and imgproxy.
#pragma once

#include "picture/picture.h"

enum { MAX_BLUR_SIGMA = 1000, MAX_SHARPEN_SIGMA = 10 };

void picture_blur(picture *self, double sigma);

// Steepens the edges of brightness alone, so that no fringes of colour appear.
void picture_sharpen(picture *self, double sigma);
