// Decodes the one slice of a still into its picture, a coding tree block at a time (section 7.3.8.1).
#pragma once

#include "hevc/coding_tree.h"
#include "hevc/still.h"

// All three must stay until the picture is decoded. `hevc_slice_go_on` must come next. Returns false if it is damaged.
bool hevc_slice_start(int lane, const hevc_headers *headers, coded_bytes data, const hevc_picture *picture);

// If it was waiting, its residual must have ended.
hevc_progress hevc_slice_go_on(int lane, bool may_wait);

void hevc_slice_clear(void);
