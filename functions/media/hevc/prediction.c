#include "hevc/prediction.h"

#include <stdlib.h>

enum { LANES = 16, NO_LANE = 0x80, FRACTION_BITS = 5, WHOLE = 1 << FRACTION_BITS };

// A block of side n has 2 * n neighbours on each of two edges, which both start at the corner's pixel.
enum { LEFT_EDGE, UPPER_EDGE, EDGES };

// An angular mode of a block of up to 8 x 8 needs the corner and at most 15 other neighbours. They are gathered into
// one vector, from which each pixel picks and weighs two, so every mode runs the same instructions.
typedef struct {
  uint8_t gathered[EDGES][LANES];
  struct {
    uint8_t picks[LANES], weights[LANES];
  } eights[8];
} small_mode;

uint8_t hevc_canvas[CANVAS_ROWS * CANVAS_STRIDE] __attribute__((aligned(64)));

static struct __attribute__((aligned(64))) {
  small_mode small_modes[2][MODES];
  uint8_t projections[MODES]
                     [32];  // For each of the 32 places before the corner, the pixel of the other edge that it takes.
  struct {
    uint8_t before[47], corner, pixels[64 + LANES];
  } edges[EDGES];
  uint8_t transposed[32 * 32];
} work;

// Place 0 of the main edge is the corner. This gives the pixel of the other edge that stands for a place below 0.
static int projected(int angle, int place) {
  int inverse = (256 * WHOLE - angle / 2) / -angle;
  return ((-place * inverse + 128) >> 8) - 1;
}

static void make_small_mode(small_mode *self, int log, int mode) {
  int main_edge = mode >= FIRST_VERTICAL_MODE, lanes = 1;
  uint8_t lane_of_place[32] = {0};
  memset(self->gathered, NO_LANE, sizeof self->gathered);
  for (int i = 0; i < 2 << 2 * log; i++) {
    int tap = i % 2, x = i / 2 & ((1 << log) - 1), y = i / 2 >> log,
        moved = ((main_edge == UPPER_EDGE ? y : x) + 1) * ANGLES[mode];
    int place = (main_edge == UPPER_EDGE ? x : y) + (moved >> FRACTION_BITS) + 1 + tap, fraction = moved & (WHOLE - 1);
    int weight = tap ? fraction : WHOLE - fraction;
    uint8_t *lane = &lane_of_place[place + 8];
    if (weight > 0 && place != 0 && *lane == 0) {
      *lane = lanes++;
      self->gathered[place > 0 ? main_edge : !main_edge][*lane] =
          place > 0 ? place - 1 : projected(ANGLES[mode], place);
    }
    self->eights[i / LANES].picks[i % LANES] = *lane, self->eights[i / LANES].weights[i % LANES] = weight;
  }
}

void hevc_prediction_make_tables(void) {
  ROLLED (int mode = DC_MODE + 1; mode < MODES; mode++) {
    ROLLED (int size = 0; size < 2; size++) make_small_mode(&work.small_modes[size][mode], size + 2, mode);
    ROLLED (int i = 0; i < 32 && ANGLES[mode] < 0; i++)
      work.projections[mode][i] = least(projected(ANGLES[mode], i - 32), 31);
  }
}

void hevc_prediction_clear(void) {
  memset(&work, 0, sizeof work);
  memset(hevc_canvas, 0, sizeof hevc_canvas);
}

typedef struct {
  v128_t edges[EDGES][4];
  int corner;
} neighbours;

INLINE int vectors_in_edge(int n) { return (2 * n + LANES - 1) / LANES; }

// clang-format off
INLINE v128_t column_from(const uint8_t *top, int count) {
  v128_t column = wasm_v128_load8_splat(top);
#define ROW(y) if ((y) < count) column = wasm_v128_load8_lane(top + (y) * CANVAS_STRIDE, column, y);
  ROW(1) ROW(2) ROW(3) ROW(4) ROW(5) ROW(6) ROW(7) ROW(8) ROW(9) ROW(10) ROW(11) ROW(12) ROW(13) ROW(14) ROW(15)
#undef ROW
  return column;
}
// clang-format on

// A neighbour that is not decoded takes the value of the nearest one that is.
INLINE neighbours gather(const uint8_t *block, int n, int left_count, int upper_count) {
  const uint8_t *corner = block - CANVAS_STRIDE - 1;
  neighbours self = {.corner = *corner};
  int last_left = corner[(left_count & 127) * CANVAS_STRIDE], last_upper = corner[upper_count & 127];
  if (__builtin_expect(left_count * upper_count == 0, false)) {
    self.corner = left_count > 0 ? block[-1] : upper_count > 0 ? corner[1] : 128;
    if (left_count == 0) last_left = self.corner;
    if (upper_count == 0) last_upper = self.corner;
  }
  UNROLLED (int i = 0; i < vectors_in_edge(n); i++) {
    const uint8_t *top = block + i * LANES * CANVAS_STRIDE - 1;
    v128_t left = column_from(top, 2 * n);
    v128_t upper = wasm_v128_load(corner + 1 + i * LANES);
    v128_t places = wasm_i8x16_add(wasm_i8x16_const(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15),
                                   wasm_i8x16_splat(i * LANES));
    self.edges[LEFT_EDGE][i] =
        wasm_v128_bitselect(left, wasm_u8x16_splat(last_left), wasm_i8x16_lt(places, wasm_i8x16_splat(left_count)));
    self.edges[UPPER_EDGE][i] =
        wasm_v128_bitselect(upper, wasm_u8x16_splat(last_upper), wasm_i8x16_lt(places, wasm_i8x16_splat(upper_count)));
  }
  return self;
}

// The filter is (1, 2, 1) / 4, and leaves the far end of each edge as it is. Its result is used only if `applies`.
INLINE void smooth(neighbours *self, int n, bool applies) {
  int firsts =
      wasm_u8x16_extract_lane(self->edges[LEFT_EDGE][0], 0) + wasm_u8x16_extract_lane(self->edges[UPPER_EDGE][0], 0);
  UNROLLED (int edge = 0; edge < EDGES; edge++) {
    v128_t previous = wasm_u8x16_splat(self->corner);
    UNROLLED (int i = 0; i < vectors_in_edge(n); i++) {
      bool is_last = i + 1 == vectors_in_edge(n);
      v128_t own = self->edges[edge][i], next = self->edges[edge][i + !is_last];
      v128_t before = wasm_i8x16_shuffle(previous, own, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30);
      v128_t after = wasm_i8x16_shuffle(own, next, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16);
      v128_t around = wasm_i8x16_sub(wasm_u8x16_avgr(before, after), (before ^ after) & wasm_i8x16_splat(1));
      v128_t changed = wasm_i8x16_splat(-applies) & wasm_u64x2_make(UINT64_MAX, UINT64_MAX >> 8 * is_last);
      self->edges[edge][i] = wasm_v128_bitselect(wasm_u8x16_avgr(own, around), own, changed);
      previous = own;
    }
  }
  self->corner += (((firsts + 2 * self->corner + 2) >> 2) - self->corner) & -applies;
}

// If both edges of a block of 32 x 32 are nearly straight ramps, they are made so.
INLINE bool smooth_strongly(neighbours *self) {
  int ends[EDGES];
  UNROLLED (int edge = 0; edge < EDGES; edge++) {
    ends[edge] = wasm_u8x16_extract_lane(self->edges[edge][3], 15);
    if (abs(self->corner + ends[edge] - 2 * wasm_u8x16_extract_lane(self->edges[edge][1], 15)) >= 8) return false;
  }
  UNROLLED (int i = 0; i < EDGES * 4; i++) {
    v128_t halves[2], rise = wasm_i16x8_splat(ends[i / 4] - self->corner), start = wasm_i16x8_splat(self->corner);
    UNROLLED (int h = 0; h < 2; h++)
      halves[h] =
          wasm_i16x8_add(start, rounded_shift(wasm_i16x8_mul(rise, counting_from(i % 4 * LANES + 8 * h + 1)), 6));
    self->edges[i / 4][i % 4] = wasm_u8x16_narrow_i16x8(halves[0], halves[1]);
  }
  return true;
}

INLINE void predict_small_angular(uint8_t *block, int n, int mode, const neighbours *around) {
  const small_mode *table = &work.small_modes[n / 8][mode & 63];
  v128_t used = wasm_u32x4_make(around->corner, 0, 0, 0);
  UNROLLED (int edge = 0; edge < EDGES; edge++)
    used |= wasm_i8x16_relaxed_swizzle(around->edges[edge][0], wasm_v128_load(table->gathered[edge]));
  v128_t eights[8];
  UNROLLED (int i = 0; i < n * n / 8; i++) {
    v128_t pairs = wasm_i8x16_relaxed_swizzle(used, wasm_v128_load(table->eights[i].picks));
    eights[i] = rounded_shift(weigh_pairs(pairs, wasm_v128_load(table->eights[i].weights)), FRACTION_BITS);
    if (n == 8) store_as_pixels(block + i * CANVAS_STRIDE, eights[i], 8);
  }
  if (n == 4) canvas_store_4x4(block, wasm_u8x16_narrow_i16x8(eights[0], eights[1]));
}

INLINE void transpose_8x8(uint8_t *block, const uint8_t *from, int stride) {
  v128_t twos[4];
  UNROLLED (int i = 0; i < 4; i++)
    twos[i] =
        zip_low8(wasm_v128_load64_zero(from + 2 * i * stride), wasm_v128_load64_zero(from + (2 * i + 1) * stride));
  UNROLLED (int i = 0; i < 4; i++) {
    v128_t upper = (i < 2 ? zip_low16 : zip_high16)(twos[0], twos[1]),
           lower = (i < 2 ? zip_low16 : zip_high16)(twos[2], twos[3]);
    v128_t rows = (i % 2 ? zip_high32 : zip_low32)(upper, lower);
    wasm_v128_store64_lane(block + 2 * i * CANVAS_STRIDE, rows, 0);
    wasm_v128_store64_lane(block + (2 * i + 1) * CANVAS_STRIDE, rows, 1);
  }
}

// A horizontal mode is predicted as the vertical one that mirrors it, and is then transposed.
INLINE void predict_large_angular(uint8_t *block, int n, int mode) {
  bool is_vertical = mode >= FIRST_VERTICAL_MODE;
  uint8_t *corner = (uint8_t *)&work.edges[is_vertical] + sizeof work.edges->before,
          *row = is_vertical ? block : work.transposed;
  const uint8_t *other = work.edges[!is_vertical].pixels;
  UNROLLED (int i = 32 - n; i < 32; i += LANES) {
    v128_t picks = wasm_v128_load(work.projections[mode] + i), taken = wasm_i8x16_swizzle(wasm_v128_load(other), picks);
    if (n > LANES) taken |= wasm_i8x16_swizzle(wasm_v128_load(other + LANES), picks ^ wasm_i8x16_splat(LANES));
    wasm_v128_store(corner - 32 + i, taken);
  }
  ROLLED (int y = 0, angle = ANGLES[mode], moved = angle; y < n;
          y++, moved += angle, row += is_vertical ? CANVAS_STRIDE : n) {
    const uint8_t *from = corner + (moved >> FRACTION_BITS) + 1;
    v128_t weights = wasm_i16x8_splat(WHOLE + 255 * (moved & (WHOLE - 1)));
    UNROLLED (int x = 0; x < n; x += LANES) {
      v128_t near = wasm_v128_load(from + x), far = wasm_v128_load(from + x + 1);
      wasm_v128_store(
          row + x, wasm_u8x16_narrow_i16x8(rounded_shift(weigh_pairs(zip_low8(near, far), weights), FRACTION_BITS),
                                           rounded_shift(weigh_pairs(zip_high8(near, far), weights), FRACTION_BITS)));
    }
  }
  if (is_vertical) return;
  ROLLED (int i = 0; i < n * n / 8; i += 8)
    transpose_8x8(block + i / n * 8 * CANVAS_STRIDE + i % n, work.transposed + i % n * n + i / n * 8, n);
}

INLINE void predict_planar(uint8_t *block, int log) {
  const uint8_t *left = work.edges[LEFT_EDGE].pixels, *upper = work.edges[UPPER_EDGE].pixels;
  ROLLED (int x = 0, n = 1 << log; x < n; x += 8) {
    v128_t above = wasm_u16x8_load8x8(upper + x), step = wasm_i16x8_sub(wasm_i16x8_splat(left[n]), above);
    v128_t sums =
        wasm_i16x8_add(wasm_i16x8_shl(above, log), wasm_i16x8_mul(counting_from(x + 1), wasm_i16x8_splat(upper[n])));
    v128_t shares = wasm_i16x8_sub(wasm_i16x8_splat(n - 1), counting_from(x));
    ROLLED (int top = 0; top < n; top += 4)
      UNROLLED (int y = top; y < top + 4; y++) {
        sums = wasm_i16x8_add(sums, step);
        v128_t row = wasm_i16x8_add(sums, wasm_i16x8_mul(shares, wasm_i16x8_splat(left[y])));
        store_as_pixels(block + y * CANVAS_STRIDE + x, rounded_shift(row, log + 1), least(n, 8));
      }
  }
}

INLINE void predict_mean(uint8_t *block, int log, bool blends_edges) {
  const uint8_t *left = work.edges[LEFT_EDGE].pixels, *upper = work.edges[UPPER_EDGE].pixels;
  int n = 1 << log;
  v128_t sums = wasm_i16x8_splat(0);
  UNROLLED (int i = 0; i < n; i += 8)
    sums = wasm_i16x8_add(sums, wasm_i16x8_add(wasm_u16x8_load8x8(left + i), wasm_u16x8_load8x8(upper + i)));
  uint64_t four_sums = wasm_u64x2_extract_lane(sums, 0) + (n > 4 ? wasm_u64x2_extract_lane(sums, 1) : 0);
  int mean = ((four_sums * UINT64_C(0x0001000100010001) >> 48) + n) >> (log + 1);
  UNROLLED (int y = 0; y < n; y++)
    UNROLLED (int x = 0; x < n; x += LANES)
      store_first(block + y * CANVAS_STRIDE + x, wasm_u8x16_splat(mean), least(n, LANES));
  if (!blends_edges) return;
  UNROLLED (int x = 0; x < n; x += 8) {
    store_as_pixels(block + x,
                    rounded_shift(wasm_i16x8_add(wasm_u16x8_load8x8(upper + x), wasm_i16x8_splat(3 * mean)), 2),
                    least(n, 8));
  }
  UNROLLED (int y = 1; y < n; y++) block[y * CANVAS_STRIDE] = (left[y] + 3 * mean + 2) >> 2;
  block[0] = (left[0] + upper[0] + 2 * mean + 2) >> 2;
}

// In the exactly vertical mode the first column follows the slope of the left edge, and in the horizontal one the first
// row.
INLINE void follow_other_edge(uint8_t *block, int n, bool is_vertical) {
  int first = work.edges[is_vertical].pixels[0], corner = work.edges[is_vertical].corner;
  ROLLED (int i = 0; i < n; i++, block += is_vertical ? CANVAS_STRIDE : 1) {
    *block = clamp(first + ((work.edges[!is_vertical].pixels[i] - corner) >> 1), 0, UINT8_MAX);
  }
}

INLINE void predict(int at, int log, int mode, int left_count, int upper_count, bool is_luma,
                    bool may_smooth_strongly) {
  int n = 1 << log;
  uint8_t *block = canvas_at(at);
  neighbours around = gather(block, n, left_count, upper_count);
  bool smooths = is_smoothed(n, mode), blends_edges = is_luma && n < 32;
  if (n > 4 && is_luma && !(n == 32 && smooths && may_smooth_strongly && smooth_strongly(&around)))
    smooth(&around, n, smooths);
  UNROLLED (int edge = 0; edge < EDGES; edge++) {
    work.edges[edge].corner = around.corner;
    UNROLLED (int i = 0; i < vectors_in_edge(n); i++)
      wasm_v128_store(work.edges[edge].pixels + i * LANES, around.edges[edge][i]);
  }
  if (mode == PLANAR_MODE) return predict_planar(block, log);
  if (mode == DC_MODE) return predict_mean(block, log, blends_edges);
  if (n <= 8) predict_small_angular(block, n, mode, &around);
  if (n > 8) predict_large_angular(block, n, mode);
  if (blends_edges && (mode == HORIZONTAL_MODE || mode == VERTICAL_MODE))
    follow_other_edge(block, n, mode == VERTICAL_MODE);
}

void hevc_predict_4x4(int at, int mode, int left_count, int upper_count) {
  predict(at, 2, mode, left_count, upper_count, true, false);
}

void hevc_predict_chroma_4x4(int at, int mode, int left_count, int upper_count) {
  UNROLLED (int i = 0; i < 2; i++)
    predict((at & 0x3FFF) + i * CB_TO_CR, 2, mode, left_count, upper_count, false, false);
}

void hevc_predict_8x8(int at, int mode, int left_count, int upper_count, bool is_luma) {
  predict(at, 3, mode, left_count, upper_count, is_luma, false);
}

void hevc_predict_16x16(int at, int mode, int left_count, int upper_count, bool is_luma) {
  predict(at, 4, mode, left_count, upper_count, is_luma, false);
}

void hevc_predict_32x32(int at, int mode, int left_count, int upper_count, bool may_smooth_strongly) {
  predict(at, 5, mode, left_count, upper_count, true, may_smooth_strongly);
}
