#include "picture/jpeg_huffman.h"

#include <jerror.h>

void huffman_code_init(huffman_code *self, j_decompress_ptr jpeg, JHUFF_TBL *const tables[], int number) {
  if (number >= NUM_HUFF_TBLS || tables[number] == NULL) ERREXIT1(jpeg, JERR_NO_HUFF_TABLE, number);
  const JHUFF_TBL *table = tables[number];
  *self = (huffman_code){0};
  memcpy(self->values, table->huffval, sizeof self->values);
  uint32_t code = 0, index = 0;
  for (int length = 1; length <= MAX_CODE_BITS; length++, code *= 2) {
    uint32_t count = table->bits[length];
    if (code + count > 1u << length || index + count > sizeof self->values) ERREXIT(jpeg, JERR_BAD_HUFF_TABLE);
    self->first_index[length] = index - code;
    if (length <= SYMBOL_BITS) {
      int spare = SYMBOL_BITS - length;
      for (uint32_t i = 0; i < count << spare; i++) {
        self->short_codes[(code << spare) + i] = self->values[index + (i >> spare)] << 8 | length;
      }
    }
    code += count;
    index += count;
    self->end_of_length[length] = code << (MAX_CODE_BITS - length);
  }
}

symbol huffman_peek_long(const huffman_code *self, uint64_t word) {
  uint32_t code = word >> (64 - MAX_CODE_BITS);
  for (int length = SYMBOL_BITS + 1; length <= MAX_CODE_BITS; length++) {
    if (code < self->end_of_length[length]) {
      return self->values[self->first_index[length] + (code >> (MAX_CODE_BITS - length))] << 8 | length;
    }
  }
  return NO_SYMBOL;
}

void huffman_skips_init(huffman_skips *self, j_decompress_ptr jpeg, int number) {
  huffman_code_init(&self->code, jpeg, jpeg->ac_huff_tbl_ptrs, number);
  for (uint64_t index = 0; index < 1 << SKIP_BITS; index++) {
    unsigned used = 0, covered = 0;
    while (used < SKIP_BITS && covered < DCTSIZE2 - 16) {
      symbol next = huffman_peek(&self->code, index << (64 - SKIP_BITS) << used);
      if (next == NO_SYMBOL || used + code_bits(next) > SKIP_BITS ||
          used + code_bits(next) + value_bits(next) > MAX_SKIP_BITS)
        break;
      used += code_bits(next) + value_bits(next);
      covered += ends_block(next) ? ENDS_BLOCK : coefficients_in(next);
    }
    self->skips[index] = (used == 0 ? DCTSIZE2 : covered) << 8 | used;
  }
}

void huffman_runs_init(huffman_runs *self, const huffman_code *code) {
  for (uint64_t index = 0; index < 1 << RUN_BITS; index++) {
    symbol next = huffman_peek(code, index << (64 - RUN_BITS));
    bool fits = next != NO_SYMBOL && code_bits(next) <= RUN_BITS && code_bits(next) + value_bits(next) <= MAX_RUN_BITS;
    self->short_runs[index] = fits ? run_of(next) : 0;
  }
}
