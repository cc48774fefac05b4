#include "picture/jpeg_write_block.h"

#include <stdlib.h>
#include <string.h>

#include "picture/jpeg_blocks.h"
#include "picture/jpeg_escapes.h"
#include "picture/jpeg_quantise.h"

enum { KINDS = 2, RUNS = 16, BYTE_VALUES = 256, QUARTERS = DCTSIZE2 / VECTOR_BYTES, MAX_CODED_BLOCK_BYTES = 256 };

// Bits to write, above the 6 that give their number. In a table of symbols they leave room for the value.
typedef uint32_t code;
enum { LENGTH_BITS = 6, NO_CODE = 0 };

// Writes without escapes, and stores up to 8 bytes beyond `length`.
typedef struct {
  uint64_t word;
  uint32_t length, count;  // The count is of the word's low bits, which do not fill a byte yet.
} bit_writer;

// All is at fixed addresses, where a masked index needs no bounds check.
static struct {
  quantiser quantisers[KINDS];
  code changes[KINDS][BYTE_VALUES], runs[KINDS][BYTE_VALUES];
  code whole_runs[KINDS][BYTE_VALUES][RUNS];  // With the value, by its byte. Those that may be clamped have NO_CODE.
  uint8_t places[DCTSIZE2];                   // By the order of the file.
  uint8_t swizzles[QUARTERS][DCTSIZE2];       // The same within each quarter of a block. One elsewhere selects nothing.

  int16_t levels[MAX_ADDED_BLOCKS][DCTSIZE2];
  uint8_t clamped[MAX_ADDED_BLOCKS][DCTSIZE2];  // The same as signed bytes, in the order of the file.
  struct {
    uint64_t nonzeros;  // A bit for each level but the average, in that order.
    int change, kind;
  } blocks[MAX_ADDED_BLOCKS];
  uint32_t added;
  int averages[MAX_COMPS_IN_SCAN];

  bit_writer bits;
  uint8_t unescaped[MAX_ADDED_BLOCKS * MAX_CODED_BLOCK_BYTES + sizeof(uint64_t)];
} coder;

static void take_codes(code codes[BYTE_VALUES], const JHUFF_TBL *table) {
  const uint8_t *symbol = table->huffval;
  for (uint32_t length = 1, next = 0; length < sizeof table->bits; length++, next *= 2) {
    for (int i = 0; i < table->bits[length]; i++, symbol++)
      codes[*symbol] = next++ << *symbol % 16 << LENGTH_BITS | (length + *symbol % 16);
  }
}

INLINE code code_of(const code codes[BYTE_VALUES], unsigned zeros, int value) {
  unsigned size = 31 - __builtin_clz(2 * abs(value) + 1);
  return codes[(uint8_t)(16 * zeros + size)] | ((value - (value < 0)) & ((1u << size) - 1)) << LENGTH_BITS;
}

void jpeg_blocks_start(j_compress_ptr jpeg) {
  memset(coder.swizzles, 0x80, sizeof coder.swizzles);
  for (int k = 0; k < DCTSIZE2; k++) {
    int place = coder.places[k] = ZIGZAG[k] % DCTSIZE * DCTSIZE + ZIGZAG[k] / DCTSIZE;
    coder.swizzles[place / VECTOR_BYTES][k] = place % VECTOR_BYTES;
  }
  for (int kind = 0; kind < KINDS; kind++) {
    quantiser_init(&coder.quantisers[kind], jpeg->quant_tbl_ptrs[kind]->quantval);
    take_codes(coder.changes[kind], jpeg->dc_huff_tbl_ptrs[kind]);
    take_codes(coder.runs[kind], jpeg->ac_huff_tbl_ptrs[kind]);
    for (int value = INT8_MIN + 1; value < INT8_MAX; value++) {
      for (int zeros = 0; zeros < RUNS; zeros++)
        coder.whole_runs[kind][(uint8_t)value][zeros] = code_of(coder.runs[kind], zeros, value);
    }
  }
}

// Returns a bit for each level that is not zero.
INLINE uint64_t store_block(uint32_t block, const v128_t rows[DCTSIZE]) {
  uint64_t zeros = 0;
  UNROLLED (int u = 0; u < DCTSIZE; u++) wasm_v128_store(coder.levels[block] + u * DCTSIZE, rows[u]);
  UNROLLED (int k = 0; k < DCTSIZE2; k += VECTOR_BYTES) {
    v128_t ordered = wasm_i8x16_splat(0);
    UNROLLED (int i = 0; i < QUARTERS; i++) {
      v128_t quarter = wasm_i8x16_narrow_i16x8(rows[2 * i], rows[2 * i + 1]);
      ordered = wasm_v128_or(ordered, wasm_i8x16_relaxed_swizzle(quarter, wasm_v128_load(coder.swizzles[i] + k)));
    }
    wasm_v128_store(coder.clamped[block] + k, ordered);
    zeros |= (uint64_t)wasm_i8x16_bitmask(wasm_i8x16_eq(ordered, wasm_i8x16_splat(0))) << k;
  }
  return ~zeros;
}

void jpeg_blocks_add(const uint8_t *samples, size_t stride, int plane) {
  uint32_t block = coder.added++ % MAX_ADDED_BLOCKS;
  int kind = plane > 0, *last_average = &coder.averages[(unsigned)plane % MAX_COMPS_IN_SCAN], average = *last_average;
  uint64_t nonzeros = 0;
  if (samples != NULL) {
    v128_t rows[DCTSIZE];
    quantise_block(&coder.quantisers[kind], samples, stride, rows);
    nonzeros = store_block(block, rows) & ~1ull;
    average = wasm_i16x8_extract_lane(rows[0], 0);
  }
  coder.blocks[block] = (typeof(*coder.blocks)){nonzeros, average - *last_average, kind};
  *last_average = average;
}

INLINE void put(bit_writer *self, code next) {
  uint32_t length = next % (1 << LENGTH_BITS);
  self->word = self->word << length | next >> LENGTH_BITS;
  self->count += length;
  store8(coder.unescaped + self->length % (MAX_ADDED_BLOCKS * MAX_CODED_BLOCK_BYTES),
         __builtin_bswap64(self->word << -self->count % 64));
  self->length += self->count / 8;
  self->count %= 8;
}

INLINE void code_block(bit_writer *out, uint32_t block) {
  uint32_t kind = (uint32_t)coder.blocks[block].kind % KINDS, done = 1;
  const code *runs = coder.runs[kind], *whole_runs = *coder.whole_runs[kind];
  put(out, code_of(coder.changes[kind], 0, coder.blocks[block].change));
  for (uint64_t left = coder.blocks[block].nonzeros; left != 0; left &= left - 1) {
    uint32_t k = __builtin_ctzll(left), zeros = k - done;
    code next = whole_runs[coder.clamped[block][k] * RUNS + zeros % RUNS];
    if (__builtin_expect(zeros >= RUNS || next == NO_CODE, false)) {
      for (; zeros >= RUNS; zeros -= RUNS) put(out, code_of(runs, RUNS - 1, 0));
      next = code_of(runs, zeros, coder.levels[block][coder.places[k]]);
    }
    put(out, next);
    done = k + 1;
  }
  if (done < DCTSIZE2) put(out, code_of(runs, 0, 0));
}

static __attribute__((noinline)) void code_blocks(void) {
  bit_writer out = coder.bits;
  for (uint32_t block = 0; block < coder.added; block++) code_block(&out, block % MAX_ADDED_BLOCKS);
  coder.bits = out;
  coder.added = 0;
}

void jpeg_blocks_write(buffer *encoded) {
  code_blocks();
  const uint8_t *from = coder.unescaped, *end = from + coder.bits.length;
  uint8_t *to = buffer_reserve(encoded, 2 * (end - from));
  while (from < end) {
    size_t copied = copy_until_escape(to, from, end - from - 1);
    to += copied;
    from += copied;
    if ((*to++ = *from++) == ESCAPE) *to++ = 0;
  }
  encoded->length = to - encoded->bytes;
  coder.bits.length = 0;
}

void jpeg_blocks_finish(buffer *to) {
  put(&coder.bits, 0x7F << LENGTH_BITS | 7);
  jpeg_blocks_write(to);
  // Zeros do not travel.
  memset(&coder, 0, sizeof coder);
}
