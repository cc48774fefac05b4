#include <string.h>

#include "picture/planes.h"
#include "picture/vectors.h"

// Changes each two samples of the row as their mean has changed.
static void follow_means(uint8_t *to, const uint8_t *row, int width, const uint8_t *before, const uint8_t *after) {
  for (int x = 0; x < width; x += VECTOR_BYTES) {
    v128_t old = wasm_v128_load64_zero(before + x / 2), new = wasm_v128_load64_zero(after + x / 2);
    v128_t rise = wasm_u8x16_sub_sat(new, old), fall = wasm_u8x16_sub_sat(old, new);
    v128_t risen = wasm_u8x16_add_sat(wasm_v128_load(row + x), zip_low8(rise, rise));
    wasm_v128_store(to + x, wasm_u8x16_sub_sat(risen, zip_low8(fall, fall)));
  }
}

void transform_halved_planes(picture planes[RGB], colour_standard standard, const colour_transform *transform) {
  int width = planes[0].width, count = planes[1].width;
  picture pixels = picture_new(count, 1, RGB), before = picture_new(count, 1, GREY);
  picture after = picture_new(count + VECTOR_BYTES, RGB, GREY);
  uint8_t *made[] = {picture_row(&after, 0), picture_row(&after, 1), picture_row(&after, 2)};
  for (int y = 0; y < planes[1].height; y++) {
    int rows = 2 * y + 1 < planes[0].height ? 2 : 1;
    uint8_t *upper = picture_row(&planes[0], 2 * y), *lower = picture_row(&planes[0], 2 * y + rows - 1);
    halve_rows(before.pixels, upper, lower, count);
    if (width % 2 == 1) before.pixels[count - 1] = (upper[width - 1] + lower[width - 1]) / 2;
    samples_to_rgb(before.pixels, picture_row(&planes[1], y), picture_row(&planes[2], y), count, standard,
                   pixels.pixels);
    colour_transform_apply(transform, &pixels);
    rgb_to_jpeg_colours(pixels.pixels, count, made);
    for (int c = 1; c < RGB; c++) memcpy(picture_row(&planes[c], y), made[c], count);
    for (uint8_t *row = upper; row <= lower; row += width) {
      follow_means(pixels.pixels, row, width, before.pixels, made[0]);
      memcpy(row, pixels.pixels, width);
    }
  }
  picture_free(&pixels);
  picture_free(&before);
  picture_free(&after);
}
