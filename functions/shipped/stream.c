// Serves a clip as HLS, with a storyboard. Each playlist, segment and sheet is a rendition, and is made when it is first asked for.
// As a workflow, it asks for all the segments before any viewer does.

#include <driftwood.h>
#include <strings.h>

#include "io/arguments.h"
#include "io/children.h"
#include "io/output.h"
#include "io/text.h"
#include "video/bit_rates.h"
#include "video/copying.h"
#include "video/movie.h"
#include "video/playlists.h"
#include "video/storyboard.h"

enum { USUAL_TILE_SIDE = 160, MAX_TILE_SIDE = 480, TILE_QUALITY = 75, ABSENT = -1 };

static const int64_t MAX_VERSION = INT64_C(1) << 53;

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

// A rendition is named by its arguments as written, so these are in the order and the form that a link's take.
static void open_segment(const char *source) {
  buffer options = {0};
  buffer_print(&options, "{%s\"format\":\"ts\",\"segment\":%d,\"variant\":%d,\"version\":%lld}",
               dw_arg_integer("aligned", 0, 1) ? "\"aligned\":1," : "", (int)dw_arg_integer("segment", 0, INT32_MAX),
               (int)dw_arg_integer("variant", 1, MAX_MOVIE_SIDE), (long long)dw_arg_integer("version", 1, MAX_VERSION));
  const char *text = buffer_text(&options);
  dw_object segment;
  if (dw_try_open_rendition("stream", source, text, &segment)) return;
  dw_open_rendition("stream", source, text);  // If the segment cannot be made, this says why.
  dw_fail("rejected", "segments are made ahead only while the setting intermediates is on");
}

static void call_children(buffer *arguments) {
  char **each = (char **)arguments->bytes;
  size_t count = arguments->length / sizeof(char *);
  if (count > 0) free(dw_call_all(DW_SELF, (const char *const *)each, count));
  for (size_t i = 0; i < count; i++) free(each[i]);
  arguments->length = 0;
}

// A child opens each segment that would have to be encoded. The first seconds of every size come first.
static void encode_ahead(const char *source) {
  keyframed_clip opened = keyframed_clip_open(source, ANY_VERSION, true);
  variant_link links[MAX_VARIANTS];
  int variants = link_variants(clip_timeline(opened.clip), opened.keyframes, dw_arg_integer_or("max_side", 1, MAX_MOVIE_SIDE, 0), opened.version, links);
  request asked = {.variant = links->name, .is_aligned = links->is_aligned, .clip = opened.clip, .keyframes = opened.keyframes};
  int segments = segments_of_variant(asked).count, made = 0;
  keyframed_clip_close(opened);
  buffer arguments = {0};
  for (int segment = 0; segment < segments; segment++) {
    for (const variant_link *link = links + variants - 1; link >= links && link->name != COPIED_VARIANT; link--, made++) {
      buffer text = {0};
      buffer_print(&text, "{\"ahead\": true, \"segment\": %d, \"variant\": %d, \"aligned\": %d, \"version\": %lld", segment, link->name,
                   link->is_aligned, (long long)link->version);
      buffer_print_member(&text, "source", source);
      buffer_print(&text, "}");
      buffer_append(&arguments, (void *)&(char *){buffer_text(&text)}, sizeof(char *));
      if ((int)(arguments.length / sizeof(char *)) >= children_of_call(text.length)) call_children(&arguments);
    }
  }
  call_children(&arguments);
  printf("{\"segments\": %d}", made);
}

static void serve(const char *source) {
  check_output();
  const format *format = choose_format();
  request asked = {.max_side = dw_arg_integer_or("max_side", 1, MAX_MOVIE_SIDE, 0),
                   .variant = dw_arg_integer_or("variant", 0, MAX_MOVIE_SIDE, ABSENT),
                   .is_aligned = dw_arg_integer_or("aligned", 0, 1, 0)};
  int64_t linked_version = dw_arg_integer_or("version", 1, MAX_VERSION, ANY_VERSION);
  // What a list links to can rely on the list to have ruled out joins, since it has the same version.
  keyframed_clip opened = keyframed_clip_open(source, linked_version, format->is_list || linked_version == ANY_VERSION);
  asked.version = opened.version;
  asked.clip = opened.clip;
  asked.keyframes = opened.keyframes;
  buffer made = format->make(asked);
  keyframed_clip_close(opened);
  printf("{\"bytes\": %zu}", made.length);
  save_after_printing(dw_arg_string("output"), &made, format->content_type);
}

int main(void) {
  DW_ALLOW_ARGS("source", "output", "format", "max_side", "ahead", "variant", "aligned", "segment", "sheet", "version", "live_state_kib");
  const char *source = key_argument("source");
  bool is_ahead = dw_arg_boolean_or("ahead", false);
  if (is_ahead && (dw_has_arg("output") || dw_has_arg("format"))) dw_fail("bad_arguments", "the argument \"ahead\" takes the place of \"output\" and \"format\"");
  dw_live_state live = dw_live_state_fill();
  (!is_ahead ? serve : dw_has_arg("segment") ? open_segment : encode_ahead)(source);
  dw_live_state_check(live);
}
