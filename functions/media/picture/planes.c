#include "picture/planes.h"

#include <math.h>
#include <string.h>

#include "io/bytes.h"
#include "picture/vectors.h"

enum { FRACTION_BITS = 13, ONE = 1 << FRACTION_BITS, NO_COLOUR = 128, LANES = 8 };

resizing plan_for_plane(resizing plan, double x_share, double y_share) {
  plan.x = (span){plan.x.start * x_share, plan.x.end * x_share};
  plan.y = (span){plan.y.start * y_share, plan.y.end * y_share};
  return plan;
}

static picture interleave(picture planes[RGB], bool full_range) {
  picture result = picture_new(planes[0].width, planes[0].height, RGB);
  for (int plane = 0; plane < RGB; plane++) {
    for (size_t i = 0; i < (size_t)result.width * result.height; i++) {
      int sample = planes[plane].pixels[i];
      result.pixels[i * RGB + (plane + 1) % RGB] = full_range ? sample : clamp_to_byte((sample - 16) * 255 / 219);
    }
    picture_free(&planes[plane]);
  }
  return result;
}

INLINE v128_t mix(const v128_t channels[RGB], int16_t first, int16_t second, int16_t third) {
  v128_t sums[2];
  UNROLLED (int half = 0; half < 2; half++) {
    sums[half] = wasm_i32x4_add(weigh(half, channels[0], first, channels[1], second),
                                weigh(half, channels[2], third, wasm_i16x8_splat(1), ONE / 2));
  }
  return shift_and_narrow(sums[0], sums[1], FRACTION_BITS);
}

void samples_to_rgb(const uint8_t *lumas, const uint8_t *cbs, const uint8_t *crs, size_t count,
                    colour_standard standard, uint8_t *to) {
  double red = standard.red, blue = standard.blue, green = 1 - red - blue;
  double chroma = 2 * ONE * (standard.full_range ? 1 : 255 / 224.0);
  int black = black_of_plane(standard, 0), from_luma = lrint(ONE * (standard.full_range ? 1 : 255 / 219.0));
  int red_from_cr = lrint(chroma * (1 - red)), green_from_cr = lrint(-chroma * (1 - red) * red / green);
  int blue_from_cb = lrint(chroma * (1 - blue)), green_from_cb = lrint(-chroma * (1 - blue) * blue / green);
  for (size_t i = 0; i < count; i += LANES, to += LANES * RGB) {
    v128_t samples[] = {wasm_i16x8_sub(wasm_u16x8_load8x8(lumas + i), wasm_i16x8_splat(black)),
                        wasm_i16x8_sub(wasm_u16x8_load8x8(cbs + i), wasm_i16x8_splat(NO_COLOUR)),
                        wasm_i16x8_sub(wasm_u16x8_load8x8(crs + i), wasm_i16x8_splat(NO_COLOUR))};
    v128_t reds = mix(samples, from_luma, 0, red_from_cr), blues = mix(samples, from_luma, blue_from_cb, 0);
    v128_t first = wasm_u8x16_narrow_i16x8(reds, mix(samples, from_luma, green_from_cb, green_from_cr));
    v128_t second = wasm_u8x16_narrow_i16x8(blues, blues);
    wasm_v128_store(to, wasm_i8x16_shuffle(first, second, 0, 8, 16, 1, 9, 17, 2, 10, 18, 3, 11, 19, 4, 12, 20, 5));
    wasm_v128_store(to + LANES,
                    wasm_i8x16_shuffle(first, second, 18, 3, 11, 19, 4, 12, 20, 5, 13, 21, 6, 14, 22, 7, 15, 23));
  }
}

picture planes_to_rgb(picture planes[RGB], colour_standard standard) {
  if (standard.red == 0) return interleave(planes, standard.full_range);
  picture result = picture_new(planes[0].width, planes[0].height, RGB);
  size_t count = (size_t)result.width * result.height;
  samples_to_rgb(planes[0].pixels, planes[1].pixels, planes[2].pixels, count, standard, result.pixels);
  for (int c = 0; c < RGB; c++) picture_free(&planes[c]);
  return result;
}

INLINE void store_samples(uint8_t *to, v128_t samples, int offset) {
  store_as_pixels(to, wasm_i16x8_add(samples, wasm_i16x8_splat(offset)), LANES);
}

void rgb_to_jpeg_colours(const uint8_t *pixels, size_t count, uint8_t *const planes[RGB]) {
  uint8_t *lumas = planes[0], *cbs = planes[1], *crs = planes[2], last[LANES * RGB] = {0};
  memcpy(last, pixels + count / LANES * LANES * RGB, count % LANES * RGB);
  for (size_t i = 0; i < count; i += LANES) {
    const uint8_t *from = i + LANES <= count ? pixels + i * RGB : last;
    v128_t a = wasm_v128_load(from), b = wasm_v128_load(from + LANES);
    v128_t first = wasm_i8x16_shuffle(a, b, 0, 3, 6, 9, 12, 15, 26, 29, 1, 4, 7, 10, 13, 24, 27, 30);
    v128_t second = wasm_i8x16_shuffle(a, b, 2, 5, 8, 11, 14, 25, 28, 31, 0, 0, 0, 0, 0, 0, 0, 0);
    v128_t rgb[] = {wasm_u16x8_extend_low_u8x16(first), wasm_u16x8_extend_high_u8x16(first),
                    wasm_u16x8_extend_low_u8x16(second)};
    store_samples(lumas + i, mix(rgb, round(0.299 * ONE), round(0.587 * ONE), round(0.114 * ONE)), 0);
    store_samples(cbs + i, mix(rgb, round(-0.168736 * ONE), round(-0.331264 * ONE), ONE / 2), NO_COLOUR);
    store_samples(crs + i, mix(rgb, ONE / 2, round(-0.418688 * ONE), round(-0.081312 * ONE)), NO_COLOUR);
  }
}

void halve_rows(uint8_t *to, const uint8_t *upper, const uint8_t *lower, size_t count) {
  // Halves are rounded up and down in turn, so that the mean stays.
  const v128_t rounding = wasm_i16x8_const(1, 2, 1, 2, 1, 2, 1, 2);
  for (size_t i = 0; i < count; i += LANES) {
    v128_t sums = wasm_i16x8_add(wasm_u16x8_extadd_pairwise_u8x16(wasm_v128_load(upper + 2 * i)),
                                 wasm_u16x8_extadd_pairwise_u8x16(wasm_v128_load(lower + 2 * i)));
    store_samples(to + i, wasm_u16x8_shr(wasm_i16x8_add(sums, rounding), 2), 0);
  }
}

int black_of_plane(colour_standard standard, int plane) {
  return plane > 0 && standard.red > 0 ? NO_COLOUR : standard.full_range ? 0 : 16;
}

static inline uint8_t fade(uint8_t sample, uint8_t alpha, uint8_t black) {
  return (uint16_t)(sample * alpha + black * (255 - alpha) + 127) / 255;
}

// The first loop becomes vector instructions.
void premultiply_plane(uint8_t *restrict row, int count, const uint8_t *restrict alpha, int shift, int black) {
  for (int x = 0; shift == 0 && x < count; x++) row[x] = fade(row[x], alpha[x], black);
  for (int x = 0; shift > 0 && x < count; x++) row[x] = fade(row[x], alpha[x << shift], black);
}
