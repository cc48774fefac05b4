// Writes baseline JPEG with the standard's tables, which libjpeg supplies.

#include <driftwood.h>
#include <string.h>

#include "picture/encoding.h"
#include "picture/jpeg_blocks.h"
#include "picture/jpeg_escapes.h"
#include "picture/jpeg_write_block.h"
#include "picture/planes.h"

enum { FRAME_MARKER = 0xC0, CODES_MARKER = 0xC4, START_MARKER = 0xD8, SCAN_MARKER = 0xDA, STEPS_MARKER = 0xDB };
enum { BAND_ROWS = 2 * DCTSIZE, MAX_UNIT_BLOCKS = 6, BATCH_UNITS = MAX_ADDED_BLOCKS / MAX_UNIT_BLOCKS };

const picture_encoder JPEG_ENCODER = {"jpeg", "image/jpeg", DEFAULT_QUALITY, .encode = jpeg_encode};

#define APPEND(to, ...) buffer_append(to, (uint8_t[]){__VA_ARGS__}, sizeof((uint8_t[]){__VA_ARGS__}))

typedef struct {
  int width, height, planes;
  int unit_side;  // Twice a block's if the colours are halved.
  size_t stride;
  uint8_t *bands;  // The samples of one row of units.
  buffer encoded;
} jpeg_writer;

static void write_codes(buffer *to, int id, const JHUFF_TBL *table) {
  int lengths = sizeof table->bits - 1, symbols = 0;
  for (int length = 1; length <= lengths; length++) symbols += table->bits[length];
  APPEND(to, ESCAPE, CODES_MARKER, 0, 3 + lengths + symbols, id);
  buffer_append(to, table->bits + 1, lengths);
  buffer_append(to, table->huffval, symbols);
}

static void write_headers(jpeg_writer *self, j_compress_ptr jpeg) {
  buffer *to = &self->encoded;
  int planes = self->planes, kinds = planes == GREY ? 1 : 2;
  APPEND(to, ESCAPE, START_MARKER, ESCAPE, JPEG_APP0, 0, 16, 'J', 'F', 'I', 'F', 0, 1, 1, 0, 0, 1, 0, 1, 0, 0);
  for (int kind = 0; kind < kinds; kind++) {
    APPEND(to, ESCAPE, STEPS_MARKER, 0, 3 + DCTSIZE2, kind);
    for (int k = 0; k < DCTSIZE2; k++) APPEND(to, jpeg->quant_tbl_ptrs[kind]->quantval[ZIGZAG[k]]);
  }
  APPEND(to, ESCAPE, FRAME_MARKER, 0, 8 + 3 * planes, 8, self->height >> 8, self->height, self->width >> 8, self->width,
         planes);
  for (int c = 0; c < planes; c++) APPEND(to, c + 1, c == 0 ? 0x11 * self->unit_side / DCTSIZE : 0x11, c > 0);
  for (int kind = 0; kind < kinds; kind++) {
    write_codes(to, kind, jpeg->dc_huff_tbl_ptrs[kind]);
    write_codes(to, 0x10 | kind, jpeg->ac_huff_tbl_ptrs[kind]);
  }
  APPEND(to, ESCAPE, SCAN_MARKER, 0, 6 + 2 * planes, planes);
  for (int c = 0; c < planes; c++) APPEND(to, c + 1, c > 0 ? 0x11 : 0);
  APPEND(to, 0, DCTSIZE2 - 1, 0);
}

static jpeg_writer writer_new(int width, int height, int planes, int quality, bool halves_colour) {
  if (width > JPEG_MAX_DIMENSION || height > JPEG_MAX_DIMENSION) {
    dw_fail("too_large", "a JPEG cannot have %d x %d pixels: the limit is %ld to a side", width, height,
            JPEG_MAX_DIMENSION);
  }
  jpeg_writer self = {width, height, planes,
                      .unit_side = planes == RGB && halves_colour ? 2 * DCTSIZE : DCTSIZE};
  self.stride = cache_friendly_stride(width + BAND_ROWS);
  self.bands = dw_alloc(RGB * BAND_ROWS * self.stride);
  jpeg_errors errors;
  struct jpeg_compress_struct jpeg = {.err = jpeg_errors_init(&errors, "the output")};
  jpeg_create_compress(&jpeg);
  jpeg.in_color_space = JCS_YCbCr;
  jpeg_set_defaults(&jpeg);
  jpeg_set_quality(&jpeg, quality, TRUE);
  write_headers(&self, &jpeg);
  jpeg_blocks_start(&jpeg);
  jpeg_destroy_compress(&jpeg);
  return self;
}

static uint8_t *band_row(const jpeg_writer *self, int plane, int row) {
  return self->bands + (plane * BAND_ROWS + row) * self->stride;
}

// The last sample and the last row are repeated to the end of their blocks.
static void pad(uint8_t *row, int width) { memset(row + width, row[width - 1], BAND_ROWS); }
static const uint8_t *row_or_last(const picture *from, int y) {
  return picture_row(from, y < from->height ? y : from->height - 1);
}

static void write_bands(jpeg_writer *self, int top) {
  int side = self->unit_side;
  for (int left = 0, unit = 0; left < self->width; left += side, unit++) {
    for (int y = 0; y < side; y += DCTSIZE) {
      for (int x = left; x < left + side; x += DCTSIZE) {
        const uint8_t *samples = x < self->width && top + y < self->height ? band_row(self, 0, y) + x : NULL;
        jpeg_blocks_add(samples, self->stride, 0);
      }
    }
    for (int c = 1; c < self->planes; c++) jpeg_blocks_add(band_row(self, c, 0) + unit * DCTSIZE, self->stride, c);
    if ((unit + 1) % BATCH_UNITS == 0) jpeg_blocks_write(&self->encoded);
  }
  jpeg_blocks_write(&self->encoded);
}

static buffer writer_finish(jpeg_writer *self) {
  jpeg_blocks_finish(&self->encoded);
  APPEND(&self->encoded, ESCAPE, JPEG_EOI);
  free(self->bands);
  return self->encoded;
}

buffer jpeg_encode(picture *self, int quality) {
  if (self->layout == RGBA) picture_to_rgb(self);
  jpeg_writer writer = writer_new(self->width, self->height, self->layout, quality, jpeg_halves_colour(quality));
  for (int top = 0; top < self->height; top += writer.unit_side) {
    for (int y = 0; y < writer.unit_side; y++) {
      uint8_t *rows[] = {band_row(&writer, 0, y), band_row(&writer, 1, y), band_row(&writer, 2, y)};
      if (self->layout == GREY) memcpy(rows[0], row_or_last(self, top + y), self->width);
      if (self->layout == RGB) rgb_to_jpeg_colours(row_or_last(self, top + y), self->width, rows);
      for (int c = 0; c < writer.planes; c++) {
        pad(rows[c], self->width);
        if (c == 0 || writer.unit_side == DCTSIZE || y % 2 == 0) continue;
        halve_rows(band_row(&writer, c, y / 2), band_row(&writer, c, y - 1), rows[c], (self->width + 1) / 2);
      }
    }
    write_bands(&writer, top);
  }
  picture_free(self);
  return writer_finish(&writer);
}

buffer jpeg_encode_planes(picture planes[RGB], int quality) {
  jpeg_writer writer = writer_new(planes[0].width, planes[0].height, RGB, quality, true);
  for (int top = 0; top < writer.height; top += BAND_ROWS) {
    for (int c = 0; c < RGB; c++) {
      for (int y = 0, shift = c > 0, width = planes[c].width; y < BAND_ROWS >> shift; y++) {
        pad(memcpy(band_row(&writer, c, y), row_or_last(&planes[c], (top >> shift) + y), width), width);
      }
    }
    write_bands(&writer, top);
  }
  for (int c = 0; c < RGB; c++) picture_free(&planes[c]);
  return writer_finish(&writer);
}
