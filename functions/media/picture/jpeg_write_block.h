// Takes blocks of samples to the Huffman codes of a baseline JPEG.
#pragma once

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#include "picture/jpeg_errors.h"

enum { MAX_WRITTEN_BLOCK_BYTES = 256 };

// Writes without escapes, and stores up to 8 bytes beyond `next`.
typedef struct {
  uint8_t *next;
  uint64_t word;
  uint32_t count;  // Of the word's low bits, which do not fill a byte yet.
} bit_writer;

static inline void bits_put(bit_writer *self, uint32_t digits, unsigned count) {
  self->word = self->word << count | digits;
  self->count += count;
  uint64_t bytes = __builtin_bswap64(self->word << (-self->count & 63));
  __builtin_memcpy(self->next, &bytes, sizeof bytes);
  self->next += self->count / 8;
  self->count %= 8;
}

// Takes libjpeg's tables of steps and codes, for the blocks that are written until they are dropped.
void jpeg_block_tables_take(j_compress_ptr jpeg);
void jpeg_block_tables_drop(void);

// Without samples it writes the cheapest block, for those that lie beyond the picture's edge.
void jpeg_write_block(bit_writer *writer, const uint8_t *samples, size_t stride, bool is_colour, int *last_average);
