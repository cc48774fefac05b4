// Serves a clip as HLS, with a storyboard. Each playlist, segment and sheet is a rendition, and is made when it is first asked for.

#include <driftwood.h>
#include <strings.h>

#include "clip/broadcast.h"
#include "io/arguments.h"
#include "io/output.h"
#include "video/bit_rates.h"
#include "video/copying.h"
#include "video/movie.h"
#include "video/playlists.h"
#include "video/storyboard.h"

enum { USUAL_TILE_SIDE = 160, MAX_TILE_SIDE = 480, TILE_QUALITY = 75, ABSENT = -1 };

typedef struct {
  int max_side, variant;
  bool is_aligned;
  int64_t version;
  clip *clip;
  segments keyframes;
} request;

static segments segments_of_variant(request asked) {
  if (asked.variant != COPIED_VARIANT && !asked.is_aligned) return segments_to_encode(asked.keyframes);
  segments copied = segments_to_copy(clip_timeline(asked.clip), asked.keyframes);
  if (copied.count == 0) dw_fail("bad_arguments", "the argument \"variant\" cannot be 0, nor \"aligned\" 1, since this video must be encoded again");
  return copied;
}

static buffer make_playlist(request asked) {
  return asked.variant == ABSENT ? list_variants(clip_timeline(asked.clip), asked.keyframes, asked.max_side, asked.version)
                                 : list_segments(segments_of_variant(asked), (variant_link){asked.variant, asked.is_aligned, asked.version});
}

static buffer make_segment(request asked) {
  segments parts = segments_of_variant(asked);
  int number = dw_arg_integer("segment", 0, parts.count - 1);
  if (asked.variant == COPIED_VARIANT) return copy_segment(asked.clip, parts, number);
  container *file = clip_timeline(asked.clip)->file;
  int max_side = dw_arg_integer("variant", 1, MAX_MOVIE_SIDE);
  frame_size size = clip_planes_size(file, read_frame_shape(file), max_side);
  return encode_segment(asked.clip, parts, number, max_side, bit_rates_of_encoding(size.width, size.height).peak);
}

static storyboard_layout lay_out(request asked) {
  int max_side = dw_arg_integer_or("max_side", 1, MAX_TILE_SIDE, USUAL_TILE_SIDE);
  return storyboard_lay_out(clip_timeline(asked.clip)->file, asked.keyframes, max_side);
}

static buffer make_cues(request asked) { return storyboard_cues(lay_out(asked), asked.version); }

static buffer make_sheet(request asked) {
  storyboard_layout layout = lay_out(asked);
  picture sheet = storyboard_sheet(asked.clip, layout, dw_arg_integer("sheet", 0, layout.sheets - 1));
  return jpeg_encode(&sheet, TILE_QUALITY);
}

typedef struct {
  const char *name, *content_type;
  buffer (*make)(request);
  bool is_list;
} format;

static const format FORMATS[] = {
    {"m3u8", "application/vnd.apple.mpegurl; links=renditions", make_playlist, true},
    {"ts", "video/mp2t", make_segment, false},
    {"vtt", "text/vtt; links=renditions", make_cues, true},
    {"jpeg", "image/jpeg", make_sheet, false},
};

static const format *choose_format(void) {
  const char *name = wanted_format() ?: FORMATS->name;
  for (size_t i = 0; i < FF_ARRAY_ELEMS(FORMATS); i++) {
    if (strcasecmp(name, FORMATS[i].name) == 0) return &FORMATS[i];
  }
  dw_fail("bad_arguments", "the argument \"format\" must be m3u8, ts, vtt or jpeg");
}

int main(void) {
  DW_ALLOW_ARGS("source", "output", "format", "max_side", "variant", "aligned", "segment", "sheet", "version", "live_state_kib");
  const char *source = key_argument("source");
  check_output();
  const format *format = choose_format();
  request asked = {.max_side = dw_arg_integer_or("max_side", 1, MAX_MOVIE_SIDE, 0),
                   .variant = dw_arg_integer_or("variant", 0, MAX_MOVIE_SIDE, ABSENT),
                   .is_aligned = dw_arg_integer_or("aligned", 0, 1, 0)};
  int64_t linked_version = dw_arg_integer_or("version", 1, INT64_C(1) << 53, ABSENT);
  dw_live_state live = dw_live_state_fill();

  reader file = reader_open(source, SEEKING_WINDOW_BYTES);
  asked.version = dw_describe(file.object).version;
  if (linked_version != ABSENT && linked_version != asked.version) {
    dw_fail("not_found", "%s has been replaced since this link was made", source);
  }
  asked.clip = clip_open(file);
  container *opened = clip_timeline(asked.clip)->file;
  // Ruling out a join takes the whole file. What a list links to can rely on the list for that, since it has the same version.
  bool is_listed = !format->is_list && linked_version != ABSENT;
  if (is_broadcast(opened) && !is_listed && broadcast_measure(opened).is_joined) broadcast_fail_joined(opened);
  asked.keyframes = segments_between_keyframes(clip_timeline(asked.clip));
  buffer made = format->make(asked);
  clip_close(asked.clip);
  printf("{\"bytes\": %zu}", made.length);
  save_after_printing(dw_arg_string("output"), &made, format->content_type);
  dw_live_state_check(live);
}
