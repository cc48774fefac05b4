#include "picture/decoding.h"

#include <math.h>

#include "picture/animation.h"

// What an animation may have over all its frames, so that it ends within a function's CPU limit.
enum { MAX_FRAMES = 4096, MAX_ANIMATION_SOURCE_PIXELS = 1 << 28, MAX_ANIMATION_OUTPUT_PIXELS = 1 << 26 };

// A box with one unlimited side could otherwise ask for more than WebP, the strictest format, can hold.
enum { MAX_ENCODED_SIDE = 16383 };

// In a sharp picture, a block that keeps only just enough frequencies loses 1 dB or more. This adds about one frequency.
static const double SPARE_SCALE_OF_A_SHARP_SOURCE = 0.1;

// One rendition that is under way.
typedef struct {
  rendition *rendition;
  framing_plan plan;
  smart_crop crop;
  animation *animation;     // NULL if it takes only the first frame.
  resizer *resizers[RGBA];  // One for each plane of the frame, or NULLs if it does not take this frame.
} output;

struct decoding {
  const reader *source;
  colour_transform *colours;
  colour_standard standard;
  const int *original_sides;  // NULL unless the source stands in for another.
  int planes, frames_ended, count;
  output outputs[];
};

decoding *decoding_new(const reader *source, rendition renditions[], int count) {
  decoding *self = dw_alloc(sizeof *self + count * sizeof(output));
  self->source = source;
  self->count = count;
  self->standard = JPEG_COLOURS;
  for (int i = 0; i < count; i++) self->outputs[i].rendition = &renditions[i];
  return self;
}

void decoding_stand_in(decoding *self, const int original_sides[AXES]) {
  self->original_sides = original_sides;
}

void decoding_finish(decoding *self) {
  for (output *out = self->outputs; out < self->outputs + self->count; out++) {
    if (out->animation != NULL) out->rendition->encoded = animation_finish(out->animation, &out->rendition->frames);
  }
  colour_transform_free(self->colours);
  free(self);
}

static void require_affordable_animation(const decoding *self, const picture_header *header, uint64_t output_pixels) {
  uint64_t frames = header->frames;
  if (frames > MAX_FRAMES || frames * header->width * header->height > MAX_ANIMATION_SOURCE_PIXELS ||
      frames * output_pixels > MAX_ANIMATION_OUTPUT_PIXELS) {
    dw_fail("too_large",
            "%s is too large to stay animated: it has %d frames of %u x %u pixels, and the limits are %d frames, "
            "%d megapixels over all frames, and %d after shrinking",
            self->source->key, header->frames, header->width, header->height, MAX_FRAMES,
            MAX_ANIMATION_SOURCE_PIXELS / 1000000, MAX_ANIMATION_OUTPUT_PIXELS / 1000000);
  }
}

// Without a size, or by enlarging, a result can be larger than any box.
static void require_affordable_result(const decoding *self, const output *out) {
  int width = out->rendition->width, height = out->rendition->height;
  int64_t held = fmax((double)width * height, (double)out->plan.resizing.width * out->plan.resizing.height);
  bool is_encoded = out->rendition->encoder != NULL;
  if (is_encoded ? width > MAX_ENCODED_SIDE || height > MAX_ENCODED_SIDE || held > MAX_HELD_PIXELS
                 : held > MAX_STREAMED_PIXELS) {
    dw_fail("too_large",
            "%s would become %d x %d pixels, and the limit is %d to a side, and %d megapixels before any smart crop",
            self->source->key, width, height, MAX_ENCODED_SIDE, MAX_HELD_PIXELS / 1000000);
  }
}

static framing_plan plan_with_square_pixels(const picture_header *header, const framing *wanted) {
  double shown = shown_width_of(header), scale = header->width / shown;
  framing_plan plan = plan_framing(shown, header->height, header->orientation, wanted);
  plan.resizing.x = (span){plan.resizing.x.start * scale, fmin(header->width, plan.resizing.x.end * scale)};
  return plan;
}

static framing_plan plan_for(const decoding *self, const picture_header *header, const framing *wanted) {
  const int *original = self->original_sides;
  if (original == NULL) return plan_with_square_pixels(header, wanted);
  framing_plan plan = plan_framing(original[X_AXIS], original[Y_AXIS], (orientation){0}, wanted);
  plan.resizing = plan_for_plane(plan.resizing, (double)header->width / original[X_AXIS],
                                 (double)header->height / original[Y_AXIS]);
  return plan;
}

static bool can_move(const rendition *rendition) { return rendition->encoder == &WEBP_ENCODER; }

bool decoding_wants_motion(const decoding *self) {
  bool wants = false;
  for (int i = 0; i < self->count; i++) wants |= can_move(self->outputs[i].rendition);
  return wants;
}

bool decoding_is_lossy(const decoding *self) {
  bool is = true;
  for (const output *out = self->outputs; out < self->outputs + self->count; out++) {
    const rendition *one = out->rendition;
    is &= one->encoder != NULL && one->quality <= one->encoder->usual_quality && one->quality <= DEFAULT_QUALITY &&
          one->encoder->usual_quality <= DEFAULT_QUALITY && one->alpha_encoder == NULL;
  }
  return is;
}

void decoding_start(decoding *self, const picture_header *header, uint32_t max_pixels) {
  require_decodable_size(self->source, header->width, header->height, max_pixels);
  uint64_t animated_pixels = 0;
  for (output *out = self->outputs; out < self->outputs + self->count; out++) {
    rendition *rendition = out->rendition;
    out->plan = plan_for(self, header, &rendition->framing);
    rendition->source_sides[header->orientation.transpose] = shown_width_of(header);
    rendition->source_sides[!header->orientation.transpose] = header->height;
    rendition->width = finished_side(&out->plan, &rendition->edits, X_AXIS);
    rendition->height = finished_side(&out->plan, &rendition->edits, Y_AXIS);
    require_affordable_result(self, out);
    if (header->frames > 1 && can_move(rendition)) {
      out->animation = animation_new(rendition->quality, header->plays);
      animated_pixels += (uint64_t)rendition->width * rendition->height;
    }
  }
  if (animated_pixels > 0) require_affordable_animation(self, header, animated_pixels);
}

void decoding_set_colours(decoding *self, colour_transform *transform) { self->colours = transform; }

static bool has_jpeg_colours(const decoding *self) { return self->colours == NULL && self->standard.red == JPEG_COLOURS.red; }

// JPEG is stored as planes too. If nothing else needs RGB, they go to its encoder as they are, which saves both
// conversions, and half of the resizing, since the two planes of colour have a quarter of the pixels.
static bool stays_in_planes(const decoding *self, const output *out) {
  // In a small picture neighbours differ more, and converting every pixel costs little.
  enum { MIN_PIXELS_TO_CONVERT_HALVED = 1 << 18 };
  bool is_large = (int64_t)out->rendition->width * out->rendition->height >= MIN_PIXELS_TO_CONVERT_HALVED;
  return out->rendition->encoder == &JPEG_ENCODER &&
         (jpeg_halves_colour(out->rendition->quality) || out->rendition->may_halve_colour) &&
         !needs_finishing(&out->plan, &out->rendition->edits) && out->rendition->hash == NULL && self->planes != RGBA &&
         self->standard.full_range && self->standard.red > 0 &&
         (has_jpeg_colours(self) || (is_large && colour_transform_is_mild(self->colours)));
}

// With an odd size, the last sample of colour reaches one pixel past the edge that a viewer sees as the far one.
static span halve_axis(span wanted, int *size, bool is_mirrored) {
  double beyond = *size % 2 * (wanted.end - wanted.start) / *size;
  *size = (*size + 1) / 2;
  return is_mirrored ? (span){wanted.start - beyond, wanted.end} : (span){wanted.start, wanted.end + beyond};
}

static resizing plan_of(const decoding *self, const output *out, int plane) {
  resizing plan = out->plan.resizing;
  if (plane > 0 && stays_in_planes(self, out)) {
    plan.x = halve_axis(plan.x, &plan.width, out->plan.turn.mirror_x);
    plan.y = halve_axis(plan.y, &plan.height, out->plan.turn.mirror_y);
  }
  return plan;
}

demand decoding_demand(const decoding *self, int plane) {
  double spare = self->original_sides != NULL ? SPARE_SCALE_OF_A_SHARP_SOURCE : 0;
  demand all = {{INFINITY, 0}, {INFINITY, 0}, 0, 0};
  for (const output *out = self->outputs; out < self->outputs + self->count; out++) {
    resizing plan = plan_of(self, out, plane);
    all.x = (span){fmin(all.x.start, plan.x.start), fmax(all.x.end, plan.x.end)};
    all.y = (span){fmin(all.y.start, plan.y.start), fmax(all.y.end, plan.y.end)};
    all.x_scale = fmax(all.x_scale, spare + plan.width / (plan.x.end - plan.x.start));
    all.y_scale = fmax(all.y_scale, spare + plan.height / (plan.y.end - plan.y.start));
  }
  return all;
}

static void expect(decoding *self, int plane, layout layout, sample_grid grid) {
  for (output *out = self->outputs; out < self->outputs + self->count; out++) {
    if (self->frames_ended > 0 && out->animation == NULL) continue;
    resizing plan = plan_of(self, out, plane);
    plan.x = (span){plan.x.start - grid.left, plan.x.end - grid.left};
    plan.y = (span){plan.y.start - grid.top, plan.y.end - grid.top};
    plan = plan_for_plane(plan, grid.x_scale, grid.y_scale);
    out->resizers[plane] = resizer_new(plan, grid.width, grid.height, layout);
  }
}

void decoding_expect_rows(decoding *self, layout layout, sample_grid grid) {
  self->planes = 1;
  expect(self, 0, layout, grid);
}

void decoding_expect_planes(decoding *self, int count, const sample_grid grids[], colour_standard standard) {
  self->planes = count;
  self->standard = standard;
  for (int plane = 0; plane < count; plane++) expect(self, plane, GREY, grids[plane]);
}

void decoding_push(decoding *self, int plane, const uint8_t *row) {
  for (output *out = self->outputs; out < self->outputs + self->count; out++) {
    if (out->resizers[plane] != NULL) resizer_push(out->resizers[plane], row);
  }
}

static void end_output(decoding *self, output *out, int duration_ms) {
  rendition *rendition = out->rendition;
  picture planes[RGBA];
  for (int plane = 0; plane < self->planes; plane++) {
    planes[plane] = resizer_finish(out->resizers[plane]);
    out->resizers[plane] = NULL;
  }
  rendition->frames++;
  if (rendition->judge != NULL) rendition->verdict = rendition->judge(planes);
  if (self->planes == RGB && stays_in_planes(self, out)) {
    for (int plane = 0; plane < RGB; plane++) picture_turn_upright(&planes[plane], out->plan.turn);
    if (!has_jpeg_colours(self)) transform_halved_planes(planes, self->standard, self->colours);
    rendition->encoded = jpeg_encode_planes(planes, rendition->quality);
    return;
  }
  picture frame = self->planes == 1 ? planes[0] : planes_to_rgb(planes, self->standard);
  if (self->planes == RGBA) picture_add_alpha(&frame, &planes[RGB]);
  colour_transform_apply(self->colours, &frame);
  if (frame.layout == RGBA) picture_tidy_alpha(&frame);
  picture_turn_upright(&frame, out->plan.turn);
  finish_frame(&frame, &out->plan, &rendition->edits, &out->crop);
  if (rendition->hash != NULL && rendition->frames == 1) rendition->placeholder = rendition->hash(&frame);
  if (out->animation != NULL) {
    animation_add(out->animation, &frame, duration_ms);
  } else if (rendition->encoder != NULL) {
    if (frame.layout == RGBA && rendition->alpha_encoder != NULL) {
      rendition->encoder = rendition->alpha_encoder;
      rendition->quality = rendition->alpha_quality;
    }
    rendition->encoded = rendition->encoder->encode(&frame, rendition->quality);
  } else {
    rendition->picture = frame;
  }
}

bool decoding_end_frame(decoding *self, int duration_ms) {
  bool wants_more = false;
  for (output *out = self->outputs; out < self->outputs + self->count; out++) {
    if (out->resizers[0] != NULL) end_output(self, out, duration_ms);
    wants_more |= out->animation != NULL;
  }
  self->frames_ended++;
  return wants_more;
}

bool decoding_take_frame(decoding *self, const picture *frame, int duration_ms) {
  decoding_expect_rows(self, frame->layout, whole_grid(frame->width, frame->height));
  for (int y = 0; y < frame->height; y++) decoding_push(self, 0, picture_row(frame, y));
  return decoding_end_frame(self, duration_ms);
}

picture picture_resize(const picture *source, const framing *framing) {
  rendition only = {.framing = *framing};
  reader unnamed = {.key = "the picture"};
  decoding *self = decoding_new(&unnamed, &only, 1);
  decoding_start(self, &(picture_header){.width = source->width, .height = source->height}, UINT32_MAX);
  decoding_take_frame(self, source, 0);
  decoding_finish(self);
  return only.picture;
}
