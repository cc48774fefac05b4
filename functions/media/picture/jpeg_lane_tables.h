// The tables by which a lane of jpeg_lanes.h takes a step without a branch.
#pragma once

#include "picture/jpeg_huffman.h"
#include "picture/vectors.h"

// A load gives 57 bits: those of three groups and a symbol with its value, or of three skips and the long index of a fourth.
enum { SHORT_STEPS = 3, GROUP_INDEX_BITS = 10, MAX_VALUE_STEP_BITS = 57 - SHORT_STEPS * GROUP_INDEX_BITS };
enum { MAX_SHORT_SKIP_BITS = 13, GROUP_VALUES = 8 };
enum { SKIP_INDEX_BITS = 11, VALUE_INDEX_BITS = 11, CHANGE_INDEX_BITS = 9, ENDING_INDEX_BITS = 10 };

// Long codes begin with ones. A table goes on with entries for them, by the bits that follow those ones.
enum { LONG_ONES = 7, LONG_INDEX_BITS = MAX_CODE_BITS + 1, LONG_ENTRIES = 1 << (LONG_INDEX_BITS - LONG_ONES) };

// A lane's state is one word, so that a step is one addition:  COUNT_BIAS + coefficients done (10) | next bit (22).
// The bias makes it negative once a step has gone past the end of the block.
enum { COUNT_SHIFT = 22, BIT_MASK = (1 << COUNT_SHIFT) - 1, COUNT_BIAS = 511 - DCTSIZE2 };

// This step is never taken. It leaves a lane standing at the end of its block, or at a code that the tables lack.
enum { NO_STEP = DCTSIZE2 << COUNT_SHIFT };

// The value is the word, shifted, plus the bias.
typedef struct {
  uint32_t step;
  int16_t bias;
  uint8_t shift;
} value_step;

// How a block ends, in a digit of 4 bits for each number of coefficients that it has left. That is one more than the bits
// up to its end, or 0 if the index does not reach so far. The highest digit is for none, and the lowest for MOST_LEFT or more.
typedef uint32_t ending;
enum { MOST_LEFT = 7, MAX_ENDING_BITS = 14 };

typedef struct {
  value_step changes[1 << CHANGE_INDEX_BITS], runs[(1 << VALUE_INDEX_BITS) + LONG_ENTRIES];
  // A group is the next coefficients, zeros included, whose symbols and values lie within the index. It may be empty.
  int8_t groups[1 << GROUP_INDEX_BITS][GROUP_VALUES];
  uint32_t group_steps[1 << GROUP_INDEX_BITS];
  // A skip passes over every symbol whose code lies within the index. A short one is 0 at a symbol that is too long for it.
  uint32_t skips[(1 << VALUE_INDEX_BITS) + LONG_ENTRIES], short_skips[1 << SKIP_INDEX_BITS];
  ending endings[1 << ENDING_INDEX_BITS];
  const huffman_code *change_code, *run_code;
} lane_tables;

static inline uint32_t step_of(symbol next) {
  return coefficients_in(next) << COUNT_SHIFT | (code_bits(next) + value_bits(next));
}

INLINE uint32_t index_of(uint64_t word, int bits, bool may_be_long) {
  uint32_t index = word >> (64 - bits),
           long_index = (word >> (64 - LONG_INDEX_BITS)) & ((1 << bits) + LONG_ENTRIES - 1);
  return may_be_long && __builtin_unpredictable(word >= ~(UINT64_MAX >> LONG_ONES)) ? long_index : index;
}

// Call it once the two codes are set, on tables that hold zeros.
void lane_tables_fill(lane_tables *self, bool keeps_values);
