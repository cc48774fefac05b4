// Encodes an excerpt of a recording, or of a clip's sound track, as Opus or MP3.

#include <driftwood.h>

#include "io/arguments.h"
#include "io/extensions.h"
#include "io/output.h"
#include "sound/sound.h"

enum { MAX_LENGTH_MS = 30000 };

static const char OPUS[] = "opus", MP3[] = "mp3";

static const char *choose_format(void) {
  const char *named = dw_arg_string_or("format", NULL);
  const char *format = promised_format(named ?: dw_arg_extension_in(dw_outline(), "output")) ?: named ?: OPUS;
  if (strcmp(format, OPUS) == 0) return OPUS;
  if (strcmp(format, MP3) == 0) return MP3;
  if (named != NULL) dw_fail("bad_arguments", "the argument \"format\" must be \"opus\" or \"mp3\"");
  dw_fail("bad_arguments", "the \"output\" %s is named as %s, but the format can only be opus or mp3",
          dw_arg_string("output"), format);
}

int main(void) {
  DW_ALLOW_ARGS("source", "output", "format", "kbit_s", "start_ms", "length_ms", "live_state_kib");
  const char *source = key_argument("source");
  check_output();
  const char *format = choose_format();
  int kbit_s = format == MP3 ? dw_arg_integer_or("kbit_s", 8, 320, 128) : dw_arg_integer_or("kbit_s", 6, 510, 96);
  int64_t start_ms = dw_arg_integer_or("start_ms", 0, INT32_MAX, 0);
  int64_t length_ms = dw_arg_integer_or("length_ms", 1, MAX_LENGTH_MS, MAX_LENGTH_MS);
  dw_live_state live = dw_live_state_fill();

  sound *excerpt = sound_open(source, start_ms, length_ms);
  buffer encoded = format == MP3 ? encode_as_mp3(excerpt, kbit_s) : encode_as_opus(excerpt, kbit_s);
  int64_t encoded_ms = sound_close(excerpt);
  printf("{\"length_ms\": %lld, \"bytes\": %zu}", (long long)encoded_ms, encoded.length);
  save_media(dw_arg_string("output"), &encoded);
  dw_live_state_check(live);
}
