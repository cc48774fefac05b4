// An intermediate is a `preamble` and then an upright JPEG in sRGB. It is empty if the source should have none.
// Journal 1903 has the measurements behind the numbers here.

#include "picture/intermediate.h"

#include <math.h>
#include <strings.h>

#include "picture/decoding.h"
#include "picture/probe.h"

#define ARGUMENT "intermediate"

// A source with fewer bytes or pixels costs little more to decode than its intermediate would.
enum { MIN_SOURCE_BYTES = 512 << 10, MIN_SOURCE_SIDE = 2560 };

// A larger result of the whole picture would lose over 0.35 dB.
enum { SIDE = 2048, QUALITY = 97, LARGEST_SERVED = 1920 };

// One function may open what another release of `thumbnail` has made, so bytes that change take a new number.
enum { FORMAT = 4 };

typedef struct {
  int source_sides[AXES];  // Upright. They decide the size of a result, which must not depend on how it is made.
} preamble;

// The filter overshoots at the hard edges of text, and clipping that twice loses up to 1.3 dB. Few photos pack so well.
static bool is_a_drawing(const reader *source, const picture_info *info) {
  return strcmp(info->format, "png") == 0 && source->size < (int64_t)info->width * info->height;
}

// Text in any other format shows only once it is decoded. Photos have steps of half this height, but seldom from black to white.
static bool has_hard_edges(const picture *shrunken) {
  enum { HARD_STEP = 176, SAMPLES_PER_HARD_STEP = 160 };
  const uint8_t *samples = shrunken->pixels;
  size_t count = picture_stride(shrunken) * shrunken->height, apart = 2 * shrunken->layout, steps = 0;
  for (size_t i = apart; i < count; i++) steps += abs(samples[i] - samples[i - apart]) > HARD_STEP;
  return steps > count / SAMPLES_PER_HARD_STEP;
}

// A raw file's preview may be smaller than its intermediate would be. A JPEG's would pay only after ten reads.
static bool is_worth_making(reader *source) {
  picture_info info;
  return picture_probe(source, &info) && !info.has_alpha && info.frames == 1 &&
         fmax(info.width, info.height) >= MIN_SOURCE_SIDE && strcmp(info.format, "raw") != 0 &&
         strcmp(info.format, "jpeg") != 0 && !is_a_drawing(source, &info);
}

bool intermediate_make_if_asked(void) {
  if (!dw_has_arg(ARGUMENT)) return false;
  DW_ALLOW_ARGS("source", "output", ARGUMENT);
  dw_arg_integer(ARGUMENT, FORMAT, FORMAT);
  reader source = reader_open(dw_arg_string("source"), STREAMING_WINDOW_BYTES);
  buffer made = {0};
  if (is_worth_making(&source)) {
    rendition small = {.framing.max_side = SIDE,
                       .encoder = &JPEG_ENCODER,
                       .quality = QUALITY,
                       .may_halve_colour = true,
                       .judge = has_hard_edges};
    source.position = 0;
    picture_decode(&source, decoding_new(&source, &small, 1));
    if (!small.verdict) {
      buffer_append(&made, small.source_sides, sizeof(preamble));
      buffer_append(&made, small.encoded.bytes, small.encoded.length);
    }
    buffer_free(&small.encoded);
  }
  reader_close(&source);
  dw_put(dw_arg_string("output"), made.bytes, made.length, NULL);
  return true;
}

static bool has_enough_detail(preamble source, const framing *wanted) {
  int width = source.source_sides[X_AXIS], height = source.source_sides[Y_AXIS];
  resizing plan = plan_resizing(width, height, (orientation){0}, wanted);
  double shown_width = plan.x.end - plan.x.start, shown_height = plan.y.end - plan.y.start;
  // A result that is the whole intermediate is not resampled, and so loses less than one that is a little smaller.
  resizing whole = plan_resizing(width, height, (orientation){0}, &(framing){.max_side = SIDE});
  bool is_whole =
      shown_width == width && shown_height == height && plan.width == whole.width && plan.height == whole.height;
  double most_scale = LARGEST_SERVED / fmax(width, height);
  return is_whole || (plan.width <= round(shown_width * most_scale) && plan.height <= round(shown_height * most_scale));
}

static bool serves(preamble source, const rendition renditions[], int count) {
  for (const rendition *one = renditions; one < renditions + count; one++) {
    // At a higher quality, the intermediate's own losses would be the larger part.
    bool is_fine = one->quality > DEFAULT_QUALITY ||
                   (one->encoder != NULL && (one->encoder->is_lossless || one->quality > one->encoder->usual_quality));
    if (one->intermediate_maker == NULL || is_fine || !has_enough_detail(source, &one->framing)) return false;
  }
  return true;
}

// Both makers give the same bytes, so a result does not depend on whether its caller may invoke the other function.
static bool try_open(const char *maker, const char *key, dw_object *opened) {
  char options[32];
  snprintf(options, sizeof options, "{\"" ARGUMENT "\": %d}", FORMAT);
  return dw_try_open_rendition(maker, key, options, opened) ||
         (strcmp(maker, DW_SELF) != 0 && dw_try_open_rendition(DW_SELF, key, options, opened));
}

bool intermediate_render(reader *source, rendition renditions[], int count) {
  // Reading even one byte of the source would cost a seek, so its name has to tell its format, and its shape is guessed.
  const char *extension = dw_extension(source->key);
  bool is_jpeg = strcasecmp(extension, "jpg") == 0 || strcasecmp(extension, "jpeg") == 0;
  preamble start = {{MAX_OUTPUT_SIDE, MAX_OUTPUT_SIDE}};
  dw_object opened;
  if (is_jpeg || source->size < MIN_SOURCE_BYTES || !serves(start, renditions, count) ||
      !try_open(renditions->intermediate_maker, source->key, &opened)) {
    return false;
  }
  reader kept = reader_of(opened, source->key, STREAMING_WINDOW_BYTES);
  bool is_served =
      reader_read(&kept, &start, sizeof start) == sizeof start && serves(start, renditions, count);
  if (is_served) {
    reader_narrow(&kept, sizeof start, kept.size - sizeof start);
    decoding *decoding = decoding_new(&kept, renditions, count);
    decoding_stand_in(decoding, start.source_sides);
    picture_decode(&kept, decoding);
  }
  reader_close(&kept);
  return is_served;
}
