//   iovl  version (1) | flags (1) | the ground's red, green, blue and alpha (2 each) | size | each layer's left and top
//   grid  version (1) | flags (1) | rows - 1 (1) | columns - 1 (1) | size
//
// The lowest flag says that sizes and places have 4 bytes, and not 2.

#include "picture/heif_layers.h"

#include "picture/heif_alpha.h"

enum { MAX_LAYERS = 4096 };

bool heif_has_layers(const heif_file *file, const heif_item *item) {
  if (strcmp(item->type, "grid") != 0) return strcmp(item->type, "iovl") == 0;
  for (heif_bytes ids = item->inputs; ids.at < ids.end;) {
    const heif_item *tile = heif_take_input(file, item, &ids);
    if (tile != NULL && (tile->is_identity || tile->inputs.at != NULL)) return true;
  }
  return false;
}

// Layers may name each other, so they are counted over the whole file.
static picture load_layer(heif_file *file, const heif_item *layer, heif_loader *load) {
  const heif_item *whole = file->primary;
  if (layer == NULL) heif_fail(file->source, "a layer is missing");
  if (file->depth == HEIF_MAX_DEPTH) heif_fail(file->source, "its pictures are derived from each other too deeply");
  require_decodable_size(file->source, layer->width, layer->height, MAX_HELD_PIXELS);
  file->layer_pixels += (int64_t)layer->width * layer->height;
  if (++file->layers > MAX_LAYERS || file->layer_pixels > MAX_STREAMED_PIXELS) {
    dw_fail("too_large", "%s is too large: it has over %d layers, or over %d megapixels in them", file->source->key, MAX_LAYERS,
            MAX_STREAMED_PIXELS / 1000000);
  }
  heif_item shown = *layer;
  shown.pixel_shape = 0;
  heif_take_colours(&shown, whole);
  rendition made = {0};
  decoding *decoding = decoding_new(file->source, &made, 1);
  file->primary = &shown, file->depth++;
  load(file, decoding);
  file->primary = whole, file->depth--;
  decoding_finish(decoding);
  return made.picture;
}

static void draw_layer(picture *canvas, picture *layer, int64_t left, int64_t top) {
  if (left < canvas->width && top < canvas->height && left > -layer->width && top > -layer->height) {
    picture_draw(canvas, layer, left, top);
  }
  picture_free(layer);
}

static void fill(picture *canvas, const uint8_t colour[RGBA]) {
  for (size_t i = 0; i < (size_t)canvas->width * canvas->height; i++) memcpy(canvas->pixels + i * RGBA, colour, RGBA);
}

static int64_t take_place(heif_bytes *from, int bytes) {
  uint32_t place = heif_take(from, bytes);
  return bytes == 2 ? (int16_t)place : (int32_t)place;
}

static void draw_overlay(picture *canvas, heif_file *file, heif_bytes data, heif_loader *load) {
  int bytes = heif_take(&data, 2) & 1 ? 4 : 2;
  uint8_t ground[RGBA];
  for (int c = 0; c < RGBA; c++) ground[c] = heif_take(&data, 2) >> 8;
  premultiply(ground, 1);
  fill(canvas, ground);
  heif_take_bytes(&data, 2 * bytes);
  for (heif_bytes ids = file->primary->inputs; ids.at < ids.end;) {
    int64_t left = take_place(&data, bytes), top = take_place(&data, bytes);
    picture layer = load_layer(file, heif_take_input(file, file->primary, &ids), load);
    draw_layer(canvas, &layer, left, top);
  }
}

static void draw_grid(picture *canvas, heif_file *file, heif_bytes data, heif_loader *load) {
  heif_take(&data, 2);
  int64_t rows = heif_take(&data, 1) + 1, columns = heif_take(&data, 1) + 1, width = 0, height = 0;
  fill(canvas, (uint8_t[RGBA]){0});
  heif_bytes ids = file->primary->inputs;
  for (int i = 0; i < rows * columns; i++) {
    picture tile = load_layer(file, heif_take_input(file, file->primary, &ids), load);
    if (i > 0 && (tile.width != width || tile.height != height)) heif_fail(file->source, "its tiles differ in size");
    width = tile.width, height = tile.height;
    draw_layer(canvas, &tile, i % columns * width, i / columns * height);
  }
  if (width * columns < canvas->width || height * rows < canvas->height) heif_fail(file->source, "its tiles do not make up its size");
}

static void apply_own_alpha(picture *canvas, heif_file *file) {
  picture alpha = picture_new(canvas->width, canvas->height, GREY);
  tile_decoder *decoder = tile_decoder_new(file, SHRINKS_LITTLE);
  heif_decode_alpha(file, decoder, &alpha);
  tile_decoder_free(decoder);
  for (size_t i = 0; i < picture_stride(canvas) * canvas->height; i++) {
    if (!file->primary->is_premultiplied || i % RGBA == RGB) canvas->pixels[i] = (canvas->pixels[i] * alpha.pixels[i / RGBA] + 127) / 255;
  }
  picture_free(&alpha);
}

picture heif_draw_layers(heif_file *file, heif_loader *load) {
  const heif_item *item = file->primary;
  if (item->unknown_essential[0] != '\0') heif_fail(file->source, "it has an essential property that is unknown");
  require_decodable_size(file->source, item->width, item->height, MAX_HELD_PIXELS);
  buffer data = {0};
  heif_read_item(file, item, &data);
  picture canvas = picture_new(item->width, item->height, RGBA);
  heif_bytes bytes = {data.bytes, data.bytes + data.length, file->source};
  (strcmp(item->type, "iovl") == 0 ? draw_overlay : draw_grid)(&canvas, file, bytes, load);
  buffer_free(&data);
  if (item->alpha != NULL) apply_own_alpha(&canvas, file);
  return canvas;
}
