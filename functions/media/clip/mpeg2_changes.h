// FFmpeg's decoder of MPEG-1 and MPEG-2 starts anew when a sequence header has another size or shape, and forgets the frames that
// it holds. A broadcast changes those between programmes.
#pragma once

#include "clip/timeline.h"

// Whether this packet has such a header, and nothing from it on needs an earlier frame. The decoder should be drained before it.
bool may_start_anew(enum AVCodecID codec, const excerpt *excerpt, int index);

// At any other header it must go on. So that is given the shape of the one before it, and the wanted frames are told their true one.
void hide_changes_of_shape(const container *file, excerpt *excerpt);
