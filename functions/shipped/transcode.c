// Encodes an excerpt of a recording, or of a clip's sound track, as Opus or MP3, or gives its waveform.

#include <driftwood.h>
#include <math.h>

#include "io/arguments.h"
#include "io/output.h"
#include "sound/loudness.h"

enum { MAX_LENGTH_MS = 30000, USUAL_POINTS_PER_SECOND = 20, MAX_POINTS_PER_SECOND = 1000 };

static const char OPUS[] = "opus", MP3[] = "mp3", WAVEFORM[] = "waveform";

static const char *choose_format(void) {
  const char *format = wanted_format() ?: OPUS;
  if (strcmp(format, OPUS) == 0) return OPUS;
  if (strcmp(format, MP3) == 0) return MP3;
  if (strcmp(format, WAVEFORM) == 0) return WAVEFORM;
  if (dw_has_arg("format")) dw_fail("bad_arguments", "the argument \"format\" must be \"opus\", \"mp3\" or \"waveform\"");
  dw_fail("bad_arguments", "the \"output\" %s is named as %s, but the format can only be opus or mp3",
          dw_arg_string("output"), format);
}

static void refuse_for(const char *format, const char *argument) {
  if (dw_has_arg(argument)) dw_fail("bad_arguments", "the argument \"%s\" does not go with the format %s", argument, format);
}

// The excerpt is decoded twice, which costs less than carrying it in a move would.
static void normalise(sound *excerpt, reader source, int64_t start_ms, int64_t length_ms, int lufs) {
  sound *measured = sound_open(source);
  sound_choose(measured, start_ms, length_ms);
  buffer powers = {0};
  add_powers_of_blocks(&powers, measured);
  double source_lufs = loudness_of_blocks(&powers);
  sound_close(measured);
  if (isinf(source_lufs)) return;
  sound_amplify(excerpt, gain_between(source_lufs, lufs));
  printf("\"source_lufs\": %.1f, ", source_lufs);
}

int main(void) {
  DW_ALLOW_ARGS("source", "output", "format", "kbit_s", "start_ms", "length_ms", "lufs", "points_per_second", "live_state_kib");
  const char *key = key_argument("source");
  check_output();
  const char *format = choose_format();
  refuse_for(format, format == WAVEFORM ? "kbit_s" : "points_per_second");
  int kbit_s = format == MP3 ? dw_arg_integer_or("kbit_s", 8, 320, 128) : dw_arg_integer_or("kbit_s", 6, 510, 96);
  int points_per_second = dw_arg_integer_or("points_per_second", 1, MAX_POINTS_PER_SECOND, USUAL_POINTS_PER_SECOND);
  int lufs = dw_arg_integer_or("lufs", QUIETEST_LUFS, LOUDEST_LUFS, 0);
  int64_t start_ms = dw_arg_integer_or("start_ms", 0, INT32_MAX, 0), most_ms = format == WAVEFORM ? INT32_MAX : MAX_LENGTH_MS;
  int64_t length_ms = dw_arg_integer_or("length_ms", 1, most_ms, most_ms);
  dw_live_state live = dw_live_state_fill();

  reader source = reader_open(key, SEEKING_WINDOW_BYTES);
  sound *excerpt = sound_open(source);
  sound_choose(excerpt, start_ms, length_ms);
  printf("{");
  if (lufs != 0) normalise(excerpt, reader_share(&source), start_ms, length_ms, lufs);
  buffer encoded = format == WAVEFORM ? encode_as_waveform(excerpt, points_per_second)
                   : format == MP3    ? encode_as_mp3(excerpt, kbit_s)
                                      : encode_as_opus(excerpt, kbit_s);
  int64_t encoded_ms = sound_close(excerpt);
  printf("\"length_ms\": %lld, \"bytes\": %zu}", (long long)encoded_ms, encoded.length);
  save_after_printing(dw_arg_string("output"), &encoded, format == WAVEFORM ? "application/json" : content_type_of(&encoded));
  dw_live_state_check(live);
}
