// Reads how a coding tree block divides, and the modes of its parts, and has each part reconstructed on the canvas
// (sections 7.3.8.4 to 7.3.8.10, 8.4.2 and 8.6.1). Each tile has a lane, and may stop to wait there for its coefficients.
#pragma once

#include "hevc/headers.h"

typedef enum { HEVC_DECODED, HEVC_WAITING, HEVC_DAMAGED } hevc_progress;

// The headers must stay until the picture is decoded.
void hevc_tree_start(int lane, const hevc_headers *headers);

// Blocks come in the picture's order.
void hevc_tree_begin_block(int lane, int x, int y);

// Goes on with that block. If it was waiting, its residual must have ended.
hevc_progress hevc_tree_go_on(int lane, bool may_wait);

// Over the whole picture, once that is decoded.
int hevc_tree_mean_qp(int lane);

void hevc_tree_clear(void);
