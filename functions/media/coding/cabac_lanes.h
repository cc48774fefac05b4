// The arithmetic decoder of cabac.h for 16 codes at once, with one in each lane of a vector. A bin of one code waits a
// dozen cycles for the bin before it, and here 16 bins take about four times that (journal 3992).
#pragma once

#include "coding/cabac.h"

enum { LANES = 16, HALVES = 2 };

// A lane has the top of its decoder's gap as three limbs, which end in a set bit. That bit rises with each bit that is
// used, and the lane has run dry once it is among the top nine. Those are bits 6 to 14 of a limb, as the range's are.
enum { LIMBS = 3, LIMB_BITS = 16, LANE_RANGE_SHIFT = 6, LANE_SPARE_BITS = LANE_RANGE_SHIFT + 2 * LIMB_BITS };

typedef struct {
  v128_t range[HALVES], limbs[LIMBS][HALVES];
} cabac_lanes;

// The decoder must have been refilled.
INLINE void cabac_lend(cabac_lanes *to, unsigned lane, const cabac *from) {
  uint64_t limbs = from->gap >> (RANGE_SHIFT - LANE_SPARE_BITS) | 1;
  ((uint16_t *)to->range)[lane] = from->range >> (RANGE_SHIFT - LANE_RANGE_SHIFT);
  UNROLLED (int i = 0; i < LIMBS; i++) ((uint16_t *)to->limbs[i])[lane] = limbs >> (LIMBS - 1 - i) * LIMB_BITS;
}

// Moves the decoder past the bins that its lane has read. If that ran dry they are wrong, and it returns false instead.
INLINE bool cabac_take_back(cabac *to, const cabac_lanes *from, unsigned lane) {
  uint64_t limbs = 0;
  UNROLLED (int i = 0; i < LIMBS; i++) limbs = limbs << LIMB_BITS | ((const uint16_t *)from->limbs[i])[lane];
  int64_t used = __builtin_ctzll(limbs | UINT64_C(1) << LANE_SPARE_BITS);
  if (__builtin_expect(used == LANE_SPARE_BITS, false)) return false;
  to->range = (uint64_t)((const uint16_t *)from->range)[lane] << (RANGE_SHIFT - LANE_RANGE_SHIFT);
  to->gap = limbs >> LANE_SPARE_BITS << RANGE_SHIFT | to->gap << used << (64 - RANGE_SHIFT) >> (64 - RANGE_SHIFT);
  to->spare -= used;
  return true;
}

INLINE v128_t look_up(v128_t table, v128_t indexes) { return wasm_i8x16_relaxed_swizzle(table, indexes); }
INLINE v128_t half_of(int half, v128_t low, v128_t high) { return (half ? zip_high8 : zip_low8)(low, high); }

// Half of the lanes' entries in a table of 16 numbers of 16 bits.
INLINE v128_t look_up_wide(int half, const uint16_t table[LANES], v128_t indexes) {
  v128_t first = wasm_v128_load(table), second = wasm_v128_load(table + LANES / 2);
  v128_t low = wasm_i8x16_shuffle(first, second, 0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30);
  v128_t high = wasm_i8x16_shuffle(first, second, 1, 3, 5, 7, 9, 11, 13, 15, 17, 19, 21, 23, 25, 27, 29, 31);
  return half_of(half, look_up(low, indexes), look_up(high, indexes));
}

// The standard's table of the LPS's ranges is a product, rounded. These factors were fitted to give every entry exactly,
// but for three that it cuts off at 128. The first is by the state % 16, and the second by the state / 16 and the quarter.
INLINE void lps_ranges(const cabac_lanes *self, v128_t states, v128_t are_idle, v128_t ranges[HALVES]) {
  static const uint16_t FIRST[] = {30038, 28468, 27025, 25652, 24352, 23119, 21933, 20825,
                                   19782, 18788, 17819, 16888, 16055, 15221, 14466, 13739};
  static const uint16_t SECOND[] = {10027, 12268, 14522, 16754, 4356, 5328, 6301, 7286,
                                    1885,  2316,  2736,  3156,  827,  1005, 1190, 1373};
  enum { UNIT = 1 << LANE_RANGE_SHIFT, QUARTER_SHIFT = LANE_RANGE_SHIFT + 6 };
  v128_t quarters = wasm_u8x16_narrow_i16x8(wasm_u16x8_shr(self->range[0], QUARTER_SHIFT), wasm_u16x8_shr(self->range[1], QUARTER_SHIFT));
  v128_t first = states & wasm_i8x16_splat(15);
  v128_t second = quarters ^ (((wasm_u16x8_shr(states, 2) & wasm_i8x16_splat(12)) ^ wasm_i8x16_splat(4)) | are_idle);
  UNROLLED (int half = 0; half < HALVES; half++) {
    v128_t product = wasm_i16x8_relaxed_q15mulr(look_up_wide(half, FIRST, first), look_up_wide(half, SECOND, second));
    v128_t cut = wasm_i16x8_sub(self->range[half] & wasm_i16x8_splat(7 << QUARTER_SHIFT), wasm_i16x8_splat(128 * UNIT));
    ranges[half] = wasm_i16x8_min(wasm_i16x8_add(product, wasm_i16x8_splat(UNIT / 2)) & wasm_i16x8_splat(-UNIT), cut);
  }
}

INLINE int lps_change_of(int state) { return 2 * (state ^ STATE_AFTER_LPS[state]) + (state == 0); }

// Bit changes of a context's lowest byte after an LPS. An index below 0 gives 0, so each table has what the ones before it lack.
INLINE v128_t changes_after_lps(v128_t states) {
  v128_t changes = wasm_i8x16_splat(0);
  UNROLLED (int first = 0; first < 64; first += LANES) {
    uint8_t table[LANES];
    UNROLLED (int i = 0, state = first; i < LANES; i++, state++) {
      table[i] = lps_change_of(state) ^ (first > 0 ? lps_change_of(state - LANES) : 0);
    }
    changes ^= look_up(wasm_v128_load(table), wasm_i8x16_sub(states, wasm_i8x16_splat(first)));
  }
  return changes;
}

// The power of two that brings each range back to nine bits.
INLINE v128_t renormalisers(const cabac_lanes *self) {
  v128_t eighths = wasm_u8x16_narrow_i16x8(wasm_u16x8_shr(self->range[0], LANE_RANGE_SHIFT + 3), wasm_u16x8_shr(self->range[1], LANE_RANGE_SHIFT + 3));
  v128_t of_small = look_up(wasm_u8x16_const(64, 32, 16, 16, 8, 8, 8, 8, 4, 4, 4, 4, 4, 4, 4, 4), wasm_i8x16_add(eighths, wasm_i8x16_splat(0x70)));
  v128_t of_large = wasm_i8x16_sub(wasm_i8x16_splat(1), wasm_i8x16_lt(eighths, wasm_i8x16_splat(32)));
  return wasm_u8x16_max(of_small, of_large);
}

// Reads a bin in each lane that is not idle. `contexts` has the lowest byte of each lane's, and `changes` gets the bits of
// it that flip. The bin is the lowest bit of the result. Both mean nothing in an idle lane.
//
// Only the top limb moves, by `moved`. It has bits for two bins, and then needs `cabac_lanes_catch_up`.
INLINE v128_t cabac_lanes_bin(cabac_lanes *self, v128_t contexts, v128_t are_idle, v128_t *changes, v128_t moved[HALVES]) {
  v128_t states = wasm_u16x8_shr(contexts, 1) & wasm_i8x16_splat(63), lps_range[HALVES], are_lps[HALVES];
  lps_ranges(self, states, are_idle, lps_range);
  UNROLLED (int half = 0; half < HALVES; half++) {
    v128_t *gap = &self->limbs[0][half];
    are_lps[half] = wasm_i16x8_lt(*gap, lps_range[half]);
    *gap = wasm_u16x8_min(*gap, wasm_i16x8_sub(*gap, lps_range[half]));
    self->range[half] = wasm_v128_bitselect(lps_range[half], wasm_i16x8_sub(self->range[half], lps_range[half]), are_lps[half]);
  }
  v128_t powers = renormalisers(self), is_lps = wasm_i8x16_narrow_i16x8(are_lps[0], are_lps[1]);
  UNROLLED (int half = 0; half < HALVES; half++) {
    moved[half] = half_of(half, powers, wasm_i8x16_splat(0));
    self->range[half] = wasm_i16x8_mul(self->range[half], moved[half]);
    self->limbs[0][half] = wasm_i16x8_mul(self->limbs[0][half], moved[half]);
  }
  v128_t after_mps = wasm_i8x16_add(contexts, wasm_i8x16_lt(states, wasm_i8x16_splat(LAST_STATE)) & wasm_i8x16_splat(2));
  *changes = wasm_v128_bitselect(changes_after_lps(states), contexts ^ after_mps, is_lps);
  return contexts ^ is_lps;
}

// The engine makes one instruction of this.
INLINE v128_t high_products(v128_t a, v128_t b) {
  return wasm_i16x8_shuffle(wasm_u32x4_extmul_low_u16x8(a, b), wasm_u32x4_extmul_high_u16x8(a, b), 1, 3, 5, 7, 9, 11, 13, 15);
}

INLINE void cabac_lanes_catch_up(cabac_lanes *self, const v128_t first[HALVES], const v128_t second[HALVES]) {
  UNROLLED (int half = 0; half < HALVES; half++) {
    v128_t moved = wasm_i16x8_mul(first[half], second[half]);
    UNROLLED (int i = 1; i < LIMBS; i++) {
      self->limbs[i - 1][half] |= high_products(self->limbs[i][half], moved);
      self->limbs[i][half] = wasm_i16x8_mul(self->limbs[i][half], moved);
    }
  }
}
