#include "picture/grid.h"

enum { TILE_QUALITY = 95, BACKGROUND_GREY = 32 };

dw_bytes tile_encode(picture *tile) {
  buffer encoded = jpeg_encode(tile, TILE_QUALITY);
  return (dw_bytes){encoded.bytes, encoded.length};
}

picture grid_of_tiles(const dw_bytes tiles[], int count, int side) {
  int columns = 1;
  while (columns * columns < count) columns++;
  int rows = (count + columns - 1) / columns;
  picture sheet = picture_new(columns * side, rows * side, RGB);
  memset(sheet.pixels, BACKGROUND_GREY, picture_stride(&sheet) * sheet.height);
  for (int i = 0; i < count; i++) {
    // Decoding frees its input, and the tiles share one block.
    buffer encoded = {.bytes = allocate(tiles[i].length, 1), .length = tiles[i].length};
    memcpy(encoded.bytes, tiles[i].bytes, tiles[i].length);
    picture tile = jpeg_decode(&encoded);
    picture_draw(&sheet, &tile, i % columns * side + (side - tile.width) / 2,
                 i / columns * side + (side - tile.height) / 2);
    picture_free(&tile);
  }
  return sheet;
}
