// The sound that goes with a part of a clip, in AAC. Times are in ticks from the clip's first frame. Where the clip's sound has
// not begun or has ended there is silence, and a clip without sound gives no track.
#pragma once

#include "clip/timeline.h"
#include "video/track.h"

// For a file of its own. The packets' times count from `start`.
coded_track aac_of_excerpt(const timeline *video, int64_t start, int64_t end);

// For a segment of a stream. The packets keep the clip's times, and follow on from those of the segment before without a gap.
coded_track aac_of_segment(const timeline *video, int64_t start, int64_t end);

// The same for a part of a file. A gain of 0 changes nothing.
coded_track aac_of_part(const timeline *video, int64_t start, int64_t end, bool is_last, double gain);

// For loudness_of_blocks.
void add_powers_of_sound(buffer *powers, const timeline *video, int64_t start_ms, int64_t end_ms);

// A stream leaves out sound that it has no decoder for, and its playlist says so. A file of its own fails.
bool lacks_sound_decoder(const timeline *video);
int channels_of_segments(const timeline *video);

enum { AAC_BITS_PER_CHANNEL_SECOND = 64000 };
