// The arithmetic decoder of H.264 and HEVC (section 9.3.4.3 of the latter). Each bin waits for the one before it, so
// everything here serves to shorten that chain, and to keep branches that depend on a bin out of it. MPS and LPS are
// the more and the less probable symbol.
#pragma once

#include "io/vectors.h"

// The range's nine bits are at the top of a word.
enum { RANGE_SHIFT = 55, MAX_BIN_BITS = 6, RUN_SHIFT = 15 };

//   its last bin (1 bit) | the range of the LPS for each quarter of the range (4 x 8) | zeros (15) |
//   that bin again (1) | zeros (8) | state (6) | MPS (1)
//
// So a shift takes the place of the standard's look-up.
typedef uint64_t cabac_context;

typedef struct {
  uint64_t range;
  uint64_t gap;   // The range less the offset less one. Below its top nine bits, the coming bits follow, inverted.
  int64_t spare;  // How many of those there are.
} cabac;

// A byte can index each array, which spares the bounds checks. What follows an LPS is kept as its difference from what
// follows an MPS. Of two plain tables, the compiler would choose one first and load from it afterwards.
typedef struct {
  cabac decoder;
  const uint8_t *volatile next;  // It is seldom needed, so a copy of the decoder in registers leaves it here.
  cabac_context contexts[512], after_mps[256], lps_changes[256];
  uint64_t reciprocals[256];  // Of each range less 256.
} cabac_memory;

extern cabac_memory cabac_state;

void cabac_make_tables(void);
void cabac_reset_context(int index, int slope, int offset, int qp);
void cabac_clear(void);

// Returns false if the bytes cannot begin a code.
INLINE bool cabac_start(cabac *self, const uint8_t *bytes) {
  uint64_t range = UINT64_C(510) << RANGE_SHIFT;
  *self = (cabac){range, range - load8_big_endian(bytes) - 1, 7 * 8 - 9};
  cabac_state.next = bytes + 7;
  return self->gap < range;
}

// The byte after the last one of which a bit has been used.
INLINE const uint8_t *cabac_position(const cabac *self) { return cabac_state.next - (self->spare >> 3); }

INLINE void cabac_refill(cabac *self) {
  int64_t room = RANGE_SHIFT - self->spare;
  const uint8_t *next = cabac_state.next;
  self->gap |= ~load8_big_endian(next) >> (8 + self->spare) >> 1;
  cabac_state.next = next + (room >> 3);
  self->spare += room & ~7;
}

INLINE void cabac_refill_if_short(cabac *self) {
  if (__builtin_expect(self->spare < 0, false)) cabac_refill(self);
}

// Makes sure that it holds the bits of so many bins, which are at most nine.
INLINE void cabac_hold(cabac *self, int bins) {
  if (__builtin_expect(self->spare < (bins - 1) * MAX_BIN_BITS, false)) cabac_refill(self);
}

INLINE void cabac_renormalise(cabac *self, uint64_t range, uint64_t gap) {
  int64_t shift = __builtin_clzll(range);
  self->range = range << shift, self->gap = gap << shift, self->spare -= shift;
}

// Returns whether it is the LPS, which is known sooner than the bin.
INLINE bool cabac_is_lps(cabac *self, cabac_context *context) {
  uint8_t state = *context;
  cabac_context if_mps = cabac_state.after_mps[state], if_lps = if_mps + cabac_state.lps_changes[state];
  uint64_t lps_range = *context << (self->range >> 58 & 24) & UINT64_C(255) << RANGE_SHIFT;
  uint64_t mps_range = self->range - lps_range, lps_gap = self->gap, mps_gap = lps_gap - lps_range;
  bool is_lps = lps_gap < lps_range;
  *context = __builtin_unpredictable(is_lps) ? if_lps : if_mps;
  cabac_renormalise(self, __builtin_unpredictable(is_lps) ? lps_range : mps_range,
                    __builtin_unpredictable(is_lps) ? lps_gap : mps_gap);
  return is_lps;
}

// The decoder must hold its bits. A bin uses at most six, so a refill is enough for nine.
INLINE uint32_t cabac_held_bin(cabac *self, cabac_context *context) {
  cabac_is_lps(self, context);
  return *context >> 63;
}

INLINE uint32_t cabac_bin_in(cabac *self, cabac_context *context) {
  cabac_refill_if_short(self);
  return cabac_held_bin(self, context);
}

INLINE uint32_t cabac_bin(cabac *self, uint8_t context) { return cabac_bin_in(self, &cabac_state.contexts[context]); }

// Up to 16 bins, each of which is appended by adding its context to twice the run. The states add up below the bins,
// and would reach them after eight, so a longer run must begin again from its bins.
typedef uint32_t cabac_run;

INLINE cabac_run cabac_run_of(uint32_t bins) { return bins << RUN_SHIFT; }
INLINE uint32_t cabac_bins_of(cabac_run run) { return (uint16_t)(run >> RUN_SHIFT); }

// The decoder must hold its bits.
INLINE void cabac_append(cabac *self, cabac_context *context, cabac_run *run) {
  cabac_is_lps(self, context);
  *run = 2 * *run + (uint32_t)*context;
}

// Whether the code has ended where these bytes do. Zeros may follow it.
bool cabac_is_at_end(const cabac *self, const uint8_t *end);

INLINE bool cabac_terminates(cabac *self) {
  uint64_t two = UINT64_C(2) << RANGE_SHIFT;
  cabac_refill_if_short(self);
  if (self->gap < two) return true;
  cabac_renormalise(self, self->range - two, self->gap - two);
  return false;
}

// Bypassed bins are the digits of the offset over the range. So one division gives the next `spare` of them, which are
// inverted and at the top of the result.
INLINE uint64_t cabac_peek_held(const cabac *self) {
  return self->gap / (self->range >> RANGE_SHIFT) << (64 - RANGE_SHIFT);
}

// This gives at least 48.
INLINE uint64_t cabac_peek(cabac *self) {
  cabac_refill(self);
  return cabac_peek_held(self);
}

// A multiplication is quicker, and exact for this many. The decoder must hold them.
enum { FEW_BINS = 22 };
INLINE uint64_t cabac_peek_few(const cabac *self) {
  return (self->gap >> (RANGE_SHIFT - FEW_BINS)) * cabac_state.reciprocals[(uint8_t)(self->range >> RANGE_SHIFT)];
}

INLINE uint64_t top_bits(uint64_t word, int count) { return word >> 1 >> (63 - count); }
INLINE uint32_t peeked_number(uint64_t peeked, int bins) { return top_bits(~peeked, bins); }
INLINE int peeked_ones(uint64_t peeked, int at_most) { return __builtin_clzll(peeked | UINT64_C(1) << (63 - at_most)); }

INLINE void cabac_drop(cabac *self, uint64_t peeked, int bins) {
  self->gap = (self->gap << bins) - top_bits(peeked, bins) * self->range;
  self->spare -= bins;
}

// One bypassed bin is quicker without the division.
INLINE uint32_t cabac_bypass_one(cabac *self) {
  if (__builtin_expect(self->spare <= 0, false)) cabac_refill(self);
  uint64_t half = self->range >> 1;
  bool is_one = self->gap < half;
  self->gap = (__builtin_unpredictable(is_one) ? self->gap : self->gap - half) << 1;
  self->spare--;
  return is_one;
}

INLINE uint32_t cabac_bypass(cabac *self, int bins) {
  cabac_refill(self);
  uint64_t peeked = cabac_peek_few(self);
  cabac_drop(self, peeked, bins);
  return peeked_number(peeked, bins);
}

INLINE int cabac_bypass_unary(cabac *self, int at_most) {
  uint64_t peeked = cabac_peek(self);
  int ones = peeked_ones(peeked, at_most);
  cabac_drop(self, peeked, ones + (ones < at_most));
  return ones;
}
