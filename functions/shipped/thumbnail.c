// Shrinks a picture to one thumbnail, or to several from one decoding.

#include <driftwood.h>

#include "io/arguments.h"
#include "io/output.h"
#include "picture/rendition.h"

static const picture_encoder *const ENCODERS[] = {&JPEG_ENCODER, &WEBP_ENCODER, &PNG_ENCODER, &AVIF_ENCODER, NULL};
static const double MAX_CUT = 0.99999;

#define OPTIONS "output", "max_side", "width", "height", "fit", "gravity", "crop", "format", "alpha_format", "quality"

// A rendition takes an option that it lacks from the arguments beside the list.
static const dw_json *holder_of(const dw_json *options, const char *name) {
  return dw_json_member(options, name) != NULL ? options : dw_outline();
}

static const dw_json *option(const dw_json *options, const char *name, dw_json_type type) {
  options = holder_of(options, name);
  return dw_json_member(options, name) == NULL ? NULL : dw_arg_in(options, name, type);
}

static const char *text_or(const dw_json *options, const char *name, const char *otherwise) {
  const dw_json *value = option(options, name, DW_STRING);
  return value == NULL ? otherwise : value->string;
}

static int integer_or(const dw_json *options, const char *name, int most, int otherwise) {
  return dw_json_member(options, name) == NULL ? otherwise : dw_arg_integer_in(options, name, 1, most);
}

static int quality_for(const dw_json *options, const picture_encoder *encoder) {
  return integer_or(holder_of(options, "quality"), "quality", 100, encoder->usual_quality);
}

// The three ways to give a size count as one option.
static void read_size(const dw_json *options, framing *framing) {
  framing->max_side = integer_or(options, "max_side", MAX_OUTPUT_SIDE, 0);
  framing->width = integer_or(options, "width", MAX_OUTPUT_SIDE, 0);
  framing->height = integer_or(options, "height", MAX_OUTPUT_SIDE, 0);
  bool has_box = framing->width > 0 || framing->height > 0;
  if (!has_box && framing->max_side == 0 && options != dw_outline()) return read_size(dw_outline(), framing);
  if (has_box == (framing->max_side > 0)) {
    dw_fail("bad_arguments", "give the size either as \"max_side\", or as \"width\", \"height\" or both");
  }
}

static void read_fit(const dw_json *options, framing *framing) {
  const char *fit = text_or(options, "fit", "contain");
  framing->cover = strcmp(fit, "cover") == 0;
  if (!framing->cover && strcmp(fit, "contain") != 0) {
    dw_fail("bad_arguments", "the argument \"fit\" must be \"contain\" or \"cover\"");
  }
}

static void read_gravity(const dw_json *options, framing *framing) {
  static const struct {
    char name[sizeof "northwest"];
    int8_t x, y;
  } GRAVITIES[] = {
      {"centre", 0, 0},     {"center", 0, 0},      {"north", 0, -1},    {"east", 1, 0},       {"south", 0, 1},
      {"west", -1, 0},      {"top", 0, -1},        {"right", 1, 0},     {"bottom", 0, 1},     {"left", -1, 0},
      {"northeast", 1, -1}, {"northwest", -1, -1}, {"southeast", 1, 1}, {"southwest", -1, 1},
  };
  const char *gravity = text_or(options, "gravity", "centre");
  for (size_t i = 0; i < sizeof GRAVITIES / sizeof *GRAVITIES; i++) {
    framing->gravity_x = GRAVITIES[i].x;
    framing->gravity_y = GRAVITIES[i].y;
    if (strcmp(gravity, GRAVITIES[i].name) == 0) return;
  }
  dw_fail("bad_arguments",
          "the argument \"gravity\" must be \"centre\", or a direction such as \"north\" or \"southeast\"");
}

static void read_crop(const dw_json *crop, double cut[SIDES]) {
  if (crop == NULL) return;
  const dw_json *item = crop->first;
  bool valid = crop->count == SIDES;
  for (int side = 0; valid && side < SIDES; side++, item = item->next) {
    valid = item->type == DW_NUMBER && item->number >= 0;
    cut[side] = item->number;
  }
  if (!valid || cut[LEFT] + cut[RIGHT] > MAX_CUT || cut[TOP] + cut[BOTTOM] > MAX_CUT) {
    dw_fail("bad_arguments",
            "the argument \"crop\" must be four fractions to cut, [left, top, right, bottom], that leave something");
  }
}

typedef struct {
  int count;
  const dw_json **options;  // Of each rendition. Its "output" is not looked at until all are made.
  rendition *renditions;
} order;

static const char *output_of(const order *self, int index) {
  return dw_arg_in(self->options[index], "output", DW_STRING)->string;
}

static void add_rendition(order *self, const dw_json *options) {
  dw_arg_check_key_in(options, "output");
  for (int i = 0; i < self->count; i++) {
    if (dw_arg_equal_in(self->options[i], options, "output")) {
      dw_fail("bad_arguments", "the \"output\" %s is named twice", output_of(self, i));
    }
  }
  self->options[self->count] = options;
  rendition *added = &self->renditions[self->count++];
  added->encoder = encoder_for_output(options, text_or(options, "format", NULL), ENCODERS);
  added->quality = quality_for(options, added->encoder);
  added->alpha_encoder = encoder_named("alpha_format", text_or(options, "alpha_format", NULL), ENCODERS);
  added->alpha_quality = quality_for(options, added->alpha_encoder ?: added->encoder);
  read_size(options, &added->framing);
  read_fit(options, &added->framing);
  read_gravity(options, &added->framing);
  read_crop(option(options, "crop", DW_ARRAY), added->framing.cut);
}

static order read_order(void) {
  const dw_json *list = dw_has_arg("renditions") ? dw_arg_outline_in(dw_outline(), "renditions", DW_ARRAY) : NULL;
  bool has_own_output = list == NULL || dw_has_arg("output");
  size_t count = has_own_output + (list == NULL ? 0 : list->count);
  if (count < 1 || count > MAX_RENDITIONS) {
    dw_fail("bad_arguments", "the argument \"renditions\" must make 1 to %d pictures", MAX_RENDITIONS);
  }
  order self = {0, dw_alloc(count * sizeof *self.options), dw_alloc(count * sizeof *self.renditions)};
  if (has_own_output) add_rendition(&self, dw_outline());
  for (const dw_json *item = list == NULL ? NULL : list->first; item != NULL; item = item->next) {
    if (item->type != DW_OBJECT) dw_fail("bad_arguments", "the argument \"renditions\" must be a list of objects");
    DW_ALLOW_ARGS_IN(item, OPTIONS);
    add_rendition(&self, item);
  }
  return self;
}

static void print_results(const order *self) {
  bool lists = dw_has_arg("renditions");
  if (lists) printf("{\"renditions\": [");
  for (const rendition *made = self->renditions; made < self->renditions + self->count; made++) {
    if (made > self->renditions) printf(", ");
    printf("{\"width\": %d, \"height\": %d, \"bytes\": %zu", made->width, made->height, made->encoded.length);
    if (made->frames > 1) printf(", \"frames\": %d", made->frames);
    printf("}");
  }
  if (lists) printf("]}");
}

int main(void) {
  DW_ALLOW_ARGS("source", OPTIONS, "renditions", "live_state_kib");
  const char *source = key_argument("source");
  order order = read_order();
  dw_live_state live = dw_live_state_fill();

  // Every rendition is made before any is saved, so a failure of the source leaves no output.
  picture_render(source, order.renditions, order.count);
  print_results(&order);
  for (int i = 0; i < order.count; i++) {
    rendition *made = &order.renditions[i];
    save_after_printing(output_of(&order, i), &made->encoded, made->encoder->content_type);
    buffer_free(&made->encoded);
  }
  dw_live_state_check(live);
}
