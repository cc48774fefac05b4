//   ftyp  brands
//   meta  pitm  the id of the primary item
//         iinf  infe: the id and type of each item
//         iloc  where the data of each item is, in the file or in idat
//         iref  dimg: from a derived picture to its inputs; auxl: from an alpha plane to its picture
//         iprp  ipco: all properties; ipma: which of them each item has

#include "picture/heif_file.h"

#include <math.h>

#include "io/bytes.h"
#include "picture/framing.h"
#include "picture/heif_identity.h"
#include "picture/heif_sequence.h"

enum { MAX_BRANDS = 16, MAX_ITEMS = 4096, MAX_PROPERTIES = 4096, MAX_ITEM_BYTES = 128 << 20 };

bool heif_has_signature(reader *source) {
  static const char BRANDS[][5] = {"mif1", "mif2", "heic", "heix", "avif", "avis"};
  if (!reader_sees(source, 4, "ftyp")) return false;
  uint8_t head[HEIF_BOX_HEADER_BYTES + 4 * MAX_BRANDS];
  source->position = 0;
  size_t length = reader_read(source, head, sizeof head);
  source->position = 0;
  for (size_t at = HEIF_BOX_HEADER_BYTES; at + 4 <= length && at + 4 <= big32(head); at += 4) {
    for (size_t i = 0; i < sizeof BRANDS / sizeof *BRANDS; i++) {
      if (memcmp(head + at, BRANDS[i], 4) == 0) return true;
    }
  }
  return false;
}

static int by_id(const void *one, const void *other) {
  uint32_t a = ((const heif_item *)one)->id, b = ((const heif_item *)other)->id;
  return (a > b) - (a < b);
}

// Returns NULL if there is no such item.
static heif_item *find(const heif_file *self, uint32_t id) {
  return bsearch(&(heif_item){.id = id}, self->items, self->count, sizeof(heif_item), by_id);
}

const heif_item *heif_take_input(const heif_file *self, const heif_item *item, heif_bytes *ids) {
  return ids->at < ids->end ? find(self, heif_take(ids, item->input_id_bytes)) : NULL;
}

void heif_take_colours(heif_item *input, const heif_item *derived) {
  if (derived->profile.at != NULL) input->profile = derived->profile;
  if (derived->code_points.at != NULL) input->code_points = derived->code_points;
  input->peak = peak_light_or(derived->peak, input->peak);
}

heif_item heif_item_new(const reader *source) {
  heif_bytes none = {NULL, NULL, source};
  return (heif_item){.location = none, .inputs = none, .configuration = none, .profile = none, .code_points = none};
}

static void read_items(heif_file *self, heif_bytes list) {
  uint32_t count = heif_take(&list, heif_take_version(&list) == 0 ? 2 : 4);
  if (count > MAX_ITEMS) dw_fail("too_large", "%s is too large: it has %u items", self->source->key, count);
  self->items = dw_alloc(count * sizeof *self->items);
  for (heif_box entry; self->count < (int)count && heif_next_box(&list, &entry);) {
    int version = heif_take_version(&entry.contents);
    if (version < 2) continue;
    heif_item *item = &self->items[self->count++];
    *item = heif_item_new(self->source);
    item->id = heif_take(&entry.contents, version == 2 ? 2 : 4);
    heif_take(&entry.contents, 2);
    heif_take_type(&entry.contents, item->type);
  }
  qsort(self->items, self->count, sizeof *self->items, by_id);
}

// An entry is  id | method (2), from version 1 | file (2) | base | count (2) | extents: index, offset, length.
static void read_locations(heif_file *self, heif_bytes table) {
  int version = self->location_version = heif_take_version(&table), sizes = heif_take(&table, 2);
  self->offset_bytes = sizes >> 12;
  self->length_bytes = sizes >> 8 & 15;
  self->base_bytes = sizes >> 4 & 15;
  self->extent_index_bytes = version > 0 ? sizes & 15 : 0;
  for (uint32_t left = heif_take(&table, version < 2 ? 2 : 4); left > 0; left--) {
    heif_item *item = find(self, heif_take(&table, version < 2 ? 2 : 4));
    if (item != NULL) item->location = table;
    heif_take_bytes(&table, (version > 0 ? 2 : 0) + 2 + self->base_bytes);
    uint64_t extents = heif_take(&table, 2);
    heif_take_bytes(&table, extents * (self->extent_index_bytes + self->offset_bytes + self->length_bytes));
  }
}

static void require_room(const reader *source, uint64_t offset, uint64_t length, uint64_t size, const buffer *data) {
  if (offset >= size || length > size - offset) reader_fail_truncated(source);
  if (data->length + length > MAX_ITEM_BYTES) dw_fail("too_large", "%s has a tile that is too large", source->key);
}

void heif_read_range(reader *source, uint64_t offset, uint64_t length, buffer *data) {
  require_room(source, offset, length, source->size, data);
  source->position = offset;
  data->length += reader_read(source, buffer_reserve(data, length), length);
}

void heif_read_item(heif_file *self, const heif_item *item, buffer *data) {
  enum { IN_FILE, IN_INDEX };
  reader *source = self->source;
  heif_bytes entry = item->location;
  int method = self->location_version > 0 ? heif_take(&entry, 2) & 15 : IN_FILE;
  if (heif_take(&entry, 2) != 0 || method > IN_INDEX) heif_fail(source, "its data is in another file or item");
  uint64_t base = heif_take(&entry, self->base_bytes);
  for (int extents = heif_take(&entry, 2); extents > 0; extents--) {
    heif_take(&entry, self->extent_index_bytes);
    uint64_t offset = base + heif_take(&entry, self->offset_bytes), length = heif_take(&entry, self->length_bytes);
    uint64_t size = method == IN_FILE ? source->size : self->inline_data.end - self->inline_data.at;
    if (length == 0) length = size - offset;
    if (method == IN_FILE) {
      heif_read_range(source, offset, length, data);
    } else {
      require_room(source, offset, length, size, data);
      buffer_append(data, self->inline_data.at + offset, length);
    }
  }
}

static void read_references(heif_file *self, heif_bytes references) {
  if (references.at == NULL) return;
  int id_bytes = heif_take_version(&references) == 0 ? 2 : 4;
  for (heif_box reference; heif_next_box(&references, &reference);) {
    heif_item *from = find(self, heif_take(&reference.contents, id_bytes));
    uint64_t count = heif_take(&reference.contents, 2);
    heif_bytes to = heif_take_bytes(&reference.contents, count * id_bytes);
    if (from == NULL || count == 0) continue;
    if (heif_is(&reference, "dimg")) from->inputs = to, from->input_id_bytes = id_bytes;
    while (heif_is(&reference, "auxl") && from->is_alpha && to.at < to.end) {
      heif_item *colours = find(self, heif_take(&to, id_bytes));
      if (colours != NULL) colours->alpha = from;
    }
    if (heif_is(&reference, "prem")) from->is_premultiplied = true;
  }
}

// Mirrors what a viewer sees so far, from left to right or from top to bottom.
static void mirror(orientation *self, bool left_to_right) {
  if (left_to_right != self->transpose) {
    self->mirror_x ^= true;
  } else {
    self->mirror_y ^= true;
  }
}

static void turn_anticlockwise(orientation *self, int quarters) {
  for (; quarters > 0; quarters--) {
    mirror(self, true);
    self->transpose ^= true;
  }
}

static double take_fraction(heif_bytes *self) {
  double numerator = (int32_t)heif_take(self, 4);
  return numerator / (uint32_t)heif_take(self, 4);
}

// The "clean aperture" is a width, a height, and the offset of its centre, in the picture as it has been turned so far.
static void crop(heif_item *item, heif_bytes aperture) {
  double seen[4];
  for (int i = 0; i < 4; i++) seen[i] = take_fraction(&aperture);
  orientation turn = item->orientation;
  double width = round(seen[turn.transpose]), height = round(seen[!turn.transpose]);
  double left = floor((item->width - width) / 2 + (turn.mirror_x ? -1 : 1) * seen[2 + turn.transpose]);
  double top = floor((item->height - height) / 2 + (turn.mirror_y ? -1 : 1) * seen[2 + !turn.transpose]);
  if (!(width >= 1 && height >= 1 && left >= -1 && top >= -1 && fmax(0, left) + width <= item->width &&
        fmax(0, top) + height <= item->height)) {
    heif_fail(aperture.source, "it is cropped to a part that it does not have");
  }
  item->left = fmax(0, left), item->top = fmax(0, top);
  item->shown_width = width, item->shown_height = height;
}

static bool names_alpha(heif_bytes urn) {
  static const char AV1[] = "urn:mpeg:mpegB:cicp:systems:auxiliary:alpha", HEVC[] = "urn:mpeg:hevc:2015:auxid:1";
  size_t length = urn.end - urn.at;
  return (length >= sizeof AV1 && memcmp(urn.at, AV1, sizeof AV1) == 0) ||
         (length >= sizeof HEVC && memcmp(urn.at, HEVC, sizeof HEVC) == 0);
}

void heif_apply_property(heif_item *item, heif_box property, bool is_essential) {
  heif_bytes *contents = &property.contents;
  if (heif_is(&property, "ispe")) {
    heif_take_version(contents);
    item->width = item->shown_width = heif_take(contents, 4);
    item->height = item->shown_height = heif_take(contents, 4);
  } else if (heif_is(&property, "hvcC") || heif_is(&property, "av1C")) {
    item->configuration = *contents;
  } else if (heif_is(&property, "colr")) {
    heif_take_type(contents, property.type);
    if (heif_is(&property, "nclx")) item->code_points = *contents;
    if (heif_is(&property, "prof") || heif_is(&property, "rICC")) item->profile = *contents;
  } else if (heif_is(&property, "clap")) {
    crop(item, *contents);
  } else if (heif_is(&property, "irot")) {
    turn_anticlockwise(&item->orientation, heif_take(contents, 1) & 3);
  } else if (heif_is(&property, "imir")) {
    mirror(&item->orientation, heif_take(contents, 1) & 1);
  } else if (heif_is(&property, "pasp")) {
    double shape = take_fraction(contents);
    item->pixel_shape = isfinite(shape) && shape > 0 ? shape : 0;
  } else if (heif_is(&property, "clli")) {
    item->peak.content = heif_take(contents, 2);
  } else if (heif_is(&property, "mdcv")) {
    heif_take_bytes(contents, MASTERING_COLOURS_BYTES);
    item->peak.display = heif_take(contents, 4) * NITS_OF_A_LIGHT_UNIT;
  } else if (heif_is(&property, "auxC") || heif_is(&property, "auxi")) {
    heif_take_version(contents);
    item->is_alpha = names_alpha(*contents);
  } else if (is_essential && strstr("pixi a1op a1lx lsel", property.type) == NULL) {
    strcpy(item->unknown_essential, property.type);
  }
}

static void read_associations(heif_file *self, heif_bytes table, const heif_box properties[], uint32_t count) {
  uint32_t version_and_flags = heif_take(&table, 4);
  int id_bytes = version_and_flags >> 24 == 0 ? 2 : 4, index_bits = version_and_flags & 1 ? 15 : 7;
  for (uint32_t entries = heif_take(&table, 4); entries > 0; entries--) {
    heif_item *item = find(self, heif_take(&table, id_bytes));
    int associations = heif_take(&table, 1);
    heif_bytes list = heif_take_bytes(&table, associations * (index_bits + 1) / 8);
    // The size is applied first wherever it is listed, because a crop depends on it.
    for (int pass = 0; item != NULL && pass < 2; pass++) {
      for (heif_bytes rest = list; rest.at < rest.end;) {
        uint32_t association = heif_take(&rest, (index_bits + 1) / 8), index = association & ((1 << index_bits) - 1);
        if (index > count) heif_fail(self->source, "an item has a property that does not exist");
        if (index == 0 || heif_is(&properties[index - 1], "ispe") != (pass == 0)) continue;
        heif_apply_property(item, properties[index - 1], association >> index_bits);
      }
    }
  }
}

static void read_properties(heif_file *self, heif_bytes container) {
  heif_box *properties = allocate(MAX_PROPERTIES, sizeof *properties);
  uint32_t count = 0;
  for (heif_bytes list = heif_child(container, "ipco"); count < MAX_PROPERTIES && heif_next_box(&list, &properties[count]);) {
    count++;
  }
  for (heif_box table; heif_next_box(&container, &table);) {
    if (heif_is(&table, "ipma")) read_associations(self, table.contents, properties, count);
  }
  free(properties);
}

static void read_index(heif_file *self) {
  heif_bytes index = heif_read_box(self->source, "meta", &self->index);
  if (index.at == NULL) heif_fail(self->source, "it has no index");
  heif_take_version(&index);
  self->inline_data = heif_child(index, "idat");
  read_items(self, heif_child(index, "iinf"));
  read_locations(self, heif_child(index, "iloc"));
  read_properties(self, heif_child(index, "iprp"));
  read_references(self, heif_child(index, "iref"));
  heif_resolve_identities(self);
  heif_bytes primary = heif_child(index, "pitm");
  self->primary = find(self, heif_take(&primary, heif_take_version(&primary) == 0 ? 2 : 4));
  if (self->primary == NULL) heif_fail(self->source, "it has no primary picture");
  // This is a picture with its gain map applied, and gain maps are ignored.
  heif_bytes ids = self->primary->inputs;
  if (strcmp(self->primary->type, "tmap") == 0) self->primary = heif_take_input(self, self->primary, &ids) ?: self->primary;
}

heif_file heif_open(reader *source, bool wants_motion) {
  heif_file self = {.source = source};
  if (!heif_read_sequence(&self, wants_motion)) read_index(&self);
  return self;
}

void heif_close(heif_file *self) {
  for (int i = 0; i < self->count; i++) free(self->items[i].samples);
  free(self->items);
  buffer_free(&self->index);
}

// An overlay's ground has its alpha in bytes 8 and 9.
static bool has_clear_ground(heif_file *self, const heif_item *overlay) {
  buffer data = {0};
  heif_read_item(self, overlay, &data);
  bool is_clear = data.length > 8 && data.bytes[8] != UINT8_MAX;
  buffer_free(&data);
  return is_clear;
}

picture_header heif_header(heif_file *self) {
  const heif_item *primary = self->primary;
  picture_header header = {"heic", primary->shown_width, primary->shown_height, primary->orientation,
                           .pixel_shape = primary->pixel_shape, .frames = primary->sample_count, .plays = self->plays};
  for (int i = 0; i < primary->sample_count; i++) header.duration_ms += primary->samples[i].duration_ms;
  const heif_item *coded = primary;
  for (int depth = 0; depth < HEIF_MAX_DEPTH; depth++) {
    heif_bytes ids = coded->inputs;
    coded = heif_take_input(self, coded, &ids) ?: coded;
  }
  if (strcmp(coded->type, "av01") == 0) header.format = "avif";
  heif_bytes ids = primary->inputs;
  for (const heif_item *item = primary; item != NULL; item = heif_take_input(self, primary, &ids)) header.has_alpha |= item->alpha != NULL;
  if (strcmp(primary->type, "iovl") == 0) header.has_alpha = primary->alpha != NULL || has_clear_ground(self, primary);
  return header;
}

picture_header heif_probe(reader *source) {
  heif_file file = heif_open(source, false);
  picture_header header = heif_header(&file);
  heif_close(&file);
  return header;
}

// A grid's data is  version (1) | flags (1) | rows - 1 (1) | columns - 1 (1) | its size, which we have from "ispe".
heif_grid heif_grid_of(heif_file *self, const heif_item *item) {
  require_decodable_size(self->source, item->width, item->height, MAX_STREAMED_PIXELS);
  heif_grid grid = {1, 1, NULL};
  bool is_grid = strcmp(item->type, "grid") == 0;
  if (is_grid) {
    buffer data = {0};
    heif_read_item(self, item, &data);
    if (data.length < 4) heif_fail(self->source, "its grid has no size");
    grid.rows = data.bytes[2] + 1, grid.columns = data.bytes[3] + 1;
    buffer_free(&data);
  }
  grid.tiles = allocate(grid.rows * grid.columns, sizeof *grid.tiles);
  heif_bytes ids = item->inputs;
  for (int i = 0; i < grid.rows * grid.columns; i++) {
    const heif_item *tile = grid.tiles[i] = is_grid ? heif_take_input(self, item, &ids) : item;
    if (tile == NULL) heif_fail(self->source, "a tile is missing");
    if (tile->unknown_essential[0] != '\0' || item->unknown_essential[0] != '\0') {
      heif_fail(self->source, "it has an essential property that is unknown");
    }
    if (tile->width != grid.tiles[0]->width || tile->height != grid.tiles[0]->height) {
      heif_fail(self->source, "its tiles differ in size");
    }
  }
  uint64_t width = grid.tiles[0]->width, height = grid.tiles[0]->height;
  if (width * grid.columns < item->width || width * (grid.columns - 1) >= item->width ||
      height * grid.rows < item->height || height * (grid.rows - 1) >= item->height) {
    heif_fail(self->source, "its tiles do not make up its size");
  }
  require_decodable_size(self->source, item->width, height < item->height ? height : item->height, MAX_HELD_PIXELS);
  require_decodable_size(self->source, width, height, MAX_HELD_PIXELS);
  require_decodable_size(self->source, width * grid.columns, height * grid.rows, MAX_STREAMED_PIXELS + MAX_STREAMED_PIXELS / 8);
  return grid;
}
