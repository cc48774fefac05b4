// Walks a slice, one coding tree block at a time (sections 7.3.8.1 to 7.3.8.3).
#pragma once

#include "hevc/still.h"

// Any bits are valid to an arithmetic decoder. It returns false unless the code ends exactly with the picture.
bool hevc_decode_slice(const hevc_headers *headers, coded_bytes data, const hevc_picture *picture);
