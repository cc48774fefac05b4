#include "hevc/transform.h"

#include "../codecs/vector/lanes.h"
#include "coding/frames.h"
#include "hevc/prediction.h"
#include "hevc/transform_pass.h"

hevc_groups hevc_coefficients;

static v128_t small_bases[2][4][2];  // Of the cosine and the sine transform, by output and by pair of inputs.

void hevc_transform_make_tables(void) {
  make_bases();
  static const int8_t SINES[4][4] = {{29, 55, 74, 84}, {74, 74, 0, -74}, {84, -29, -74, 55}, {55, -84, 74, -29}};
  ROLLED (int i = 0; i < 8; i++) {
    int x = i / 2, k = i % 2 * 2;
    small_bases[false][x][i % 2] = cosine_pair(2, k, k + 1, x);
    small_bases[true][x][i % 2] = pair_of(SINES[k][x], SINES[k + 1][x]);
  }
}

void hevc_transform_clear(void) {
  memset(small_bases, 0, sizeof small_bases);
  memset(&work, 0, sizeof work);
  memset(hevc_coefficients, 0, sizeof hevc_coefficients);
}

INLINE void pass_4x4(v128_t group[2], bool is_sine, int shift) {
  v128_t first = wasm_i32x4_shuffle(group[0], group[1], 0, 2, 4, 6),
         second = wasm_i32x4_shuffle(group[0], group[1], 1, 3, 5, 7);
  v128_t sums[4];
  UNROLLED (int i = 0; i < 4; i++) {
    sums[i] = dot(first, small_bases[is_sine][i][0]) + dot(second, small_bases[is_sine][i][1]) + (1 << (shift - 1));
  }
  group[0] = descale(sums[0], sums[1], shift), group[1] = descale(sums[2], sums[3], shift);
}

void hevc_add_residual_4x4(int at, bool is_sine) {
  uint8_t *block = canvas_at(at);
  v128_t group[2] = {hevc_coefficients[0][0], hevc_coefficients[0][1]}, rows[2];
  memset(hevc_coefficients[0], 0, sizeof group);
  pass_4x4(group, is_sine, FIRST_SHIFT);
  pass_4x4(group, is_sine, SECOND_SHIFT);
  transpose_group(group, rows);
  UNROLLED (int i = 0; i < 2; i++) {
    const uint8_t *upper = block + 2 * i * CANVAS_STRIDE;
    v128_t predicted = zip_low32(wasm_v128_load32_zero(upper), wasm_v128_load32_zero(upper + CANVAS_STRIDE));
    rows[i] = wasm_i16x8_add_sat(rows[i], wasm_u16x8_extend_low_u8x16(predicted));
  }
  canvas_store_4x4(block, wasm_u8x16_narrow_i16x8(rows[0], rows[1]));
}

// Returns how many eights of columns hold coefficients. Each strip of four is transformed only as far down as it has
// any.
INLINE int first_pass(int n, uint64_t groups) {
  int columns = n == 8 ? 1 : (63 - __builtin_clzll(groups)) / 16 + 1;
  ROLLED (int strip = 0; strip < 2 * columns; strip++, groups >>= 8) {
    if (n > 8 && (uint8_t)groups == 0) {
      UNROLLED (int i = 0; i < n / 2; i++) work.between[i / 2 * 8 + (strip & 7)][i % 2] = wasm_i8x16_splat(0);
      continue;
    }
    pass(hevc_coefficients, work.between, n, strip, (31 - __builtin_clz((uint8_t)groups | 1)) / 2 + 1, FIRST_SHIFT);
    UNROLLED (int i = 0; i < n / 2; i++)
      *(volatile v128_t *)&hevc_coefficients[(strip & 7) * 8 + i / 2][i % 2] = wasm_i8x16_splat(0);
  }
  return columns;
}

INLINE void add_residual(uint8_t *block, int n, uint64_t groups) {
  int columns = first_pass(n, groups);
  ROLLED (int strip = 0; strip < n / 4; strip++, block += 4 * CANVAS_STRIDE) {
    pass(work.between, work.residuals, n, strip, columns, SECOND_SHIFT);
    ROLLED (int x = 0; x < n; x += 8) {
      v128_t residuals[4];
      take_residuals(strip, x, residuals);
      UNROLLED (int y = 0; y < 4; y++) {
        uint8_t *pixels = block + y * CANVAS_STRIDE + x;
        store_as_pixels(pixels, wasm_i16x8_add_sat(residuals[y], wasm_u16x8_load8x8(pixels)), 8);
      }
    }
  }
}

void hevc_add_residual(int at, int log, uint64_t groups) {
  if (log == 3) return add_residual(canvas_at(at), 8, 1);
  if (log == 4) return add_residual(canvas_at(at), 16, groups);
  add_residual(canvas_at(at), 32, groups);
}

// Adds the first four residuals or all eight to one row. The other plane of chroma gets zeros.
INLINE void add_to_row(uint8_t *to, v128_t residuals, int count, bool is_chroma, int plane, int depth) {
  if (!is_chroma)
    return store_pixels(to, __builtin_elementwise_add_sat(load_pixels(to, depth), (lanes)residuals), depth);
  UNROLLED (int half = 0; half < count / 4; half++, to += 8 * pixel_bytes(depth)) {
    v128_t spread =
        (half ? zip_high16 : zip_low16)(residuals, residuals) & wasm_i32x4_splat(plane == 1 ? 0xFFFF : ~0xFFFF);
    store_pixels(to, __builtin_elementwise_add_sat(load_pixels(to, depth), (lanes)spread), depth);
  }
}

INLINE void add_4x4_to_frame(uint8_t *to, int plane, hevc_transform_kind kind, int depth) {
  v128_t group[2] = {hevc_coefficients[0][0], hevc_coefficients[0][1]}, rows[2];
  memset(hevc_coefficients[0], 0, sizeof group);
  if (kind == NO_TRANSFORM) {
    UNROLLED (int i = 0; i < 2; i++) group[i] = rounded_shift(group[i], SECOND_SHIFT - FIRST_SHIFT + 8 - depth);
  } else {
    pass_4x4(group, kind & SINE_TRANSFORM, FIRST_SHIFT);
    pass_4x4(group, kind & SINE_TRANSFORM, SECOND_SHIFT + 8 - depth);
  }
  transpose_group(group, rows);
  UNROLLED (int is_chroma = 0; is_chroma < 2; is_chroma++) {
    if (is_chroma != (plane > 0)) continue;
    UNROLLED (int y = 0; y < 4; y++) {
      v128_t row = (y % 2 ? zip_high64 : zip_low64)(rows[y / 2], wasm_i8x16_splat(0));
      add_to_row(to + y * FRAME_STRIDE, row, 4, is_chroma, plane, depth);
    }
  }
}

INLINE void add_to_frame(uint8_t *to, int n, uint64_t groups, int plane, int depth) {
  int columns = first_pass(n, groups);
  ROLLED (int strip = 0; strip < n / 4; strip++, to += 4 * FRAME_STRIDE) {
    pass(work.between, work.residuals, n, strip, columns, SECOND_SHIFT + 8 - depth);
    UNROLLED (int is_chroma = 0; is_chroma <= (n < 32); is_chroma++) {
      if (n < 32 && is_chroma != (plane > 0)) continue;
      ROLLED (int x = 0; x < n; x += 8) {
        v128_t residuals[4];
        take_residuals(strip, x, residuals);
        uint8_t *pixels = to + (x << is_chroma) * pixel_bytes(depth);
        UNROLLED (int y = 0; y < 4; y++)
          add_to_row(pixels + y * FRAME_STRIDE, residuals[y], 8, is_chroma, plane, depth);
      }
    }
  }
}

// The transform of the first coefficient alone is flat.
INLINE bool add_if_flat(uint8_t *to, int log, int plane, uint64_t groups, int depth) {
  v128_t *first = hevc_coefficients[0];
  if (groups > 1 || wasm_v128_any_true(wasm_i16x8_replace_lane(first[0], 0, 0) | first[1])) return false;
  int level = (((wasm_i16x8_extract_lane(first[0], 0) + 1) >> 1) + (1 << (13 - depth))) >> (14 - depth);
  lanes added = (lanes)(wasm_i16x8_splat(level) & wasm_i32x4_splat(plane == 0 ? ~0 : plane == 1 ? 0xFFFF : ~0xFFFF));
  first[0] = wasm_i8x16_splat(0);
  ROLLED (int x = 0; x < (plane > 0 ? 2 : 1) << log; x += 8) {
    uint8_t *at = to + x * pixel_bytes(depth);
    ROLLED (int y = 0; y < 1 << log; y += 4) {
      UNROLLED (int row = 0; row < 4; row++, at += FRAME_STRIDE)
        store_pixels(at, load_pixels(at, depth) + added, depth);
    }
  }
  return true;
}

#define ADD_AT_DEPTH(depth)                                                                       \
  APART void add_larger_at_##depth(uint8_t *to, int plane, int log, uint64_t groups) {            \
    if (log == 4) return add_to_frame(to, 16, groups, plane, depth);                              \
    add_to_frame(to, 32, groups, plane, depth);                                                   \
  }                                                                                               \
  APART void add_8x8_at_##depth(uint8_t *to, int plane) { add_to_frame(to, 8, 1, plane, depth); } \
  void hevc_add_4x4_at_##depth(uint8_t *to, int plane, hevc_transform_kind kind) {                \
    add_4x4_to_frame(to, plane, kind, depth);                                                     \
  }                                                                                               \
  void hevc_add_at_##depth(uint8_t *to, int plane, int log, uint64_t groups) {                    \
    if (add_if_flat(to, log, plane, groups, depth)) return;                                       \
    log == 3 ? add_8x8_at_##depth(to, plane) : add_larger_at_##depth(to, plane, log, groups);     \
  }
ADD_AT_DEPTH(8)
ADD_AT_DEPTH(10)
