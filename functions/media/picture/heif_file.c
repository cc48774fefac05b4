// The file is a tree of boxes. A "full" box begins with a version (1) and flags (3).
//
//   box   size (4) | type (4) | size (8), if the first was 1 | contents
//   ftyp  brands
//   meta  pitm  the id of the primary item
//         iinf  infe: the id and type of each item
//         iloc  where the data of each item is, in the file or in idat
//         iref  dimg: from a grid to its tiles; auxl: from an alpha plane to its picture
//         iprp  ipco: all properties; ipma: which of them each item has

#include "picture/heif_file.h"

#include <math.h>

#include "io/bytes.h"

enum { BOX_HEADER_BYTES = 8, MAX_BRANDS = 16, MAX_TOP_BOXES = 64, MAX_INDEX_BYTES = 8 << 20 };
enum { MAX_ITEMS = 4096, MAX_PROPERTIES = 4096, MAX_ITEM_BYTES = 128 << 20 };

void heif_fail(const reader *source, const char *cause) {
  dw_fail("bad_media", "%s is a corrupt or unsupported HEIC or AVIF picture: %s", source->key, cause);
}

heif_bytes heif_take_bytes(heif_bytes *self, uint64_t count) {
  if (count > (uint64_t)(self->end - self->at)) heif_fail(self->source, "a box is shorter than its contents");
  self->at += count;
  return (heif_bytes){self->at - count, self->at, self->source};
}

uint64_t heif_take(heif_bytes *self, int bytes) {
  uint64_t value = 0;
  for (heif_bytes digits = heif_take_bytes(self, bytes); digits.at < digits.end;) value = value << 8 | *digits.at++;
  return value;
}

typedef struct {
  char type[5];
  heif_bytes contents;
} box;

static bool is(const box *self, const char *type) { return strcmp(self->type, type) == 0; }

// The type may end up in a message, so it is made printable.
static void take_type(heif_bytes *from, char type[5]) {
  const uint8_t *letters = heif_take_bytes(from, 4).at;
  for (int i = 0; i < 4; i++) type[i] = letters[i] >= ' ' && letters[i] <= '~' ? letters[i] : '?';
  type[4] = '\0';
}

static bool next_box(heif_bytes *from, box *found) {
  if (from->end - from->at < BOX_HEADER_BYTES) return false;
  const uint8_t *start = from->at;
  uint64_t size = heif_take(from, 4);
  take_type(from, found->type);
  size = size == 1 ? heif_take(from, 8) : size == 0 ? (uint64_t)(from->end - start) : size;
  found->contents = heif_take_bytes(from, size - (from->at - start));
  return true;
}

// Gives no bytes if there is no such box.
static heif_bytes child(heif_bytes parent, const char *type) {
  for (box found; next_box(&parent, &found);) {
    if (is(&found, type)) return found.contents;
  }
  return (heif_bytes){NULL, NULL, parent.source};
}

static int take_version(heif_bytes *self) { return heif_take(self, 4) >> 24; }

bool heif_has_signature(reader *source) {
  static const char BRANDS[][5] = {"mif1", "mif2", "heic", "heix", "avif"};
  if (!reader_sees(source, 4, "ftyp")) return false;
  uint8_t head[BOX_HEADER_BYTES + 4 * MAX_BRANDS];
  source->position = 0;
  size_t length = reader_read(source, head, sizeof head);
  source->position = 0;
  for (size_t at = BOX_HEADER_BYTES; at + 4 <= length && at + 4 <= big32(head); at += 4) {
    for (size_t i = 0; i < sizeof BRANDS / sizeof *BRANDS; i++) {
      if (memcmp(head + at, BRANDS[i], 4) == 0) return true;
    }
  }
  return false;
}

static heif_bytes read_index(heif_file *self) {
  reader *source = self->source;
  source->position = 0;
  for (int i = 0; i < MAX_TOP_BOXES; i++) {
    int64_t start = source->position;
    uint8_t header[2 * BOX_HEADER_BYTES];
    reader_read_exactly(source, header, BOX_HEADER_BYTES);
    uint64_t size = big32(header) == 0 ? source->size - start : big32(header);
    if (size == 1) {
      reader_read_exactly(source, header + BOX_HEADER_BYTES, 8);
      size = (uint64_t)big32(header + 8) << 32 | big32(header + 12);
    }
    if (size > (uint64_t)(source->size - start) || start + (int64_t)size < source->position) {
      reader_fail_truncated(source);
    }
    if (memcmp(header + 4, "meta", 4) == 0 && size <= MAX_INDEX_BYTES) {
      size_t length = start + size - source->position;
      reader_read_exactly(source, buffer_reserve(&self->index, length), length);
      return (heif_bytes){self->index.bytes, self->index.bytes + length, source};
    }
    source->position = start + size;
  }
  heif_fail(source, "it has no index");
}

static int by_id(const void *one, const void *other) {
  uint32_t a = ((const heif_item *)one)->id, b = ((const heif_item *)other)->id;
  return (a > b) - (a < b);
}

// Returns NULL if there is no such item.
static heif_item *find(const heif_file *self, uint32_t id) {
  return bsearch(&(heif_item){.id = id}, self->items, self->count, sizeof(heif_item), by_id);
}

static void read_items(heif_file *self, heif_bytes list) {
  uint32_t count = heif_take(&list, take_version(&list) == 0 ? 2 : 4);
  if (count > MAX_ITEMS) dw_fail("too_large", "%s is too large: it has %u items", self->source->key, count);
  self->items = dw_alloc(count * sizeof *self->items);
  heif_bytes none = {NULL, NULL, self->source};
  for (box entry; self->count < (int)count && next_box(&list, &entry);) {
    int version = take_version(&entry.contents);
    if (version < 2) continue;
    heif_item *item = &self->items[self->count++];
    item->location = item->tiles = item->configuration = item->profile = item->code_points = none;
    item->id = heif_take(&entry.contents, version == 2 ? 2 : 4);
    heif_take(&entry.contents, 2);
    take_type(&entry.contents, item->type);
  }
  qsort(self->items, self->count, sizeof *self->items, by_id);
}

// An entry is  id | method (2), from version 1 | file (2) | base | count (2) | extents: index, offset, length.
static void read_locations(heif_file *self, heif_bytes table) {
  int version = self->location_version = take_version(&table), sizes = heif_take(&table, 2);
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
    if (offset >= size || length > size - offset) reader_fail_truncated(source);
    if (data->length + length > MAX_ITEM_BYTES) dw_fail("too_large", "%s has a tile that is too large", source->key);
    if (method == IN_FILE) {
      source->position = offset;
      data->length += reader_read(source, buffer_reserve(data, length), length);
    } else {
      buffer_append(data, self->inline_data.at + offset, length);
    }
  }
}

static void read_references(heif_file *self, heif_bytes references) {
  if (references.at == NULL) return;
  int id_bytes = take_version(&references) == 0 ? 2 : 4;
  for (box reference; next_box(&references, &reference);) {
    heif_item *from = find(self, heif_take(&reference.contents, id_bytes));
    uint64_t count = heif_take(&reference.contents, 2);
    heif_bytes to = heif_take_bytes(&reference.contents, count * id_bytes);
    if (from == NULL || count == 0) continue;
    if (is(&reference, "dimg")) from->tiles = to, from->tile_id_bytes = id_bytes;
    if (is(&reference, "auxl")) from->describes = heif_take(&to, id_bytes);
    if (is(&reference, "prem")) from->is_premultiplied = true;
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

static void apply_property(heif_item *item, box property, bool is_essential) {
  heif_bytes *contents = &property.contents;
  if (is(&property, "ispe")) {
    take_version(contents);
    item->width = item->shown_width = heif_take(contents, 4);
    item->height = item->shown_height = heif_take(contents, 4);
  } else if (is(&property, "hvcC") || is(&property, "av1C")) {
    item->configuration = *contents;
  } else if (is(&property, "colr")) {
    take_type(contents, property.type);
    if (is(&property, "nclx")) item->code_points = *contents;
    if (is(&property, "prof") || is(&property, "rICC")) item->profile = *contents;
  } else if (is(&property, "clap")) {
    crop(item, *contents);
  } else if (is(&property, "irot")) {
    turn_anticlockwise(&item->orientation, heif_take(contents, 1) & 3);
  } else if (is(&property, "imir")) {
    mirror(&item->orientation, heif_take(contents, 1) & 1);
  } else if (is(&property, "auxC")) {
    take_version(contents);
    item->is_alpha = names_alpha(*contents);
  } else if (is_essential && strstr("pixi pasp clli mdcv a1op a1lx lsel", property.type) == NULL) {
    strcpy(item->unknown_essential, property.type);
  }
}

static void read_associations(heif_file *self, heif_bytes table, const box properties[], uint32_t count) {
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
        if (index == 0 || is(&properties[index - 1], "ispe") != (pass == 0)) continue;
        apply_property(item, properties[index - 1], association >> index_bits);
      }
    }
  }
}

static void read_properties(heif_file *self, heif_bytes container) {
  box *properties = allocate(MAX_PROPERTIES, sizeof *properties);
  uint32_t count = 0;
  for (heif_bytes list = child(container, "ipco"); count < MAX_PROPERTIES && next_box(&list, &properties[count]);) {
    count++;
  }
  for (box table; next_box(&container, &table);) {
    if (is(&table, "ipma")) read_associations(self, table.contents, properties, count);
  }
  free(properties);
}

heif_file heif_open(reader *source) {
  heif_file self = {.source = source};
  heif_bytes index = read_index(&self);
  take_version(&index);
  self.inline_data = child(index, "idat");
  read_items(&self, child(index, "iinf"));
  read_locations(&self, child(index, "iloc"));
  read_references(&self, child(index, "iref"));
  read_properties(&self, child(index, "iprp"));
  heif_bytes primary = child(index, "pitm");
  self.primary = find(&self, heif_take(&primary, take_version(&primary) == 0 ? 2 : 4));
  if (self.primary == NULL) heif_fail(source, "it has no primary picture");
  for (const heif_item *item = self.items; item < self.items + self.count; item++) {
    if (item->is_alpha && item->describes == self.primary->id) self.alpha = item;
  }
  return self;
}

void heif_close(heif_file *self) {
  free(self->items);
  buffer_free(&self->index);
}

picture_header heif_header(const heif_file *self) {
  const heif_item *primary = self->primary, *coded = primary;
  heif_bytes tiles = primary->tiles;
  if (tiles.at != NULL) coded = find(self, heif_take(&tiles, primary->tile_id_bytes));
  const char *format = coded != NULL && strcmp(coded->type, "av01") == 0 ? "avif" : "heic";
  return (picture_header){format, primary->shown_width, primary->shown_height, primary->orientation,
                          .has_alpha = self->alpha != NULL};
}

picture_header heif_probe(reader *source) {
  heif_file file = heif_open(source);
  picture_header header = heif_header(&file);
  heif_close(&file);
  return header;
}

// A grid's data is  version (1) | flags (1) | rows - 1 (1) | columns - 1 (1) | its size, which we have from "ispe".
heif_grid heif_grid_of(heif_file *self, const heif_item *item) {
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
  heif_bytes ids = item->tiles;
  for (int i = 0; i < grid.rows * grid.columns; i++) {
    const heif_item *tile = grid.tiles[i] = !is_grid           ? item
                                            : ids.at < ids.end ? find(self, heif_take(&ids, item->tile_id_bytes))
                                                               : NULL;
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
  return grid;
}
