// The container of HEIC and AVIF pictures (ISO/IEC 23008-12). It holds items, which are coded pictures or are derived
// from them, and lists the properties of each. This reads only that index, and leaves the coded pictures where they are.
#pragma once

#include "picture/code_points.h"
#include "picture/formats.h"
#include "picture/heif_box.h"

// One coded frame of a sequence.
typedef struct {
  uint64_t offset;
  uint32_t length;
  int duration_ms;
} heif_sample;

typedef struct heif_item {
  uint32_t id;
  char type[5];
  uint32_t width, height;

  heif_bytes location;       // Its entry in the table of locations, after the id.
  heif_bytes inputs;         // The ids of the items that it is derived from, such as a grid's tiles.
  int input_id_bytes;        // The size of each of those ids.
  heif_bytes configuration;  // For its decoder.
  heif_bytes profile;        // ICC.
  heif_bytes code_points;    // Primaries (2) | transfer (2) | matrix (2) | full range (1 bit).
  peak_light peak;

  // A track of a sequence is described as an item that has these in place of a location.
  heif_sample *samples;
  int sample_count;

  // What a viewer is to see of it: this part, turned so.
  double left, top;
  uint32_t shown_width, shown_height;
  orientation orientation;
  double pixel_shape;  // Its width over its height, or 0.

  const struct heif_item *alpha;  // Or NULL. A grid may have one, or each of its tiles may.
  bool is_alpha, is_premultiplied, is_identity;
  char unknown_essential[5];  // A property without which the item must not be shown, and which we do not know.
} heif_item;

typedef struct {
  reader *source;
  buffer index;
  heif_bytes inline_data;
  int location_version, offset_bytes, length_bytes, base_bytes, extent_index_bytes;
  heif_item *items;
  int count;
  const heif_item *primary;
  int plays;  // Of a sequence. Zero is for ever.

  // What decoding it has cost so far, and how many layers are under way.
  int64_t bytes_decoded, layer_pixels;
  int layers, depth;
} heif_file;

enum { HEIF_MAX_DEPTH = 8 };

bool heif_has_signature(reader *source);

// A HEIC sequence has a still picture too, which is opened unless its motion is wanted.
heif_file heif_open(reader *source, bool wants_motion);
void heif_close(heif_file *self);
picture_header heif_header(heif_file *self);

heif_item heif_item_new(const reader *source);
void heif_apply_property(heif_item *item, heif_box property, bool is_essential);

// Takes the next of the item's inputs from `ids`. It is NULL if there is none, or no such item.
const heif_item *heif_take_input(const heif_file *self, const heif_item *item, heif_bytes *ids);

// What a derived picture says of its colours overrules what its input says.
void heif_take_colours(heif_item *input, const heif_item *derived);

// These append the item's data, or a part of the file.
void heif_read_item(heif_file *self, const heif_item *item, buffer *data);
void heif_read_range(reader *source, uint64_t offset, uint64_t length, buffer *data);

// A picture is rows and columns of coded tiles, which may reach past its edges. One that is no grid is one tile.
typedef struct {
  int rows, columns;
  const heif_item **tiles;  // The caller frees it.
} heif_grid;

// Fails the function if the picture is too large to decode.
heif_grid heif_grid_of(heif_file *self, const heif_item *item);
