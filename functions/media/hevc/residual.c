// Coefficients come in groups of 4 x 4, from the last of a scan to its first. A group's flags are gathered as masks,
// and its levels are put in their places and scaled by vector instructions, so no loop runs over single coefficients.

#include "hevc/residual.h"

#include "hevc/contexts.h"
#include "hevc/flag_lanes.h"
#include "hevc/transform.h"

// Which of the groups to the right and below are coded chooses a pattern of contexts. A block of one group has its own.
enum { RIGHT_CODED = 1, BELOW_CODED = 2, BOTH_CODED = 3, LONE_GROUP = 4, PATTERNS };
enum { LEAST_WAITING_GROUP = 1, SHORT_ESCAPE_BINS = 8, MAX_RICE = 4 };
enum { CHROMA_SIGNIFICANT_CONTEXTS = 27, NO_LANE = 0x80, FLAT_WEIGHT = 16 };

// A cell is 8 * x + y, and a step counts along a scan.
static struct {
  uint8_t cells[4][4][64], steps[4][4][64];     // By scan, and by the logarithm of the side.
  uint8_t contexts[4][8][GROUP];                // By scan, pattern and step.
  uint8_t step_of_lane[4][GROUP];               // By scan, and by the place in a group of `hevc_coefficients`.
  uint64_t ranks[256];                          // For each set bit of a byte, how many are set above it.
  uint16_t weights[8][4][64][GROUP];            // The scaling lists, by number, size and cell.
  uint8_t largest_weights[8][4];                // Zero until they have been spread.
  hevc_scaling_list spread_lists[8][4];         // The tiles of a photo have the same ones.
  uint16_t short_escapes[8][1 << SHORT_ESCAPE_BINS];  // By the Rice parameter and the peeked bins: value (8) | bins (8).
  uint32_t least_mask_that_hides;  // A sign is hidden if the first and last levels are four or more steps apart.
  bool has_scaling_lists;
  int extra_depth;
} tables;

static const uint8_t DEFAULT_WEIGHTS[8][8] = {{16, 16, 16, 16, 17, 18, 21, 24}, {16, 16, 16, 16, 17, 19, 22, 25},
                                              {16, 16, 17, 18, 20, 22, 25, 29}, {16, 16, 18, 21, 24, 27, 31, 36},
                                              {17, 17, 20, 24, 30, 35, 41, 47}, {18, 19, 22, 27, 35, 44, 54, 65},
                                              {21, 22, 25, 31, 41, 54, 70, 88}, {24, 25, 29, 36, 47, 65, 88, 115}};

// Those of inter blocks are the same along each diagonal.
static const uint8_t DEFAULT_INTER_WEIGHTS[15] = {16, 16, 16, 16, 17, 18, 20, 24, 25, 28, 33, 41, 54, 71, 91};

static void make_scans(int log) {
  int side = 1 << log, step = 0;
  for (int diagonal = 0; diagonal < 2 * side; diagonal++) {
    for (int x = most(0, diagonal - side + 1); x <= least(diagonal, side - 1); x++) {
      tables.cells[DIAGONAL_SCAN][log][step++] = 8 * x + diagonal - x;
    }
  }
  ROLLED (step = 0; step < side * side; step++) {
    tables.cells[HORIZONTAL_SCAN][log][step] = step % side * 8 + step / side;
    tables.cells[VERTICAL_SCAN][log][step] = step / side * 8 + step % side;
    for (int scan = 0; scan < SCANS; scan++) tables.steps[scan][log][tables.cells[scan][log][step]] = step;
  }
}

// Returns the value of the escape code that these peeked bins begin with.
INLINE uint32_t escape_in(uint64_t peeked, int rice, int *bins) {
  enum { MAX_ONES = 20 };
  int ones = peeked_ones(peeked, MAX_ONES), suffix_bins = most(ones, 3) - 3 + rice;
  *bins = ones + 1 + suffix_bins;
  return (1 << suffix_bins) + ((uint32_t)(least(ones, 3) - 1) << rice) + peeked_number(peeked << (ones + 1), suffix_bins);
}

void hevc_residual_make_tables(void) {
  static const uint8_t LONE_CONTEXTS[4][4] = {{0, 1, 4, 5}, {2, 3, 4, 5}, {6, 6, 8, 8}, {7, 7, 8, 8}};
  ROLLED (int log = 0; log < 4; log++) make_scans(log);
  ROLLED (int i = 0; i < SCANS * GROUP; i++) {
    int scan = i / GROUP, step = i % GROUP, x = tables.cells[scan][2][step] / 8, y = tables.cells[scan][2][step] % 8;
    uint8_t contexts[PATTERNS] = {x + y == 0 ? 2 : x + y < 3, most(2 - y, 0), most(2 - x, 0), 2, LONE_CONTEXTS[y][x]};
    for (int pattern = 0; pattern < PATTERNS; pattern++) tables.contexts[scan][pattern][step] = contexts[pattern];
    for (int pattern = 0; pattern < LONE_GROUP; pattern++)
      hevc_flag_lanes.choices[step][contexts[pattern]].of[scan * LONE_GROUP + pattern] = UINT8_MAX;
    tables.step_of_lane[scan][4 * x + y] = step;
  }
  ROLLED (int i = 0, bins; i < (MAX_RICE + 1) << SHORT_ESCAPE_BINS; i++) {
    int rice = i >> SHORT_ESCAPE_BINS, value = escape_in((uint64_t)i << (64 - SHORT_ESCAPE_BINS), rice, &bins);
    tables.short_escapes[rice][(uint8_t)i] = bins > SHORT_ESCAPE_BINS ? PEEKED_BINS + 1 : value << 8 | bins;
  }
  ROLLED (int i = 0; i < 256 * 8; i++) {
    int from_bit = i / 8 >> i % 8;
    tables.ranks[i / 8] |= (uint64_t)(from_bit & 1 ? __builtin_popcount(from_bit) - 1 : NO_LANE) << i % 8 * 8;
  }
}

INLINE int read_last_prefix(cabac *in, int contexts, int log, bool is_chroma) {
  int first = contexts + (is_chroma ? 15 : 3 * (log - 2) + ((log - 1) >> 2)),
      shift = is_chroma ? log - 2 : (log + 1) >> 2;
  int prefix = 0;
  ROLLED (; prefix < 2 * log - 1 && cabac_bin(in, first + (prefix >> shift));) prefix++;
  return prefix;
}

// Returns the step of the last coefficient that is not zero, in the scan of the whole block.
INLINE unsigned read_last_step(cabac *in, int log, bool is_chroma, hevc_scan scan) {
  static const uint8_t PREFIX_STARTS[16] = {0, 1, 2, 3, 4, 6, 8, 12, 16, 24};
  unsigned x = read_last_prefix(in, LAST_X_CONTEXTS, log, is_chroma),
           y = read_last_prefix(in, LAST_Y_CONTEXTS, log, is_chroma);
  if (log > 2) {
    int x_bins = most(x / 2, 1) - 1, y_bins = most(y / 2, 1) - 1;
    uint32_t suffixes = cabac_bypass(in, x_bins + y_bins);
    x = PREFIX_STARTS[x % 16] + (suffixes >> y_bins), y = PREFIX_STARTS[y % 16] + (suffixes & ((1 << y_bins) - 1));
  }
  unsigned swap = (x ^ y) & -(scan == VERTICAL_SCAN);
  x ^= swap, y ^= swap;
  unsigned group = log == 2 ? 0 : tables.steps[scan][(log - 2) & 3][(x / 4 * 8 + y / 4) % 64];
  return group * GROUP + tables.steps[scan][2][x % 4 * 8 + y % 4] % GROUP;
}

INLINE uint32_t bin_of(cabac *in, cabac_context *contexts, uint8_t index) { return cabac_bin_in(in, &contexts[index]); }

// Appends to `mask` a flag for each step from `step` down to 1.
INLINE uint32_t read_significance(cabac *in, uint32_t mask, int step, hevc_scan scan, int pattern,
                                  cabac_context *contexts, uint8_t first_context) {
  if (pattern == BOTH_CODED) {
    // One context serves every flag. In memory, it would be ready later than the range.
    cabac_context *stored = &contexts[first_context + 2], context = *stored;
    ROLLED (int i = 1; i < GROUP; i++) mask = 2 * mask + cabac_bin_in(in, &context);
    *stored = context;
    return mask;
  }
  const uint8_t *order = tables.contexts[scan & 3][pattern & 7];
  ROLLED (; step > 0; step--) mask = 2 * mask + bin_of(in, contexts, first_context + order[step & 15]);
  return mask;
}

// In these masks, bit i is for the i-th level to be decoded.
typedef struct {
  uint32_t above_one, above_two;
} level_flags;

INLINE level_flags read_level_flags(cabac *in, int count, cabac_context *contexts, int set) {
  uint32_t end = 1 << least(count, FLAGGED_LEVELS), bit = 1;
  uint8_t first_context = ABOVE_ONE_CONTEXTS + ABOVE_ONE_SET * set;
  ROLLED (int context = 1; !bin_of(in, contexts, first_context + context); context += context < 3) {
    if ((bit *= 2) == end) return (level_flags){0, 0};
  }
  uint32_t first = bit, above_one = bit;
  cabac_context context = contexts[first_context];
  ROLLED (bit *= 2; bit != end; bit *= 2) above_one |= bit & -cabac_bin_in(in, &context);
  contexts[first_context] = context;
  return (level_flags){above_one, first & -bin_of(in, contexts, ABOVE_TWO_CONTEXTS + set)};
}

// What escape codes add to the levels of a group. They are zeros between two groups.
typedef struct {
  uint8_t low[GROUP], high[GROUP];
} additions;

static additions only_additions;

// The signs and the escape codes of a group, which are all bypassed.
typedef struct {
  uint64_t peeked;
  uint32_t used;     // Of those bins.
  uint32_t escapes;  // Bit i is for the i-th level.
  uint32_t signs;    // The first is in bit 15.
  uint32_t hidden;   // The bit of the sign that the sum of the levels gives, or 0.
  uint32_t sum;
} bypassed;

INLINE bypassed read_signs(cabac *in, uint32_t significant, level_flags flags) {
  uint32_t count = __builtin_popcount(significant);
  uint32_t hides_sign = significant >> __builtin_ctz(significant | 1 << GROUP) >= tables.least_mask_that_hides;
  uint64_t peeked = cabac_peek(in);
  uint32_t escapes =
      (flags.above_one & (flags.above_one - 1)) | flags.above_two | (((1 << count) - 1) & -(1 << FLAGGED_LEVELS));
  uint32_t hidden = hides_sign << (GROUP - count);
  return (bypassed){peeked, count - hides_sign, escapes, peeked_number(peeked, GROUP) & ~hidden, hidden,
                    count + __builtin_popcount(flags.above_one)};
}

INLINE void read_escapes(cabac *in, bypassed *self, level_flags flags, additions *to, uint32_t *all_levels) {
  uint64_t peeked = self->peeked;
  uint32_t used = self->used, sum = self->sum;
  for (uint32_t escapes = self->escapes, rice = 0; escapes != 0; escapes &= escapes - 1) {
    uint32_t i = __builtin_ctz(escapes) & 15, flagged = 1 + (flags.above_one >> i & 1);
    uint32_t code = tables.short_escapes[rice & 7][peeked << used >> (64 - SHORT_ESCAPE_BINS)];
    uint32_t added = (code >> 8) + (flags.above_two >> i & 1), end = used + (uint8_t)code;
    if (__builtin_expect(end > PEEKED_BINS, false)) {
      int bins;
      if (escape_in(peeked << used, rice, &bins), used + bins > PEEKED_BINS) cabac_drop(in, peeked, used), peeked = cabac_peek(in), used = 0;
      added = escape_in(peeked << used, rice, &bins) + (flags.above_two >> i & 1), end = used + bins;
      to->high[i] = (added + flagged) >> 8, *all_levels |= added + flagged;
    }
    to->low[i] = added, used = end, sum += added;
    rice = least(rice + (added + flagged > 3u << rice), MAX_RICE);
  }
  self->peeked = peeked, self->used = used, self->sum = sum;
}

// A coefficient is  (level * weight * factor + half) >> shift.
typedef struct {
  v128_t factor, half;
  int shift, plain_factor;
} scaling;

INLINE scaling scaling_for(int log, unsigned qp) {
  static const uint8_t FACTORS[8] = {40, 45, 51, 57, 64, 72};
  int shift = log + 3 + tables.extra_depth - qp / 6, right = most(shift, 0);
  int factor = FACTORS[qp % 6] << (right - shift);
  return (scaling){wasm_i16x8_splat(factor), wasm_i16x8_splat(1 << right >> 1), right, factor};
}

INLINE v128_t scale(v128_t sizes, v128_t are_negative, v128_t weights, scaling by) {
  v128_t levels = wasm_i16x8_sub(sizes ^ are_negative, are_negative), ones = wasm_i16x8_splat(1);
  v128_t factors = wasm_i16x8_mul(weights, by.factor);
  v128_t low = wasm_i32x4_dot_i16x8(zip_low16(levels, ones), zip_low16(factors, by.half));
  v128_t high = wasm_i32x4_dot_i16x8(zip_high16(levels, ones), zip_high16(factors, by.half));
  return wasm_i16x8_narrow_i32x4(wasm_i32x4_shr(low, by.shift), wasm_i32x4_shr(high, by.shift));
}

// `weights` is NULL where they are flat.
INLINE void write_group(v128_t to[2], hevc_scan scan, uint32_t significant, uint32_t above_one, uint32_t signs,
                        additions *added, const uint16_t *weights, scaling by) {
  v128_t masks = wasm_i32x4_splat(above_one | signs << 16), zeros = wasm_i8x16_splat(0),
         flat = wasm_i16x8_splat(FLAT_WEIGHT);
  v128_t rising = wasm_u64x2_splat(0x8040201008040201), falling = wasm_u64x2_splat(0x0102040810204080);
  v128_t are_above_one = wasm_i8x16_shuffle(masks, masks, 0, 0, 0, 0, 0, 0, 0, 0, 1, 1, 1, 1, 1, 1, 1, 1) & rising;
  v128_t are_negative = wasm_i8x16_shuffle(masks, masks, 3, 3, 3, 3, 3, 3, 3, 3, 2, 2, 2, 2, 2, 2, 2, 2) & falling;
  v128_t low = wasm_i8x16_add(wasm_v128_load(added->low),
                              wasm_i8x16_add(wasm_i8x16_eq(are_above_one, zeros), wasm_i8x16_splat(2)));
  v128_t high = wasm_v128_load(added->high);
  wasm_v128_store(added->low, zeros), wasm_v128_store(added->high, zeros);

  uint8_t early = significant, late = significant >> 8;
  uint64_t early_ranks = tables.ranks[early] + __builtin_popcount(late) * UINT64_C(0x0101010101010101);
  v128_t order = wasm_i8x16_relaxed_swizzle(wasm_u64x2_make(early_ranks, tables.ranks[late]),
                                            wasm_v128_load(tables.step_of_lane[scan & 3]));
  low = wasm_i8x16_relaxed_swizzle(low, order), high = wasm_i8x16_relaxed_swizzle(high, order);
  are_negative = wasm_i8x16_relaxed_swizzle(wasm_i8x16_eq(are_negative, falling), order);
  to[0] =
      scale(zip_low8(low, high), zip_low8(are_negative, are_negative), weights ? wasm_v128_load(weights) : flat, by);
  to[1] = scale(zip_high8(low, high), zip_high8(are_negative, are_negative),
                weights ? wasm_v128_load(weights + 8) : flat, by);
}

// A transform block that is being read.
typedef struct {
  scaling scaling;
  uint64_t coded;  // A bit for each cell so far.
  uint32_t all_levels;
  uint8_t log, list, scan, corner_context, block_context;
  bool is_chroma;

  int group;  // This and the rest are of the group whose flags come next.
  uint8_t steps, cell, pattern, first_context, set;
} block;

INLINE bool is_inner(const block *self) { return self->steps == GROUP && self->group > 0; }

// Goes on to a group that is coded, as the first and the last are.
INLINE void find_group(block *self, cabac *in, cabac_context *contexts) {
  for (;; self->group--) {
    unsigned cell = self->cell = self->log == 2 ? 0 : tables.cells[self->scan & 3][(self->log - 2) & 3][self->group & 63] & 63;
    self->pattern = self->log == 2 ? LONE_GROUP
                                   : (self->coded >> cell >> 8 & RIGHT_CODED) |
                                         ((self->coded & ~UINT64_C(0x0101010101010101)) >> cell & BELOW_CODED);
    if (!is_inner(self) || bin_of(in, contexts, GROUP_CODED_CONTEXTS + 2 * self->is_chroma + (self->pattern != 0))) break;
  }
  self->coded |= UINT64_C(1) << (self->cell & 63);
}

INLINE void choose_contexts(block *self, bool had_above_one) {
  bool is_later_luma = self->group > 0 && !self->is_chroma;
  self->first_context = self->block_context + 3 * is_later_luma;
  self->set = 4 * self->is_chroma + 2 * is_later_luma + had_above_one;
}

// Returns false if a weight times the factor would not fit in 16 bits, as every default one does.
INLINE bool begin_block(block *self, cabac *in, int log, int list, hevc_scan scan, int qp) {
  bool is_chroma = list % HEVC_INTER_LISTS > 0;
  unsigned last = read_last_step(in, log, is_chroma, scan);
  int corner_context = SIGNIFICANT_CONTEXTS + is_chroma * CHROMA_SIGNIFICANT_CONTEXTS;
  int from_corner = log == 2 ? 0 : log > 3 ? (is_chroma ? 12 : 21) : scan == DIAGONAL_SCAN ? 9 : 15;
  *self = (block){scaling_for(log, qp), 0, 0, log, list, scan, corner_context, corner_context + from_corner, is_chroma,
                  last / GROUP, .steps = last % GROUP};
  return tables.largest_weights[list][(log - 2) & 3] * self->scaling.plain_factor <= INT16_MAX;
}

// Returns a bit for each step that has a coefficient.
INLINE uint32_t read_flags(const block *self, cabac *in, cabac_context *contexts, level_flags *flags) {
  int steps = self->steps;
  uint32_t significant = read_significance(in, steps < GROUP, steps - 1, self->scan, self->pattern, contexts, self->first_context);
  if (steps > 0) {
    int context = self->group == 0 ? self->corner_context : self->first_context + 2;
    significant = 2 * significant + (is_inner(self) && significant == 0 ? 1 : bin_of(in, contexts, context));
  }
  if (significant != 0) *flags = read_level_flags(in, __builtin_popcount(significant), contexts, self->set);
  return significant;
}

INLINE void finish_group(block *self, cabac *in, uint32_t significant, uint32_t above_one, const bypassed *rest,
                         additions *added, hevc_groups to) {
  cabac_drop(in, rest->peeked, rest->used);
  write_group(to[self->cell & 63], self->scan, significant, above_one, rest->signs | (rest->hidden & -(rest->sum & 1)), added,
              tables.has_scaling_lists ? tables.weights[self->list & 7][(self->log - 2) & 3][self->cell & 63] : NULL, self->scaling);
  self->steps = GROUP, self->group--;
}

INLINE uint64_t groups_of(const block *self) { return self->all_levels > INT16_MAX ? 0 : self->coded; }

INLINE uint64_t read_groups(block *self, cabac *in, hevc_groups to) {
  level_flags flags = {0, 0};
  do {
    find_group(self, in, cabac_state.contexts), choose_contexts(self, flags.above_one != 0);
    uint32_t significant = read_flags(self, in, cabac_state.contexts, &flags);
    if (significant == 0) break;
    bypassed rest = read_signs(in, significant, flags);
    read_escapes(in, &rest, flags, &only_additions, &self->all_levels);
    finish_group(self, in, significant, flags.above_one, &rest, &only_additions, to);
  } while (self->group >= 0);
  cabac_state.decoder = *in;
  return groups_of(self);
}

uint64_t hevc_read_residual_4x4(int list, hevc_scan scan, int qp) {
  cabac in = cabac_state.decoder;
  block self;
  return begin_block(&self, &in, 2, list & 7, scan & 3, qp) ? read_groups(&self, &in, hevc_coefficients) : 0;
}

uint64_t hevc_read_residual(int log, int list, hevc_scan scan, int qp) {
  __builtin_assume(log > 2 && log < 6);
  cabac in = cabac_state.decoder;
  block self;
  return begin_block(&self, &in, log, list & 7, scan & 3, qp) ? read_groups(&self, &in, hevc_coefficients) : 0;
}

// ---- Blocks of many tiles at once. Each waits in a lane, where the flags of its next group are read with the others'. ----

typedef struct __attribute__((aligned(256))) {
  block block;
  cabac decoder;
  const uint8_t *next;
  uint32_t significant;
  level_flags flags;
  bypassed rest;
  additions added;
} lane_state;

static lane_state lanes[LANES];
static cabac_context lane_contexts[LANES + 1][ABOVE_TWO_CONTEXTS + 6];  // The last is for an index of a byte to stay within.

INLINE unsigned first_lane(uint32_t mask) { return __builtin_ctz(mask) % LANES; }
#define EACH_LANE(mask) for (uint32_t left = mask, lane; lane = first_lane(left | 1 << LANES), left != 0; left &= left - 1)

// A lane holds the contexts for either kind of group before it. They change only at a block's first group, which is read last.
INLINE uint32_t context_in_slot(const block *self, int slot) {
  uint8_t sets = self->set & 6;
  return slot < CORNER_SLOT      ? (self->first_context & 127) + slot
         : slot == CORNER_SLOT   ? self->corner_context
         : slot < ABOVE_TWO_SLOTS ? ABOVE_ONE_CONTEXTS + ABOVE_ONE_SET * sets + slot - ABOVE_ONE_SLOTS
                                 : ABOVE_TWO_CONTEXTS + sets + slot - ABOVE_TWO_SLOTS;
}

INLINE void lend_contexts(unsigned lane) {
  block self = lanes[lane].block;
  UNROLLED (int slot = 0; slot < SLOTS; slot++) hevc_flag_lanes.contexts[slot].of[lane] = lane_contexts[lane][context_in_slot(&self, slot)];
}

INLINE void take_back_contexts(unsigned lane, const lane_bytes *slots) {
  block self = lanes[lane].block;
  UNROLLED (int slot = 0; slot < SLOTS; slot++) lane_contexts[lane][context_in_slot(&self, slot)] = cabac_state.by_lowest_byte[slots[slot].of[lane]];
}

INLINE cabac enter(const lane_state *self) { return cabac_state.next = self->next, self->decoder; }
INLINE void leave(lane_state *self, cabac in) { self->decoder = in, self->next = cabac_state.next; }

INLINE void ask_for_flags(unsigned lane, cabac in) {
  block *self = &lanes[lane].block;
  flag_lanes *to = &hevc_flag_lanes;
  cabac_refill(&in);
  leave(&lanes[lane], in);
  cabac_lend(&to->decoders, lane, &in);
  to->order.of[lane] = self->scan * LONE_GROUP + self->pattern;
  to->steps.of[lane] = self->steps;
  to->group.of[lane] = self->group;
}

uint64_t hevc_read_residual_or_wait(int lane, int log, int list, hevc_scan scan, int qp, bool *waits) {
  __builtin_assume(log > 2 && log < 6);
  lane &= LANES - 1;
  cabac in = cabac_state.decoder;
  block self;
  if (!begin_block(&self, &in, log, list & 7, scan & 3, qp)) return *waits = false;
  *waits &= self.group >= LEAST_WAITING_GROUP;
  if (!*waits) return read_groups(&self, &in, hevc_lane_coefficients[lane]);
  find_group(&self, &in, cabac_state.contexts), choose_contexts(&self, false);
  lanes[lane].block = self;
  memcpy(lane_contexts[lane], cabac_state.contexts, sizeof *lane_contexts);
  lend_contexts(lane);
  hevc_flag_lanes.above_one.of[lane] = 0;
  ask_for_flags(lane, in);
  return 0;
}

static __attribute__((noinline)) void read_flags_alone(unsigned lane) {
  lane_state *self = &lanes[lane %= LANES];
  cabac in = enter(self);
  take_back_contexts(lane, hevc_flag_lanes.contexts_before);
  choose_contexts(&self->block, hevc_flag_lanes.had_above_one.of[lane] & 1);
  self->flags = (level_flags){0, 0};
  self->significant = read_flags(&self->block, &in, lane_contexts[lane], &self->flags);
  self->rest = read_signs(&in, self->significant, self->flags);
  hevc_flag_lanes.above_one.of[lane] = self->flags.above_one;
  lend_contexts(lane), leave(self, in);
}

// Each of these steps is a loop of its own. One without a branch that depends on the bins lets the lanes overlap.

// Returns the lanes that have escapes, and above those the ones that ran dry.
static __attribute__((noinline)) uint32_t take_flags(uint32_t waiting) {
  const flag_lanes *from = &hevc_flag_lanes;
  uint32_t notable = 0;
  EACH_LANE(waiting) {
    lane_state *self = &lanes[lane];
    cabac in = enter(self);
    if (!cabac_take_back(&in, &from->decoders, lane)) {
      notable |= (1 | 1 << LANES) << lane;
      continue;
    }
    uint32_t significant = (from->significant[0].of[lane] | from->significant[1].of[lane] << 8 | 1 << (self->block.steps & 31)) & UINT16_MAX;
    level_flags flags = {from->above_one.of[lane], from->above_two.of[lane]};
    bypassed rest = read_signs(&in, significant, flags);
    self->significant = significant, self->flags = flags, self->rest = rest;
    notable |= (rest.escapes != 0) << lane;
    leave(self, in);
  }
  return notable;
}

static __attribute__((noinline)) void read_each_ones_escapes(uint32_t some) {
  EACH_LANE(some) {
    lane_state *self = &lanes[lane];
    cabac_state.next = self->next;
    read_escapes(&self->decoder, &self->rest, self->flags, &self->added, &self->block.all_levels);
    self->next = cabac_state.next;
  }
}

static __attribute__((noinline)) void finish_groups(uint32_t waiting) {
  EACH_LANE(waiting) {
    lane_state *self = &lanes[lane];
    finish_group(&self->block, &self->decoder, self->significant, self->flags.above_one, &self->rest, &self->added, hevc_lane_coefficients[lane]);
  }
}

// Returns the lanes that have come to their first group.
static __attribute__((noinline)) uint32_t find_groups(uint32_t going_on) {
  uint32_t at_first = 0;
  EACH_LANE(going_on) {
    cabac in = enter(&lanes[lane]);
    find_group(&lanes[lane].block, &in, lane_contexts[lane]);
    ask_for_flags(lane, in);
    at_first |= (lanes[lane].block.group == 0 && !lanes[lane].block.is_chroma) << lane;
  }
  return at_first;
}

uint32_t hevc_read_waiting_groups(uint32_t waiting) {
  hevc_read_flag_lanes();
  uint32_t ended = waiting & wasm_i8x16_bitmask(wasm_i8x16_eq(hevc_flag_lanes.group.all, wasm_i8x16_splat(0)));
  uint32_t notable = take_flags(waiting);
  EACH_LANE(notable >> LANES) read_flags_alone(lane);
  read_each_ones_escapes(notable & waiting);
  finish_groups(waiting);
  EACH_LANE(find_groups(waiting & ~ended)) {
    take_back_contexts(lane, hevc_flag_lanes.contexts);
    choose_contexts(&lanes[lane].block, false);
    lend_contexts(lane);
  }
  return ended;
}

uint64_t hevc_resume_after_residual(int lane) {
  lane &= LANES - 1;
  cabac_state.decoder = enter(&lanes[lane]);
  memcpy(cabac_state.contexts, lane_contexts[lane], sizeof *lane_contexts);
  block self = lanes[lane].block;
  self.group = 0;
  UNROLLED (int slot = 0; slot < SLOTS; slot++) cabac_state.contexts[context_in_slot(&self, slot)] = cabac_state.by_lowest_byte[hevc_flag_lanes.contexts[slot].of[lane]];
  return groups_of(&self);
}

void hevc_residual_clear(void) {
  memset(&tables, 0, sizeof tables);
  memset(lanes, 0, sizeof lanes), memset(lane_contexts, 0, sizeof lane_contexts);
  memset(&hevc_flag_lanes, 0, sizeof hevc_flag_lanes);
}

static void spread_weights(int list, int size, const hevc_scaling_list *given) {
  int side = 4 << size, coarseness = most(size - 1, 0), largest = 0;
  if (tables.largest_weights[list][size] > 0 && memcmp(&tables.spread_lists[list][size], given, sizeof *given) == 0)
    return;
  tables.spread_lists[list][size] = *given;
  ROLLED (int i = 0; i < side * side; i++) {
    int x = i >> (size + 2), y = i & (side - 1), column = x >> coarseness, row = y >> coarseness;
    int weight = size == 0                 ? FLAT_WEIGHT
                 : list < HEVC_INTER_LISTS ? DEFAULT_WEIGHTS[row][column]
                                           : DEFAULT_INTER_WEIGHTS[row + column];
    if (given->is_own)
      weight = i == 0 ? given->first : given->weights[tables.steps[DIAGONAL_SCAN][size == 0 ? 2 : 3][column * 8 + row]];
    tables.weights[list][size][x / 4 * 8 + y / 4][x % 4 * 4 + y % 4] = weight;
    largest = most(largest, weight);
  }
  tables.largest_weights[list][size] = largest;
}

void hevc_residual_start(const hevc_headers *headers) {
  tables.least_mask_that_hides = headers->hides_signs ? 1 << 4 : UINT32_MAX;
  tables.has_scaling_lists = headers->has_scaling_lists;
  tables.extra_depth = headers->depth - 8;
  int lists = !headers->has_scaling_lists ? 0 : headers->inter.list_count > 0 ? 2 * HEVC_PLANES : HEVC_PLANES;
  ROLLED (int i = 0; i < 4 * lists; i++)
    spread_weights(i / 4 + (i / 4 >= HEVC_PLANES), i % 4, &headers->scaling_lists[i % 4][i / 4]);
}
