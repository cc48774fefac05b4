// Writes an animated WebP, a frame at a time.
#pragma once

#include "picture/picture.h"

typedef struct animation animation;

// `plays` is how many times it is shown. Zero is for ever.
animation *animation_new(int quality, int plays);

// Frees the frame. All frames have the size of the first.
void animation_add(animation *self, picture *frame, int duration_ms);

// Frees the animation, which must have a frame. Frames that are alike become one, so `frames` is set to how many the
// result has. With one it is a still picture.
buffer animation_finish(animation *self, int *frames);
