// The recipe makes a copy of dav1d's transforms of one row, in which each number is four: one for each of four rows.
#pragma once

#include "loops.h"

typedef int32_t quad __attribute__((vector_size(16)));
typedef void quad_transform(quad *values, ptrdiff_t step, int low, int high);

INLINE quad clamp_quad(quad values, int low, int high) {
  return wasm_i32x4_min(wasm_i32x4_max(values, wasm_i32x4_splat(low)), wasm_i32x4_splat(high));
}
