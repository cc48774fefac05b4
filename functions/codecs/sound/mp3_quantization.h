// LAME's hottest loop, with the same results. LAME has already made sure that every scaled line is within the table.
#pragma once

#include <wasm_simd128.h>

static inline v128_t quantized(v128_t lines, float scale, const float *roundings) {
  v128_t scaled = wasm_f32x4_mul(lines, wasm_f32x4_splat(scale));
  v128_t whole = wasm_i32x4_relaxed_trunc_f32x4(scaled);
  // The mask changes no index, and spares each load its bounds check.
  v128_t rounding = wasm_f32x4_make(roundings[whole[0] & 0x3FFF], roundings[whole[1] & 0x3FFF],
                                    roundings[whole[2] & 0x3FFF], roundings[whole[3] & 0x3FFF]);
  return wasm_i32x4_relaxed_trunc_f32x4(wasm_f32x4_add(scaled, rounding));
}

// Lines come in pairs.
static inline void quantize_lines(const float *roundings, unsigned count, float scale, const float *lines, int *to) {
  for (unsigned i = 0; i < count / 4; i++, lines += 4, to += 4) {
    wasm_v128_store(to, quantized(wasm_v128_load(lines), scale, roundings));
  }
  if (count & 2) wasm_v128_store64_lane(to, quantized(wasm_v128_load64_zero(lines), scale, roundings), 0);
}
