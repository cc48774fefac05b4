#include "picture/heif_deep.h"

#include "io/bytes.h"
#include "picture/colours.h"

enum { LIMITED_COLOUR_LEVELS = 224, NO_COLOUR = 128 };

// The sample on the other side of a pixel than its own, in a plane that may have half the resolution.
static inline int neighbour(int at, int shift, int length) {
  int beside = at + (at % 2 ? shift : -shift);
  return (beside < 0 || beside >= length ? at : beside) >> shift;
}

static inline uint32_t sample_at(const uint8_t *row, int x, int bits) { return bits > 8 ? little16(row + 2 * x) : row[x]; }

static inline float blend(const uint8_t *row, int near, int far, int bits) {
  return 0.75f * sample_at(row, near, bits) + 0.25f * sample_at(row, far, bits);
}

static inline uint16_t deep_sample(float level) { return level < 0 ? 0 : level > 1 ? DEEP_WHITE : level * DEEP_WHITE + 0.5f; }

void tile_deep_row(const tile *self, colour_standard standard, int y, int width, int height, uint16_t *to) {
  const tile_format *format = &self->format;
  int extra_bits = format->bits - 8, x_shift = format->chroma_x_shift, y_shift = format->chroma_y_shift;
  float levels = (1 << format->bits) - 1, black = standard.full_range ? 0 : LIMITED_BLACK << extra_bits;
  float gain = 1 / (standard.full_range ? levels : LIMITED_LEVELS << extra_bits);
  float colour_gain = 2 / (standard.full_range ? levels : LIMITED_COLOUR_LEVELS << extra_bits);
  float red = standard.red, blue = standard.blue, grey = NO_COLOUR << extra_bits;
  int far_y = neighbour(y, y_shift, height);
  for (int x = 0; x < width; x++, to += RGBA) {
    float luma = (sample_at(self->planes[0] + y * self->strides[0], x, format->bits) - black) * gain, colours[] = {grey, grey};
    for (int plane = 1, far_x = neighbour(x, x_shift, width); plane < format->planes; plane++) {
      const uint8_t *samples = self->planes[plane];
      colours[plane - 1] = 0.75f * blend(samples + (y >> y_shift) * self->strides[plane], x >> x_shift, far_x, format->bits) +
                           0.25f * blend(samples + far_y * self->strides[plane], x >> x_shift, far_x, format->bits);
    }
    float r, g = luma, b;
    if (red == 0) {
      b = (colours[0] - black) * gain;
      r = (colours[1] - black) * gain;
    } else {
      b = luma + (colours[0] - grey) * colour_gain * (1 - blue);
      r = luma + (colours[1] - grey) * colour_gain * (1 - red);
      g = (luma - red * r - blue * b) / (1 - red - blue);
    }
    to[0] = deep_sample(r), to[1] = deep_sample(g), to[2] = deep_sample(b), to[3] = DEEP_WHITE;
  }
}
