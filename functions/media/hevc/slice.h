// Walks a slice, one coding tree block at a time (sections 7.3.8.1 to 7.3.8.3).
#pragma once

#include "hevc/headers.h"

// The end of the data is looked for only after each block, and a block of 64 x 64 pixels can use up to 54 KB.
enum { HEVC_SLICE_PADDING = 64 << 10 };

// Any bits are valid to an arithmetic decoder. It returns false unless the code ends exactly with the picture.
bool hevc_decode_slice(const hevc_headers *headers, hevc_bytes data, const hevc_picture *picture);
