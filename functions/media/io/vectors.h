// What the kernels for WebAssembly SIMD share.
#pragma once

#include <stdbool.h>
#include <stdint.h>
#include <string.h>
#include <wasm_simd128.h>

#define INLINE static inline __attribute__((always_inline))
#define UNROLLED _Pragma("clang loop unroll(full)") for
#define ROLLED _Pragma("clang loop unroll(disable)") for

INLINE int least(int a, int b) { return a < b ? a : b; }
INLINE int most(int a, int b) { return a > b ? a : b; }
INLINE int clamp(int value, int low, int high) { return most(low, least(value, high)); }

INLINE uint64_t load8(const void *from) {
  uint64_t word;
  memcpy(&word, from, sizeof word);
  return word;
}

INLINE void store8(void *to, uint64_t word) { memcpy(to, &word, sizeof word); }
INLINE uint64_t load8_big_endian(const void *from) { return __builtin_bswap64(load8(from)); }

// These interleave the lanes of the lower or upper halves of two vectors.
INLINE v128_t zip_low8(v128_t a, v128_t b) {
  return wasm_i8x16_shuffle(a, b, 0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
}
INLINE v128_t zip_high8(v128_t a, v128_t b) {
  return wasm_i8x16_shuffle(a, b, 8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31);
}
INLINE v128_t zip_low16(v128_t a, v128_t b) { return wasm_i16x8_shuffle(a, b, 0, 8, 1, 9, 2, 10, 3, 11); }
INLINE v128_t zip_high16(v128_t a, v128_t b) { return wasm_i16x8_shuffle(a, b, 4, 12, 5, 13, 6, 14, 7, 15); }
INLINE v128_t zip_low32(v128_t a, v128_t b) { return wasm_i32x4_shuffle(a, b, 0, 4, 1, 5); }
INLINE v128_t zip_high32(v128_t a, v128_t b) { return wasm_i32x4_shuffle(a, b, 2, 6, 3, 7); }
INLINE v128_t zip_low64(v128_t a, v128_t b) { return wasm_i64x2_shuffle(a, b, 0, 2); }
INLINE v128_t zip_high64(v128_t a, v128_t b) { return wasm_i64x2_shuffle(a, b, 1, 3); }

// Stores the first 4, 8 or 16 bytes.
INLINE void store_first(uint8_t *to, v128_t bytes, int count) {
  if (count == 4) wasm_v128_store32_lane(to, bytes, 0);
  if (count == 8) wasm_v128_store64_lane(to, bytes, 0);
  if (count == 16) wasm_v128_store(to, bytes);
}

// Clamps eight numbers of 16 bits to bytes, and stores the first 4 or 8.
INLINE void store_as_pixels(uint8_t *to, v128_t words, int count) {
  store_first(to, wasm_u8x16_narrow_i16x8(words, words), count);
}

// Divides by a power of two, and rounds.
INLINE v128_t rounded_shift(v128_t words, int bits) {
  return wasm_i16x8_relaxed_q15mulr(words, wasm_i16x8_splat(1 << (15 - bits)));
}

// Multiplies pixels by signed bytes, and adds each two neighbouring products.
INLINE v128_t weigh_pairs(v128_t pixels, v128_t weights) { return wasm_i16x8_relaxed_dot_i8x16_i7x16(weights, pixels); }
