// Lets a codec's own kernels for SSE2 compile to WebAssembly SIMD.
#pragma once

#define SIMDE_ENABLE_NATIVE_ALIASES
#include "/usr/include/simde/x86/sse2.h"

// SIMDe 0.7 has only portable forms of these, which are slow, and on the first of which clang 19 crashes.
#undef _mm_madd_epi16
#undef _mm_mulhi_epi16
#undef _mm_mulhi_epu16
#undef _mm_movemask_epi8
#undef _mm_sad_epu8

static inline __m128i _mm_madd_epi16(__m128i a, __m128i b) { return wasm_i32x4_dot_i16x8(a, b); }

static inline __m128i _mm_mulhi_epi16(__m128i a, __m128i b) {
  return wasm_i16x8_shuffle(wasm_i32x4_extmul_low_i16x8(a, b), wasm_i32x4_extmul_high_i16x8(a, b), 1, 3, 5, 7, 9, 11,
                            13, 15);
}

static inline __m128i _mm_mulhi_epu16(__m128i a, __m128i b) {
  return wasm_i16x8_shuffle(wasm_u32x4_extmul_low_u16x8(a, b), wasm_u32x4_extmul_high_u16x8(a, b), 1, 3, 5, 7, 9, 11,
                            13, 15);
}

static inline int _mm_movemask_epi8(__m128i a) { return wasm_i8x16_bitmask(a); }

static inline __m128i _mm_sad_epu8(__m128i a, __m128i b) {
  v128_t distances = wasm_v128_or(wasm_u8x16_sub_sat(a, b), wasm_u8x16_sub_sat(b, a));
  v128_t sums = wasm_u32x4_extadd_pairwise_u16x8(wasm_u16x8_extadd_pairwise_u8x16(distances));
  return wasm_u64x2_shr(wasm_i32x4_add(sums, wasm_i64x2_shl(sums, 32)), 32);
}
