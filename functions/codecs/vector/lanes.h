// Eight pixels as numbers of 16 bits, on which C's operators work. A comparison gives all ones or all zeros.
#pragma once

#include "loops.h"

typedef int16_t lanes __attribute__((vector_size(16)));

INLINE lanes all(int value) { return (lanes)wasm_i16x8_splat(value); }
INLINE lanes halves(int first, int second) { return (lanes)zip_low64((v128_t)all(first), (v128_t)all(second)); }
INLINE lanes magnitude(lanes values) { return __builtin_elementwise_abs(values); }
INLINE lanes between(lanes values, lanes low, lanes high) {
  return __builtin_elementwise_min(__builtin_elementwise_max(values, low), high);
}
INLINE lanes within(lanes values, lanes limit) { return between(values, -limit, limit); }
INLINE lanes choose(lanes mask, lanes if_set, lanes otherwise) { return (if_set & mask) | (otherwise & ~mask); }
INLINE bool any(lanes mask) { return wasm_v128_any_true((v128_t)mask); }

INLINE int pixel_bytes(int depth) { return depth > 8 ? 2 : 1; }
INLINE lanes load_lanes(const void *from) { return (lanes)wasm_v128_load(from); }
INLINE lanes load_pixels(const uint8_t *from, int depth) {
  return depth > 8 ? load_lanes(from) : (lanes)wasm_u16x8_load8x8(from);
}

// It clamps them to the depth.
INLINE void store_pixels(uint8_t *to, lanes values, int depth) {
  if (depth == 8) store_as_pixels(to, (v128_t)values, 8);
  if (depth > 8) wasm_v128_store(to, (v128_t)between(values, all(0), all((1 << depth) - 1)));
}

INLINE void transpose(lanes rows[8]) {
  v128_t twos[8], fours[8];
  UNROLLED (int i = 0; i < 8; i++) twos[i] = (i % 2 ? zip_high16 : zip_low16)((v128_t)rows[i & 6], (v128_t)rows[i | 1]);
  UNROLLED (int i = 0; i < 8; i++)
    fours[i] = (i % 2 ? zip_high32 : zip_low32)(twos[(i & 4) + i / 2 % 2], twos[(i & 4) + i / 2 % 2 + 2]);
  UNROLLED (int i = 0; i < 8; i++) rows[i] = (lanes)(i % 2 ? zip_high64 : zip_low64)(fours[i / 2], fours[i / 2 + 4]);
}

INLINE void add_transform_8x8(uint8_t *to, ptrdiff_t stride, int16_t *block, void pass(lanes[8]), int shift) {
  lanes v[8];
  UNROLLED (int i = 0; i < 8; i++) v[i] = load_lanes(block + 8 * i);
  memset(block, 0, sizeof v);
  pass(v);
  transpose(v);
  pass(v);
  UNROLLED (int i = 0; i < 8; i++, to += stride)
    store_pixels(to, load_pixels(to, 8) + (lanes)rounded_shift((v128_t)v[i], shift), 8);
}

// Eight pixels of an edge between two blocks, with four lines on each side. The standards call the sides p and q.
enum { P3, P2, P1, P0, Q0, Q1, Q2, Q3, EDGE_LINES };

// Only `reach` lines of each side need be loaded or stored.
INLINE void load_edge(lanes lines[EDGE_LINES], const uint8_t *at, ptrdiff_t stride, bool is_vertical, int reach,
                      int depth) {
  if (is_vertical) {
    UNROLLED (int i = 0; i < 8; i++) lines[i] = load_pixels(at + i * stride - Q0 * pixel_bytes(depth), depth);
    transpose(lines);
  } else {
    UNROLLED (int i = -reach; i < reach; i++) lines[Q0 + i] = load_pixels(at + i * stride, depth);
  }
}

INLINE void store_edge(lanes lines[EDGE_LINES], uint8_t *at, ptrdiff_t stride, bool is_vertical, int reach, int depth) {
  if (is_vertical) {
    transpose(lines);
    UNROLLED (int i = 0; i < 8; i++) store_pixels(at + i * stride - Q0 * pixel_bytes(depth), lines[i], depth);
  } else {
    UNROLLED (int i = -reach; i < reach; i++) store_pixels(at + i * stride, lines[Q0 + i], depth);
  }
}

// H.264's usual filter, which is also HEVC's for chroma.
INLINE void soften_step(lanes lines[EDGE_LINES], lanes limit, lanes changes_p, lanes changes_q) {
  lanes step = within(((lines[Q0] - lines[P0]) * 4 + lines[P1] - lines[Q1] + 4) >> 3, limit);
  lines[P0] += step & changes_p, lines[Q0] -= step & changes_q;
}
