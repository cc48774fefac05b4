#include "picture/planes.h"

#include "io/bytes.h"

enum { FRACTION_BITS = 16, ONE = 1 << FRACTION_BITS, NO_COLOUR = 128 };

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

picture planes_to_rgb(picture planes[RGB], colour_standard standard) {
  if (standard.red == 0) return interleave(planes, standard.full_range);
  double red = standard.red, blue = standard.blue, green = 1 - red - blue;
  double chroma = 2 * ONE * (standard.full_range ? 1 : 255 / 224.0);
  int black = standard.full_range ? 0 : 16, from_luma = ONE * (standard.full_range ? 1 : 255 / 219.0);
  int red_from_cr = chroma * (1 - red), green_from_cr = -chroma * (1 - red) * red / green;
  int blue_from_cb = chroma * (1 - blue), green_from_cb = -chroma * (1 - blue) * blue / green;

  picture result = picture_new(planes[0].width, planes[0].height, RGB);
  const uint8_t *lumas = planes[0].pixels, *cbs = planes[1].pixels, *crs = planes[2].pixels;
  uint8_t *to = result.pixels;
  for (size_t i = 0; i < (size_t)result.width * result.height; i++, to += RGB) {
    int luma = (lumas[i] - black) * from_luma + ONE / 2, cb = cbs[i] - NO_COLOUR, cr = crs[i] - NO_COLOUR;
    to[0] = clamp_to_byte((luma + red_from_cr * cr) >> FRACTION_BITS);
    to[1] = clamp_to_byte((luma + green_from_cb * cb + green_from_cr * cr) >> FRACTION_BITS);
    to[2] = clamp_to_byte((luma + blue_from_cb * cb) >> FRACTION_BITS);
  }
  for (int c = 0; c < RGB; c++) picture_free(&planes[c]);
  return result;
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
