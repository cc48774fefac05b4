// In a JPEG, a marker begins with an escape. Among the codes, that byte is followed by a zero.
#pragma once

#include "picture/vectors.h"

enum { ESCAPE = 0xFF };

// Copies pairs of vectors until one holds an escape, and returns how many bytes came before it.
static __attribute__((noinline, unused)) size_t copy_until_escape(uint8_t *to, const uint8_t *from, size_t count) {
  size_t done = 0;
  for (; done + 2 * sizeof(v128_t) <= count; done += 2 * sizeof(v128_t)) {
    uint32_t escapes = 0;
#pragma unroll
    for (size_t at = 0; at < 2 * sizeof(v128_t); at += sizeof(v128_t)) {
      v128_t bytes = wasm_v128_load(from + done + at);
      wasm_v128_store(to + done + at, bytes);
      escapes |= wasm_i8x16_bitmask(wasm_i8x16_eq(bytes, wasm_u8x16_splat(ESCAPE))) << at;
    }
    if (escapes != 0) return done + __builtin_ctz(escapes);
  }
  return done;
}
