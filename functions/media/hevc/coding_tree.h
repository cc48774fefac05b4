// Reads how a coding tree block divides, and the modes of its parts, and has each part reconstructed on the canvas
// (sections 7.3.8.4 to 7.3.8.10, 8.4.2 and 8.6.1).
#pragma once

#include "hevc/headers.h"

void hevc_tree_start(const hevc_headers *headers);

// Blocks come in the picture's order. Returns false if a value is out of its range.
bool hevc_tree_decode(int x, int y);

// Over the whole picture, once that is decoded.
int hevc_tree_mean_qp(void);

void hevc_tree_clear(void);
