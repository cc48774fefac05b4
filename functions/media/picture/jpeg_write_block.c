#include "picture/jpeg_write_block.h"

#include <stdlib.h>
#include <string.h>

#include "picture/jpeg_blocks.h"
#include "picture/vectors.h"

// The values between the transform's two passes have 3 bits of fraction.
enum { KEPT_BITS = 3, END_OF_BLOCK = 0x00, SIXTEEN_ZEROS = 0xF0, QUARTERS = DCTSIZE2 / VECTOR_BYTES };

// At a fixed address, where look-ups need no bounds checks. Frequency (u, v) is at 8 * u + v.
static struct {
  struct {
    float inverse_steps[DCTSIZE2];
    uint32_t changes[256], runs[256];  // A code with room for its value, above 5 bits that give the length of both.
  } kinds[2];
  uint8_t places[DCTSIZE2];              // By the order of the file.
  uint8_t swizzles[QUARTERS][DCTSIZE2];  // The same within each quarter of a block. One elsewhere selects nothing.
  int16_t levels[256];
} tables;

static void take_codes(uint32_t codes[256], const JHUFF_TBL *table) {
  const uint8_t *symbol = table->huffval;
  for (uint32_t length = 1, code = 0; length < sizeof table->bits; length++, code *= 2) {
    for (int i = 0; i < table->bits[length]; i++, symbol++)
      codes[*symbol] = code++ << *symbol % 16 << 5 | (length + *symbol % 16);
  }
}

void jpeg_block_tables_take(j_compress_ptr jpeg) {
  memset(tables.swizzles, 0x80, sizeof tables.swizzles);
  for (int k = 0; k < DCTSIZE2; k++) {
    int place = tables.places[k] = ZIGZAG[k] % DCTSIZE * DCTSIZE + ZIGZAG[k] / DCTSIZE;
    tables.swizzles[place / VECTOR_BYTES][k] = place % VECTOR_BYTES;
    for (int kind = 0; kind < 2; kind++) {
      int step = jpeg->quant_tbl_ptrs[kind]->quantval[ZIGZAG[k]];
      tables.kinds[kind].inverse_steps[place] = 1.0f / (step << (COSINE_BITS + KEPT_BITS));
    }
  }
  for (int kind = 0; kind < 2; kind++) {
    take_codes(tables.kinds[kind].changes, jpeg->dc_huff_tbl_ptrs[kind]);
    take_codes(tables.kinds[kind].runs, jpeg->ac_huff_tbl_ptrs[kind]);
  }
}

// Zeros do not travel.
void jpeg_block_tables_drop(void) { memset(&tables, 0, sizeof tables); }

// Transforms each column, into the left and right halves of rows of 32 bits. Samples that mirror each other share their
// products.
INLINE void transform_columns(const v128_t rows[DCTSIZE], v128_t sums[DCTSIZE][2]) {
  UNROLLED (int u = 0; u < DCTSIZE; u++) {
    v128_t folded[DCTSIZE / 2];
    UNROLLED (int x = 0; x < DCTSIZE / 2; x++) {
      folded[x] =
          u % 2 ? wasm_i16x8_sub(rows[x], rows[DCTSIZE - 1 - x]) : wasm_i16x8_add(rows[x], rows[DCTSIZE - 1 - x]);
    }
    UNROLLED (int half = 0; half < 2; half++) {
      sums[u][half] = wasm_i32x4_add(weigh(half, folded[0], cosine(DCTSIZE, 0, u), folded[1], cosine(DCTSIZE, 1, u)),
                                     weigh(half, folded[2], cosine(DCTSIZE, 2, u), folded[3], cosine(DCTSIZE, 3, u)));
    }
  }
}

INLINE v128_t quantise(v128_t sums, const float *inverse_steps) {
  v128_t levels = wasm_f32x4_mul(wasm_f32x4_convert_i32x4(sums), wasm_v128_load(inverse_steps));
  return wasm_i32x4_relaxed_trunc_f32x4(wasm_f32x4_nearest(levels));
}

// Sets the levels, and returns a bit for each that is not zero, in the order of the file.
INLINE uint64_t transform(const uint8_t *samples, size_t stride, const float *inverse_steps) {
  enum { SHIFT = COSINE_BITS - KEPT_BITS, MID_GREY = 128 };
  v128_t rows[DCTSIZE], sums[DCTSIZE][2], half = wasm_i32x4_splat(1 << (SHIFT - 1));
  UNROLLED (int y = 0; y < DCTSIZE; y++) {
    rows[y] = wasm_i16x8_sub(wasm_u16x8_load8x8(samples + y * stride), wasm_i16x8_splat(MID_GREY));
  }
  transform_columns(rows, sums);
  UNROLLED (int v = 0; v < DCTSIZE; v++) {
    rows[v] = shift_and_narrow(wasm_i32x4_add(sums[v][0], half), wasm_i32x4_add(sums[v][1], half), SHIFT);
  }
  transpose(rows, DCTSIZE);
  transform_columns(rows, sums);
  UNROLLED (int u = 0; u < DCTSIZE; u++, inverse_steps += DCTSIZE) {
    rows[u] =
        wasm_i16x8_narrow_i32x4(quantise(sums[u][0], inverse_steps), quantise(sums[u][1], inverse_steps + DCTSIZE / 2));
    wasm_v128_store(tables.levels + u * DCTSIZE, rows[u]);
  }
  uint64_t zeros = 0;
  UNROLLED (int k = 0; k < DCTSIZE2; k += VECTOR_BYTES) {
    v128_t ordered = wasm_i8x16_splat(0);
    UNROLLED (int i = 0; i < QUARTERS; i++) {
      v128_t quarter = wasm_i8x16_narrow_i16x8(rows[2 * i], rows[2 * i + 1]);
      ordered = wasm_v128_or(ordered, wasm_i8x16_relaxed_swizzle(quarter, wasm_v128_load(tables.swizzles[i] + k)));
    }
    zeros |= (uint64_t)wasm_i8x16_bitmask(wasm_i8x16_eq(ordered, wasm_i8x16_splat(0))) << k;
  }
  return ~zeros;
}

INLINE void put_symbol(bit_writer *out, const uint32_t codes[256], unsigned zeros, int value) {
  unsigned size = 31 - __builtin_clz(2 * abs(value) + 1), code = codes[(uint8_t)(16 * zeros + size)];
  bits_put(out, code >> 5 | ((value - (value < 0)) & ((1u << size) - 1)), code % 32);
}

void jpeg_write_block(bit_writer *writer, const uint8_t *samples, size_t stride, bool is_colour, int *last_average) {
  const uint32_t *runs = tables.kinds[is_colour].runs;
  uint64_t left = samples == NULL ? 0 : transform(samples, stride, tables.kinds[is_colour].inverse_steps) & ~1ull;
  int average = samples == NULL ? *last_average : tables.levels[0];
  bit_writer out = *writer;
  put_symbol(&out, tables.kinds[is_colour].changes, 0, average - *last_average);
  unsigned done = 1;
  for (; left != 0; left &= left - 1) {
    unsigned k = __builtin_ctzll(left);
    for (; __builtin_expect(k - done >= 16, false); done += 16) put_symbol(&out, runs, SIXTEEN_ZEROS / 16, 0);
    put_symbol(&out, runs, k - done, tables.levels[tables.places[k]]);
    done = k + 1;
  }
  if (done < DCTSIZE2) put_symbol(&out, runs, END_OF_BLOCK, 0);
  *writer = out;
  *last_average = average;
}
