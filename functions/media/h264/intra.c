// Predicts a block from the pixels to its left and above it (section 8.3). Positions count blocks of 4 x 4.

#include "../codecs/vector/lanes.h"
#include "h264/state.h"

enum {
  VERTICAL,
  HORIZONTAL,
  DC,
  DOWN_LEFT,
  DOWN_RIGHT,
  VERTICAL_RIGHT,
  HORIZONTAL_DOWN,
  VERTICAL_LEFT,
  HORIZONTAL_UP,
  MODES,
  PLANE = MODES
};

// A bit for each mode that needs such neighbours.
enum { NEED_LEFT = 0x372, NEED_ABOVE = 0x2F9 };

// The neighbours of a block of side n lie along one line: up the left edge from place 1, the corner at n + 1, and then
// the upper edge. Both ends are repeated. In every mode but DC each pixel is one of those, or the mean of one and the
// next, or that of three. So a mode is a table of picks, and they all run the same instructions.
enum { AS_IT_IS, OF_TWO, OF_THREE, SOURCES, NO_LANE = 0x80 };

static struct {
  uint8_t small[16][SOURCES][16], large[16][4][2 * SOURCES][16];
} picks __attribute__((aligned(16)));

// Returns the source times 32, plus the place.
static int source_of(int mode, int x, int y, int n) {
  int corner = n + 1, upper = corner + 1, left = corner - 1, right = 2 * x - y, down = 2 * y - x;
  switch (mode) {
    case VERTICAL: return upper + x;
    case HORIZONTAL: return left - y;
    case DOWN_LEFT: return 32 * OF_THREE + upper + x + y + 1;
    case DOWN_RIGHT: return 32 * OF_THREE + corner + x - y;
    case VERTICAL_RIGHT:
      return right < -1 ? 32 * OF_THREE + left + right + 2 : 32 * (OF_TWO + y % 2) + corner + x - y / 2;
    case HORIZONTAL_DOWN:
      return down < -1 ? 32 * OF_THREE + upper - down - 2 : 32 * (OF_TWO + x % 2) + left - y + x / 2 + x % 2;
    case VERTICAL_LEFT: return 32 * (OF_TWO + y % 2) + upper + x + y / 2 + y % 2;
    default: return x + 2 * y > 2 * n - 3 ? 1 : 32 * (OF_TWO + x % 2) + left - y - x / 2 - 1;
  }
}

void h264_make_intra_tables(void) {
  memset(&picks, NO_LANE, sizeof picks);
  for (int mode = 0; mode < MODES; mode++) {
    ROLLED (int i = 0; i < 64; i++) {
      int small = source_of(mode, i % 4, i / 4 % 4, 4), large = source_of(mode, i % 8, i / 8, 8);
      picks.small[mode][small / 32][i % 16] = small % 32, picks.large[mode][i / 16][large / 16][i % 16] = large % 16;
    }
  }
}

void h264_release_intra(void) { memset(&picks, 0, sizeof picks); }

INLINE void check_mode(int mode, bool has_left, bool has_above) {
  h264.is_damaged |= ((has_left ? 0 : NEED_LEFT) | (has_above ? 0 : NEED_ABOVE)) >> mode & 1;
}

INLINE v128_t pick(v128_t from, const uint8_t *lanes) {
  return wasm_i8x16_relaxed_swizzle(from, wasm_v128_load(lanes));
}
INLINE v128_t moved_up(v128_t before, v128_t own) {
  return wasm_i8x16_shuffle(before, own, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30);
}
INLINE v128_t moved_down(v128_t own, v128_t next) {
  return wasm_i8x16_shuffle(own, next, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16);
}

// The weights are 1, 2 and 1.
INLINE v128_t mean_of_three(v128_t before, v128_t own, v128_t after) {
  return wasm_u8x16_avgr(own, wasm_i8x16_sub(wasm_u8x16_avgr(before, after), (before ^ after) & wasm_i8x16_splat(1)));
}

// The lowest pixel is the first byte.
INLINE uint64_t column_at(const uint8_t *top, int count) {
  uint64_t column = 0;
  UNROLLED (int y = 0; y < count; y++) column |= (uint64_t)top[y * FRAME_STRIDE] << 8 * (count - 1 - y);
  return column;
}

INLINE int sum_of_bytes(uint64_t bytes) {
  return ((bytes & 0x00FF00FF00FF00FF) + (bytes >> 8 & 0x00FF00FF00FF00FF)) * 0x0001000100010001 >> 48;
}

INLINE int mean_of(int left_sum, int upper_sum, bool has_left, bool has_above, int log) {
  if (!has_left && !has_above) return 128;
  return ((has_left ? left_sum : upper_sum) + (has_above ? upper_sum : left_sum) + (1 << log)) >> (log + 1);
}

void h264_predict_4x4(int x, int y, int mode) {
  uint8_t *block = h264.luma + 4 * (y * FRAME_STRIDE + x);
  bool has_left = x + h264.x > 0, has_above = y + h264.has_above > 0;
  check_mode(mode, has_left, has_above);
  uint64_t left = column_at(block - FRAME_STRIDE - 1, 5), upper = load8(block - FRAME_STRIDE);
  if (!has_above_right(x, y, 1)) upper = (uint32_t)upper | (upper >> 24 & 0xFF) * 0x0101010100000000;
  v128_t line = wasm_u64x2_make(left, upper);
  line = wasm_i8x16_shuffle(line, line, 0, 0, 1, 2, 3, 4, 8, 9, 10, 11, 12, 13, 14, 15, 15, 15);
  v128_t next = moved_down(line, line), pixels = pick(line, picks.small[mode & 15][AS_IT_IS]);
  pixels |= pick(wasm_u8x16_avgr(line, next), picks.small[mode & 15][OF_TWO]) |
            pick(mean_of_three(moved_up(line, line), line, next), picks.small[mode & 15][OF_THREE]);
  if (mode == DC)
    pixels =
        wasm_u8x16_splat(mean_of(sum_of_bytes((uint32_t)left), sum_of_bytes((uint32_t)upper), has_left, has_above, 2));
  wasm_v128_store32_lane(block, pixels, 0), wasm_v128_store32_lane(block + FRAME_STRIDE, pixels, 1);
  wasm_v128_store32_lane(block + 2 * FRAME_STRIDE, pixels, 2),
      wasm_v128_store32_lane(block + 3 * FRAME_STRIDE, pixels, 3);
}

INLINE void means_of_three(const v128_t line[2], v128_t means[2]) {
  means[0] = mean_of_three(moved_up(line[0], line[0]), line[0], moved_down(line[0], line[1]));
  means[1] = mean_of_three(moved_up(line[0], line[1]), line[1], moved_down(line[1], line[1]));
}

// Its neighbours are smoothed first.
void h264_predict_8x8(int x, int y, int mode) {
  uint8_t *block = h264.luma + 4 * (y * FRAME_STRIDE + x);
  bool has_left = x + h264.x > 0, has_above = y + h264.has_above > 0;
  check_mode(mode, has_left, has_above);
  uint64_t upper = load8(block - FRAME_STRIDE), corner = block[-has_above * FRAME_STRIDE - has_left];
  v128_t left = wasm_u64x2_make(column_at(block - 1, 8), corner), sources[SOURCES][2];
  v128_t above = wasm_u64x2_make(
      upper, has_above_right(x, y, 2) ? load8(block - FRAME_STRIDE + 8) : (upper >> 56) * 0x0101010101010101);
  v128_t raw[2] = {wasm_i8x16_shuffle(left, above, 0, 0, 1, 2, 3, 4, 5, 6, 7, 8, 16, 17, 18, 19, 20, 21),
                   wasm_i8x16_shuffle(above, above, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 15, 15, 15, 15, 15, 15)},
         *line = sources[AS_IT_IS];
  means_of_three(raw, line);
  line[0] = wasm_i8x16_shuffle(line[0], line[0], 1, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
  line[1] = wasm_i8x16_shuffle(line[1], line[1], 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 9, 9, 9, 9, 9, 9);
  if (mode == DC) {
    uint64_t lefts = wasm_u64x2_extract_lane(moved_down(line[0], line[0]), 0);
    uint64_t uppers = wasm_u64x2_extract_lane(wasm_i16x8_shuffle(line[0], line[1], 5, 6, 7, 8, 5, 6, 7, 8), 0);
    uint64_t mean = mean_of(sum_of_bytes(lefts), sum_of_bytes(uppers), has_left, has_above, 3);
    UNROLLED (int row = 0; row < 8; row++) store8(block + row * FRAME_STRIDE, mean * 0x0101010101010101);
    return;
  }
  means_of_three(line, sources[OF_THREE]);
  UNROLLED (int i = 0; i < 2; i++) sources[OF_TWO][i] = wasm_u8x16_avgr(line[i], moved_down(line[i], line[1]));
  UNROLLED (int rows = 0; rows < 4; rows++, block += 2 * FRAME_STRIDE) {
    v128_t pixels = wasm_i8x16_splat(0);
    UNROLLED (int i = 0; i < 2 * SOURCES; i++) pixels |= pick(sources[i / 2][i % 2], picks.large[mode & 15][rows][i]);
    wasm_v128_store64_lane(block, pixels, 0), wasm_v128_store64_lane(block + FRAME_STRIDE, pixels, 1);
  }
}

// The slope of an edge, whose samples are `step` apart.
INLINE int slope_of(const uint8_t *first, int step, int n) {
  int sum = 0;
  UNROLLED (int i = 1; i <= n / 2; i++) sum += i * (first[(n / 2 - 1 + i) * step] - first[(n / 2 - 1 - i) * step]);
  return ((n == 16 ? 5 : 34) * sum + 32) >> 6;
}

// Both luma and chroma have rows of 16 bytes. In chroma each pixel has two.
INLINE void predict_plane(uint8_t *block, int planes) {
  int n = 16 / planes;
  uint32_t across = 0, down = 0, corners = 0;
  UNROLLED (int half = 0; half < 2; half++) {
    const uint8_t *upper = block - FRAME_STRIDE + half % planes, *left = block - planes + half % planes;
    int x_slope = slope_of(upper, planes, n), y_slope = slope_of(left, FRAME_STRIDE, n);
    int corner = 16 * (upper[16 - planes] + left[(n - 1) * FRAME_STRIDE] + 1) - (n / 2 - 1) * (x_slope + y_slope);
    across |= (x_slope & 0xFFFFu) << 16 * half, down |= (y_slope & 0xFFFFu) << 16 * half,
        corners |= (corner & 0xFFFFu) << 16 * half;
  }
  lanes slopes = (lanes)wasm_u32x4_splat(across), places = (lanes){0, 1, 2, 3, 4, 5, 6, 7} >> (planes - 1);
  lanes low = (lanes)wasm_u32x4_splat(corners) + slopes * places, high = low + slopes * all(n / 2);
  ROLLED (int y = 0; y < n; y++, low += (lanes)wasm_u32x4_splat(down), high += (lanes)wasm_u32x4_splat(down)) {
    wasm_v128_store(block + y * FRAME_STRIDE, wasm_u8x16_narrow_i16x8((v128_t)(low >> 5), (v128_t)(high >> 5)));
  }
}

// `means` has the upper and the lower rows for DC.
INLINE void predict_whole(uint8_t *block, int mode, int planes, const v128_t means[2]) {
  check_mode(mode, h264.x > 0, h264.has_above);
  if (mode == PLANE) return predict_plane(block, planes);
  v128_t above = wasm_v128_load(block - FRAME_STRIDE);
  UNROLLED (int y = 0; y < 16 / planes; y++) {
    uint8_t *row = block + y * FRAME_STRIDE;
    v128_t left = planes == 1 ? wasm_v128_load8_splat(row - 1) : wasm_v128_load16_splat(row - 2);
    v128_t same = wasm_v128_bitselect(means[y >= 8 / planes], above, wasm_i8x16_splat(-(mode == DC)));
    wasm_v128_store(row, wasm_v128_bitselect(left, same, wasm_i8x16_splat(-(mode == HORIZONTAL))));
  }
}

void h264_predict_16x16(int mode) {
  const uint8_t *left = h264.luma - 1, *upper = h264.luma - FRAME_STRIDE;
  int left_sum = 0;
  UNROLLED (int y = 0; y < 16; y++) left_sum += left[y * FRAME_STRIDE];
  v128_t mean = wasm_u8x16_splat(
      mean_of(left_sum, sum_of_bytes(load8(upper)) + sum_of_bytes(load8(upper + 8)), h264.x > 0, h264.has_above, 4));
  predict_whole(h264.luma, mode == 3 ? PLANE : mode, 1, (v128_t[]){mean, mean});
}

// The sums of four pairs of Cb and Cr, each in 16 bits.
INLINE uint32_t sum_of_pairs(const uint8_t *first, int step) {
  uint32_t sums = 0;
  UNROLLED (int i = 0; i < 4; i++) sums += first[i * step] | first[i * step + 1] << 16;
  return sums;
}

INLINE uint64_t mean_pairs(uint32_t a, uint32_t b) {
  uint32_t means = (a + b + 0x00040004) >> 3 & 0x00FF00FF;
  return (uint16_t)(means | means >> 8) * UINT64_C(0x0001000100010001);
}

// For DC, the two blocks off the diagonal each take the mean of the edge that they touch.
void h264_predict_chroma(int mode) {
  uint32_t lefts[2], uppers[2];
  bool has_left = h264.x > 0, has_above = h264.has_above;
  UNROLLED (int i = 0; i < 2; i++) {
    lefts[i] = has_left ? sum_of_pairs(h264.chroma + 4 * i * FRAME_STRIDE - 2, FRAME_STRIDE) : 0x02000200;
    uppers[i] = has_above ? sum_of_pairs(h264.chroma - FRAME_STRIDE + 8 * i, 2) : lefts[0];
  }
  uint32_t lower = has_left ? lefts[1] : uppers[0];
  v128_t means[2] = {
      wasm_u64x2_make(mean_pairs(has_left ? lefts[0] : uppers[0], uppers[0]), mean_pairs(uppers[1], uppers[1])),
      wasm_u64x2_make(mean_pairs(lower, lower),
                      mean_pairs(has_left ? lower : uppers[1], has_above ? uppers[1] : lower))};
  predict_whole(h264.chroma, mode == 3 ? PLANE : DC - mode, 2, means);
}
