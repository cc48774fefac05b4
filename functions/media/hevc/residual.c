// Coefficients come in groups of 4 x 4, from the last of a scan to its first. A group's flags are gathered as masks,
// and its levels are put in their places and scaled by vector instructions, so no loop runs over single coefficients.

#include "hevc/residual.h"

#include "hevc/contexts.h"
#include "hevc/transform.h"

// Which of the groups to the right and below are coded chooses a pattern of contexts. A block of one group has its own.
enum { RIGHT_CODED = 1, BELOW_CODED = 2, BOTH_CODED = 3, LONE_GROUP = 4, PATTERNS };
enum { GROUP = 16, CHROMA_SIGNIFICANT_CONTEXTS = 27, FLAGGED_LEVELS = 8, NO_LANE = 0x80, FLAT_WEIGHT = 16 };
enum { SHORT_ESCAPE_BINS = 8, MAX_RICE = 4 };

// A cell is 8 * x + y, and a step counts along a scan.
static struct {
  uint8_t cells[4][4][64], steps[4][4][64];     // By scan, and by the logarithm of the side.
  uint8_t contexts[4][8][GROUP];                // By scan, pattern and step.
  uint8_t step_of_lane[4][GROUP];               // By scan, and by the place in a group of `hevc_coefficients`.
  uint64_t ranks[256];                          // For each set bit of a byte, how many are set above it.
  uint16_t weights[8][4][64][GROUP];            // The scaling lists, by number, size and cell.
  uint8_t largest_weights[8][4];                // Zero until they have been spread.
  hevc_scaling_list spread_lists[8][4];         // The tiles of a photo have the same ones.
  uint8_t low_bytes[GROUP], high_bytes[GROUP];  // What escape codes add to the levels of a group.
  uint16_t short_escapes[8][1 << SHORT_ESCAPE_BINS];  // By Rice parameter and peeked bins: the value (8) | its bins (8).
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

void hevc_residual_clear(void) { memset(&tables, 0, sizeof tables); }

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

// Appends to `mask` a flag for each step from `step` down to 1.
INLINE uint32_t read_significance(cabac *in, uint32_t mask, int step, hevc_scan scan, int pattern,
                                  uint8_t first_context) {
  if (pattern == BOTH_CODED) {
    // One context serves every flag. In memory, it would be ready later than the range.
    cabac_context *stored = &cabac_state.contexts[first_context + 2], context = *stored;
    ROLLED (int i = 1; i < GROUP; i++) mask = 2 * mask + cabac_bin_in(in, &context);
    *stored = context;
    return mask;
  }
  const uint8_t *contexts = tables.contexts[scan][pattern & 7];
  ROLLED (; step > 0; step--) mask = 2 * mask + cabac_bin(in, first_context + contexts[step & 15]);
  return mask;
}

// In these masks, bit i is for the i-th level to be decoded.
typedef struct {
  uint32_t above_one, above_two;
} level_flags;

INLINE level_flags read_level_flags(cabac *in, int count, int set) {
  uint32_t end = 1 << least(count, FLAGGED_LEVELS), bit = 1;
  uint8_t first_context = ABOVE_ONE_CONTEXTS + 4 * set;
  ROLLED (int context = 1; !cabac_bin(in, first_context + context); context += context < 3) {
    if ((bit *= 2) == end) return (level_flags){0, 0};
  }
  uint32_t first = bit, above_one = bit;
  cabac_context context = cabac_state.contexts[first_context];
  ROLLED (bit *= 2; bit != end; bit *= 2) above_one |= bit & -cabac_bin_in(in, &context);
  cabac_state.contexts[first_context] = context;
  return (level_flags){above_one, first & -cabac_bin(in, ABOVE_TWO_CONTEXTS + set)};
}

// Reads the signs and the escape codes, which are all bypassed. Returns the signs, with the first in bit 15.
INLINE uint32_t read_signs_and_escapes(cabac *in, int count, bool hides_sign, level_flags flags, uint32_t *all_levels) {
  uint64_t peeked = cabac_peek(in);
  uint32_t used = count - hides_sign, rice = 0;
  uint32_t signs = peeked_number(peeked, used) << hides_sign, sum = count + __builtin_popcount(flags.above_one);
  uint32_t escapes =
      (flags.above_one & (flags.above_one - 1)) | flags.above_two | (((1 << count) - 1) & -(1 << FLAGGED_LEVELS));
  for (; escapes != 0; escapes &= escapes - 1) {
    uint32_t i = __builtin_ctz(escapes) & 15, flagged = 1 + (flags.above_one >> i & 1);
    uint32_t code = tables.short_escapes[rice & 7][peeked << used >> (64 - SHORT_ESCAPE_BINS)];
    uint32_t added = (code >> 8) + (flags.above_two >> i & 1), end = used + (uint8_t)code;
    if (__builtin_expect(end > PEEKED_BINS, false)) {
      int bins;
      cabac_drop(in, peeked, used), peeked = cabac_peek(in);
      added = escape_in(peeked, rice, &bins) + (flags.above_two >> i & 1), end = bins;
      tables.high_bytes[i] = (added + flagged) >> 8, *all_levels |= added + flagged;
    }
    tables.low_bytes[i] = added, used = end, sum += added;
    rice = least(rice + (added + flagged > 3u << rice), MAX_RICE);
  }
  cabac_drop(in, peeked, used);
  return (signs | (sum & hides_sign)) << (GROUP - count);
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
                        const uint16_t *weights, scaling by) {
  v128_t masks = wasm_i32x4_splat(above_one | signs << 16), zeros = wasm_i8x16_splat(0),
         flat = wasm_i16x8_splat(FLAT_WEIGHT);
  v128_t rising = wasm_u64x2_splat(0x8040201008040201), falling = wasm_u64x2_splat(0x0102040810204080);
  v128_t are_above_one = wasm_i8x16_shuffle(masks, masks, 0, 0, 0, 0, 0, 0, 0, 0, 1, 1, 1, 1, 1, 1, 1, 1) & rising;
  v128_t are_negative = wasm_i8x16_shuffle(masks, masks, 3, 3, 3, 3, 3, 3, 3, 3, 2, 2, 2, 2, 2, 2, 2, 2) & falling;
  v128_t low = wasm_i8x16_add(wasm_v128_load(tables.low_bytes),
                              wasm_i8x16_add(wasm_i8x16_eq(are_above_one, zeros), wasm_i8x16_splat(2)));
  v128_t high = wasm_v128_load(tables.high_bytes);
  wasm_v128_store(tables.low_bytes, zeros), wasm_v128_store(tables.high_bytes, zeros);

  uint8_t early = significant, late = significant >> 8;
  uint64_t early_ranks = tables.ranks[early] + __builtin_popcount(late) * UINT64_C(0x0101010101010101);
  v128_t order = wasm_i8x16_relaxed_swizzle(wasm_u64x2_make(early_ranks, tables.ranks[late]),
                                            wasm_v128_load(tables.step_of_lane[scan]));
  low = wasm_i8x16_relaxed_swizzle(low, order), high = wasm_i8x16_relaxed_swizzle(high, order);
  are_negative = wasm_i8x16_relaxed_swizzle(wasm_i8x16_eq(are_negative, falling), order);
  to[0] =
      scale(zip_low8(low, high), zip_low8(are_negative, are_negative), weights ? wasm_v128_load(weights) : flat, by);
  to[1] = scale(zip_high8(low, high), zip_high8(are_negative, are_negative),
                weights ? wasm_v128_load(weights + 8) : flat, by);
}

INLINE uint64_t read_residual(int log, int list, hevc_scan scan, int qp) {
  bool is_chroma = list % HEVC_INTER_LISTS > 0, has_scaling_lists = tables.has_scaling_lists;
  cabac in_registers = cabac_state.decoder, *in = &in_registers;
  unsigned last = read_last_step(in, log, is_chroma, scan), size = (log - 2) & 3;
  int corner_context = SIGNIFICANT_CONTEXTS + is_chroma * CHROMA_SIGNIFICANT_CONTEXTS;
  int block_context = corner_context + (log == 2                ? 0
                                        : log > 3               ? (is_chroma ? 12 : 21)
                                        : scan == DIAGONAL_SCAN ? 9
                                                                : 15);
  scaling scaling = scaling_for(log, qp);
  // A weight times the factor must fit in 16 bits, as every default one does.
  if (tables.largest_weights[list][size] * scaling.plain_factor > INT16_MAX) return 0;
  uint64_t coded = 0;
  uint32_t all_levels = 0;
  level_flags flags = {0, 0};
  for (int group = last / GROUP, steps = last % GROUP; group >= 0; group--, steps = GROUP) {
    unsigned cell = log == 2 ? 0 : tables.cells[scan][size][group & 63] & 63;
    int pattern =
        log == 2 ? LONE_GROUP
                 : (coded >> cell >> 8 & RIGHT_CODED) | ((coded & ~UINT64_C(0x0101010101010101)) >> cell & BELOW_CODED);
    bool is_inner = steps == GROUP && group > 0, is_later_luma = group > 0 && !is_chroma;
    if (is_inner && !cabac_bin(in, GROUP_CODED_CONTEXTS + 2 * is_chroma + (pattern != 0))) continue;
    coded |= UINT64_C(1) << cell;

    int first_context = block_context + 3 * is_later_luma;
    uint32_t significant = read_significance(in, steps < GROUP, steps - 1, scan, pattern, first_context);
    if (steps > 0) {
      int context = group == 0 ? corner_context : first_context + 2;
      significant = 2 * significant + (is_inner && significant == 0 ? 1 : cabac_bin(in, context));
    }
    if (significant == 0) break;

    int count = __builtin_popcount(significant);
    flags = read_level_flags(in, count, 4 * is_chroma + 2 * is_later_luma + (flags.above_one != 0));
    bool hides_sign = significant >> __builtin_ctz(significant) >= tables.least_mask_that_hides;
    uint32_t signs = read_signs_and_escapes(in, count, hides_sign, flags, &all_levels);
    write_group(hevc_coefficients[cell], scan, significant, flags.above_one, signs,
                has_scaling_lists ? tables.weights[list][size][cell] : NULL, scaling);
  }
  cabac_state.decoder = in_registers;
  return all_levels > INT16_MAX ? 0 : coded;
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

uint64_t hevc_read_residual_4x4(int list, hevc_scan scan, int qp) { return read_residual(2, list & 7, scan & 3, qp); }

uint64_t hevc_read_residual(int log, int list, hevc_scan scan, int qp) {
  __builtin_assume(log > 2);
  return read_residual(log, list & 7, scan & 3, qp);
}
