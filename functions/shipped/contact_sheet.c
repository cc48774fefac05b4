// Lays out thumbnails of a list of photos in a grid.
//
// It learns the photos' names from its first read, so nothing could have routed it in advance. It
// visits each photo's holder in turn, carrying the tiles so far. They travel as JPEG, which is about
// a sixth of their pixels' size, and the sheet itself exists only after the last visit.

#include <driftwood.h>

#include "io/arguments.h"
#include "io/reader.h"
#include "picture/encoding.h"

enum { MAX_PHOTOS = 64, MAX_LIST_BYTES = 128 << 10, MAX_TILE_SIDE = 1024 };
enum { TILE_QUALITY = 95, BACKGROUND_GREY = 32 };

static const picture_encoder *const ENCODERS[] = {&JPEG_ENCODER, &WEBP_ENCODER, &PNG_ENCODER, NULL};

static bool is_list_of_names(const dw_json *list) {
  if (list == NULL || list->type != DW_ARRAY || list->count < 1 || list->count > MAX_PHOTOS) return false;
  for (const dw_json *item = list->first; item != NULL; item = item->next) {
    if (item->type != DW_STRING) return false;
  }
  return true;
}

static dw_json *read_list(const char *key) {
  reader source = reader_open(key, MAX_LIST_BYTES);
  const uint8_t *text = NULL;
  size_t length = reader_borrow(&source, &text, MAX_LIST_BYTES);
  dw_json *list = length > 0 && source.size <= MAX_LIST_BYTES ? dw_json_parse(text, length) : NULL;
  if (!is_list_of_names(list)) dw_fail("bad_media", "%s is not a JSON list of 1 to %d photos' names", key, MAX_PHOTOS);
  reader_close(&source);
  return list;
}

// The grid is as square as it can be, and each tile is centred in its square cell.
static picture lay_out(buffer tiles[], int count, int side) {
  int columns = 1;
  while (columns * columns < count) columns++;
  int rows = (count + columns - 1) / columns;
  picture sheet = picture_new(columns * side, rows * side, RGB);
  memset(sheet.pixels, BACKGROUND_GREY, picture_stride(&sheet) * sheet.height);
  for (int i = 0; i < count; i++) {
    picture tile = jpeg_decode(&tiles[i]);
    picture_draw(&sheet, &tile, i % columns * side + (side - tile.width) / 2,
                 i / columns * side + (side - tile.height) / 2);
    picture_free(&tile);
  }
  return sheet;
}

int main(void) {
  DW_ALLOW_ARGS("source", "output", "max_side", "format", "live_state_kib");
  const char *source = key_argument("source"), *output = key_argument("output");
  const picture_encoder *encoder = encoder_for(output, dw_arg_string_or("format", NULL), ENCODERS);
  framing framing = {.max_side = dw_arg_integer("max_side", 1, MAX_TILE_SIDE)};
  dw_live_state live = dw_live_state_fill();

  buffer tiles[MAX_PHOTOS];
  int count = 0;
  for (const dw_json *name = read_list(source)->first; name != NULL; name = name->next) {
    picture tile = picture_load(name->string, &framing);
    tiles[count++] = jpeg_encode(&tile, TILE_QUALITY);
  }
  picture sheet = lay_out(tiles, count, framing.max_side);
  buffer encoded = encoder->encode(&sheet, encoder->usual_quality);
  dw_write_typed(output, encoded.bytes, encoded.length, encoder->content_type);

  dw_live_state_check(live);
  printf("{\"photos\": %d, \"width\": %d, \"height\": %d, \"bytes\": %zu}", count, sheet.width, sheet.height,
         encoded.length);
}
