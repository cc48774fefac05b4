// JPEG's Huffman codes, for a reader that wants each block's average and must only get past the rest.
//
// A block is its average, and then a symbol for each run of its other 63 coefficients. A symbol's code
// says how many bits follow it and how many coefficients it covers, which is all that skipping needs.
// So one look-up passes over every symbol whose code lies within the next SKIP_BITS.
#pragma once

#include <stdbool.h>
#include <stdint.h>
#include <string.h>

#include "picture/jpeg_errors.h"

enum { SYMBOL_BITS = 10, SKIP_BITS = 13, MAX_CODE_BITS = 16, MAX_VALUE_BITS = 15 };

// Reads bytes from which the escapes have been removed. It loads up to 15 bytes more than it has used.
typedef struct {
  const uint8_t *next;
  uint64_t word;   // The coming bits, from the top.
  uint32_t count;  // How many, in its low byte. huffman_skip_block counts coefficients in the rest.
} bits;

// Leaves at least 56 bits in the word, without a branch.
static inline void bits_refill(bits *self) {
  uint64_t loaded;
  memcpy(&loaded, self->next, sizeof loaded);
  self->word |= __builtin_bswap64(loaded) >> (self->count & 63);
  self->next += ~self->count >> 3 & 7;
  self->count |= 56;
}

static inline void bits_drop(bits *self, unsigned count) {
  self->word <<= count & 63;
  self->count -= count;
}

// The length of its code in the low byte, and its value in the high one.
typedef uint16_t symbol;
enum { NO_SYMBOL = 0 };

static inline unsigned code_bits(symbol self) { return self & 0xFF; }
static inline unsigned value_bits(symbol self) { return self >> 8 & 15; }
static inline unsigned coefficients_in(symbol self) { return (self >> 12) + 1; }
static inline bool ends_block(symbol self) { return value_bits(self) == 0 && coefficients_in(self) != 16; }

typedef struct {
  symbol short_codes[1 << SYMBOL_BITS];
  uint32_t end_of_length[MAX_CODE_BITS + 1];  // The first code that is longer, padded to 16 bits.
  int32_t first_index[MAX_CODE_BITS + 1];     // Into `values`, less the first code of that length.
  uint8_t values[256];
} huffman_code;

symbol huffman_peek_long(const huffman_code *self, uint64_t word);

static inline symbol huffman_peek(const huffman_code *self, uint64_t word) {
  symbol found = self->short_codes[word >> (64 - SYMBOL_BITS)];
  return __builtin_expect(found != NO_SYMBOL, true) ? found : huffman_peek_long(self, word);
}

// For the next SKIP_BITS: the bits to drop in the low byte, and the coefficients that they cover in the high one.
// A skip that ends the block covers ENDS_BLOCK more, and one that holds no whole symbol covers too many to be taken.
typedef struct {
  uint16_t skips[1 << SKIP_BITS];
  huffman_code code;
} huffman_skips;

enum { ENDS_BLOCK = 128, SKIPS_TO_A_REFILL = 3, MAX_SKIP_BITS = 56 / SKIPS_TO_A_REFILL };

// Both fail the function on a table that is no prefix code.
void huffman_code_init(huffman_code *self, j_decompress_ptr jpeg, const JHUFF_TBL *table);
void huffman_skips_init(huffman_skips *self, j_decompress_ptr jpeg, const JHUFF_TBL *table);

// Takes the next skip if it leaves some of the block.
static inline bool skip_within_block(const huffman_skips *self, bits *in, uint32_t *skip) {
  *skip = self->skips[in->word >> (64 - SKIP_BITS)];
  if ((int32_t)(in->count - *skip) < 0) return false;
  bits_drop(in, *skip);
  return true;
}

// Passes over all of a block but its average. Returns false at a code that the table lacks.
static inline __attribute__((always_inline)) bool huffman_skip_block(const huffman_skips *self, bits *in) {
  for (uint32_t left = DCTSIZE2 - 1;;) {
    in->count |= (left - 1) << 8;
    uint32_t skip;
    do bits_refill(in);
    while (skip_within_block(self, in, &skip) && skip_within_block(self, in, &skip) &&
           skip_within_block(self, in, &skip));
    uint32_t covered = skip >> 8;
    left = (in->count >> 8) + 1;
    in->count &= 0xFF;
    if (__builtin_expect(covered - ENDS_BLOCK < left || covered == left, true)) {
      bits_drop(in, skip & 0xFF);
      return true;
    }
    // A full block has no end mark, so this skip may reach into the next block. Go on by one symbol.
    bits_refill(in);
    symbol run = huffman_peek(&self->code, in->word);
    bits_drop(in, code_bits(run) + value_bits(run));
    if (ends_block(run) || coefficients_in(run) >= left) return run != NO_SYMBOL;
    left -= coefficients_in(run);
  }
}
