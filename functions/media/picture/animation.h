// Writes an animated WebP, a frame at a time.
#pragma once

#include "picture/picture.h"

typedef struct animation animation;

// `plays` is how many times it is shown. Zero is for ever.
animation *animation_new(int quality, int plays);

// Frees the frame. All frames have the size of the first.
void animation_add(animation *self, picture *frame, int duration_ms);

// Frees the animation, which must have a frame. If all frames are alike, the result is a still picture.
buffer animation_finish(animation *self);
