// Reads the levels of a group of coefficients. Their flags are gathered as masks, and they are put in their places and
// scaled by vector instructions, so only the rare escape codes need a loop.
#pragma once

#include "hevc/contexts.h"
#include "hevc/residual_tables.h"

enum { FLAGGED_LEVELS = 8 };

// In these masks, the levels go from bit 15 down in the order of their decoding.
typedef struct {
  uint32_t above_one, escaped;
  bool is_first_above_two;  // Of those that are above one.
} level_flags;

// Its one refill serves these bins, and mostly the bypassed ones after them too.
INLINE level_flags read_level_flags(cabac *in, int count, unsigned set) {
  uint32_t unflagged = ~(UINT16_MAX >> count) & UINT16_MAX >> FLAGGED_LEVELS;
  int flagged = least(count, FLAGGED_LEVELS), left;
  cabac_context *stored = &cabac_state.contexts[ABOVE_ONE_CONTEXTS + 4 * (set & 7)], context;
  cabac_refill(in);
  UNROLLED (int i = 0; i < FLAGGED_LEVELS; i++) {
    if (i < 3) context = stored[i + 1];
    bool is_above_one = cabac_held_bin(in, &context);
    stored[least(i + 1, 3)] = context, left = flagged - i - 1;
    if (is_above_one) goto found;
    if (left == 0) break;
  }
  return (level_flags){0, unflagged, false};
found:
  context = *stored;
  cabac_run run = cabac_run_of(1);
  ROLLED (int i = left & 7; i > 0; i--) cabac_append(in, &context, &run);
  *stored = context;
  uint32_t is_above_two = cabac_held_bin(in, &cabac_state.contexts[ABOVE_TWO_CONTEXTS + (set & 7)]);
  uint32_t bins = cabac_bins_of(run);
  return (level_flags){bins << (GROUP - flagged), (bins ^ !is_above_two << left) << (GROUP - flagged) | unflagged,
                       is_above_two};
}

// Reads so many signs and then the escape codes, which are all bypassed. Returns the signs from bit 15 down, inverted.
INLINE uint32_t read_signs_and_escapes(cabac *in, uint32_t used, level_flags flags) {
  if (__builtin_expect(in->spare < GROUP, false)) cabac_refill(in);
  uint64_t peeked = cabac_peek_few(in);
  uint32_t signs = peeked >> (64 - GROUP);
  if (flags.escaped != 0) peeked = cabac_peek_held(in);
  uint32_t rice = 0, above_two = flags.is_first_above_two;
  for (uint32_t escaped = flags.escaped << GROUP; escaped != 0; above_two = 0) {
    uint32_t i = __builtin_clz(escaped);
    escaped ^= 0x80000000 >> i;
    uint32_t code = tables->short_escapes[rice & 7][peeked << used >> (64 - SHORT_ESCAPE_BINS)];
    uint32_t added = (code >> 8) + above_two, end = used + (uint8_t)code;
    if (__builtin_expect(end > in->spare, false)) {
      int bins;
      cabac_drop(in, peeked, used), peeked = cabac_peek(in);
      added = escape_in(peeked, rice, &bins) + above_two, end = bins;
      uint32_t level = added + 1 + (i < FLAGGED_LEVELS);
      tables->high_bytes[i] = level >> 8, tables->large_levels |= level;
    }
    tables->low_bytes[i] = added, used = end;
    rice += added + (i < FLAGGED_LEVELS) >= tables->rice_limits[rice & 7];
  }
  cabac_drop(in, peeked, used);
  return signs;
}

INLINE v128_t scale(v128_t sizes, v128_t are_negative, v128_t weights, const scaling *by) {
  v128_t levels = wasm_i16x8_sub(sizes ^ are_negative, are_negative), ones = wasm_i16x8_splat(1);
  v128_t factors = wasm_i16x8_mul(weights, wasm_v128_load16_splat(&by->factor)),
         half = wasm_v128_load16_splat(&by->half);
  v128_t low = wasm_i32x4_dot_i16x8(zip_low16(levels, ones), zip_low16(factors, half));
  v128_t high = wasm_i32x4_dot_i16x8(zip_high16(levels, ones), zip_high16(factors, half));
  return wasm_i16x8_narrow_i32x4(wasm_i32x4_shr(low, by->shift), wasm_i32x4_shr(high, by->shift));
}

// All ones in the byte of each level whose bit is not set.
INLINE v128_t spread_zeros(uint32_t mask) {
  v128_t both = wasm_i16x8_splat(mask), falling = wasm_u64x2_splat(0x0102040810204080);
  both = wasm_i8x16_shuffle(both, both, 1, 1, 1, 1, 1, 1, 1, 1, 0, 0, 0, 0, 0, 0, 0, 0);
  return wasm_i8x16_eq(both & falling, wasm_i8x16_splat(0));
}

// Returns whether any level is flagged as above one.
INLINE bool read_levels(cabac *in, v128_t to[2], hevc_scan scan, uint32_t significant, unsigned set,
                        const uint16_t *weights, const scaling *by) {
  int count = __builtin_popcount(significant);
  level_flags flags = read_level_flags(in, count, set);
  // A sign is hidden if the first and last levels are four or more steps apart.
  bool hides_sign = tables->hides_signs && significant >> __builtin_ctz(significant) >= 1 << 4;
  uint32_t signs = read_signs_and_escapes(in, count - hides_sign, flags);
  v128_t low = wasm_i8x16_add(wasm_v128_load(tables->low_bytes),
                              wasm_i8x16_add(spread_zeros(flags.above_one), wasm_i8x16_splat(2)));
  v128_t high = wasm_v128_load(tables->high_bytes), zeros = wasm_i8x16_splat(0);
  wasm_v128_store(tables->low_bytes, zeros), wasm_v128_store(tables->high_bytes, zeros);
  if (tables->hides_signs) {
    // It is negative if the levels' sum is odd. Each spare lane holds a one.
    uint32_t hidden = hides_sign << (GROUP - count),
             odd_lanes = __builtin_popcount(wasm_i8x16_bitmask(wasm_i16x8_shl(low, 7)));
    signs = (signs | hidden) ^ (hidden & -((odd_lanes + count) & 1));
  }
  v128_t ranks = wasm_i8x16_add(wasm_v128_load64_zero(&tables->early_ranks[(uint8_t)significant]),
                                tables->late_ranks[significant >> 8]);
  v128_t order = wasm_i8x16_relaxed_swizzle(ranks, wasm_v128_load(tables->step_of_lane[scan]));
  low = wasm_i8x16_relaxed_swizzle(low, order), high = wasm_i8x16_relaxed_swizzle(high, order);
  v128_t are_negative = wasm_i8x16_relaxed_swizzle(spread_zeros(signs), order);
  to[0] = scale(zip_low8(low, high), zip_low8(are_negative, are_negative), wasm_v128_load(weights), by);
  to[1] = scale(zip_high8(low, high), zip_high8(are_negative, are_negative), wasm_v128_load(weights + 8), by);
  return flags.above_one != 0;
}
