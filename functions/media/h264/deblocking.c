// The loop filter (section 8.7), on sixteen bytes at a time.
//
// An edge of 4 pixels has the strength 1 if it is only among a macroblock's weak edges, 2 if it is only among its coded
// ones, and 3 if it is among both. That becomes 4 between macroblocks.

#include "../codecs/vector/lanes.h"
#include "h264/state.h"

// What a QP decides. The limits are by strength, and the first is negative.
typedef struct {
  uint8_t alpha, beta, spare[2];
  int8_t limits[4];
} thresholds;

static struct {
  thresholds by_qp[64];
  uint8_t chroma_qps[64];
} tables;

void h264_start_deblocking(void) {
  static const uint8_t ALPHAS[] = {[16] = 4, 4,  5,   6,   7,   8,   9,   10,  12,  13,  15,  17,
                                   20,       22, 25,  28,  32,  36,  40,  45,  50,  56,  63,  71,
                                   80,       90, 101, 113, 127, 144, 162, 182, 203, 226, 255, 255};
  static const uint8_t BETAS[] = {[16] = 2, 2,  2,  3,  3,  3,  3,  4,  4,  4,  6,  6,  7,  7,  8,  8,  9,  9,
                                  10,       10, 11, 11, 12, 12, 13, 13, 14, 14, 15, 15, 16, 16, 17, 17, 18, 18};
  static const int8_t LIMITS[3][H264_MAX_QP + 1] = {
      {[23] = 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 2, 2, 2, 2, 3, 3, 3, 4, 4, 4, 5, 6, 6, 7, 8, 9, 10, 11, 13},
      {[21] = 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 2, 2, 2, 2, 3, 3, 3, 4, 4, 5, 5, 6, 7, 8, 8, 10, 11, 12, 13, 15, 17},
      {[17] = 1, 1, 1, 1, 1, 1, 1, 1, 1,  1,  2,  2,  2,  2,  3,  3,  3, 4,
       4,        4, 5, 6, 6, 7, 8, 9, 10, 11, 13, 14, 16, 18, 20, 23, 25}};
  for (int qp = 0; qp <= H264_MAX_QP; qp++) {
    int a = clamp(qp + h264.headers.slice.alpha_offset, 0, H264_MAX_QP),
        beta = BETAS[clamp(qp + h264.headers.slice.beta_offset, 0, H264_MAX_QP)];
    tables.by_qp[qp] =
        (thresholds){beta > 0 ? ALPHAS[a] : 0, beta, .limits = {-1, LIMITS[0][a], LIMITS[1][a], LIMITS[2][a]}};
    tables.chroma_qps[qp] = chroma_qp_of(qp);
  }
}

void h264_release_deblocking(void) { memset(&tables, 0, sizeof tables); }

// ---- Which edges motion makes weak ----

// Four blocks.
typedef struct {
  v128_t vectors[2], ids[2];
} motions;

INLINE motions motions_at(int x, int y, int step, int lists) {
  motions self = {};
  UNROLLED (int list = 0; list < lists; list++) {
    const uint32_t *at = vector_at(list, 0, 0) + x + y * GRID_STRIDE, *notes = at + NOTES;
    self.vectors[list] = step == 1 ? wasm_v128_load(at) : wasm_u32x4_make(at[0], at[step], at[2 * step], at[3 * step]);
    self.ids[list] =
        step == 1 ? wasm_v128_load(notes) : wasm_u32x4_make(notes[0], notes[step], notes[2 * step], notes[3 * step]);
  }
  return self;
}

// Not zero unless the two point into the same frame within a pixel.
INLINE v128_t apart(motions a, int a_list, motions b, int b_list) {
  v128_t distance = wasm_i16x8_abs(wasm_i16x8_sub_sat(a.vectors[a_list], b.vectors[b_list]));
  return (distance & wasm_i16x8_splat(~3)) | wasm_u32x4_shr(a.ids[a_list] ^ b.ids[b_list], ID_SHIFT);
}

// All ones where they are alike.
INLINE v128_t are_alike(motions a, motions b, int lists) {
  if (lists == 1) return apart(a, 0, b, 0) == 0;
  return ((apart(a, 0, b, 0) | apart(a, 1, b, 1)) == 0) | ((apart(a, 0, b, 1) | apart(a, 1, b, 0)) == 0);
}

INLINE uint32_t unlike_mask(const v128_t rows[4]) {
  return ~wasm_i8x16_bitmask(
      wasm_i8x16_narrow_i16x8(wasm_i16x8_narrow_i32x4(rows[0], rows[1]), wasm_i16x8_narrow_i32x4(rows[2], rows[3])));
}

INLINE void mark_moved_edges(bool is_uniform, int lists) {
  macroblock *own = own_macroblock();
  motions above = motions_at(0, h264.has_above - 2, 1, lists);
  if (is_uniform) {
    motions row = motions_at(0, 0, 1, lists);
    own->weak_edges[0] = ~wasm_i8x16_bitmask(are_alike(row, motions_at(-1, 0, GRID_STRIDE, lists), lists)) & 0x1111;
    own->weak_edges[1] = wasm_i32x4_bitmask(~are_alike(row, above, lists));
    return;
  }
  v128_t to_left[4], to_above[4];
  UNROLLED (int y = 0; y < 4; y++) {
    motions row = motions_at(0, y, 1, lists);
    to_left[y] = are_alike(row, motions_at(-1, y, 1, lists), lists), to_above[y] = are_alike(row, above, lists);
    above = row;
  }
  own->weak_edges[0] = unlike_mask(to_left), own->weak_edges[1] = unlike_mask(to_above);
}

void h264_mark_moved_edges(bool is_uniform) {
  h264.headers.slice.list_count == 1 ? mark_moved_edges(is_uniform, 1) : mark_moved_edges(is_uniform, 2);
}

// ---- The filters. Lines are named as in lanes.h. ----

INLINE v128_t bytes_of(int value) { return wasm_u8x16_splat(value); }
INLINE v128_t gap(v128_t a, v128_t b) { return wasm_u8x16_sub_sat(a, b) | wasm_u8x16_sub_sat(b, a); }
INLINE v128_t is_far(v128_t a, v128_t b, v128_t limit) {
  return wasm_i8x16_eq(wasm_u8x16_sub_sat(limit, gap(a, b)), bytes_of(0));
}
INLINE v128_t mean_down(v128_t a, v128_t b) { return wasm_i8x16_sub(wasm_u8x16_avgr(a, b), (a ^ b) & bytes_of(1)); }

// A larger step is in the picture itself.
INLINE v128_t is_true_edge(const v128_t *v, v128_t alpha, v128_t beta) {
  v128_t rough = wasm_u8x16_max(gap(v[P1], v[P0]), gap(v[Q1], v[Q0]));
  return wasm_i8x16_eq(wasm_u8x16_min(wasm_u8x16_sub_sat(beta, rough), wasm_u8x16_sub_sat(alpha, gap(v[P0], v[Q0]))),
                       bytes_of(0));
}

// The step is  (4 * (q0 - p0) + p1 - q1 + 4) >> 3.  Means of bytes give it with a bias.
INLINE void soften(v128_t *v, v128_t limit) {
  v128_t outer =
      wasm_u8x16_avgr(wasm_u8x16_avgr(wasm_u8x16_avgr(v[P1], ~v[Q1]), bytes_of(3)), (v[P0] ^ v[Q0]) & bytes_of(1));
  v128_t biased = wasm_u8x16_add_sat(outer, wasm_u8x16_avgr(v[Q0], ~v[P0])), bias = bytes_of(128 + 33);
  v128_t up = wasm_u8x16_min(wasm_u8x16_sub_sat(biased, bias), limit),
         down = wasm_u8x16_min(wasm_u8x16_sub_sat(bias, biased), limit);
  v[P0] = wasm_u8x16_add_sat(wasm_u8x16_sub_sat(v[P0], down), up),
  v[Q0] = wasm_u8x16_add_sat(wasm_u8x16_sub_sat(v[Q0], up), down);
}

INLINE v128_t second_line(v128_t own, v128_t next, v128_t middle, v128_t limit) {
  return wasm_u8x16_min(wasm_u8x16_max(mean_down(next, middle), wasm_u8x16_sub_sat(own, limit)),
                        wasm_u8x16_add_sat(own, limit));
}

INLINE void filter_weakly(v128_t *v, v128_t alpha, v128_t beta, v128_t limits, bool is_luma) {
  v128_t applies = wasm_v128_andnot(wasm_i8x16_gt(limits, bytes_of(-1)), is_true_edge(v, alpha, beta));
  if (!is_luma) return soften(v, wasm_i8x16_add(limits, bytes_of(1)) & applies);
  v128_t p_is_smooth = wasm_v128_andnot(applies, is_far(v[P2], v[P0], beta)),
         q_is_smooth = wasm_v128_andnot(applies, is_far(v[Q2], v[Q0], beta));
  v128_t middle = wasm_u8x16_avgr(v[P0], v[Q0]);
  soften(v, wasm_i8x16_sub(wasm_i8x16_sub(limits & applies, p_is_smooth), q_is_smooth));
  v[P1] = second_line(v[P1], v[P2], middle, limits & p_is_smooth),
  v[Q1] = second_line(v[Q1], v[Q2], middle, limits & q_is_smooth);
}

// `p` points at the line next to the edge, and `away` leads from the edge.
INLINE void filter_side_strongly(v128_t *to, const v128_t *p, int away, v128_t applies, v128_t is_flat, bool is_luma) {
  to[0] = wasm_v128_bitselect(wasm_u8x16_avgr(p[away], mean_down(p[0], p[-2 * away])), p[0], applies);
  if (!is_luma) return;
  v128_t made[3][2];
  UNROLLED (int half = 0; half < 2; half++) {
    lanes w[6];
    UNROLLED (int i = 0; i < 6; i++) w[i] = (lanes)(half ? zip_high8 : zip_low8)(p[(i - 2) * away], bytes_of(0));
    lanes inner = w[1] + w[2] + w[3], four = inner + w[4];
    made[0][half] = rounded_shift((v128_t)(four + inner + w[0]), 3), made[1][half] = rounded_shift((v128_t)four, 2);
    made[2][half] = rounded_shift((v128_t)(four + 2 * (w[4] + w[5])), 3);
  }
  UNROLLED (int i = 0; i < 3; i++)
    to[i * away] = wasm_v128_bitselect(wasm_u8x16_narrow_i16x8(made[i][0], made[i][1]), to[i * away], is_flat);
}

INLINE void filter_strongly(v128_t *v, int alpha, v128_t beta, bool is_luma) {
  v128_t old[EDGE_LINES], applies = ~is_true_edge(v, bytes_of(alpha), beta),
                          is_low = wasm_v128_andnot(applies, is_far(v[P0], v[Q0], bytes_of((alpha >> 2) + 2)));
  memcpy(old, v, sizeof old);
  filter_side_strongly(v + P0, old + P0, -1, applies, wasm_v128_andnot(is_low, is_far(old[P2], old[P0], beta)),
                       is_luma);
  filter_side_strongly(v + Q0, old + Q0, 1, applies, wasm_v128_andnot(is_low, is_far(old[Q2], old[Q0], beta)), is_luma);
}

// Zipping the two halves of a list of vectors turns the bits of each byte's place by one. Enough rounds transpose it.
INLINE void zip_rounds(v128_t *v, int count, int rounds, bool are_pairs) {
  UNROLLED (int round = 0; round < rounds; round++) {
    v128_t made[8];
    UNROLLED (int i = 0; i < count; i++) {
      made[i] = (are_pairs ? (i % 2 ? zip_high16 : zip_low16) : (i % 2 ? zip_high8 : zip_low8))(v[i / 2],
                                                                                                v[i / 2 + count / 2]);
    }
    UNROLLED (int i = 0; i < count; i++) v[i] = made[i];
  }
}

// Each row has eight bytes around a vertical edge: eight lines of luma, or four of chroma.
INLINE void load_columns(v128_t *v, const uint8_t *at, bool is_luma) {
  int count = is_luma ? 8 : 4;
  v += is_luma ? P3 : P1;
  UNROLLED (int i = 0; i < count; i++) {
    v[i] = (is_luma ? zip_low8 : zip_low16)(wasm_v128_load64_zero(at - 4 + i * FRAME_STRIDE),
                                            wasm_v128_load64_zero(at - 4 + (i + count) * FRAME_STRIDE));
  }
  zip_rounds(v, count, is_luma ? 3 : 2, !is_luma);
}

// Stores 4 or 8 bytes of each row.
INLINE void store_columns(v128_t *v, uint8_t *at, int bytes, bool is_luma) {
  int count = is_luma ? bytes : bytes / 2;
  v += Q0 - count / 2, at -= bytes / 2;
  zip_rounds(v, count, __builtin_ctz(count), !is_luma);
  UNROLLED (int row = 0; row < (is_luma ? 16 : 8); row++, at += FRAME_STRIDE) {
    if (bytes == 8) store8(at, ((__u64x2)v[row / 2])[row % 2]);
    if (bytes == 4) memcpy(at, &(int32_t){v[row / 4][row % 4]}, bytes);
  }
}

// `strengths` has one for each byte of a line.
INLINE void filter_edge(uint8_t *at, int qp, v128_t strengths, bool is_strong, bool is_vertical, bool is_luma) {
  const thresholds *by = &tables.by_qp[qp & 63];
  if (by->alpha == 0) return;
  v128_t v[EDGE_LINES] = {}, beta = wasm_v128_load8_splat(&by->beta);
  int reach = is_luma ? 3 + is_strong : 2;
  if (is_vertical) load_columns(v, at, is_luma);
  UNROLLED (int i = -reach; !is_vertical && i < reach; i++) v[Q0 + i] = wasm_v128_load(at + i * FRAME_STRIDE);
  if (is_strong) filter_strongly(v, by->alpha, beta, is_luma);
  if (!is_strong)
    filter_weakly(v, wasm_v128_load8_splat(&by->alpha), beta,
                  wasm_i8x16_relaxed_swizzle(wasm_v128_load32_zero(by->limits), strengths), is_luma);
  if (is_vertical) store_columns(v, at, reach == 4 ? 8 : 4, is_luma);
  UNROLLED (int i = 1 - reach; !is_vertical && i < reach - 1; i++) wasm_v128_store(at + i * FRAME_STRIDE, v[Q0 + i]);
}

// All ones in the byte of each set bit.
INLINE v128_t spread(uint32_t mask) {
  v128_t bits = wasm_u64x2_splat(0x8040201008040201), both = wasm_u32x4_splat(mask);
  return wasm_i8x16_eq(wasm_i8x16_shuffle(both, both, 0, 0, 0, 0, 0, 0, 0, 0, 1, 1, 1, 1, 1, 1, 1, 1) & bits, bits);
}

#define STRONG(name, is_vertical)                                              \
  APART void name(uint8_t *luma, uint8_t *chroma, int qp, int chroma_qp) {     \
    filter_edge(luma, qp, bytes_of(0), true, is_vertical, true),               \
        filter_edge(chroma, chroma_qp, bytes_of(0), true, is_vertical, false); \
  }
STRONG(filter_left_strongly, true)
STRONG(filter_top_strongly, false)

INLINE void filter_edges(const macroblock *own, uint8_t *luma, uint8_t *chroma, bool is_vertical) {
  uint32_t weak = own->weak_edges[!is_vertical], coded = own->coded_edges[!is_vertical], edges = weak | coded;
  if (edges == 0) return;
  // The first bit of each edge then says whether it has any.
  edges |= edges >> (is_vertical ? 8 : 2),
      edges = (edges | edges >> (is_vertical ? 4 : 1)) & (is_vertical ? 0x000F : 0x1111);
  int other_qp = is_vertical ? own->left_qp : own->upper_qp, own_chroma_qp = tables.chroma_qps[own->qp & 63];
  int outer_qp = (own->qp + other_qp + 1) >> 1,
      outer_chroma_qp = (own_chroma_qp + tables.chroma_qps[other_qp & 63] + 1) >> 1;
  v128_t strengths = (spread(weak) & bytes_of(1)) | (spread(coded) & bytes_of(2));
  if (weak & coded & 1) {
    (is_vertical ? filter_left_strongly : filter_top_strongly)(luma, chroma, outer_qp, outer_chroma_qp);
    edges--;
  }
  for (; edges != 0; edges &= edges - 1) {
    int bit = __builtin_ctz(edges), edge = is_vertical ? bit : bit >> 2;
    v128_t blocks = wasm_u32x4_make(0, 0x01010101, 0x02020202, 0x03030303) << (is_vertical ? 2 : 0);
    v128_t along = wasm_i8x16_relaxed_swizzle(strengths, wasm_i8x16_add(blocks, bytes_of(bit)));
    filter_edge(luma + 4 * edge * (is_vertical ? 1 : FRAME_STRIDE), edge > 0 ? own->qp : outer_qp, along, false,
                is_vertical, true);
    if (edge % 2 == 0)
      filter_edge(chroma + edge * (is_vertical ? 4 : 2 * FRAME_STRIDE), edge > 0 ? own_chroma_qp : outer_chroma_qp,
                  along, false, is_vertical, false);
  }
}

APART void filter_macroblock(const macroblock *own, uint8_t *luma, uint8_t *chroma) {
  filter_edges(own, luma, chroma, true), filter_edges(own, luma, chroma, false);
}

void h264_deblock_row(int row) {
  uint8_t *luma = h264.frame->luma + 16 * row * FRAME_STRIDE, *chroma = h264.frame->chroma + 8 * row * FRAME_STRIDE;
  for (int x = 0; x < h264.columns; x++, luma += 16, chroma += 16) {
    const macroblock *own = &h264.macroblocks[row & 1][1 + (x & (MAX_COLUMNS - 1))];
    if ((own->weak_edges[0] | own->weak_edges[1] | own->coded_edges[0] | own->coded_edges[1]) != 0)
      filter_macroblock(own, luma, chroma);
  }
}
