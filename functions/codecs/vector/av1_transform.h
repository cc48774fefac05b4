// AV1's inverse transform of a block (section 7.13.3 of the standard), four rows or columns at a time.
#include "av1_quads.h"

INLINE quad take_coefficients(coef *at) {
  quad values = BITDEPTH == 8 ? wasm_i32x4_load16x4(at) : wasm_v128_load(at);
  memset(at, 0, 4 * sizeof *at);
  return values;
}

INLINE void add_to_pixels(pixel *to, quad residuals, int brightest) {
  v128_t pixels = BITDEPTH == 8 ? wasm_u16x8_extend_low_u8x16(wasm_v128_load32_zero(to)) : wasm_v128_load64_zero(to);
  pixels = wasm_i16x8_add_sat(pixels, wasm_i16x8_narrow_i32x4(residuals, residuals));
  if (BITDEPTH == 8) return store_as_pixels((uint8_t *)to, pixels, 4);
  wasm_v128_store64_lane(to, wasm_i16x8_min(wasm_i16x8_max(pixels, wasm_i16x8_splat(0)), wasm_i16x8_splat(brightest)), 0);
}

// The coefficients are stored by columns, and only up to 32 of a side.
static __attribute__((noinline)) void add_transformed(pixel *to, ptrdiff_t stride, coef *coefficients, int width, int height, int shift,
                                                      quad_transform *across, quad_transform *down HIGHBD_DECL_SUFFIX) {
  int brightest = BITDEPTH_MAX, row_limit = (brightest + 1) * 128 - 1, column_limit = most(INT16_MAX, row_limit / 4);
  int coded_rows = least(height, 32), coded_columns = least(width, 32);
  bool is_scaled = width == 2 * height || height == 2 * width;
  quad rows[64], columns[64 * 64 / 4];
  memset(columns, 0, width * height * sizeof(int32_t));
  for (int y = 0; y < coded_rows; y += 4) {
    quad seen = {};
    for (int x = 0; x < coded_columns; x++) {
      quad values = take_coefficients(coefficients + x * coded_rows + y);
      seen |= rows[x] = is_scaled ? (values * 181 + 128) >> 8 : values;
    }
    if (!wasm_v128_any_true(seen)) continue;
    across(rows, 1, ~row_limit, row_limit);
    for (int x = 0; x < width; x += 4) {
      quad twos[4];
      UNROLLED (int i = 0; i < 4; i++) twos[i] = (i / 2 ? zip_high32 : zip_low32)(rows[x + i % 2 * 2], rows[x + i % 2 * 2 + 1]);
      UNROLLED (int i = 0; i < 4; i++) {
        quad row = (i % 2 ? zip_high64 : zip_low64)(twos[i & 2], twos[i | 1]);
        columns[x / 4 * height + y + i] = clamp_quad((row + (1 << shift >> 1)) >> shift, ~column_limit, column_limit);
      }
    }
  }
  for (quad *four = columns; width > 0; width -= 4, four += height, to += 4) {
    down(four, 1, ~column_limit, column_limit);
    for (int y = 0; y < height; y++) add_to_pixels(to + y * PXSTRIDE(stride), (four[y] + 8) >> 4, brightest);
  }
}
