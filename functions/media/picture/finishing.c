#include "picture/finishing.h"

#include <math.h>

#include "picture/filters.h"
#include "picture/smart_crop.h"
#include "picture/vectors.h"

static int padding_of(const framing_plan *plan, const edits *edits, int side) {
  return lrint(edits->padding[side] * plan->density);
}

static int extended_side(const framing_plan *plan, const edits *edits, int axis) {
  return edits->extends ? most(plan->kept[axis], plan->box[axis]) : plan->kept[axis];
}

int finished_side(const framing_plan *plan, const edits *edits, int axis) {
  return padding_of(plan, edits, axis) + extended_side(plan, edits, axis) + padding_of(plan, edits, axis + AXES);
}

static bool is_cropped(const framing_plan *plan) {
  return plan->resizing.width + plan->resizing.height > plan->kept[X_AXIS] + plan->kept[Y_AXIS];
}

static bool has_margins(const framing_plan *plan, const edits *edits) {
  return finished_side(plan, edits, X_AXIS) > plan->kept[X_AXIS] ||
         finished_side(plan, edits, Y_AXIS) > plan->kept[Y_AXIS];
}

bool needs_finishing(const framing_plan *plan, const edits *edits) {
  return is_cropped(plan) || has_margins(plan, edits) || edits->blur > 0 || edits->sharpen > 0 ||
         edits->watermark.picture.pixels != NULL;
}

static void crop_smartly(picture *frame, const int kept[AXES], smart_crop *crop) {
  if (!crop->is_known) find_smart_crop(frame, kept, crop->start);
  crop->is_known = true;
  picture part = picture_part(frame, crop->start[X_AXIS], crop->start[Y_AXIS], kept[X_AXIS], kept[Y_AXIS]);
  picture_free(frame);
  *frame = part;
}

static void mount(picture *frame, const framing_plan *plan, const edits *edits) {
  int margins[SIDES];
  for (int axis = 0; axis < AXES; axis++) {
    int outer = extended_side(plan, edits, axis), inner = plan->kept[axis];
    int start = clamp(ceil(anchored_start(edits->position, axis, outer, inner, plan->density)), 0, outer - inner);
    margins[axis] = padding_of(plan, edits, axis) + start;
    margins[axis + AXES] = finished_side(plan, edits, axis) - inner - margins[axis];
  }
  picture_pad(frame, margins, edits->has_background ? edits->background : NULL);
}

static void stamp(picture *frame, const watermark *mark, double density) {
  picture shown = mark->picture;
  if (mark->scale > 0) {
    framing box = {.width = most(1, lrint(frame->width * mark->scale)),
                   .height = most(1, lrint(frame->height * mark->scale)),
                   .enlarges = true};
    shown = picture_resize(&mark->picture, &box);
  }
  if (frame->layout == GREY) picture_to_rgb(frame);
  picture_blend(frame, &shown, ceil(anchored_start(mark->anchor, X_AXIS, frame->width, shown.width, density)),
                ceil(anchored_start(mark->anchor, Y_AXIS, frame->height, shown.height, density)), mark->opacity);
  if (mark->scale > 0) picture_free(&shown);
}

void finish_frame(picture *frame, const framing_plan *plan, const edits *edits, smart_crop *crop) {
  if (is_cropped(plan)) crop_smartly(frame, plan->kept, crop);
  if (edits->blur > 0) picture_blur(frame, edits->blur);
  if (edits->sharpen > 0) picture_sharpen(frame, edits->sharpen);
  if (has_margins(plan, edits) || (edits->has_background && frame->layout == RGBA)) mount(frame, plan, edits);
  if (edits->watermark.picture.pixels != NULL) stamp(frame, &edits->watermark, plan->density);
}
