// A fragmented MP4 clip has no index of all its packets, so its demuxer takes any end for the true one.
#pragma once

#include "clip/container.h"

bool has_fragments(container *file);

// Whether a list of fragments at the start of the clip points at something else. The demuxer would follow it in a seek.
bool has_false_list_of_fragments(container *file);

// For a clip whose demuxer has reached its end. One that is cut exactly between two fragments may be a whole, shorter clip.
bool lacks_fragments(container *file);
