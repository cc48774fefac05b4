#include "hevc/flag_lanes.h"

flag_lanes hevc_flag_lanes;

static flag_lanes *const self = &hevc_flag_lanes;
static lane_bytes counts;

INLINE v128_t number(int value) { return wasm_i8x16_splat(value); }

// Returns 0xFF for a bin of 1. Each lane uses the one of `count` contexts that it has chosen, and is idle if that is none.
INLINE v128_t read_bin(cabac_lanes *in, lane_bytes *const contexts[], const v128_t chosen[], int count, v128_t are_idle,
                       v128_t moved[HALVES]) {
  v128_t context = number(0), changes;
  UNROLLED (int i = 0; i < count; i++) context |= contexts[i]->all & chosen[i];
  v128_t bins = cabac_lanes_bin(in, context, are_idle, &changes, moved);
  UNROLLED (int i = 0; i < count; i++) contexts[i]->all ^= changes & chosen[i];
  return wasm_i8x16_eq(bins & number(1), number(1));
}

INLINE v128_t read_significance(cabac_lanes *in, int step, v128_t moved[HALVES]) {
  lane_bytes *slots = self->contexts;
  v128_t are_idle = wasm_i8x16_lt(self->steps.all, number(step + 1)), chosen[SIGNIFICANCE_CONTEXTS];
  UNROLLED (int i = 0; i < SIGNIFICANCE_CONTEXTS; i++) chosen[i] = look_up(self->choices[step % GROUP][i].all, self->order.all | are_idle);
  return read_bin(in, (lane_bytes *[]){slots, slots + 1, slots + 2}, chosen, SIGNIFICANCE_CONTEXTS, are_idle, moved);
}

INLINE v128_t read_last_significance(cabac_lanes *in, v128_t moved[HALVES]) {
  lane_bytes *slots = self->contexts;
  v128_t is_first = wasm_i8x16_eq(self->group.all, number(0));
  v128_t is_implied = ~is_first & wasm_i8x16_eq(counts.all, number(0));
  v128_t are_idle = is_implied | wasm_i8x16_eq(self->steps.all, number(0));
  v128_t chosen[] = {~(is_first | are_idle), is_first & ~are_idle};
  return read_bin(in, (lane_bytes *[]){slots + 2, slots + CORNER_SLOT}, chosen, 2, are_idle, moved) | is_implied;
}

INLINE void append(lane_bytes *flags, v128_t bins) {
  flags->all = wasm_i8x16_sub(wasm_i8x16_add(flags->all, flags->all), bins);
  counts.all = wasm_i8x16_sub(counts.all, bins);
}

// After the first level above one, all the others share a context.
INLINE void read_above_one(cabac_lanes *in, unsigned index, v128_t moved[HALVES]) {
  lane_bytes *slots = self->contexts + ABOVE_ONE_SLOTS;
  v128_t are_idle = wasm_i8x16_lt(counts.all, number(index + 1)), had_none = wasm_i8x16_eq(self->above_one.all, number(0));
  v128_t chosen[] = {~(had_none | are_idle), had_none & ~are_idle};
  lane_bytes *contexts[] = {slots, slots + least(index + 1, ABOVE_ONE_SET - 1) % ABOVE_ONE_SET};
  self->above_one.all |= read_bin(in, contexts, chosen, 2, are_idle, moved) & number(1 << index);
}

// These are apart, since the JVM engine does not compile a function that is very long.
static __attribute__((noinline)) void read_most_significances(void) {
  cabac_lanes in = self->decoders;
  counts.all = wasm_i8x16_lt(self->steps.all, number(GROUP)) & number(1);
  ROLLED (unsigned step = GROUP - 1; step > 1; step -= 2) {
    v128_t moved[2][HALVES];
    UNROLLED (int i = 0; i < 2; i++) append(&self->significant[step / 8 % 2], read_significance(&in, step - i, moved[i]));
    cabac_lanes_catch_up(&in, moved[0], moved[1]);
  }
  self->decoders = in;
}

static __attribute__((noinline)) void read_last_significances(void) {
  v128_t moved[2][HALVES];
  append(self->significant, read_significance(&self->decoders, 1, moved[0]));
  append(self->significant, read_last_significance(&self->decoders, moved[1]));
  cabac_lanes_catch_up(&self->decoders, moved[0], moved[1]);
}

static __attribute__((noinline)) void read_all_above_one(void) {
  cabac_lanes in = self->decoders;
  self->above_one.all = number(0);
  ROLLED (unsigned index = 0; index < FLAGGED_LEVELS; index += 2) {
    v128_t moved[2][HALVES];
    UNROLLED (int i = 0; i < 2; i++) read_above_one(&in, index + i, moved[i]);
    cabac_lanes_catch_up(&in, moved[0], moved[1]);
  }
  self->decoders = in;
}

INLINE void swap_where(v128_t mask, lane_bytes *one, lane_bytes *other) {
  v128_t changes = (one->all ^ other->all) & mask;
  one->all ^= changes, other->all ^= changes;
}

// A group takes the second set if the one before it had a level above one.
INLINE void swap_sets(void) {
  lane_bytes *above_one = self->contexts + ABOVE_ONE_SLOTS, *above_two = self->contexts + ABOVE_TWO_SLOTS;
  UNROLLED (int i = 0; i < ABOVE_ONE_SET; i++) swap_where(self->had_above_one.all, above_one + i, above_one + ABOVE_ONE_SET + i);
  swap_where(self->had_above_one.all, above_two, above_two + 1);
}

void hevc_read_flag_lanes(void) {
  UNROLLED (int slot = 0; slot < SLOTS; slot++) self->contexts_before[slot].all = self->contexts[slot].all;
  self->had_above_one.all = wasm_i8x16_ne(self->above_one.all, number(0));
  swap_sets();
  read_most_significances(), read_last_significances(), read_all_above_one();
  v128_t are_idle = wasm_i8x16_eq(self->above_one.all, number(0)), moved[HALVES], one = wasm_i16x8_splat(1);
  self->above_two.all = read_bin(&self->decoders, (lane_bytes *[]){self->contexts + ABOVE_TWO_SLOTS}, (v128_t[]){~are_idle}, 1, are_idle, moved);
  cabac_lanes_catch_up(&self->decoders, moved, (v128_t[]){one, one});
  self->above_two.all &= self->above_one.all & wasm_i8x16_neg(self->above_one.all);
  swap_sets();
  counts.all = number(0);
}
