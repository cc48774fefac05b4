// Makes a picture of one frame of a clip, a sheet of several, or an animation or MP4 of a part of it, reading only
// what those frames need.

#include <driftwood.h>

#include "clip/clip.h"
#include "io/arguments.h"
#include "io/output.h"
#include "picture/animation.h"
#include "picture/encoding.h"
#include "picture/grid.h"
#include "video/movie.h"

enum { MAX_ANIMATION_MS = 10000, MAX_MOVIE_MS = 60000, MAX_FPS = 30, ANIMATION_FPS = 15, FOR_EVER = 0 };

// Encoding more than this would take longer than a function may run.
enum { MAX_MOVING_PIXELS = 1 << 26 };

// Only its name is used.
static const picture_encoder MP4 = {.name = "mp4"};

static const picture_encoder *const STILL_ENCODERS[] = {&JPEG_ENCODER, &WEBP_ENCODER, &PNG_ENCODER, NULL};
static const picture_encoder *const MOVING_ENCODERS[] = {&WEBP_ENCODER, &MP4, NULL};

// A picture's result is described as a movie's is.
typedef movie preview;

static clip *open_clip(const char *key) { return clip_open(reader_open(key, SEEKING_WINDOW_BYTES)); }

static clip_frame take_frame(const char *key, int64_t at_ms, bool keyframe, const framing *framing) {
  clip *source = open_clip(key);
  clip_frame frame = (keyframe ? clip_keyframe : clip_still)(source, at_ms, framing);
  clip_close(source);
  return frame;
}

static bool is_dark(const picture *frame) {
  enum { LEAST_MEAN = 32 };
  // Alpha counts as light, since what shows through is unknown.
  int64_t sum = 0, count = (int64_t)frame->width * frame->height * frame->layout;
  for (int64_t i = 0; i < count; i++) sum += frame->pixels[i];
  return sum < LEAST_MEAN * count;
}

// Looks one, two and four seconds later, but never past the middle of what is left. If all is dark, it takes the last of those.
static clip_frame take_light_frame(const char *key, int64_t at_ms, bool keyframe, const framing *framing) {
  enum { FIRST_STEP_MS = 1000, LAST_STEP_MS = 4000 };
  clip_frame frame = take_frame(key, at_ms, keyframe, framing);
  if (!is_dark(&frame.picture)) return frame;
  clip *source = open_clip(key);
  int64_t room_ms = (timeline_length_ms(clip_timeline(source)) - at_ms) / 2;
  clip_close(source);
  for (int64_t step = FIRST_STEP_MS, taken = 0; step <= LAST_STEP_MS && taken < room_ms && is_dark(&frame.picture); step *= 2) {
    taken = FFMIN(step, room_ms);
    picture_free(&frame.picture);
    frame = take_frame(key, at_ms + taken, keyframe, framing);
  }
  return frame;
}

static preview encode_still(clip_frame frame, const picture_encoder *encoder, int quality) {
  preview result = {.at_ms = frame.at_ms, .width = frame.picture.width, .height = frame.picture.height};
  result.encoded = encoder->encode(&frame.picture, quality);
  return result;
}

static preview encode_moving(clip *excerpt, sampling part, bool from_keyframe, const framing *framing, int quality) {
  clip_choose_excerpt(excerpt, &part, from_keyframe);
  preview result = {0};
  animation *animation = animation_new(quality, FOR_EVER);
  for (clip_frame frame; clip_next(excerpt, framing, &frame); result.frames++) {
    if (result.frames == 0) {
      result = (preview){.at_ms = frame.at_ms, .width = frame.picture.width, .height = frame.picture.height};
      if ((int64_t)clip_frame_count(excerpt) * result.width * result.height > MAX_MOVING_PIXELS) {
        dw_fail("too_large", "%d frames of %d x %d are too many pixels: lower \"max_side\", \"length_ms\" or \"fps\"",
                clip_frame_count(excerpt), result.width, result.height);
      }
    }
    result.length_ms += frame.duration_ms;
    animation_add(animation, &frame.picture, frame.duration_ms);
  }
  result.encoded = animation_finish(animation, &result.frames);
  return result;
}

typedef struct {
  const char *source;
  framing framing;
  bool keyframe;
  int count;
  int64_t at_ms[MAX_TILES];
} storyboard;

static void read_times(storyboard *board) {
  if (dw_has_arg("at_ms") || dw_has_arg("length_ms")) {
    dw_fail("bad_arguments", "the argument \"frames_at_ms\" takes the place of \"at_ms\" and \"length_ms\"");
  }
  const dw_json *times = dw_arg("frames_at_ms", DW_ARRAY);
  for (const dw_json *time = times->first; time != NULL && board->count < MAX_TILES; time = time->next) {
    bool fits = time->type == DW_NUMBER && time->number >= 0 && time->number <= INT32_MAX;
    if (!fits || time->number != (double)(int64_t)time->number) break;
    board->at_ms[board->count++] = (int64_t)time->number;
  }
  if (board->count == 0 || (size_t)board->count != (size_t)times->count) {
    dw_fail("bad_arguments", "the argument \"frames_at_ms\" must be a list of 1 to %d whole numbers", MAX_TILES);
  }
}

static dw_bytes make_tile(size_t index, void *context) {
  const storyboard *board = context;
  clip_frame frame = take_frame(board->source, board->at_ms[index], board->keyframe, &board->framing);
  return tile_encode(&frame.picture);
}

static int64_t version_of(const char *key) {
  dw_object object = dw_open(key);
  int64_t version = dw_describe(object).version;
  dw_close(object);
  return version;
}

// Each frame is decoded by a task of its own. If the clip is replaced meanwhile, they start again, so that all
// the frames are of one version.
static preview encode_sheet(storyboard board, const picture_encoder *encoder, int quality) {
  read_times(&board);
  int64_t version;
  dw_bytes *tiles = NULL;
  do {
    free(tiles);
    version = version_of(board.source);
    tiles = dw_fork(board.count, make_tile, &board);
  } while (version_of(board.source) != version);
  picture sheet = grid_of_tiles(tiles, board.count, board.framing.max_side);
  preview result = {.width = sheet.width, .height = sheet.height, .frames = board.count};
  result.encoded = encoder->encode(&sheet, quality);
  return result;
}

int main(void) {
  DW_ALLOW_ARGS("source", "output", "max_side", "at_ms", "frames_at_ms", "keyframe", "skip_dark", "length_ms", "fps",
                "format", "alpha_format", "quality", "live_state_kib");
  const char *source = key_argument("source");
  check_output();
  bool is_sheet = dw_has_arg("frames_at_ms");
  int64_t at_ms = dw_arg_integer_or("at_ms", 0, INT32_MAX, 0);
  bool keyframe = dw_arg_boolean_or("keyframe", false), moves = dw_has_arg("length_ms");
  if (dw_has_arg("fps") && !moves) dw_fail("bad_arguments", "the argument \"fps\" needs \"length_ms\"");
  bool skips_dark = dw_arg_boolean_or("skip_dark", false);
  if (skips_dark && (moves || is_sheet)) dw_fail("bad_arguments", "the argument \"skip_dark\" is only for a single frame");
  const picture_encoder *encoder =
      encoder_for_output(dw_outline(), dw_arg_string_or("format", NULL), moves ? MOVING_ENCODERS : STILL_ENCODERS);
  bool is_movie = encoder == &MP4;
  if (is_movie && dw_has_arg("quality")) dw_fail("bad_arguments", "the argument \"quality\" is only for pictures");
  framing framing = {.max_side = dw_arg_integer("max_side", 1, is_sheet ? MAX_TILE_SIDE : is_movie ? MAX_MOVIE_SIDE : MAX_OUTPUT_SIDE)};
  sampling part = {at_ms, dw_arg_integer_or("length_ms", 1, is_movie ? MAX_MOVIE_MS : MAX_ANIMATION_MS, 0),
                   .per_second = dw_arg_integer_or("fps", 1, MAX_FPS, is_movie ? MAX_FPS : ANIMATION_FPS)};
  const picture_encoder *alpha_encoder =
      encoder_named("alpha_format", dw_arg_string_or("alpha_format", NULL), STILL_ENCODERS) ?: encoder;
  int quality = dw_arg_integer_or("quality", 1, 100, encoder->usual_quality);
  dw_live_state live = dw_live_state_fill();

  preview made;
  if (is_sheet) {
    made = encode_sheet((storyboard){.source = source, .framing = framing, .keyframe = keyframe}, encoder, quality);
  } else if (moves) {
    clip *whole = open_clip(source);
    made = is_movie ? movie_of_excerpt(whole, part, keyframe, framing.max_side) : encode_moving(whole, part, keyframe, &framing, quality);
    clip_close(whole);
  } else {
    clip_frame frame = (skips_dark ? take_light_frame : take_frame)(source, at_ms, keyframe, &framing);
    made = encode_still(frame, frame.picture.layout == RGBA ? alpha_encoder : encoder, quality);
  }
  printf("{");
  if (is_sheet) {
    printf("\"frames\": %d", made.frames);
  } else {
    printf("\"at_ms\": %lld", (long long)made.at_ms);
  }
  printf(", \"width\": %d, \"height\": %d, \"bytes\": %zu", made.width, made.height, made.encoded.length);
  if (moves) printf(", \"frames\": %d, \"length_ms\": %lld", made.frames, (long long)made.length_ms);
  printf("}");
  save_media(dw_arg_string("output"), &made.encoded);
  dw_live_state_check(live);
}
