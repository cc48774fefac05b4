// Makes one MP4 of a whole clip. It is a workflow whose children are this same module: one plans, many encode a part each, and one
// joins the parts. The root reads no media, so nothing in a clip can keep it from removing the parts.
//
// A part is decoded from its keyframe. Those that are far from it are encoded in turn instead, by a child whose decoder outlasts its checkpoints.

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
  bool has_sets = clip_timeline(source.clip)->has_sets_among_frames;
  keyframed_clip_close(source);
  if (parts.count > MAX_PARTS) dw_fail("too_large", "%s is too long: it has over %d parts of this size", dw_arg_string("source"), MAX_PARTS);
  printf("{\"version\": %lld, \"length_ms\": %lld, \"count\": %d, \"segments\": %d", (long long)source.version, (long long)length_ms,
         parts.count, segments_each);
  if (has_sets) printf(", \"has_sets\": true");
  double lufs = wanted_lufs() == 0 ? -INFINITY : measure(source.version, length_ms);
  if (isfinite(lufs)) printf(", \"source_lufs\": %.2f", lufs);
  printf("}");
}

typedef struct {
  int64_t packets, bytes;
} totals;

static keyframed_clip open_planned(void) {
  keyframed_clip source = keyframed_clip_open(dw_arg_string("source"), dw_arg_integer("version", 1, INT64_MAX), false);
  clip_timeline(source.clip)->has_sets_among_frames |= dw_has_arg("has_sets");
  return source;
}

static buffer make_part(clip *frames, keyframed_clip source, int number, totals *saved) {
  segments parts = segments_grouped(segments_to_encode(source.keyframes), dw_arg_integer("segments", 1, MOST_SEGMENTS_OF_PART));
  if (number >= parts.count) dw_fail("bad_arguments", "%s has no part %d", dw_arg_string("source"), number);
  double gain = dw_has_arg("source_lufs") ? gain_between(dw_arg("source_lufs", DW_NUMBER)->number, wanted_lufs()) : 0;
  movie_part made = encode_part(frames, clip_timeline(source.clip), parts, number, max_side(), gain);
  free(parts.cuts);
  saved->packets += track_count(&made.video) + track_count(&made.sound);
  buffer packed = part_pack(&made);
  saved->bytes += packed.length;
  return packed;
}

static void save_part(int number, buffer packed) {
  char *name = name_of_part(dw_arg_string("parts"), number);
  save_media(name, &packed);
  free(name);
  buffer_free(&packed);
}

static void report(totals saved, clip *frames) {
  printf("{\"packets\": %lld, \"bytes\": %lld%s}", (long long)saved.packets, (long long)saved.bytes,
         clip_timeline(frames)->has_sets_among_frames ? ", \"has_sets\": true" : "");
}

static void decline(void) {
  printf("{\"is_far\": true}");
  exit(0);
}

static void encode(bool may_decline) {
  keyframed_clip source = open_planned();
  clip_fix_planes_size(source.clip, max_side());
  clip_timeline(source.clip)->on_far_keyframe = may_decline ? decline : NULL;
  totals saved = {0};
  int number = dw_arg_integer("number", 0, MAX_PARTS - 1);
  buffer packed = make_part(source.clip, source, number, &saved);
  report(saved, source.clip);
  keyframed_clip_close(source);
  save_part(number, packed);
}

static void encode_in_turn(void) {
  clip *frames = open_planned().clip;
  clip_fix_planes_size(frames, max_side());
  clip_timeline(frames)->plays_through = true;
  totals saved = {0};
  int first = dw_arg_integer("number", 0, MAX_PARTS - 1), end = dw_arg_integer("end", first + 1, MAX_PARTS);
  for (int number = first; number < end && saved.bytes <= MAX_FILE_BYTES; number++) {
    if (number > first) dw_checkpoint();
    keyframed_clip source = open_planned();
    save_part(number, make_part(frames, source, number, &saved));
    keyframed_clip_close(source);
  }
  report(saved, frames);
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
  totals saved;
  // Parameter sets that one part has met hold for later parts, which cannot know that. See clip/parameter_carrying.h.
  bool are_parts_told_of_sets;
  int first_with_sets, last_without_sets;
} conversion;

// The parts of one child.
typedef struct {
  int first, end;
} run;

static int64_t number_in(const dw_json *result, const char *name) { return dw_json_member(result, name)->integer; }

static char *arguments_of(const conversion *self, const char *step, run parts) {
  buffer text = {0};
  buffer_append(&text, self->shared.bytes, self->shared.length);
  buffer_print(&text, ", \"step\": \"%s\", \"number\": %d, \"end\": %d}", step, parts.first, parts.end);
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

static dw_result *run_steps(conversion *self, const char *step, const run *runs, int count) {
  char **arguments = (char **)allocate(count, sizeof(char *));
  for (int i = 0; i < count; i++) arguments[i] = arguments_of(self, step, runs[i]);
  dw_result *results = dw_try_call_all(DW_SELF, (const char *const *)arguments, count);
  if (results == NULL) give_up(self, "cancelled", "it was cancelled");
  for (int i = 0; i < count; i++) free(arguments[i]);
  free((void *)arguments);
  return results;
}

static bool has_missed_sets(const conversion *self) { return !self->are_parts_told_of_sets && self->first_with_sets < self->last_without_sets; }

// Returns whether the child has made its parts. A decoder of large frames is more than a checkpoint can save.
static bool take_result(conversion *self, run parts, dw_result ended) {
  dw_json *result = dw_json_parse(ended.code == NULL ? ended.text : "{}", ended.code == NULL ? ended.length : 2);
  bool is_made = dw_json_member(result, "bytes") != NULL, has_sets = dw_json_member(result, "has_sets") != NULL;
  if (has_sets) self->first_with_sets = FFMIN(self->first_with_sets, parts.first);
  if (!has_sets || parts.end - parts.first > 1) self->last_without_sets = FFMAX(self->last_without_sets, parts.first);
  if (is_made) self->saved = (totals){self->saved.packets + number_in(result, "packets"), self->saved.bytes + number_in(result, "bytes")};
  dw_json_free(result);
  bool is_unsaved = ended.code != NULL && strcmp(ended.code, "workflow_limit") == 0 && parts.end - parts.first > 1;
  if (ended.code != NULL && !is_unsaved && !has_missed_sets(self)) give_up(self, ended.code, ended.text);
  if (self->saved.bytes > MAX_FILE_BYTES) give_up(self, "too_large", "the MP4 would have over 256 MiB: lower \"max_side\"");
  return is_made;
}

// Gives each part that is not made yet to a child, or each run of them.
static void make_the_rest(conversion *self, bool *are_made, const char *step, bool is_in_turn) {
  run *runs = allocate(self->count, sizeof *runs);
  int count = 0;
  for (int i = 0; i < self->count; i++) {
    if (are_made[i]) continue;
    if (!is_in_turn || count == 0 || runs[count - 1].end < i) runs[count++].first = i;
    runs[count - 1].end = i + 1;
  }
  for (int first = 0, batch; first < count && !has_missed_sets(self); first += batch) {
    batch = FFMIN(count - first, children_of_call(self->shared.length));
    self->begun = FFMAX(self->begun, runs[first + batch - 1].end);
    dw_result *results = run_steps(self, step, runs + first, batch);
    for (int i = 0; i < batch; i++) {
      run parts = runs[first + i];
      memset(are_made + parts.first, take_result(self, parts, results[i]), parts.end - parts.first);
    }
    free(results);
  }
  free(runs);
}

static void encode_parts(conversion *self) {
  bool *are_made = allocate(self->count, sizeof *are_made);
  self->saved = (totals){0};
  self->first_with_sets = self->count;
  make_the_rest(self, are_made, "encode_if_near", false);
  make_the_rest(self, are_made, "encode_in_turn", true);
  make_the_rest(self, are_made, "encode", false);
  free(are_made);
  if (!has_missed_sets(self)) return;
  self->are_parts_told_of_sets = true;
  buffer_print(&self->shared, ", \"has_sets\": true");
  encode_parts(self);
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

  char *planned = dw_call(DW_SELF, arguments_of(&self, "plan", (run){0}));
  const dw_json *facts = dw_json_parse(planned, strlen(planned)), *lufs = dw_json_member(facts, "source_lufs");
  self.count = number_in(facts, "count");
  self.are_parts_told_of_sets = dw_json_member(facts, "has_sets") != NULL;
  if (self.count * strlen(longest_name) > MAX_BYTES_OF_NAMES) dw_fail("too_large", "the parts' names would be too long: give a shorter \"parts\"");
  buffer_print(&self.shared, ", %.*s", (int)strlen(planned) - 2, planned + 1);
  encode_parts(&self);

  buffer_print(&self.shared, ", \"packets\": %lld, \"bytes\": %lld", (long long)self.saved.packets, (long long)self.saved.bytes);
  buffer_print_member(&self.shared, "output", dw_arg_string("output"));
  dw_result *joined = run_steps(&self, "join", &(run){0}, 1);
  if (joined->code != NULL) give_up(&self, joined->code, joined->text);
  printf("{%s, \"length_ms\": %lld", joined->text, (long long)number_in(facts, "length_ms"));
  if (lufs != NULL) printf(", \"source_lufs\": %.1f", lufs->number);
  printf("}");
  remove_parts(&self);
  dw_live_state_check(live);
}

int main(void) {
  const char *step = dw_arg_string_or("step", "");
  if (strcmp(step, "plan") == 0) {
    plan();
  } else if (strcmp(step, "encode") == 0 || strcmp(step, "encode_if_near") == 0) {
    encode(strcmp(step, "encode") != 0);
  } else if (strcmp(step, "encode_in_turn") == 0) {
    encode_in_turn();
  } else {
    (strcmp(step, "join") == 0 ? join : convert)();
  }
}
