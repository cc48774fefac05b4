#include "picture/jpeg_lane_tables.h"

// The least word that has this index.
static uint64_t word_of(uint64_t index, int bits) {
  return index < 1u << bits ? index << (64 - bits) : ~(UINT64_MAX >> LONG_ONES) | index << (64 - LONG_INDEX_BITS);
}

static value_step value_step_of(symbol next, uint64_t word, unsigned known_bits) {
  unsigned size = value_bits(next), length = code_bits(next) + size;
  // The index must also hold the value's first bit, which gives its sign.
  bool fits = code_bits(next) + (size > 0) <= known_bits && length <= MAX_VALUE_STEP_BITS;
  if (next == NO_SYMBOL || !fits) return (value_step){.step = NO_STEP};
  uint32_t digits = word >> (64 - length), mask = (1u << size) - 1;
  return (value_step){step_of(next), signed_value(digits & mask, mask) - digits, 64 - length};
}

// It holds only symbols that `runs` has, so a lane that stands at a value that it could not keep stays there.
static uint32_t skip_of(const lane_tables *self, uint64_t word) {
  uint32_t skip = 0;
  for (unsigned used = 0; used < SKIP_INDEX_BITS; used = skip & BIT_MASK) {
    uint32_t step = self->runs[index_of(word << used, VALUE_INDEX_BITS, true)].step;
    if (skip + step >= NO_STEP || ((skip + step) & BIT_MASK) > MAX_SHORT_SKIP_BITS) break;
    if (used + code_bits(huffman_peek(self->run_code, word << used)) > SKIP_INDEX_BITS) break;
    skip += step;
  }
  return skip ?: NO_STEP;
}

void lane_tables_fill(lane_tables *self) {
  for (int index = 0; index < (1 << VALUE_INDEX_BITS) + LONG_ENTRIES; index++) {
    uint64_t word = word_of(index, VALUE_INDEX_BITS);
    bool is_long = index >= 1 << VALUE_INDEX_BITS;
    symbol run = huffman_peek(self->run_code, word);
    self->runs[index] =
        value_step_of(ends_block(run) ? NO_SYMBOL : run, word, is_long ? LONG_INDEX_BITS : VALUE_INDEX_BITS);
    if (is_long) continue;
    symbol change = huffman_peek(self->change_code, word);
    self->changes[index] = value_step_of(coefficients_in(change) == 1 ? change : NO_SYMBOL, word, VALUE_INDEX_BITS);
    self->end_bits[index] = ends_block(run) && code_bits(run) <= VALUE_INDEX_BITS ? code_bits(run) : 0;
  }
  for (int index = 0; index < 1 << SHORT_INDEX_BITS; index++) {
    uint64_t word = word_of(index, SHORT_INDEX_BITS);
    symbol next = huffman_peek(self->run_code, word);
    value_step run = value_step_of(ends_block(next) ? NO_SYMBOL : next, word, SHORT_INDEX_BITS);
    value_step nothing = {.bias = -index, .shift = 64 - SHORT_INDEX_BITS};
    self->short_runs[index] = run.step == NO_STEP || (run.step & BIT_MASK) > MAX_SHORT_RUN_BITS ? nothing : run;
  }
  for (int index = 0; index < 1 << SKIP_INDEX_BITS; index++)
    self->skips[index] = skip_of(self, word_of(index, SKIP_INDEX_BITS));
  for (int i = 0; i < LONG_ENTRIES; i++)
    self->skips[(1 << SKIP_INDEX_BITS) + i] = self->runs[(1 << VALUE_INDEX_BITS) + i].step;
  // At a long code, a lane waits for the step that looks for such codes.
  for (int i = 1; i <= 1 << (SKIP_INDEX_BITS - LONG_ONES); i++) self->skips[(1 << SKIP_INDEX_BITS) - i] = 0;
}
