// Has our own decoders of H.264 and HEVC make the frames that FFmpeg's would. Both functions return NULL if they
// decline, and fail the function if they notice damage.
#pragma once

#include "clip/timeline.h"
#include "coding/sequence.h"

// The excerpt's packets must last as long as the result.
sequence *plan_own_decoding(const container *file, const excerpt *excerpt, bool skips_last_filters);

// The frame's luma is valid until the next call.
AVFrame *decode_own(sequence *own, const container *file, const excerpt *excerpt, int64_t time);
