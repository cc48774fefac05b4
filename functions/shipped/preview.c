// Makes a JPEG of one frame of an H.264 clip in an MP4 file, reading only what that frame needs.

#include <driftwood.h>

#include "clip/clip.h"
#include "io/arguments.h"
#include "io/output.h"

int main(void) {
  DW_ALLOW_ARGS("source", "output", "max_side", "at_ms", "live_state_kib");
  const char *source = key_argument("source"), *output = key_argument("output");
  framing framing = {.max_side = dw_arg_integer("max_side", 1, MAX_OUTPUT_SIDE)};
  int64_t at_ms = dw_arg_integer_or("at_ms", 0, INT32_MAX, 0);
  dw_live_state live = dw_live_state_fill();

  still still = clip_still(source, at_ms, &framing);
  buffer encoded = jpeg_encode(&still.picture, DEFAULT_QUALITY);
  save_media(output, &encoded);

  dw_live_state_check(live);
  printf("{\"at_ms\": %lld, \"width\": %d, \"height\": %d, \"bytes\": %zu}", (long long)still.at_ms,
         still.picture.width, still.picture.height, encoded.length);
}
