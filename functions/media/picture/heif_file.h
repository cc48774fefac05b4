// The container of HEIC and AVIF pictures (ISO/IEC 23008-12). It holds items, which are coded pictures or grids of
// them, and lists the properties of each. This reads only that index, and leaves the coded pictures where they are.
#pragma once

#include "picture/formats.h"

// A stretch of the index, from which reading past the end fails the function.
typedef struct {
  const uint8_t *at, *end;
  const reader *source;
} heif_bytes;

typedef struct {
  uint32_t id;
  char type[5];
  uint32_t width, height;

  heif_bytes location;       // Its entry in the table of locations, after the id.
  heif_bytes tiles;          // The ids of the items that a grid is made of.
  int tile_id_bytes;         // The size of each of those ids.
  heif_bytes configuration;  // For its decoder.
  heif_bytes profile;        // ICC.
  heif_bytes code_points;    // Primaries (2) | transfer (2) | matrix (2) | full range (1 bit).

  // What a viewer is to see of it: this part, turned so.
  double left, top;
  uint32_t shown_width, shown_height;
  orientation orientation;

  uint32_t describes;  // The item to which this one is auxiliary.
  bool is_alpha, is_premultiplied;
  char unknown_essential[5];  // A property without which the item must not be shown, and which we do not know.
} heif_item;

typedef struct {
  reader *source;
  buffer index;
  heif_bytes inline_data;
  int location_version, offset_bytes, length_bytes, base_bytes, extent_index_bytes;
  heif_item *items;
  int count;
  const heif_item *primary, *alpha;  // The second may be NULL.
} heif_file;

bool heif_has_signature(reader *source);

heif_file heif_open(reader *source);
void heif_close(heif_file *self);
picture_header heif_header(const heif_file *self);

// Appends the item's data.
void heif_read_item(heif_file *self, const heif_item *item, buffer *data);

// A picture is rows and columns of coded tiles, which may reach past its edges. One that is no grid is one tile.
typedef struct {
  int rows, columns;
  const heif_item **tiles;  // The caller frees it.
} heif_grid;

heif_grid heif_grid_of(heif_file *self, const heif_item *item);

// Takes a big-endian number of up to eight bytes, or a stretch of bytes.
uint64_t heif_take(heif_bytes *self, int bytes);
heif_bytes heif_take_bytes(heif_bytes *self, uint64_t count);

_Noreturn void heif_fail(const reader *source, const char *cause);
