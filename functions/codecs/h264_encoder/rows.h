// The files in this folder replace the hottest loops of OpenH264's encoder, where its native build has assembly, and give the
// same bytes (journal 1963).
#pragma once

#include "../vector/lanes.h"

// Loads 4, 8 or 16 bytes. The others are zeros.
INLINE v128_t load_first(const uint8_t *from, int count) {
  return count == 16 ? wasm_v128_load(from) : count == 8 ? wasm_v128_load64_zero(from) : wasm_v128_load32_zero(from);
}

// Two signed bytes, over and over.
INLINE v128_t pairs_of(int first, int second) { return wasm_u16x8_splat((uint8_t)first | (uint8_t)second << 8); }
