#include "picture/heif_alpha.h"

#include "io/bytes.h"
#include "picture/framing.h"
#include "picture/resizer.h"

enum { OPAQUE = 255 };

static int smaller(int a, int b) { return a < b ? a : b; }

// A tile may reach past the plane's edges. The container's range overrules that of the coded picture.
static void draw_tile(picture *plane, tile_decoder *decoder, const heif_item *item, int left, int top) {
  tile tile = tile_decode(decoder, item);
  heif_bytes stated = item->code_points;
  bool full_range = stated.at != NULL ? heif_take(&stated, 7) >> 7 & 1 : tile.format.full_range;
  int width = smaller(item->width, plane->width - left), height = smaller(item->height, plane->height - top);
  for (int y = 0; width > 0 && y < height; y++) {
    uint8_t *row = picture_row(plane, top + y) + left;
    tile_narrow_row(&tile, 0, y, width, row);
    for (int x = 0; !full_range && x < width; x++) row[x] = clamp_to_byte((row[x] - LIMITED_BLACK) * OPAQUE / LIMITED_LEVELS);
  }
}

static void draw_grid(picture *plane, heif_file *file, tile_decoder *decoder, const heif_item *alpha, int left, int top) {
  heif_grid grid = heif_grid_of(file, alpha);
  for (int i = 0; i < grid.rows * grid.columns; i++) {
    const heif_item *item = grid.tiles[i];
    draw_tile(plane, decoder, item, left + i % grid.columns * item->width, top + i / grid.columns * item->height);
  }
  free(grid.tiles);
}

// An alpha plane of another size is stretched over its colours.
static void draw_alpha_of(picture *plane, heif_file *file, tile_decoder *decoder, const heif_item *colours, int left, int top) {
  const heif_item *alpha = colours->alpha;
  if (alpha->width == colours->width && alpha->height == colours->height) return draw_grid(plane, file, decoder, alpha, left, top);
  require_decodable_size(file->source, alpha->width, alpha->height, MAX_HELD_PIXELS);
  picture own = picture_new(alpha->width, alpha->height, GREY);
  draw_grid(&own, file, decoder, alpha, 0, 0);
  resizer *resizer = resizer_new((resizing){{0, own.width}, {0, own.height}, colours->width, colours->height}, own.width, own.height, GREY);
  for (int y = 0; y < own.height; y++) resizer_push(resizer, picture_row(&own, y));
  picture_free(&own);
  picture stretched = resizer_finish(resizer);
  int width = smaller(stretched.width, plane->width - left), height = smaller(stretched.height, plane->height - top);
  for (int y = 0; width > 0 && y < height; y++) memcpy(picture_row(plane, top + y) + left, picture_row(&stretched, y), width);
  picture_free(&stretched);
}

void heif_decode_alpha(heif_file *file, tile_decoder *decoder, picture *plane) {
  memset(plane->pixels, OPAQUE, picture_stride(plane) * plane->height);
  if (file->primary->alpha != NULL) return draw_alpha_of(plane, file, decoder, file->primary, 0, 0);
  heif_grid grid = heif_grid_of(file, file->primary);
  for (int i = 0; i < grid.rows * grid.columns; i++) {
    const heif_item *item = grid.tiles[i];
    if (item->alpha != NULL) draw_alpha_of(plane, file, decoder, item, i % grid.columns * item->width, i / grid.columns * item->height);
  }
  free(grid.tiles);
}
