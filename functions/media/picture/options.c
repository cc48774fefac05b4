#include "picture/options.h"

#include <math.h>

#include "picture/filters.h"

static const double MAX_CUT = 0.99999, LEAST_DPR = 0.1;

static bool has(const dw_json *object, const char *name) { return dw_json_member(object, name) != NULL; }

// An item of a list takes an option that it lacks from the arguments beside the list.
static const dw_json *defaults_of(const dw_json *options) {
  return options->parent != NULL && options->parent->type == DW_ARRAY ? options->parent->parent : options;
}

static const dw_json *holder_of(const dw_json *options, const char *name) {
  return has(options, name) ? options : defaults_of(options);
}

static const dw_json *outline_of(const dw_json *options, const char *name, dw_json_type type) {
  options = holder_of(options, name);
  return has(options, name) ? dw_arg_outline_in(options, name, type) : NULL;
}

static const dw_json *option(const dw_json *options, const char *name, dw_json_type type) {
  const dw_json *outline = outline_of(options, name, type);
  return outline == NULL ? NULL : dw_look(outline);
}

static bool is_of_type(const dw_json *options, const char *name, dw_json_type type) {
  const dw_json *outline = dw_json_member(holder_of(options, name), name);
  return outline != NULL && outline->type == type;
}

static _Noreturn void refuse(const char *name, const char *wanted) {
  dw_fail("bad_arguments", "the argument \"%s\" must be %s", name, wanted);
}

static const char *text_or(const dw_json *options, const char *name, const char *otherwise) {
  const dw_json *value = option(options, name, DW_STRING);
  return value == NULL ? otherwise : value->string;
}

static bool is_true(const dw_json *options, const char *name) {
  const dw_json *value = option(options, name, DW_BOOL);
  return value != NULL && value->boolean;
}

static int integer_or(const dw_json *holder, const char *name, int least, int most, int otherwise) {
  return has(holder, name) ? dw_arg_integer_in(holder, name, least, most) : otherwise;
}

static double number_or(const dw_json *options, const char *name, double least, double most, double otherwise) {
  const dw_json *value = option(options, name, DW_NUMBER);
  if (value == NULL) return otherwise;
  if (value->number >= least && value->number <= most) return value->number;
  dw_fail("bad_arguments", "the argument \"%s\" must be a number from %g to %g", name, least, most);
}

static void read_numbers(const dw_json *options, const char *name, const char *wanted, double least, double most,
                         size_t count, double numbers[]) {
  const dw_json *list = option(options, name, DW_ARRAY);
  if (list == NULL) return;
  if (list->count != count) refuse(name, wanted);
  for (const dw_json *item = list->first; item != NULL; item = item->next) {
    if (item->type != DW_NUMBER || item->number < least || item->number > most) refuse(name, wanted);
    *numbers++ = item->number;
  }
}

// The index of the option's value among `words`, which end with NULL. The first is the default.
static int choice(const dw_json *options, const char *name, const char *wanted, const char *const words[]) {
  const char *given = text_or(options, name, words[0]);
  for (int i = 0; words[i] != NULL; i++) {
    if (strcmp(given, words[i]) == 0) return i;
  }
  refuse(name, wanted);
}

#define CHOICE(options, name, wanted, ...) choice(options, name, wanted, (const char *const[]){__VA_ARGS__, NULL})

// The three ways to give a size count as one option.
static void read_size(const dw_json *options, framing *framing) {
  if (!has(options, "max_side") && !has(options, "width") && !has(options, "height")) options = defaults_of(options);
  framing->max_side = integer_or(options, "max_side", 1, MAX_OUTPUT_SIDE, 0);
  framing->width = integer_or(options, "width", 1, MAX_OUTPUT_SIDE, 0);
  framing->height = integer_or(options, "height", 1, MAX_OUTPUT_SIDE, 0);
  if (framing->max_side > 0 && framing->width + framing->height > 0) {
    dw_fail("bad_arguments", "give the size either as \"max_side\", or as \"width\", \"height\" or both");
  }
}

static anchor read_gravity(const dw_json *options) {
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
    if (strcmp(gravity, GRAVITIES[i].name) != 0) continue;
    anchor self = {.gravity = {GRAVITIES[i].x, GRAVITIES[i].y}};
    read_numbers(options, "offset", "two distances, [x, y]", -MAX_SOURCE_SIDE, MAX_SOURCE_SIDE, AXES, self.offset);
    return self;
  }
  refuse("gravity", "\"centre\", a direction such as \"north\" or \"southeast\", or beside \"fit\" also \"smart\"");
}

// A focus and a gravity count as one option.
static anchor read_anchor(const dw_json *options, bool may_be_smart) {
  const dw_json *holder = has(options, "gravity") ? options : holder_of(options, "focus");
  if (has(holder, "focus")) {
    if (has(holder, "gravity") || has(holder, "offset")) refuse("focus", "given without \"gravity\" and \"offset\"");
    anchor self = {.is_focus = true};
    read_numbers(holder, "focus", "two fractions from 0 to 1, [x, y]", 0, 1, AXES, self.offset);
    return self;
  }
  return may_be_smart && strcmp(text_or(options, "gravity", ""), "smart") == 0 ? (anchor){.is_smart = true}
                                                                               : read_gravity(options);
}

static void read_crops(const dw_json *options, framing *framing) {
  static const char WANTED[] = "four fractions to cut, [left, top, right, bottom], that leave something";
  double *cut = framing->cut;
  read_numbers(options, "crop", WANTED, 0, 1, SIDES, cut);
  if (cut[LEFT] + cut[RIGHT] > MAX_CUT || cut[TOP] + cut[BOTTOM] > MAX_CUT) refuse("crop", WANTED);
  const dw_json *region = outline_of(options, "region", DW_OBJECT);
  if (region == NULL) return;
  DW_ALLOW_ARGS_IN(region, "width", "height", "gravity", "offset", "focus");
  framing->region.sides[X_AXIS] = number_or(region, "width", 0, MAX_SOURCE_SIDE, 0);
  framing->region.sides[Y_AXIS] = number_or(region, "height", 0, MAX_SOURCE_SIDE, 0);
  framing->region.anchor = read_anchor(region, false);
}

static orientation read_turn(const dw_json *options) {
  int degrees = integer_or(holder_of(options, "rotate"), "rotate", -360, 360, 0);
  if (degrees % 90 != 0) refuse("rotate", "a multiple of 90");
  int flip = CHOICE(options, "flip", "\"none\", \"horizontal\", \"vertical\" or \"both\"", "none", "horizontal",
                    "vertical", "both");
  return orientation_then(orientation_from_degrees(degrees), (orientation){.mirror_x = flip & 1, .mirror_y = flip & 2});
}

static framing read_framing(const dw_json *options) {
  framing self = {
      .turn = read_turn(options),
      .dpr = number_or(options, "dpr", LEAST_DPR, MAX_DPR, 0),
      .enlarges = is_true(options, "enlarge"),
      .fit = CHOICE(options, "fit", "\"contain\", \"cover\", \"clip\", \"stretch\" or \"auto\"", [CONTAIN] = "contain",
                    [COVER] = "cover", [CLIP] = "clip", [STRETCH] = "stretch", [AUTO_FIT] = "auto"),
      .anchor = read_anchor(options, true),
  };
  read_size(options, &self);
  read_crops(options, &self);
  return self;
}

static void read_padding(const dw_json *options, int padding[SIDES]) {
  bool is_even = is_of_type(options, "padding", DW_NUMBER);
  double each = is_even ? number_or(options, "padding", 0, MAX_OUTPUT_SIDE, 0) : 0, sides[] = {each, each, each, each};
  if (!is_even)
    read_numbers(options, "padding", "0 to 4096 pixels, or four such, [left, top, right, bottom]", 0, MAX_OUTPUT_SIDE,
                 SIDES, sides);
  for (int side = 0; side < SIDES; side++) padding[side] = lrint(sides[side]);
}

static bool read_background(const dw_json *options, uint8_t background[RGB]) {
  const char *hex = text_or(options, "background", NULL);
  if (hex == NULL) return false;
  hex += *hex == '#';
  size_t digits = strspn(hex, "0123456789abcdefABCDEF");
  if (hex[digits] != '\0' || (digits != 3 && digits != 6)) refuse("background", "a colour, as #RGB or #RRGGBB");
  uint32_t value = strtoul(hex, NULL, 16), full = digits == 3 ? 0xF : 0xFF;
  for (int c = RGB - 1; c >= 0; c--, value /= full + 1) background[c] = (value & full) * (0xFF / full);
  return true;
}

// Returns the name of its picture, or NULL.
static const char *read_watermark(const dw_json *options, watermark *mark) {
  const dw_json *object = outline_of(options, "watermark", DW_OBJECT);
  if (object == NULL) return NULL;
  DW_ALLOW_ARGS_IN(object, "source", "opacity", "scale", "gravity", "offset");
  dw_arg_check_key_in(object, "source");
  *mark = (watermark){.anchor = read_gravity(object),
                      .opacity = number_or(object, "opacity", 0, 1, 1),
                      .scale = number_or(object, "scale", 0, 1, 0)};
  return text_or(object, "source", NULL);
}

static edits read_edits(const dw_json *options) {
  bool is_placed = is_of_type(options, "extend", DW_OBJECT);
  edits self = {.blur = number_or(options, "blur", 0, MAX_BLUR_SIGMA, 0),
                .sharpen = number_or(options, "sharpen", 0, MAX_SHARPEN_SIGMA, 0),
                .extends = is_placed || is_true(options, "extend")};
  if (is_placed) {
    const dw_json *place = outline_of(options, "extend", DW_OBJECT);
    DW_ALLOW_ARGS_IN(place, "gravity", "offset", "focus");
    self.position = read_anchor(place, false);
  }
  read_padding(options, self.padding);
  self.has_background = read_background(options, self.background);
  return self;
}

static int quality_for(const dw_json *options, const picture_encoder *encoder) {
  return integer_or(holder_of(options, "quality"), "quality", 1, 100, encoder->usual_quality);
}

rendition rendition_from(const dw_json *options) {
  static const picture_encoder *const ENCODERS[] = {&JPEG_ENCODER, &WEBP_ENCODER, &PNG_ENCODER, &AVIF_ENCODER, NULL};
  static placeholder (*const HASHES[])(const picture *) = {NULL, picture_blurhash, picture_thumbhash};
  rendition self = {
      .encoder = encoder_for_output(options, text_or(options, "format", NULL), ENCODERS),
      .alpha_encoder = encoder_named("alpha_format", text_or(options, "alpha_format", NULL), ENCODERS),
      .framing = read_framing(options),
      .edits = read_edits(options),
      .intermediate_maker = is_true(options, "direct") ? NULL : DW_SELF,
      .hash = HASHES[CHOICE(options, "placeholder", "\"none\", \"blurhash\" or \"thumbhash\"", "none", "blurhash",
                            "thumbhash")],
  };
  self.quality = quality_for(options, self.encoder);
  self.alpha_quality = quality_for(options, self.alpha_encoder ?: self.encoder);
  self.watermark_key = read_watermark(options, &self.edits.watermark);
  return self;
}
