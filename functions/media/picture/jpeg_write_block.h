// Takes blocks of samples to the Huffman codes of a baseline JPEG. There may be one picture at a time.
#pragma once

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#include "io/memory.h"
#include "picture/jpeg_errors.h"

// Blocks are transformed as they are added, and coded a batch at a time. A transform then never waits for the last block's
// loop over its symbols, whose end cannot be foreseen.
enum { MAX_ADDED_BLOCKS = 64 };

// Takes libjpeg's tables of steps and codes.
void jpeg_blocks_start(j_compress_ptr jpeg);

// Without samples it adds the cheapest block, for those that lie beyond the picture's edge.
void jpeg_blocks_add(const uint8_t *samples, size_t stride, int plane);

// Appends the whole bytes of the blocks that were added.
void jpeg_blocks_write(buffer *to);

// Appends what is left of the last byte.
void jpeg_blocks_finish(buffer *to);
