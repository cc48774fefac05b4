// Which video a stream can pass on as it is. A segment must play by itself, and has only the coded frames to say how they are shown.
#pragma once

#include "video/segments.h"

// There are none if the clip's header or index rules copying out. This must come before anything else is read from the timeline.
segments segments_to_copy(timeline *clip, segments keyframes);

// Whether each of these cuts has a keyframe that needs only the clip's header, and after which no frame refers to an earlier one.
// Of very many cuts it reads a sample.
bool can_start_at_cuts(container *file, const cut *cuts, int count);
