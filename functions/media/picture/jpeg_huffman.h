// JPEG's Huffman codes, for a reader that wants the start of each block and must only get past the rest.
//
// A block is its average, and then a symbol for each run of its other 63 coefficients. A symbol's code
// says how many bits follow it and how many coefficients it covers, which is all that skipping needs.
// So one look-up passes over every symbol whose code lies within the next SKIP_BITS.
#pragma once

#include <stdbool.h>
#include <stdint.h>
#include <string.h>

#include "picture/jpeg_errors.h"

enum { SYMBOL_BITS = 10, RUN_BITS = 11, SKIP_BITS = 13, MAX_CODE_BITS = 16, MAX_VALUE_BITS = 15 };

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

// Takes up to 56 bits, or none.
static inline uint64_t bits_take(bits *self, unsigned count) {
  uint64_t taken = self->word >> 1 >> (63 - count);
  bits_drop(self, count);
  return taken;
}

// A value whose first bit is 0 is negative. The mask has a one for each of its bits.
static inline int signed_value(uint32_t digits, uint32_t mask) { return digits - (2 * digits <= mask ? mask : 0); }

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

// Reads how a block's average differs from the last one. Returns false at a code that the table lacks.
static inline __attribute__((always_inline)) bool huffman_take_change(const huffman_code *self, bits *in, int *change) {
  bits_refill(in);
  symbol size = huffman_peek(self, in->word);
  uint32_t mask = (1u << value_bits(size)) - 1;
  *change = signed_value(bits_take(in, code_bits(size) + value_bits(size)) & mask, mask);
  return size != NO_SYMBOL && coefficients_in(size) == 1;
}

// For the next SKIP_BITS: the bits to drop in the low byte, and the coefficients that they cover in the high one.
// A skip that ends the block covers ENDS_BLOCK more, and one that holds no whole symbol covers too many to be taken.
typedef struct {
  uint16_t skips[1 << SKIP_BITS];
  huffman_code code;
} huffman_skips;

enum { ENDS_BLOCK = 128, SKIPS_TO_A_REFILL = 3, MAX_SKIP_BITS = 56 / SKIPS_TO_A_REFILL };

// A symbol with its value: the bits of both in the low byte, the coefficients that it covers in the next, and the mask
// of its value in the high half. It is zero if the code is longer than RUN_BITS, or the whole longer than MAX_RUN_BITS.
typedef uint32_t run;

typedef struct {
  run short_runs[1 << RUN_BITS];
} huffman_runs;

enum { MAX_RUN_BITS = (56 - RUN_BITS) / 2 };

// A code that the table lacks covers more coefficients than a block has, and does not end it.
static inline run run_of(symbol self) {
  unsigned covered = self == NO_SYMBOL ? DCTSIZE2 : ends_block(self) ? ENDS_BLOCK : coefficients_in(self);
  return ((1u << value_bits(self)) - 1) << 16 | covered << 8 | (code_bits(self) + value_bits(self));
}

// Takes the run that was looked up, adds what it covers to `k`, and returns its value.
static inline __attribute__((always_inline)) int huffman_take_run(run next, const huffman_code *code, bits *in,
                                                                  uint32_t *k) {
  uint64_t digits;
  if (__builtin_expect(next != 0, true)) {
    digits = in->word >> (-next & 63);
    bits_drop(in, next & 0xFF);
  } else {
    bits_refill(in);
    next = run_of(huffman_peek(code, in->word));
    digits = bits_take(in, next & 0xFF);
    bits_refill(in);
  }
  *k += next >> 8 & 0xFF;
  return signed_value(digits & next >> 16, next >> 16);
}

// The first two fail the function on a table that is missing, or is no prefix code.
void huffman_code_init(huffman_code *self, j_decompress_ptr jpeg, JHUFF_TBL *const tables[], int number);
void huffman_skips_init(huffman_skips *self, j_decompress_ptr jpeg, int number);
void huffman_runs_init(huffman_runs *self, const huffman_code *code);

// Takes the next skip if it leaves some of the block.
static inline bool skip_within_block(const huffman_skips *self, bits *in, uint32_t *skip) {
  *skip = self->skips[in->word >> (64 - SKIP_BITS)];
  if ((int32_t)(in->count - *skip) < 0) return false;
  bits_drop(in, *skip);
  return true;
}

// Passes over the last `left` coefficients of a block. Returns false at a code that the table lacks.
static inline __attribute__((always_inline)) bool huffman_skip_block(const huffman_skips *self, bits *in,
                                                                     uint32_t left) {
  for (;;) {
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
    symbol next = huffman_peek(&self->code, in->word);
    bits_drop(in, code_bits(next) + value_bits(next));
    if (ends_block(next)) return next != NO_SYMBOL;
    if (coefficients_in(next) >= left) return coefficients_in(next) == left;
    left -= coefficients_in(next);
  }
}
