// From what a caller wants of a picture to what a decoder and a resizer must do.
#pragma once

#include "io/reader.h"
#include "picture/orientation.h"
#include "picture/resizer.h"

// Works out which stored pixels `framing` asks for, and their size afterwards, on the stored axes.
resizing plan_resizing(double width, double height, orientation orientation, const framing *framing);

// A picture that passes through a band at a time is limited by CPU time, and whatever is held at once by memory.
enum { MAX_STREAMED_PIXELS = 1 << 28, MAX_HELD_PIXELS = 1 << 26, MAX_SOURCE_SIDE = 1 << 16 };

// Fails at once on a picture that could not be decoded within a function's limits.
void require_decodable_size(const reader *source, uint32_t width, uint32_t height, uint32_t max_pixels);
