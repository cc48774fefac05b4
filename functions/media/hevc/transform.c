#include "hevc/transform.h"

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

// The columns and rows that hold coefficients are counted in eights.
INLINE void add_residual(uint8_t *block, int n, int columns, int rows) {
  ROLLED (int strip = 0; strip < 2 * columns; strip++) {
    pass(hevc_coefficients, work.between, n, strip, rows, FIRST_SHIFT);
    UNROLLED (int i = 0; i < n / 2; i++)
      *(volatile v128_t *)&hevc_coefficients[(strip & 7) * 8 + i / 2][i % 2] = wasm_i8x16_splat(0);
  }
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
  if (log == 3) return add_residual(canvas_at(at), 8, 1, 1);
  uint64_t in_any_column = groups | groups >> 32;
  in_any_column |= in_any_column >> 16;
  in_any_column |= in_any_column >> 8;
  int columns = (63 - __builtin_clzll(groups)) / 16 + 1, rows = (31 - __builtin_clz((uint8_t)in_any_column)) / 2 + 1;
  if (log == 4) return add_residual(canvas_at(at), 16, columns, rows);
  add_residual(canvas_at(at), 32, columns, rows);
}
