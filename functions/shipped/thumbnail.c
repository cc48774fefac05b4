// Shrinks a JPEG, PNG or WebP picture to a JPEG or WebP thumbnail.

#include <driftwood.h>

#include "io/arguments.h"
#include "io/output.h"
#include "picture/picture.h"

static const char JPEG[] = "jpeg", WEBP[] = "webp";
static const double MAX_CUT = 0.99999;

static void read_crop(double cut[SIDES]) {
  const dw_json *crop = dw_arg("crop", DW_ARRAY), *item = crop->first;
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

int main(void) {
  DW_ALLOW_ARGS("source", "output", "max_side", "crop", "format", "quality", "live_state_kib");
  const char *source = key_argument("source"), *output = key_argument("output");
  const char *format = format_argument(output, JPEG, WEBP);
  int quality = dw_arg_integer_or("quality", 1, 100, DEFAULT_QUALITY);
  framing framing = {.max_side = dw_arg_integer("max_side", 1, MAX_OUTPUT_SIDE)};
  if (dw_has_arg("crop")) read_crop(framing.cut);
  dw_live_state live = dw_live_state_fill();

  picture thumbnail = picture_load(source, &framing);
  buffer encoded = format == WEBP ? webp_encode(&thumbnail, quality) : jpeg_encode(&thumbnail, quality);
  save_media(output, &encoded);

  dw_live_state_check(live);
  printf("{\"width\": %d, \"height\": %d, \"bytes\": %zu}", thumbnail.width, thumbnail.height, encoded.length);
}
