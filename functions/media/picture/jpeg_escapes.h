// In a JPEG, a marker begins with an escape. Among the codes, that byte is followed by a zero.
#pragma once

#include "picture/vectors.h"

enum { ESCAPE = 0xFF };

// Copies bytes up to the first escape, and returns how many. It may overwrite all of `count`.
INLINE size_t copy_until_escape(uint8_t *to, const uint8_t *from, size_t count) {
  enum { VECTORS = 4, PIECE_BYTES = VECTORS * VECTOR_BYTES };
  size_t done = 0;
  for (; done + PIECE_BYTES <= count; done += PIECE_BYTES) {
    v128_t pieces[VECTORS], any = wasm_i8x16_splat(0);
    UNROLLED (int i = 0; i < VECTORS; i++) pieces[i] = wasm_v128_load(from + done + i * VECTOR_BYTES);
    UNROLLED (int i = 0; i < VECTORS; i++) wasm_v128_store(to + done + i * VECTOR_BYTES, pieces[i]);
    UNROLLED (int i = 0; i < VECTORS; i++) any |= pieces[i] = wasm_i8x16_eq(pieces[i], wasm_u8x16_splat(ESCAPE));
    if (wasm_i8x16_bitmask(any) == 0) continue;
    uint64_t escapes = 0;
    UNROLLED (int i = 0; i < VECTORS; i++) escapes |= (uint64_t)wasm_i8x16_bitmask(pieces[i]) << i * VECTOR_BYTES;
    return done + __builtin_ctzll(escapes);
  }
  for (; done < count && from[done] != ESCAPE; done++) to[done] = from[done];
  return done;
}
