#include "picture/framing.h"

#include <driftwood.h>
#include <math.h>

static int whole_pixels(double length) { return length < 1 ? 1 : fmin(floor(length + 0.5), MAX_STREAMED_PIXELS); }

static double length_of(span span) { return span.end - span.start; }

double anchored_start(anchor anchor, int axis, double outer, double inner, double density) {
  if (anchor.is_focus) return anchor.offset[axis] * outer - inner / 2;
  double gravity = anchor.gravity[axis],
         offset = anchor.offset[axis] * (fabs(anchor.offset[axis]) < 1 ? outer : density);
  return (outer - inner) * (1 + gravity) / 2 + (gravity > 0 ? -offset : offset);
}

// Keeps `length` of the span. It starts a whole number of pixels in, so that a mere crop needs no resampling.
static span keep(span span, double length, anchor anchor, int axis, double density) {
  double room = length_of(span) - length, wanted = anchored_start(anchor, axis, length_of(span), length, density);
  double start = span.start + floor(fmax(0, fmin(room, wanted)));
  return (typeof(span)){start, fmin(span.end, start + length)};
}

static span cut_axis(const framing *wanted, int axis, double size) {
  span left = {size * wanted->cut[axis], size * (1 - wanted->cut[axis + AXES])};
  double side = wanted->region.sides[axis];
  return side == 0 ? left
                   : keep(left, whole_pixels(side < 1 ? side * length_of(left) : side), wanted->region.anchor, axis, 1);
}

// On the axes that a viewer sees.
static framing_plan plan_upright(double width, double height, const framing *wanted) {
  span part[] = {cut_axis(wanted, X_AXIS, width), cut_axis(wanted, Y_AXIS, height)};
  double box[] = {wanted->max_side ?: wanted->width, wanted->max_side ?: wanted->height}, scale[AXES];
  bool has_both = box[X_AXIS] > 0 && box[Y_AXIS] > 0;
  fit fit = wanted->fit;
  if (fit == AUTO_FIT)
    fit = (length_of(part[X_AXIS]) >= length_of(part[Y_AXIS])) == (box[X_AXIS] >= box[Y_AXIS]) ? CLIP : CONTAIN;
  bool fills = has_both && (fit == COVER || fit == CLIP);

  for (int axis = 0; axis < AXES; axis++) scale[axis] = box[axis] / length_of(part[axis]);
  double filling = fmax(scale[X_AXIS], scale[Y_AXIS]),
         common = has_both && !fills ? fmin(scale[X_AXIS], scale[Y_AXIS]) : filling;
  for (int axis = 0; axis < AXES; axis++) scale[axis] = (fit == STRETCH ? scale[axis] : common) ?: 1;

  // A picture that may not be enlarged gives up its density first, and then its size.
  double most_density = wanted->enlarges ? INFINITY : 1 / fmax(scale[X_AXIS], scale[Y_AXIS]), dpr = wanted->dpr ?: 1;
  framing_plan plan = {.density = fmin(dpr, fmax(1, most_density))};
  double largest = fmax(scale[X_AXIS], scale[Y_AXIS]);
  int resized[AXES];
  for (int axis = 0; axis < AXES; axis++) {
    double zoom = dpr < most_density ? scale[axis] * dpr : scale[axis] / largest;
    double length = fit == COVER ? box[axis] / filling : box[axis] * plan.density / zoom;
    span kept = fills ? keep(part[axis], length, wanted->anchor, axis, plan.density / zoom) : part[axis];
    if (!wanted->anchor.is_smart) part[axis] = kept;
    resized[axis] = whole_pixels(length_of(part[axis]) * zoom);
    plan.kept[axis] = whole_pixels(length_of(kept) * zoom);
    plan.box[axis] = box[axis] > 0 ? whole_pixels(box[axis] * plan.density) : 0;
  }
  plan.resizing = (resizing){part[X_AXIS], part[Y_AXIS], resized[X_AXIS], resized[Y_AXIS]};
  return plan;
}

static span mirrored_if(bool is_mirrored, span seen, double size) {
  return is_mirrored ? (span){size - seen.end, size - seen.start} : seen;
}

framing_plan plan_framing(double width, double height, orientation stored, const framing *wanted) {
  orientation turn = orientation_then(stored, wanted->turn);
  framing_plan plan = turn.transpose ? plan_upright(height, width, wanted) : plan_upright(width, height, wanted);
  resizing seen = plan.resizing;
  if (turn.transpose) plan.resizing = (resizing){seen.y, seen.x, seen.height, seen.width};
  plan.resizing.x = mirrored_if(turn.mirror_x, plan.resizing.x, width);
  plan.resizing.y = mirrored_if(turn.mirror_y, plan.resizing.y, height);
  plan.turn = turn;
  return plan;
}

void require_decodable_size(const reader *source, uint32_t width, uint32_t height, uint32_t max_pixels) {
  if (width == 0 || height == 0) dw_fail("bad_media", "%s is corrupt: it claims to have no pixels", source->key);
  if (width > MAX_SOURCE_SIDE || height > MAX_SOURCE_SIDE || (uint64_t)width * height > max_pixels) {
    dw_fail("too_large", "%s is too large: it claims %u x %u pixels, and the limit is %u megapixels and %d to a side",
            source->key, width, height, max_pixels / 1000000, MAX_SOURCE_SIDE);
  }
}
