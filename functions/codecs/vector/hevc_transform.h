// HEVC's inverse transforms from 8 pixels on (section 8.6.4.2 of the standard), for 8 and 10 bits.
#include "hevc/transform_pass.h"
#include "lanes.h"

INLINE void inverse_transform(int16_t *block, int n, int depth) {
  static const int PAIRED_ROWS[4][2] = {{0, 4}, {2, 6}, {1, 3}, {5, 7}};
  static bool has_bases;
  if (!has_bases) make_bases(), has_bases = true;
  int rows = 1, columns = 1;
  ROLLED (int i = 0; i < n * n / 64; i++) {
    int x = i % (n / 8), y = i / (n / 8);
    lanes seen = all(0);
    UNROLLED (int row = 0; row < 8; row++) seen |= load_lanes(block + (8 * y + row) * n + 8 * x);
    rows = most(rows, any(seen) * (y + 1)), columns = most(columns, any(seen) * (x + 1));
  }
  ROLLED (int strip = 0; strip < 2 * columns; strip++) {
    ROLLED (int k = 0; k < rows; k++) {
      const int16_t *top = block + 8 * k * n + 4 * strip;
      UNROLLED (int i = 0; i < 4; i++) {
        work.pairs[k & 3][i] = zip_low16(wasm_v128_load64_zero(top + PAIRED_ROWS[i][0] * n),
                                         wasm_v128_load64_zero(top + PAIRED_ROWS[i][1] * n));
      }
    }
    ROLLED (int x = 0; x < n / 4; x += 2) transform_pairs(work.between + strip % 8, n, x, rows, FIRST_SHIFT);
  }
  ROLLED (int strip = 0; strip < n / 4; strip++, block += 4 * n) {
    pass(work.between, work.residuals, n, strip, columns, SECOND_SHIFT + 8 - depth);
    ROLLED (int x = 0; x < n; x += 8) {
      v128_t residuals[4];
      take_residuals(strip, x, residuals);
      UNROLLED (int y = 0; y < 4; y++) wasm_v128_store(block + y * n + x, residuals[y]);
    }
  }
}

INLINE void add_to_pixels(uint8_t *to, const int16_t *block, ptrdiff_t stride, int n, int depth) {
  ROLLED (int y = 0; y < n; y++, to += stride, block += n) {
    UNROLLED (int x = 0; x < n; x += 8) {
      uint8_t *at = to + x * pixel_bytes(depth);
      store_pixels(at, __builtin_elementwise_add_sat(load_pixels(at, depth), load_lanes(block + x)), depth);
    }
  }
}

#define TRANSFORM_AT_DEPTH(n, depth)                                                               \
  static void transform_##n##_##depth(int16_t *block, int unused) { transform_##n(block, depth); } \
  static void add_##n##_##depth(uint8_t *to, const int16_t *block, ptrdiff_t stride) {             \
    add_to_pixels(to, block, stride, n, depth);                                                    \
  }
#define TRANSFORM(n)                                                                                 \
  static __attribute__((noinline)) void transform_##n(int16_t *block, int depth) {                   \
    inverse_transform(block, n, depth);                                                              \
  }                                                                                                  \
  TRANSFORM_AT_DEPTH(n, 8)                                                                           \
  TRANSFORM_AT_DEPTH(n, 10)                                                                          \
  INLINE void use_transform_##n(HEVCDSPContext *context, int depth) {                                \
    context->idct[__builtin_ctz(n) - 2] = depth == 8 ? transform_##n##_8 : transform_##n##_10;       \
    context->add_residual[__builtin_ctz(n) - 2] = (void *)(depth == 8 ? add_##n##_8 : add_##n##_10); \
  }
TRANSFORM(8)
TRANSFORM(16)
TRANSFORM(32)

INLINE void use_hevc_transform(HEVCDSPContext *context, int depth) {
  if (depth != 8 && depth != 10) return;
  use_transform_8(context, depth);
  use_transform_16(context, depth);
  use_transform_32(context, depth);
}
