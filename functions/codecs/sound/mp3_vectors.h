// What the kernels for LAME share.
#pragma once

#include <wasm_simd128.h>

#include "inner_product.h"

#define FOUR(address) (*(four_floats *)(address))

static inline four_floats all_four(float value) { return (four_floats)wasm_f32x4_splat(value); }
static inline four_floats two_at(const float *address) { return (four_floats)wasm_v128_load64_zero(address); }
static inline four_floats magnitudes(four_floats a) { return (four_floats)wasm_f32x4_abs((v128_t)a); }
static inline four_floats square_roots(four_floats a) { return (four_floats)wasm_f32x4_sqrt((v128_t)a); }
static inline four_floats reversed(four_floats a) { return __builtin_shufflevector(a, a, 3, 2, 1, 0); }
static inline four_floats larger(four_floats a, four_floats b) { return (four_floats)wasm_f32x4_pmax((v128_t)a, (v128_t)b); }
static inline four_floats smaller(four_floats a, four_floats b) { return (four_floats)wasm_f32x4_pmin((v128_t)a, (v128_t)b); }

static inline four_floats where(v128_t mask, four_floats a, four_floats otherwise) {
  return (four_floats)wasm_v128_bitselect((v128_t)a, (v128_t)otherwise, mask);
}

static inline float sum_of(four_floats a) {
  a += __builtin_shufflevector(a, a, 2, 3, 2, 3);
  return a[0] + a[1];
}

static inline int sum_of_integers(v128_t a) {
  a += __builtin_shufflevector(a, a, 2, 3, 2, 3);
  return a[0] + a[1];
}

static inline float largest_of(four_floats a) {
  a = larger(a, reversed(a));
  return larger(a, __builtin_shufflevector(a, a, 1, 0, 3, 2))[0];
}
