// Makes one MP4 of a whole clip. It is a workflow whose children are this same module: one plans, many encode a part each, and one
// joins the parts. The root reads no media, so nothing in a clip can keep it from removing the parts.

#include <driftwood.h>
#include <strings.h>
#include <unistd.h>

#include "io/arguments.h"
#include "io/children.h"
#include "io/output.h"
#include "io/text.h"
#include "sound/loudness.h"
#include "video/aac.h"
#include "video/movie.h"

// One step writes the file, and one deletes all the parts. These fit what a step may write, and the names that it may keep.
enum { MAX_FILE_BYTES = 256 << 20, MAX_PARTS = 2048, MAX_PACKETS = 1 << 22, MAX_BYTES_OF_NAMES = 700 << 10 };

// A part takes about as long as two seconds of 1080p do on their way to 720p. Encoding a pixel costs several times as much as decoding one.
enum { COST_OF_ENCODING = 3, USUAL_COST = 30 * (1920 * 1080 + COST_OF_ENCODING * 1280 * 720), MOST_SEGMENTS_OF_PART = 4 };

// The loudness of so much is measured in one step.
enum { MEASURED_MS = 60000 };

static int max_side(void) { return dw_arg_integer("max_side", 1, MAX_MOVIE_SIDE); }
static int wanted_lufs(void) { return dw_arg_integer_or("lufs", QUIETEST_LUFS, LOUDEST_LUFS, 0); }

static char *name_of_part(const char *prefix, int number) {
  buffer name = {0};
  buffer_print(&name, "%s%d", prefix, number);
  return buffer_text(&name);
}

// ---- The children ----

static int segments_of_part(container *file) {
  frame_shape shape = read_frame_shape(file);
  frame_size size = clip_planes_size(file, shape, max_side());
  AVRational declared = file->track->avg_frame_rate;
  double per_second = fmax(STREAM_FRAMES_PER_SECOND, declared.den > 0 ? av_q2d(declared) : 0);
  double cost = per_second * shape.width * shape.height + (double)STREAM_FRAMES_PER_SECOND * COST_OF_ENCODING * size.width * size.height;
  return av_clipd(USUAL_COST / cost, 1, MOST_SEGMENTS_OF_PART);
}

static double measure(int64_t version, int64_t length_ms) {
  buffer powers = {0};
  for (int64_t at_ms = 0; at_ms < length_ms; at_ms += MEASURED_MS) {
    if (at_ms > 0) dw_checkpoint();
    keyframed_clip source = keyframed_clip_open(dw_arg_string("source"), version, false);
    add_powers_of_sound(&powers, clip_timeline(source.clip), at_ms, FFMIN(at_ms + MEASURED_MS, length_ms));
    keyframed_clip_close(source);
  }
  return loudness_of_blocks(&powers);
}

static void plan(void) {
  keyframed_clip source = keyframed_clip_open(dw_arg_string("source"), ANY_VERSION, true);
  int segments_each = segments_of_part(clip_timeline(source.clip)->file);
  segments parts = segments_grouped(segments_to_encode(source.keyframes), segments_each);
  int64_t length_ms = parts.cuts[parts.count].at_ms;
  keyframed_clip_close(source);
  if (parts.count > MAX_PARTS) dw_fail("too_large", "%s is too long: it has over %d parts of this size", dw_arg_string("source"), MAX_PARTS);
  printf("{\"version\": %lld, \"length_ms\": %lld, \"count\": %d, \"segments\": %d", (long long)source.version, (long long)length_ms,
         parts.count, segments_each);
  double lufs = wanted_lufs() == 0 ? -INFINITY : measure(source.version, length_ms);
  if (isfinite(lufs)) printf(", \"source_lufs\": %.2f", lufs);
  printf("}");
}

static void encode(void) {
  keyframed_clip source = keyframed_clip_open(dw_arg_string("source"), dw_arg_integer("version", 1, INT64_MAX), false);
  segments parts = segments_grouped(segments_to_encode(source.keyframes), dw_arg_integer("segments", 1, MOST_SEGMENTS_OF_PART));
  int number = dw_arg_integer("number", 0, parts.count - 1);
  double gain = dw_has_arg("source_lufs") ? gain_between(dw_arg("source_lufs", DW_NUMBER)->number, wanted_lufs()) : 0;
  movie_part made = encode_part(source.clip, parts, number, max_side(), gain);
  keyframed_clip_close(source);
  int packets = track_count(&made.video) + track_count(&made.sound);
  buffer packed = part_pack(&made);
  printf("{\"packets\": %d, \"bytes\": %zu}", packets, packed.length);
  save_media(name_of_part(dw_arg_string("parts"), number), &packed);
}

// One write would take a node four times its size in memory. Pieces are uploaded in turn, and are still committed as one object.
static void save_in_pieces(const char *key, const buffer *file) {
  enum { PIECE_BYTES = 2 << 20 };
  buffer first = *file;
  first.length = FFMIN(file->length, PIECE_BYTES);
  save_media(key, &first);
  for (size_t at = first.length; at < file->length; at += PIECE_BYTES)
    dw_append_blind(key, file->bytes + at, FFMIN(file->length - at, PIECE_BYTES));
}

static void join(void) {
  // Having looked at the source, this step cannot replace what was made from a later version of it.
  dw_info source;
  int64_t planned = dw_arg_integer("version", 1, INT64_MAX);
  if (!dw_stat(dw_arg_string("source"), &source) || source.version != planned)
    dw_fail("not_found", "%s has been replaced since version %lld", dw_arg_string("source"), (long long)planned);
  int count = dw_arg_integer("count", 1, MAX_PARTS), bytes = dw_arg_integer("bytes", 0, MAX_FILE_BYTES);
  dw_host_require_room(bytes, 1);
  muxer *file = muxer_of_mp4(dw_arg_integer("packets", 0, MAX_PACKETS), bytes);
  movie made = {0};
  for (int i = 0; i < count; i++) {
    char *name = name_of_part(dw_arg_string("parts"), i);
    reader packed = reader_open(name, STREAMING_WINDOW_BYTES);
    movie_part part = part_unpack(&packed);
    reader_close(&packed);
    free(name);
    made = (movie){.width = part.video.codec->width, .height = part.video.codec->height, .frames = made.frames + track_count(&part.video)};
    muxer_add(file, &part.video, &part.sound);
  }
  made.encoded = muxer_finish(file);
  printf("\"width\": %d, \"height\": %d, \"frames\": %d, \"bytes\": %zu", made.width, made.height, made.frames, made.encoded.length);
  save_in_pieces(dw_arg_string("output"), &made.encoded);
}

// ---- The root ----

typedef struct {
  buffer shared;  // The start of every child's arguments.
  char *prefix;   // Of the parts' names.
  int count, begun;
  int64_t packets, bytes;
} conversion;

static int64_t number_in(const dw_json *result, const char *name) { return dw_json_member(result, name)->integer; }

static char *arguments_of(const conversion *self, const char *step, int number) {
  buffer text = {0};
  buffer_append(&text, self->shared.bytes, self->shared.length);
  buffer_print(&text, ", \"step\": \"%s\", \"number\": %d}", step, number);
  return buffer_text(&text);
}

// Two conversions to one output must not meet in their parts.
static char *choose_prefix(void) {
  unsigned long long own;
  if (getentropy(&own, sizeof own) != 0) dw_fail("io_error", "%s", strerror(errno));
  buffer prefix = {0};
  buffer_print(&prefix, "%s.parts-%016llx/", key_argument(dw_has_arg("parts") ? "parts" : "output"), own);
  return buffer_text(&prefix);
}

static void remove_parts(const conversion *self) {
  for (int i = 0; i < self->begun; i++) {
    char *name = name_of_part(self->prefix, i);
    dw_delete(name);
    free(name);
  }
}

// A step that fails writes nothing, so the deletes are committed first.
static _Noreturn void give_up(const conversion *self, const char *code, const char *message) {
  remove_parts(self);
  dw_try_sleep(0);
  dw_fail(code, "%s", message);
}

static dw_result *run_steps(conversion *self, const char *step, int first, int count) {
  char **arguments = (char **)allocate(count, sizeof(char *));
  for (int i = 0; i < count; i++) arguments[i] = arguments_of(self, step, first + i);
  dw_result *results = dw_try_call_all(DW_SELF, (const char *const *)arguments, count);
  if (results == NULL) give_up(self, "cancelled", "it was cancelled");
  for (int i = 0; i < count; i++) {
    if (results[i].code != NULL) give_up(self, results[i].code, results[i].text);
    free(arguments[i]);
  }
  free((void *)arguments);
  return results;
}

static void encode_parts(conversion *self) {
  while (self->begun < self->count) {
    int first = self->begun, count = FFMIN(self->count - first, children_of_call(self->shared.length));
    self->begun += count;
    dw_result *results = run_steps(self, "encode", first, count);
    for (int i = 0; i < count; i++) {
      dw_json *result = dw_json_parse(results[i].text, results[i].length);
      self->packets += number_in(result, "packets");
      self->bytes += number_in(result, "bytes");
      dw_json_free(result);
    }
    free(results);
    if (self->bytes > MAX_FILE_BYTES) give_up(self, "too_large", "the MP4 would have over 256 MiB: lower \"max_side\"");
  }
}

static void convert(void) {
  DW_ALLOW_ARGS("source", "output", "max_side", "lufs", "parts", "live_state_kib");
  check_output();
  if (strcasecmp(wanted_format() ?: "mp4", "mp4") != 0) dw_fail("bad_arguments", "the \"output\" is named as %s, but it will be an MP4", wanted_format());
  conversion self = {.prefix = choose_prefix()};
  char *longest_name = name_of_part(self.prefix, MAX_PARTS);
  if (!dw_is_object_name(longest_name)) dw_fail("bad_arguments", "the parts' names would be too long: give a shorter \"parts\"");
  buffer_print(&self.shared, "{\"max_side\": %d", max_side());
  if (wanted_lufs() != 0) buffer_print(&self.shared, ", \"lufs\": %d", wanted_lufs());
  buffer_print_member(&self.shared, "source", key_argument("source"));
  buffer_print_member(&self.shared, "parts", self.prefix);
  dw_live_state live = dw_live_state_fill();

  char *planned = dw_call(DW_SELF, arguments_of(&self, "plan", 0));
  const dw_json *facts = dw_json_parse(planned, strlen(planned)), *lufs = dw_json_member(facts, "source_lufs");
  self.count = number_in(facts, "count");
  if (self.count * strlen(longest_name) > MAX_BYTES_OF_NAMES) dw_fail("too_large", "the parts' names would be too long: give a shorter \"parts\"");
  buffer_print(&self.shared, ", %.*s", (int)strlen(planned) - 2, planned + 1);
  encode_parts(&self);

  buffer_print(&self.shared, ", \"packets\": %lld, \"bytes\": %lld", (long long)self.packets, (long long)self.bytes);
  buffer_print_member(&self.shared, "output", dw_arg_string("output"));
  printf("{%s, \"length_ms\": %lld", run_steps(&self, "join", 0, 1)->text, (long long)number_in(facts, "length_ms"));
  if (lufs != NULL) printf(", \"source_lufs\": %.1f", lufs->number);
  printf("}");
  remove_parts(&self);
  dw_live_state_check(live);
}

int main(void) {
  const char *step = dw_arg_string_or("step", "");
  (strcmp(step, "plan") == 0 ? plan : strcmp(step, "encode") == 0 ? encode : strcmp(step, "join") == 0 ? join : convert)();
}
