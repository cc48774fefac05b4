#include "picture/heif_alpha.h"

#include "io/bytes.h"

enum { OPAQUE = 255 };

static int smaller(int a, int b) { return a < b ? a : b; }

// A tile may reach past the plane's edges. The container's range overrules that of the coded picture.
static void draw_tile(picture *plane, tile_decoder *decoder, const heif_item *item, int left, int top) {
  tile tile = tile_decode(decoder, item);
  heif_bytes stated = item->code_points;
  bool full_range = stated.at != NULL ? heif_take(&stated, 7) >> 7 & 1 : tile.format.full_range;
  int width = smaller(item->width, plane->width - left), height = smaller(item->height, plane->height - top);
  for (int y = 0; y < height; y++) {
    uint8_t *row = picture_row(plane, top + y) + left;
    tile_narrow_row(&tile, 0, y, width, row);
    for (int x = 0; !full_range && x < width; x++) row[x] = clamp_to_byte((row[x] - LIMITED_BLACK) * OPAQUE / LIMITED_LEVELS);
  }
}

static const heif_item *alpha_of(const heif_file *file, const heif_item *colours) {
  const heif_item *alpha = colours->alpha;
  if (alpha != NULL && (alpha->width != colours->width || alpha->height != colours->height)) {
    heif_fail(file->source, "its alpha plane has another size than its colours");
  }
  return alpha;
}

void heif_decode_alpha(heif_file *file, tile_decoder *decoder, picture *plane) {
  const heif_item *whole = alpha_of(file, file->primary);
  heif_grid grid = heif_grid_of(file, whole ?: file->primary);
  memset(plane->pixels, OPAQUE, picture_stride(plane) * plane->height);
  for (int i = 0; i < grid.rows * grid.columns; i++) {
    const heif_item *item = whole != NULL ? grid.tiles[i] : alpha_of(file, grid.tiles[i]);
    if (item != NULL) draw_tile(plane, decoder, item, i % grid.columns * item->width, i / grid.columns * item->height);
  }
  free(grid.tiles);
}
