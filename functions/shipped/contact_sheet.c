// Lays out thumbnails of a list of photos in a grid.
//
// It learns the photos' names from its first read, so nothing could have routed it in advance. It then
// forks, and each task goes to one photo's holder.

#include <driftwood.h>

#include "io/arguments.h"
#include "io/json_file.h"
#include "io/output.h"
#include "picture/encoding.h"
#include "picture/grid.h"
#include "picture/intermediate.h"

enum { MAX_PHOTOS = MAX_TILES, MAX_LIST_BYTES = 128 << 10 };

static const picture_encoder *const ENCODERS[] = {&JPEG_ENCODER, &WEBP_ENCODER, &PNG_ENCODER, NULL};

static dw_json *read_list(const char *key) {
  static const char EXPECTED[] = "a JSON list of photos' names";
  dw_json *list = json_file_read(key, MAX_LIST_BYTES, EXPECTED);
  if (list->type != DW_ARRAY) dw_fail("bad_media", "%s is not %s: it does not start with [", key, EXPECTED);
  if (list->count < 1 || list->count > MAX_PHOTOS) {
    dw_fail("bad_media", "%s is a JSON list of %zu photos, and a sheet has 1 to %d", key, list->count, MAX_PHOTOS);
  }
  int number = 1;
  for (const dw_json *item = list->first; item != NULL; item = item->next, number++) {
    if (item->type != DW_STRING || !dw_is_object_name(item->string)) {
      dw_fail("bad_media", "%s is not %s: item %d is not a string of the form BUCKET/KEY", key, EXPECTED, number);
    }
  }
  return list;
}

typedef struct {
  const dw_json *names;
  rendition tile;
} album;

static dw_bytes make_tile(size_t index, void *context) {
  const album *album = context;
  const dw_json *name = album->names->first;
  while (index-- > 0) name = name->next;
  rendition tile = album->tile;
  picture_render(name->string, &tile, 1);
  return tile_encode(&tile.picture);
}

int main(void) {
  if (intermediate_make_if_asked()) return 0;
  DW_ALLOW_ARGS("source", "output", "max_side", "format", "direct", "live_state_kib");
  const char *source = key_argument("source");
  check_output();
  const picture_encoder *encoder = encoder_for_output(dw_outline(), dw_arg_string_or("format", NULL), ENCODERS);
  framing framing = {.max_side = dw_arg_integer("max_side", 1, MAX_TILE_SIDE)};
  bool is_direct = dw_arg_boolean_or("direct", false) || encoder->is_lossless;
  rendition tile = {.framing = framing, .intermediate_maker = is_direct ? NULL : "thumbnail"};
  dw_live_state live = dw_live_state_fill();

  album album = {read_list(source), tile};
  int count = album.names->count;
  picture sheet = grid_of_tiles(dw_fork(count, make_tile, &album), count, framing.max_side);
  buffer encoded = encoder->encode(&sheet, encoder->usual_quality);
  printf("{\"photos\": %d, \"width\": %d, \"height\": %d, \"bytes\": %zu}", count, sheet.width, sheet.height,
         encoded.length);
  save_after_printing(dw_arg_string("output"), &encoded, encoder->content_type);
  dw_live_state_check(live);
}
