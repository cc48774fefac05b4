// Reads a macroblock's coefficients, and adds their transforms to its prediction (sections 7.3.5.3, 8.5 and 9.3.3.1.3).

#include "../codecs/vector/h264_transform.h"
#include "coding/pairs.h"
#include "h264/state.h"

// The kinds of block.
enum { LUMA_DC, LUMA_AC, LUMA, CHROMA_DC, CHROMA_AC, LARGE };

// Two blocks of 4 x 4 are transformed at once, so the coefficient at (x, y) is number  8 * x + 2 * y + which.
// In a block of 8 x 8 it is number  8 * x + y.  A step of a scan has that number in its low byte, and above it 64 times
// its scale.
typedef uint32_t step;

// Each coefficient has a flag, and after a set one comes another that says whether it was the last. No processor can
// predict those, so they are the nodes of a machine, and only its end is a branch. A link to a node is
//
//   whether the block ends (1 bit) | the place in the scan (6) | whether that has a coefficient (1) | its context (8)
//
// and a node is its links after a 0 and a 1, and then the same two the other way around.
typedef uint64_t node;
enum { ENDS = 0x8000, SMALL_FLAG_CONTEXTS = 105, LARGE_FLAG_CONTEXTS = 402 };

static struct {
  node nodes[8][256];   // By kind of block, and by the upper byte of a link.
  uint64_t found[256];  // By that byte: the bit of its place, if that has a coefficient.
  step small_scans[64][16], large_scans[64][64], luma_dc_scan[16], chroma_dc_scan[16];  // The first two are by QP.
  int16_t blocks[4][64], dcs[64];                                                       // Zeros between macroblocks.
} tables __attribute__((aligned(16)));

static void make_scan(step *scan, int side, int qp) {
  static const uint8_t SMALL[6][3] = {{10, 13, 16}, {11, 14, 18}, {13, 16, 20},
                                      {14, 18, 23}, {16, 20, 25}, {18, 23, 29}};
  static const uint8_t LARGE_SCALES[6][6] = {{20, 18, 32, 19, 25, 24}, {22, 19, 35, 21, 28, 26},
                                             {26, 23, 42, 24, 33, 31}, {28, 25, 45, 26, 35, 33},
                                             {32, 28, 51, 30, 40, 38}, {36, 32, 58, 34, 46, 43}};
  static const uint8_t LARGE_CLASSES[4][4] = {{0, 3, 4, 3}, {3, 1, 5, 1}, {4, 5, 2, 5}, {3, 1, 5, 1}};
  ROLLED (int diagonal = 0; diagonal < 2 * side - 1; diagonal++) {
    ROLLED (int i = most(0, diagonal - side + 1); i <= least(diagonal, side - 1); i++) {
      int x = diagonal % 2 ? diagonal - i : i, y = diagonal - x;
      int scale =
          side == 4 ? 64 * SMALL[qp % 6][x % 2 + y % 2] : 16 * LARGE_SCALES[qp % 6][LARGE_CLASSES[y % 4][x % 4]];
      *scan++ = scale << qp / 6 << 8 | (8 * x + 8 / side * y);
    }
  }
}

static const uint8_t FIRST_FLAGS[8] = {0, 15, 29, 44, 47};

static void make_nodes(int kind, int count) {
  enum { TO_LAST = 61, LARGE_TO_LAST = 15 };
  static const uint8_t SIGNIFICANT[64] = {
      0, 1, 2,  3,  4,  5,  5, 4, 4, 3, 3,  4,  4, 4, 5, 5,  4,  4,  4,  4, 3, 3,  6,  7, 7,  7,  8,  9,  10, 9,  8, 7,
      7, 6, 11, 12, 13, 11, 6, 7, 8, 9, 14, 10, 9, 8, 6, 11, 12, 13, 11, 6, 9, 14, 10, 9, 11, 12, 13, 11, 14, 10, 12};
  ROLLED (int place = 0, next = 1; next < count; place++, next++) {
    int last = place == 0 ? 0 : place < 32 ? 1 + place / 16 : place < 48 ? place / 8 - 1 : place / 4 - 7;
    node onward = next + 1 == count ? ENDS | (2 * next + 1) << 8
                                    : 2 * next << 8 | (kind == LARGE ? SIGNIFICANT[next] : FIRST_FLAGS[kind] + next);
    node to_last = (2 * place + 1) << 8 | (kind == LARGE ? LARGE_TO_LAST + last : FIRST_FLAGS[kind] + TO_LAST + place);
    tables.nodes[kind][2 * place] = onward * 0x0001000000000001 + to_last * 0x100010000;
    tables.nodes[kind][2 * place + 1] = onward * 0x0001000000000001 + (node)ENDS * 0x100010000;
  }
}

void h264_make_residual_tables(void) {
  static const uint8_t COUNTS[] = {16, 15, 16, 4, 15, 64};
  ROLLED (int kind = 0; kind <= LARGE; kind++) make_nodes(kind, COUNTS[kind]);
  ROLLED (int i = 0; i < 256; i++) tables.found[i] = (uint64_t)(i % 2) << i / 2 % 64;
  ROLLED (int qp = 0; qp <= H264_MAX_QP; qp++)
    make_scan(tables.small_scans[qp], 4, qp), make_scan(tables.large_scans[qp], 8, qp);
  for (int i = 0; i < 16; i++)
    tables.luma_dc_scan[i] = 64 << 8 | (uint8_t)tables.small_scans[0][i], tables.chroma_dc_scan[i] = 64 << 8 | 2 * i;
}

void h264_release_residual(void) { memset(&tables, 0, sizeof tables); }

INLINE cabac_context *context_at(int index) { return &cabac_state.contexts[index & 511]; }

// Returns a bit for each place that has a coefficient.
INLINE uint64_t read_places(cabac *coder, int kind, int first_context) {
  enum { TURNS = 2 };
  uint64_t places = 0;
  uint32_t link = FIRST_FLAGS[kind & 7];
  cabac_refill(coder);
  for (;; cabac_hold(coder, TURNS)) {
    UNROLLED (int i = 0; i < TURNS; i++) {
      cabac_context *context = &cabac_state.contexts[first_context + (uint8_t)link];
      uint32_t links = tables.nodes[kind & 7][(uint8_t)(link >> 8)] >> (*context << 5 & 63);
      link = __builtin_unpredictable(cabac_is_lps(coder, context)) ? links >> 16 : links;
      places |= tables.found[(uint8_t)(link >> 8)];
      if (link & ENDS) return places;
    }
  }
}

INLINE void read_levels(cabac *coder, uint64_t places, int first_context, const step *scan, int16_t *block) {
  enum { MAX_UNARY = 15, MAX_ONES = 15, ABOVE_TWO_CONTEXTS = 5 };
  for (uint8_t ones_context = 1, larger = 0; places != 0;) {
    int place = 63 - __builtin_clzll(places);
    places ^= UINT64_C(1) << place;
    uint32_t level = 1;
    if (cabac_bin_in(coder, context_at(first_context) + ones_context)) {
      cabac_context *stored = context_at(first_context) + ABOVE_TWO_CONTEXTS + larger, context = *stored;
      ROLLED (level = 2; level < MAX_UNARY && cabac_bin_in(coder, &context);) level++;
      *stored = context, ones_context = 0, larger += larger < 4;
      if (level == MAX_UNARY) {
        int ones = cabac_bypass_unary(coder, MAX_ONES);
        h264.is_damaged |= ones == MAX_ONES;
        level += (1 << ones) - 1 + cabac_bypass(coder, ones);
      }
    } else {
      ones_context += ones_context - 1u < 3;
    }
    uint32_t is_negative = -cabac_bypass_one(coder),
             scaled = ((level ^ is_negative) - is_negative) * (scan[place & 63] >> 8);
    block[scan[place & 63] & 63] = (scaled + 32) >> 6;
  }
}

// The scan and the block count from the start of `tables`.
APART void read_small(int kind, unsigned scan, unsigned block) {
  static const uint8_t LEVELS[8] = {0, 10, 20, 30, 39};
  enum { LEVEL_CONTEXTS = 227 };
  cabac coder = *in;
  read_levels(&coder, read_places(&coder, kind, SMALL_FLAG_CONTEXTS), LEVEL_CONTEXTS + LEVELS[kind & 7],
              (const step *)&tables + (scan & 0x3FFF), (int16_t *)&tables + (block & 0x7FFF));
  *in = coder;
}

// Returns whether it has any coefficients.
INLINE bool read_block(int kind, uint32_t left, uint32_t upper, const step *scan, int16_t *block) {
  if (!bin(CODED_CONTEXTS + 4 * kind + (left & 1) + 2 * (upper & 1))) return false;
  read_small(kind, scan - (const step *)&tables, block - (int16_t *)&tables);
  return true;
}

APART void add_large(uint8_t *to) {
  enum { LEVEL_CONTEXTS = 426 };
  cabac coder = *in;
  read_levels(&coder, read_places(&coder, LARGE, LARGE_FLAG_CONTEXTS), LEVEL_CONTEXTS, tables.large_scans[h264.qp & 63],
              tables.blocks[0]);
  *in = coder;
  add_transform_8x8(to, FRAME_STRIDE, tables.blocks[0], transform_8, 6);
}

// Of luma, the two blocks lie side by side, or only the first is used.
typedef enum { ONE_OF_LUMA, TWO_OF_LUMA, CB_AND_CR } pairing;

INLINE void add_pair(uint8_t *to, int16_t *block, pairing pairing) {
  lanes rows[4];
  UNROLLED (int i = 0; i < 4; i++)
    rows[i] = load_lanes(block + 8 * i), wasm_v128_store(block + 8 * i, wasm_i8x16_splat(0));
  transform_4(rows), transpose_pairs(rows), transform_4(rows);
  UNROLLED (int i = 0; i < 4; i++, to += FRAME_STRIDE) {
    lanes row = (lanes)rounded_shift((v128_t)rows[i], 6);
    if (pairing != CB_AND_CR) row = __builtin_shufflevector(row, row, 0, 2, 4, 6, 1, 3, 5, 7);
    v128_t before =
        pairing == ONE_OF_LUMA ? wasm_u16x8_extend_low_u8x16(wasm_v128_load32_zero(to)) : wasm_u16x8_load8x8(to);
    store_as_pixels(to, (v128_t)((lanes)before + row), pairing == ONE_OF_LUMA ? 4 : 8);
  }
}

INLINE uint32_t first_scale(int qp) { return tables.small_scans[qp & 63][0] >> 14; }

static void transform_luma_dcs(void) {
  int values[16];
  for (int i = 0; i < 16; i++) values[i] = tables.dcs[2 * i];
  UNROLLED (int pass = 0; pass < 8; pass++) {
    int apart = pass < 4 ? 1 : 4, *v = values + pass % 4 * (5 - apart);
    int a = v[0] + v[apart], b = v[0] - v[apart], c = v[2 * apart] + v[3 * apart], d = v[2 * apart] - v[3 * apart];
    v[0] = a + c, v[apart] = a - c, v[2 * apart] = b - d, v[3 * apart] = b + d;
  }
  for (int i = 0; i < 16; i++) tables.dcs[2 * i] = (values[i] * first_scale(h264.qp) + 2) >> 2;
}

// The masks are those of `macroblock.coded`. Returns the block's bit of it.
INLINE uint32_t read_luma_block(int x, int y, bool has_dc, int which, uint32_t coded, uint32_t lefts, uint32_t uppers) {
  int at = 4 * y + x;
  uint32_t left = x > 0 ? coded >> (at - 1) : lefts >> (at + 3), upper = (coded << 4 | (uppers >> 12 & 15)) >> at;
  return read_block(LUMA - has_dc, left, upper, tables.small_scans[h264.qp & 63] + has_dc, tables.blocks[0] + which)
         << at;
}

// Each block is predicted from those before it.
APART uint32_t read_luma_by_modes(int pattern, const uint8_t *modes, uint32_t lefts, uint32_t uppers) {
  uint32_t coded = 0;
  ROLLED (int i = 0; i < 16; i++) {
    int x = (i & 1) + (i >> 1 & 2), y = (i >> 1 & 1) + (i >> 2 & 2);
    h264_predict_4x4(x, y, modes[8 * y + x] - 1);
    uint32_t own = pattern >> i / 4 & 1 ? read_luma_block(x, y, false, 0, coded, lefts, uppers) : 0;
    if (own != 0) coded |= own, add_pair(h264.luma + 4 * (y * FRAME_STRIDE + x), tables.blocks[0], ONE_OF_LUMA);
  }
  return coded;
}

INLINE uint32_t read_luma_in_pairs(int pattern, bool has_dc, uint32_t lefts, uint32_t uppers) {
  uint32_t coded = 0;
  bool has_dcs = has_dc && read_block(LUMA_DC, lefts >> DC_CODED, uppers >> DC_CODED, tables.luma_dc_scan, tables.dcs);
  if (has_dcs) transform_luma_dcs();
  ROLLED (int quarters = has_dcs ? 15 : pattern & 15; quarters != 0; quarters &= quarters - 1) {
    ROLLED (int quarter = __builtin_ctz(quarters), x = quarter % 2 * 2, i = 0; i < 2; i++) {
      int y = (quarter & 2) + i;
      uint32_t before = coded;
      UNROLLED (int which = 0; which < 2; which++) {
        if (pattern >> quarter & 1) coded |= read_luma_block(x + which, y, has_dc, which, coded, lefts, uppers);
        int16_t *dc = &tables.dcs[(8 * (x + which) + 2 * y) & 31];
        if (has_dcs) tables.blocks[0][which] = *dc, *dc = 0;
      }
      if (has_dcs || coded != before) add_pair(h264.luma + 4 * (y * FRAME_STRIDE + x), tables.blocks[0], TWO_OF_LUMA);
    }
  }
  return coded | has_dcs << DC_CODED;
}

INLINE uint32_t read_large_luma(int pattern, const uint8_t *modes) {
  uint32_t coded = 0;
  ROLLED (int quarters = modes != NULL ? 15 : pattern & 15; quarters != 0; quarters &= quarters - 1) {
    int quarter = __builtin_ctz(quarters), x = quarter % 2 * 2, y = quarter & 2;
    if (modes != NULL) h264_predict_8x8(x, y, modes[8 * y + x] - 1);
    if (pattern >> quarter & 1) coded |= 0x33 << (4 * y + x), add_large(h264.luma + 4 * (y * FRAME_STRIDE + x));
  }
  return coded;
}

// Returns the DC of each of the four pairs of blocks.
INLINE v128_t transform_chroma_dcs(int qp) {
  lanes v = load_lanes(tables.dcs);
  wasm_v128_store(tables.dcs, wasm_i8x16_splat(0));
  v = __builtin_shufflevector(v, v, 2, 3, 0, 1, 6, 7, 4, 5) + v * (lanes){1, 1, -1, -1, 1, 1, -1, -1};
  v = __builtin_shufflevector(v, v, 4, 5, 6, 7, 0, 1, 2, 3) + v * (lanes){1, 1, 1, 1, -1, -1, -1, -1};
  v128_t scale = wasm_i16x8_splat(first_scale(qp));
  return wasm_i16x8_narrow_i32x4(wasm_i32x4_extmul_low_i16x8((v128_t)v, scale) >> 1,
                                 wasm_i32x4_extmul_high_i16x8((v128_t)v, scale) >> 1);
}

INLINE uint32_t read_chroma(bool has_ac, uint32_t lefts, uint32_t uppers) {
  uint32_t coded = 0;
  int qp = chroma_qp_of(h264.qp);
  ROLLED (int at = DC_CODED + 1; at <= DC_CODED + 2; at++) {
    coded |= read_block(CHROMA_DC, lefts >> at, uppers >> at, tables.chroma_dc_scan, tables.dcs + at - DC_CODED - 1)
             << at;
  }
  ROLLED (int i = 0; has_ac && i < 8; i++) {
    int at = CHROMA_CODED + i;
    uint32_t left = i & 1 ? coded >> (at - 1) : lefts >> (at + 1),
             upper = i & 2 ? coded >> (at - 2) : uppers >> (at + 2);
    coded |= read_block(CHROMA_AC, left, upper, tables.small_scans[qp & 63] + 1, tables.blocks[i % 4] + i / 4) << at;
  }
  v128_t dcs = transform_chroma_dcs(qp);
  if (has_ac) {
    UNROLLED (int i = 0; i < 4; i++) memcpy(tables.blocks[i], &(int32_t){dcs[i]}, sizeof(int32_t));
    ROLLED (int i = 0; i < 4; i++)
      add_pair(h264.chroma + i / 2 * 4 * FRAME_STRIDE + i % 2 * 8, tables.blocks[i], CB_AND_CR);
    return coded;
  }
  dcs = rounded_shift(dcs, 6);
  uint8_t *to = h264.chroma;
  UNROLLED (int y = 0; y < 8; y++, to += FRAME_STRIDE) {
    v128_t low = wasm_i16x8_add(wasm_u16x8_load8x8(to), wasm_i32x4_splat(dcs[y / 4 * 2]));
    wasm_v128_store(to, wasm_u8x16_narrow_i16x8(
                            low, wasm_i16x8_add(wasm_u16x8_load8x8(to + 8), wasm_i32x4_splat(dcs[y / 4 * 2 + 1]))));
  }
  return coded;
}

// To an intra macroblock, one that is not there counts as coded.
void h264_read_residual(int pattern, bool has_luma_dc, const uint8_t *modes) {
  macroblock *own = own_macroblock();
  uint32_t lefts = h264.x > 0 ? own[-1].coded : -own->is_intra,
           uppers = h264.has_above ? upper_macroblock()->coded : -own->is_intra;
  own->coded = own->has_large_transform ? read_large_luma(pattern, modes)
               : modes != NULL          ? read_luma_by_modes(pattern, modes, lefts, uppers)
                                        : read_luma_in_pairs(pattern, has_luma_dc, lefts, uppers);
  if (pattern >= 16) own->coded |= read_chroma(pattern >= 32, lefts, uppers);
}
