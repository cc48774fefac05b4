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

// Skips and endings hold only symbols that `runs` has, so a lane that stands at a value that it could not keep stays there.
static uint32_t step_within(const lane_tables *self, uint64_t word, int known_bits) {
  bool is_known = (int)code_bits(huffman_peek(self->run_code, word)) <= known_bits;
  return is_known ? self->runs[index_of(word, VALUE_INDEX_BITS, true)].step : NO_STEP;
}

static ending ending_of(const lane_tables *self, uint64_t word) {
  ending digits = 0;
  for (uint32_t done = 0, used; done >> COUNT_SHIFT < MOST_LEFT && (used = done & BIT_MASK) <= MAX_ENDING_BITS;) {
    ending digit = 1u << 4 * (MOST_LEFT - (done >> COUNT_SHIFT));
    digits |= (used + 1) * digit;  // A full block has no end mark.
    symbol next = huffman_peek(self->run_code, word << used);
    if (next != NO_SYMBOL && ends_block(next) && used + code_bits(next) <= ENDING_INDEX_BITS) {
      digits |= (used + code_bits(next) + 1) * 0x11111111 & (digit - 1);
    }
    done += step_within(self, word << used, ENDING_INDEX_BITS - used);
  }
  return digits;
}

static uint32_t skip_of(const lane_tables *self, uint64_t word, int known_bits, unsigned most_bits, uint32_t otherwise) {
  if (self->endings[word >> (64 - ENDING_INDEX_BITS)] & 15) return NO_STEP;
  for (uint32_t skip = 0;;) {
    int used = skip & BIT_MASK;
    uint32_t longer = skip + step_within(self, word << used, known_bits - used);
    if (longer >= NO_STEP || (longer & BIT_MASK) > most_bits) return skip ?: otherwise;
    skip = longer;
  }
}

// Returns its step.
static uint32_t fill_group(const lane_tables *self, uint64_t word, int8_t values[GROUP_VALUES]) {
  for (uint32_t done = 0;;) {
    uint64_t rest = word << (done & BIT_MASK);
    const value_step *run = &self->runs[index_of(rest, VALUE_INDEX_BITS, true)];
    uint32_t longer = done + run->step;
    int16_t value = (rest >> run->shift) + run->bias;
    if (longer >> COUNT_SHIFT > GROUP_VALUES || (longer & BIT_MASK) > GROUP_INDEX_BITS || value != (int8_t)value) return done;
    values[(longer >> COUNT_SHIFT) - 1] = value;
    done = longer;
  }
}

static int bits_of(int index) { return index < 1 << VALUE_INDEX_BITS ? VALUE_INDEX_BITS : LONG_INDEX_BITS; }

void lane_tables_fill(lane_tables *self, bool keeps_values) {
  for (int index = 0; index < (1 << VALUE_INDEX_BITS) + LONG_ENTRIES; index++) {
    uint64_t word = word_of(index, VALUE_INDEX_BITS);
    symbol run = huffman_peek(self->run_code, word);
    self->runs[index] = value_step_of(ends_block(run) ? NO_SYMBOL : run, word, bits_of(index));
  }
  for (int index = 0; index < 1 << CHANGE_INDEX_BITS; index++) {
    uint64_t word = word_of(index, CHANGE_INDEX_BITS);
    symbol change = huffman_peek(self->change_code, word);
    self->changes[index] = value_step_of(coefficients_in(change) == 1 ? change : NO_SYMBOL, word, CHANGE_INDEX_BITS);
  }
  for (int index = 0; keeps_values && index < 1 << GROUP_INDEX_BITS; index++)
    self->group_steps[index] = fill_group(self, word_of(index, GROUP_INDEX_BITS), self->groups[index]);
  for (int index = 0; index < 1 << ENDING_INDEX_BITS; index++)
    self->endings[index] = ending_of(self, word_of(index, ENDING_INDEX_BITS));
  for (int index = 0; index < 1 << SKIP_INDEX_BITS; index++)
    self->short_skips[index] = skip_of(self, word_of(index, SKIP_INDEX_BITS), SKIP_INDEX_BITS, MAX_SHORT_SKIP_BITS, 0);
  for (int index = 0; index < (1 << VALUE_INDEX_BITS) + LONG_ENTRIES; index++)
    self->skips[index] = skip_of(self, word_of(index, VALUE_INDEX_BITS), bits_of(index), BIT_MASK, NO_STEP);
}
