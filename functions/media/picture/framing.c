#include "picture/framing.h"

#include <driftwood.h>
#include <math.h>

static int whole_pixels(double length) { return length < 1 ? 1 : floor(length + 0.5); }

static double length_of(span span) { return span.end - span.start; }

// Keeps `length` of the span. It starts a whole number of pixels in, so that a mere crop needs no resampling.
static span keep(span span, double length, double gravity) {
  double start = span.start + floor(fmax(0, length_of(span) - length) * (1 + gravity) / 2);
  return (typeof(span)){start, fmin(span.end, start + length)};
}

// The same wish, for the picture as it is stored.
static framing on_stored_axes(framing seen, orientation orientation) {
  if (seen.max_side > 0) seen.width = seen.height = seen.max_side;
  framing stored = seen;
  for (int side = 0; side < SIDES; side++) stored.cut[orientation_stored_side(orientation, side)] = seen.cut[side];
  if (orientation.transpose) {
    stored.width = seen.height, stored.height = seen.width;
    stored.gravity_x = seen.gravity_y, stored.gravity_y = seen.gravity_x;
  }
  if (orientation.mirror_x) stored.gravity_x *= -1;
  if (orientation.mirror_y) stored.gravity_y *= -1;
  return stored;
}

resizing plan_resizing(double width, double height, orientation orientation, const framing *seen) {
  framing wanted = on_stored_axes(*seen, orientation);
  span x = {width * wanted.cut[LEFT], width * (1 - wanted.cut[RIGHT])};
  span y = {height * wanted.cut[TOP], height * (1 - wanted.cut[BOTTOM])};
  double x_scale = wanted.width > 0 ? wanted.width / length_of(x) : INFINITY;
  double y_scale = wanted.height > 0 ? wanted.height / length_of(y) : INFINITY;
  double scale = fmin(x_scale, y_scale);
  if (wanted.cover && wanted.width > 0 && wanted.height > 0) {
    scale = fmax(x_scale, y_scale);
    x = keep(x, wanted.width / scale, wanted.gravity_x);
    y = keep(y, wanted.height / scale, wanted.gravity_y);
  }
  scale = fmin(1, scale);
  return (resizing){x, y, whole_pixels(length_of(x) * scale), whole_pixels(length_of(y) * scale)};
}

void require_decodable_size(const reader *source, uint32_t width, uint32_t height, uint32_t max_pixels) {
  if (width == 0 || height == 0) dw_fail("bad_media", "%s is corrupt: it claims to have no pixels", source->key);
  if (width > MAX_SOURCE_SIDE || height > MAX_SOURCE_SIDE || (uint64_t)width * height > max_pixels) {
    dw_fail("too_large", "%s is too large: it claims %u x %u pixels, and the limit is %u megapixels and %d to a side",
            source->key, width, height, max_pixels / 1000000, MAX_SOURCE_SIDE);
  }
}
