// The parts of headers that say which other frames a slice refers to (sections 7.3.6 and 7.3.7).
#pragma once

#include "hevc/headers.h"

// `index` is the count of the sequence's sets if this one is a slice's own.
hevc_reference_set hevc_read_reference_set(bit_reader *in, const hevc_headers *headers, int index);

// A slice header has these before its flags for sample offsets, and after them.
void hevc_read_kept_frames(bit_reader *in, hevc_headers *headers);
void hevc_read_lists(bit_reader *in, hevc_headers *headers);
