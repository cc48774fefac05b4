// Finds how far a Matroska file goes, from its last bytes. The demuxer would read all of its last group of frames for that, or all of it.
#pragma once

#include "clip/container.h"

// When its last block begins, in the unit of its tracks. If it ends with cues, whose writer knew its length, this is only the last time
// that those name. It is INT64_MAX if only reading the file would tell.
int64_t latest_time_at_end(const container *file);
