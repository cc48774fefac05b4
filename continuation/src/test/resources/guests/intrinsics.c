// Prints a hash of what each intrinsic gives, among those that vectors.h defines in one way for x86 and in another for the rest.
#include <stdio.h>
#include <wasm_simd128.h>

enum { COUNT = 4096 };
static v128_t inputs[COUNT + 2];

#define HASH(expression)                                                                                      \
  {                                                                                                           \
    uint64_t hash = 0;                                                                                        \
    for (const v128_t *v = inputs; v < inputs + COUNT; v++) {                                                 \
      v128_t result = (expression);                                                                           \
      hash = mixed(mixed(hash ^ wasm_u64x2_extract_lane(result, 0)) ^ wasm_u64x2_extract_lane(result, 1));    \
    }                                                                                                         \
    printf("%s %llx\n", #expression, (unsigned long long)hash);                                               \
  }
#define UNARY(name) HASH(wasm_##name(v[0]))
#define BINARY(name) HASH(wasm_##name(v[0], v[1]))
#define MASK(lanes) HASH(wasm_u32x4_splat(wasm_##lanes##_bitmask(v[0])))

static uint64_t mixed(uint64_t value) {
  value = (value + 1) * 0x9E3779B97F4A7C15;
  return value ^ (value >> 32);
}

int main(void) {
  static const uint16_t edges[] = {0, 1, 0x7FFF, 0x8000, 0x8080, 0xFFFF, 0x4F00, 0xCF00, 0x4F80, 0x7F80, 0x41E0};
  for (int i = 0; i < COUNT + 2; i++) {
    uint16_t lanes[8];
    for (int lane = 0; lane < 8; lane++) {
      uint64_t choice = mixed(mixed(8 * i + lane));
      lanes[lane] = choice % 3 ? edges[choice % (sizeof edges / sizeof *edges)] : choice >> 48;
    }
    inputs[i] = wasm_v128_load(lanes);
  }
  BINARY(i8x16_swizzle);
  BINARY(i8x16_relaxed_swizzle);
  UNARY(i8x16_popcnt);
  BINARY(i16x8_relaxed_dot_i8x16_i7x16);
  BINARY(i32x4_dot_i16x8);
  HASH(wasm_i32x4_relaxed_dot_i8x16_i7x16_add(v[0], v[1], v[2]));
  BINARY(i16x8_relaxed_q15mulr);
  BINARY(i16x8_q15mulr_sat);
  BINARY(u8x16_avgr);
  BINARY(u16x8_avgr);
  BINARY(i8x16_narrow_i16x8);
  BINARY(u8x16_narrow_i16x8);
  BINARY(i16x8_narrow_i32x4);
  BINARY(u16x8_narrow_i32x4);
  UNARY(i32x4_relaxed_trunc_f32x4);
  UNARY(i32x4_trunc_sat_f32x4);
  UNARY(u32x4_trunc_sat_f32x4);
  UNARY(i32x4_trunc_sat_f64x2_zero);
  UNARY(u32x4_trunc_sat_f64x2_zero);
  BINARY(f32x4_pmin);
  BINARY(f32x4_pmax);
  BINARY(f64x2_pmin);
  BINARY(f64x2_pmax);
  UNARY(i16x8_extadd_pairwise_i8x16);
  UNARY(u16x8_extadd_pairwise_u8x16);
  UNARY(i32x4_extadd_pairwise_i16x8);
  UNARY(u32x4_extadd_pairwise_u16x8);
  MASK(i8x16);
  MASK(i16x8);
  MASK(i32x4);
  MASK(i64x2);
}
