// Decodes a HEIC or AVIF picture one row of tiles at a time. Phones write tiles of 512 x 512 pixels, so a photograph of
// any size needs a few megabytes.

#include <math.h>

#include "picture/decoding.h"
#include "picture/heif_alpha.h"
#include "picture/heif_averaging.h"
#include "picture/heif_deep.h"
#include "picture/heif_layers.h"

// Up to this scale, shrinking hides the edges of blocks as well as the codec's own filters would.
static const double SCALE_THAT_HIDES_BLOCKS = 1 / 3.0;

// A photo of 4,000 pixels that becomes one of 2,048 counts as halved. A larger result may be looked at closely,
// unless its own encoding loses more than the filters would mend.
static const double SCALE_OF_HALVING = 0.52;
enum { MAX_HALVED_SIDE = 2048 };

// Averaging stops while the picture is still so many times as fine as the result.
enum { AVERAGED_OVER_RESULT = 3, MAX_HALVINGS = 4 };

enum { IDENTITY_MATRIX = 0, BT709_MATRIX = 1, SMPTE240_MATRIX = 7, YCGCO_MATRIX = 8, BT2020_MATRIX = 9 };
enum { MATRIX_FROM_PRIMARIES = 12, XYZ_PRIMARIES = 10, NO_COLOUR = 128 };

typedef struct {
  int first, last;
} tile_range;

// One row of tiles, with samples of 8 bits. If those would be too few for its curve, or its planes cannot be premultiplied,
// it is converted as it is decoded, and its only plane is of RGBA.
typedef struct {
  heif_file *file;
  const heif_item *item;
  heif_grid grid;
  tile_decoder *decoder;
  tile_range wanted_columns, wanted_rows;  // Only these tiles are decoded. No output shows what the others' places hold.
  tile_format format;                      // Of the first of them.
  picture planes[RGB];
  colour_transform *colours;
  bool shrinks_much, is_deep, is_converted, is_premultiplied;
  const picture *alpha;  // Of the whole picture. It has no pixels if that is opaque.
  int halvings;          // Of each tile. What follows is in the pixels that this leaves.
  int width, height, tile_width, tile_height, top, rows;
  buffer averaged;
} band;

static int smaller(int a, int b) { return a < b ? a : b; }
static int x_shift(const band *self, int plane) { return plane > 0 ? self->format.chroma_x_shift : 0; }
static int y_shift(const band *self, int plane) { return plane > 0 ? self->format.chroma_y_shift : 0; }
static int shift_up(int length, int shift) { return (length + shift) >> shift; }

// The margin is for rounding, and for a sample of colour that the span covers in part.
static tile_range tiles_under(span wanted, double offset, int side, int count) {
  enum { MARGIN = 2 };
  return (tile_range){fmin(count - 1, fmax(0, wanted.start + offset - MARGIN) / side),
                      fmin(count - 1, fmax(0, wanted.end + offset + MARGIN) / side)};
}

// No mean may take in padding, or what the file's own crop hides.
static int halvings_for(demand wanted, const heif_item *item, const heif_item *tile) {
  uint32_t edges = item->width | item->height | tile->width | tile->height | item->shown_width | item->shown_height |
                   (uint32_t)item->left | (uint32_t)item->top;
  double scale = fmax(wanted.x_scale, wanted.y_scale);
  int count = 0;
  while (count < MAX_HALVINGS && scale * (2 << count) * AVERAGED_OVER_RESULT <= 1 && edges % (4 << count) == 0) count++;
  return count;
}

static band band_open(heif_file *file, const picture *alpha, demand wanted, tile_shrinking shrinking, bool has_alpha) {
  const heif_item *item = file->primary;
  heif_grid grid = heif_grid_of(file, item);
  int halvings = shrinking == SHRINKS_MUCH && !has_alpha ? halvings_for(wanted, item, grid.tiles[0]) : 0;
  return (band){file, item, grid, tile_decoder_new(file, shrinking), .shrinks_much = shrinking == SHRINKS_MUCH, .alpha = alpha,
                .halvings = halvings, .width = item->width >> halvings, .height = item->height >> halvings,
                .tile_width = grid.tiles[0]->width >> halvings, .tile_height = grid.tiles[0]->height >> halvings,
                .wanted_columns = tiles_under(wanted.x, item->left, grid.tiles[0]->width, grid.columns),
                .wanted_rows = tiles_under(wanted.y, item->top, grid.tiles[0]->height, grid.rows),
                .is_premultiplied = item->is_premultiplied || (item->alpha == NULL && grid.tiles[0]->is_premultiplied)};
}

static void band_close(band *self) {
  for (int plane = 0; plane < RGB; plane++) picture_free(&self->planes[plane]);
  if (self->is_deep) colour_transform_free(self->colours);
  tile_decoder_free(self->decoder);
  buffer_free(&self->averaged);
  free(self->grid.tiles);
}

static colour_standard standard_of(const band *band) {
  bool full_range = band->format.full_range;
  int matrix = band->format.planes == 1 ? UNSPECIFIED_CODE_POINT : band->format.matrix, primaries = band->format.primaries;
  if (matrix == MATRIX_FROM_PRIMARIES && primaries != XYZ_PRIMARIES) {
    colour_standard derived = {0.2126, 0.0722, full_range};
    derive_shares_of_brightness(primaries, &derived.red, &derived.blue);
    return derived;
  }
  switch (matrix) {
    case IDENTITY_MATRIX: return (colour_standard){0, 0, full_range};
    case BT709_MATRIX: return (colour_standard){0.2126, 0.0722, full_range};
    case SMPTE240_MATRIX: return (colour_standard){0.212, 0.087, full_range};
    case BT2020_MATRIX: return (colour_standard){0.2627, 0.0593, full_range};
    default:
      if (matrix >= YCGCO_MATRIX) heif_fail(band->file->source, "its matrix of colours is a rare one");
      return (colour_standard){JPEG_COLOURS.red, JPEG_COLOURS.blue, full_range};
  }
}

// A profile comes first, unless the container's code points say HDR, which a profile can only approximate.
static colour_transform *transform_of(const band *band, bool has_code_points) {
  heif_bytes profile = band->item->profile.at != NULL ? band->item->profile : band->grid.tiles[0]->profile;
  const tile_format *format = &band->format;
  if (profile.at == NULL || (has_code_points && is_hdr(format->transfer))) {
    return colour_transform_from_code_points(format->primaries, format->transfer, true, format->peak);
  }
  // An ICC profile names its model in its bytes 16 to 19. Grey samples may have either kind.
  size_t length = profile.end - profile.at;
  bool is_grey = band->format.planes == 1 && length >= 20 && memcmp(profile.at + 16, "GRAY", 4) == 0;
  return colour_transform_from_profile(profile.at, length, is_grey ? GREY_MODEL : RGB_MODEL);
}

// The container's code points overrule those of the coded picture.
static void band_take_format(band *self, tile_format format) {
  const heif_item *first = self->grid.tiles[0];
  heif_bytes stated = self->item->code_points.at != NULL ? self->item->code_points : first->code_points;
  if (stated.at != NULL) {
    format.primaries = heif_take(&stated, 2);
    format.transfer = heif_take(&stated, 2);
    int matrix = heif_take(&stated, 2);
    if (matrix != UNSPECIFIED_CODE_POINT) format.matrix = matrix;
    format.full_range = heif_take(&stated, 1) >> 7;
  }
  format.peak = peak_light_or(self->item->peak, peak_light_or(first->peak, format.peak));
  self->format = format;
  bool splits_colour = (self->grid.columns > 1 && first->width % 2 && format.chroma_x_shift) ||
                       (self->grid.rows > 1 && first->height % 2 && format.chroma_y_shift);
  if (format.planes > 1 && splits_colour) heif_fail(self->file->source, "its tiles have an odd size");
  self->colours = transform_of(self, stated.at != NULL);
  self->is_deep = format.bits > 8 && colour_transform_needs_depth(self->colours);
  // A sample of colour that lies under both opaque and clear pixels would fade, and leave a grey edge.
  bool has_edges = self->alpha->pixels != NULL && !self->is_premultiplied && format.planes > 1 &&
                   format.chroma_x_shift && !self->shrinks_much;
  self->is_converted = self->is_deep || has_edges;
  if (self->is_converted) self->planes[0] = picture_new(self->width, self->tile_height, RGBA);
  for (int plane = 0; !self->is_converted && plane < format.planes; plane++) {
    self->planes[plane] = picture_new(shift_up(self->width, x_shift(self, plane)),
                                      shift_up(self->tile_height, y_shift(self, plane)), GREY);
  }
}

static void band_draw(band *self, const tile *tile, int left, int width) {
  for (int plane = 0; plane < tile->format.planes; plane++) {
    int x = x_shift(self, plane);
    for (int y = 0; y < shift_up(self->rows, y_shift(self, plane)); y++) {
      tile_narrow_row(tile, plane, y, shift_up(width, x), picture_row(&self->planes[plane], y) + (left >> x));
    }
  }
}

static void band_draw_deep(band *self, const tile *tile, int left, int width) {
  uint16_t *row = allocate(width, RGBA * sizeof *row);
  for (int y = 0; y < self->rows; y++) {
    tile_deep_row(tile, standard_of(self), y, width, self->rows, row);
    for (int x = 0; self->alpha->pixels != NULL && x < width; x++) {
      row[x * RGBA + RGB] = picture_row(self->alpha, self->top + y)[left + x] * (DEEP_WHITE / 255);
    }
    if (self->is_premultiplied) unpremultiply_deep(row, width);
    narrow_pixels(self->is_deep ? self->colours : NULL, row, picture_row(&self->planes[0], y) + left * RGBA, width);
  }
  free(row);
}

static void require_same_format(const band *self, const tile_format *format) {
  const tile_format *first = &self->format;
  if (format->planes != first->planes || format->chroma_x_shift != first->chroma_x_shift ||
      format->chroma_y_shift != first->chroma_y_shift || (self->is_converted && format->bits != first->bits)) {
    heif_fail(self->file->source, "its tiles differ in format");
  }
}

// Decodes the next row of tiles, if there is one.
static bool band_next(band *self) {
  int width = self->tile_width, height = self->tile_height;
  self->top += self->rows;
  self->rows = smaller(height, self->height - self->top);
  if (self->rows == 0) return false;
  int row = self->top / height;
  for (int column = self->wanted_columns.first; row <= self->wanted_rows.last && column <= self->wanted_columns.last; column++) {
    tile tile = tile_decode(self->decoder, self->grid.tiles[row * self->grid.columns + column]);
    tile = tile_averaged(tile, width << self->halvings, height << self->halvings, self->halvings, &self->averaged);
    if (self->format.planes == 0) band_take_format(self, tile.format);
    require_same_format(self, &tile.format);
    (self->is_converted ? band_draw_deep : band_draw)(self, &tile, column * width,
                                                 smaller(width, self->width - column * width));
  }
  return true;
}

static sample_grid grid_of(const band *band, int x_shift, int y_shift) {
  return (sample_grid){shift_up(band->width, x_shift),          shift_up(band->height, y_shift), 1.0 / (1 << (x_shift + band->halvings)),
                       1.0 / (1 << (y_shift + band->halvings)), -band->item->left,               -band->item->top};
}

// A grey picture gets planes of colour that are one sample each.
static void expect_planes(const band *band, decoding *decoding, colour_standard standard, bool has_alpha) {
  const heif_item *item = band->item;
  sample_grid grids[RGBA];
  for (int plane = 0; plane < RGBA; plane++) {
    int x = plane < RGB ? x_shift(band, plane) : 0, y = plane < RGB ? y_shift(band, plane) : 0;
    grids[plane] = grid_of(band, x, y);
    if (plane >= band->format.planes && plane < RGB) {
      grids[plane] = (sample_grid){1, 1, 1.0 / item->width, 1.0 / item->height, 0, 0};
    }
  }
  decoding_expect_planes(decoding, has_alpha ? RGBA : RGB, grids, standard);
  for (int plane = band->format.planes; plane < RGB; plane++) decoding_push(decoding, plane, (uint8_t[]){NO_COLOUR});
}

static void push_band(band *band, decoding *decoding, colour_standard standard, const picture *alpha) {
  for (int plane = 0; plane < band->format.planes; plane++) {
    int black = black_of_plane(standard, plane);
    for (int y = 0; y < shift_up(band->rows, y_shift(band, plane)); y++) {
      uint8_t *row = picture_row(&band->planes[plane], y);
      if (alpha->pixels != NULL && !band->is_premultiplied) {
        const uint8_t *alphas = picture_row(alpha, band->top + (y << y_shift(band, plane)));
        premultiply_plane(row, band->planes[plane].width, alphas, x_shift(band, plane), black);
      }
      decoding_push(decoding, plane, row);
    }
  }
}

// A resizer counts the rows above those that it wants, and does not look at them.
static void push_rows_above(const band *band, decoding *decoding, int plane) {
  for (int y = 0; y < band->top >> y_shift(band, plane); y++) decoding_push(decoding, plane, band->planes[plane].pixels);
}

static void push_planes(band *band, decoding *decoding, const picture *alpha) {
  colour_standard standard = standard_of(band);
  expect_planes(band, decoding, standard, alpha->pixels != NULL);
  for (int plane = 0; plane < band->format.planes; plane++) push_rows_above(band, decoding, plane);
  do push_band(band, decoding, standard, alpha);
  while (band_next(band));
  for (int y = 0; y < alpha->height; y++) decoding_push(decoding, RGB, picture_row(alpha, y));
}

static void push_converted(band *band, decoding *decoding) {
  decoding_expect_rows(decoding, RGBA, grid_of(band, 0, 0));
  push_rows_above(band, decoding, 0);
  do {
    for (int y = 0; y < band->rows; y++) decoding_push(decoding, 0, picture_row(&band->planes[0], y));
  } while (band_next(band));
}

static void push_frame(band *band, decoding *decoding) {
  band->top = band->wanted_rows.first * band->tile_height;
  band->rows = 0;
  band_next(band);
  if (!band->is_deep) decoding_set_colours(decoding, band->colours);
  if (band->is_converted) {
    push_converted(band, decoding);
  } else {
    push_planes(band, decoding, band->alpha);
  }
}

static tile_shrinking shrinking_for(demand wanted, bool is_lossy) {
  double scale = fmax(wanted.x_scale, wanted.y_scale);
  double side = fmax((wanted.x.end - wanted.x.start) * wanted.x_scale, (wanted.y.end - wanted.y.start) * wanted.y_scale);
  if (scale <= SCALE_THAT_HIDES_BLOCKS) return SHRINKS_MUCH;
  return (is_lossy && scale <= 1) || (scale <= SCALE_OF_HALVING && round(side) <= MAX_HALVED_SIDE) ? SHRINKS_BY_HALF : SHRINKS_LITTLE;
}

// Returns the duration of the last frame, which it does not end.
static int push_tiles(heif_file *file, decoding *decoding) {
  picture_header header = heif_header(file);
  decoding_start(decoding, &header, header.has_alpha ? MAX_HELD_PIXELS : MAX_STREAMED_PIXELS);
  demand wanted = decoding_demand(decoding, 0);
  picture alpha = {0};
  tile_shrinking shrinking = header.frames > 1 ? SHRINKS_LITTLE : shrinking_for(wanted, decoding_is_lossy(decoding));
  band band = band_open(file, &alpha, wanted, shrinking, header.has_alpha);
  if (header.has_alpha) alpha = picture_new(file->primary->width, file->primary->height, GREY);

  tile_decoder *alpha_decoder = tile_decoder_new(file, SHRINKS_LITTLE);
  int duration_ms = 0;
  for (int frame = 0;; frame++) {
    bool is_last = frame + 1 >= header.frames;
    if (header.has_alpha) heif_decode_alpha(file, alpha_decoder, &alpha);
    // The decoders may be large, so each is freed as soon as it can be: this one before the colours are decoded, and
    // that of the colours before the last frame is encoded.
    if (is_last) tile_decoder_free(alpha_decoder), alpha_decoder = NULL;
    push_frame(&band, decoding);
    if (header.frames > 0) duration_ms = file->primary->samples[frame].duration_ms;
    if (is_last || !decoding_end_frame(decoding, duration_ms)) break;
  }
  tile_decoder_free(alpha_decoder);
  picture_free(&alpha);
  band_close(&band);
  return duration_ms;
}

static void load_primary(heif_file *file, decoding *decoding) {
  const heif_item *item = file->primary;
  if (!heif_has_layers(file, item)) return (void)decoding_end_frame(decoding, push_tiles(file, decoding));
  picture_header header = heif_header(file);
  decoding_start(decoding, &header, MAX_HELD_PIXELS);
  picture canvas = heif_draw_layers(file, load_primary);
  decoding_expect_rows(decoding, RGBA, (sample_grid){item->width, item->height, 1, 1, -item->left, -item->top});
  for (int y = 0; y < canvas.height; y++) decoding_push(decoding, 0, picture_row(&canvas, y));
  picture_free(&canvas);
  decoding_end_frame(decoding, 0);
}

void heif_load(reader *source, decoding *decoding) {
  heif_file file = heif_open(source, decoding_wants_motion(decoding));
  load_primary(&file, decoding);
  heif_close(&file);
}
