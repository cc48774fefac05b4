// The files in this folder replace the hottest loops of FFmpeg and dav1d, where their native builds have assembly, and give the
// same bytes. Most use WebAssembly SIMD (journal 1644). The others are plain loops of the shape that the native engine turns into
// vector instructions: no branches, no calls, no tables indexed by data, and equal steps through memory (journal 90).
#pragma once

#include <stddef.h>

#include "../../media/io/vectors.h"

// A loop that is unrolled in the module can no longer be vectorised.
#define VECTOR_LOOP _Pragma("clang loop unroll(disable)") for

INLINE int distance(int a, int b) { return most(a - b, b - a); }

// Loading both halves first lets the native compiler move them as one.
INLINE void copy16(void *to, const void *from) {
  uint64_t low = load8(from), high = load8((const char *)from + 8);
  store8(to, low);
  store8((char *)to + 8, high);
}

// Of eight pairs of bytes at once, rounded up.
INLINE uint64_t average8(uint64_t a, uint64_t b) { return (a | b) - ((a ^ b) >> 1 & 0x7F7F7F7F7F7F7F7F); }
