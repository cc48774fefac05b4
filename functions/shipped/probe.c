// Says what an object is, from as few of its bytes as it can: a picture, a clip or a recording.

#include <driftwood.h>

#include "clip/probe.h"
#include "io/arguments.h"
#include "picture/probe.h"

// A read this small is served from the host's own window, which starts at 64 KiB and grows only while reads follow on.
enum { WINDOW_BYTES = 32 << 10 };

static void print_picture(picture_info info) {
  printf("\"kind\": \"picture\", \"format\": \"%s\", \"width\": %d, \"height\": %d, \"has_alpha\": %s", info.format,
         info.width, info.height, info.has_alpha ? "true" : "false");
  if (info.frames > 1) printf(", \"frames\": %d, \"duration_ms\": %lld", info.frames, (long long)info.duration_ms);
}

static void print_clip(clip_info info) {
  printf("\"kind\": \"%s\", \"format\": \"%s\", \"duration_ms\": %lld", info.video_codec != NULL ? "clip" : "sound",
         info.format, (long long)info.duration_ms);
  if (info.duration_is_estimate) printf(", \"duration_is_estimate\": true");
  if (info.video_codec != NULL) printf(", \"video_codec\": \"%s\"", info.video_codec);
  if (info.width > 0 && info.height > 0) printf(", \"width\": %d, \"height\": %d", info.width, info.height);
  if (info.has_alpha) printf(", \"has_alpha\": true");
  if (info.sound_codec != NULL) printf(", \"sound_codec\": \"%s\"", info.sound_codec);
  if (info.sample_rate > 0) printf(", \"sample_rate\": %d", info.sample_rate);
  if (info.channels > 0) printf(", \"channels\": %d", info.channels);
}

int main(void) {
  DW_ALLOW_ARGS("source", "live_state_kib");
  const char *key = key_argument("source");
  dw_live_state live = dw_live_state_fill();

  reader source = reader_open(key, WINDOW_BYTES);
  picture_info picture;
  printf("{");
  if (picture_probe(&source, &picture)) {
    print_picture(picture);
  } else {
    print_clip(clip_probe(source));
  }
  printf(", \"bytes\": %lld}", (long long)source.size);
  dw_live_state_check(live);
}
