#include "picture/heif_averaging.h"

#include "io/bytes.h"
#include "picture/planes.h"

enum { SAMPLES_OF_A_VECTOR = 8 };

// Halves are rounded up and down in turn, so that the mean stays. It reads nothing beyond the two rows, and `to` may be the upper one.
static void halve_row(uint8_t *to, const uint8_t *upper, const uint8_t *lower, int count, bool is_deep) {
  int x = is_deep ? 0 : count - count % SAMPLES_OF_A_VECTOR;
  halve_rows(to, upper, lower, x);
  for (; !is_deep && x < count; x++) to[x] = (upper[2 * x] + upper[2 * x + 1] + lower[2 * x] + lower[2 * x + 1] + 1 + x % 2) / 4;
  for (; is_deep && x < count; x++) {
    const uint8_t *above = upper + 4 * x, *below = lower + 4 * x;
    uint16_t mean = (little16(above) + little16(above + 2) + little16(below) + little16(below + 2) + 1 + x % 2) / 4;
    memcpy(to + 2 * x, &mean, sizeof mean);
  }
}

tile tile_averaged(tile self, int width, int height, int halvings, buffer *memory) {
  if (halvings == 0) return self;
  tile_format *format = &self.format;
  bool is_deep = format->bits > 8, has_halved_colour = format->chroma_x_shift && format->chroma_y_shift;
  size_t stride = (size_t)width / 2 << is_deep, plane_bytes = stride * (height / 2);
  uint8_t *to = buffer_reserve(memory, format->planes * plane_bytes);
  for (int plane = 0; plane < format->planes; plane++, to += plane_bytes) {
    int across = width >> (plane > 0 && format->chroma_x_shift), down = height >> (plane > 0 && format->chroma_y_shift);
    for (int done = plane > 0 && has_halved_colour; done < halvings; done++) {
      across /= 2, down /= 2;
      for (int y = 0; y < down; y++) {
        const uint8_t *upper = self.planes[plane] + 2 * y * self.strides[plane];
        halve_row(to + y * stride, upper, upper + self.strides[plane], across, is_deep);
      }
      self.planes[plane] = to, self.strides[plane] = stride;
    }
  }
  if (has_halved_colour) format->chroma_x_shift = format->chroma_y_shift = 0;
  self.width = width >> halvings, self.height = height >> halvings;
  return self;
}
