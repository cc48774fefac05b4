// Reads a Windows or OS/2 bitmap, a row at a time. All its numbers are little-endian:
//
//   file       "BM" | size (4) | reserved (4) | offset of the rows (4) | header | palette | rows, each padded to 4
//   bytes header     its size (4) | width (4) | height (4) | planes (2) | bits (2) | compression (4) | unused (12) |
//   colours (4)
//              | unused (4) | masks of red, green, blue and alpha (16) | colour space (4) | unused (52) | profile (4,
//              4)
//   OS/2's     12 (4) | width (2) | height (2) | planes (2) | bits (2)
//
// Older headers end sooner. Rows go upwards unless the height is negative.

#include "io/bytes.h"
#include "picture/decoding.h"
#include "picture/vectors.h"

enum {
  FILE_HEADER_BYTES = 14,
  OS2_BYTES = 12,
  INFO_BYTES = 40,
  ALPHA_INFO_BYTES = 56,
  OS2_INFO_BYTES = 64,
  FULL_BYTES = 124
};
enum { PLAIN, RUNS_OF_8, RUNS_OF_4, MASKS, MASKS_WITH_ALPHA = 6 };
enum { COLOURS = 256, MAX_PROFILE_BYTES = 4 << 20 };

typedef struct {
  reader *source;
  picture_header header;
  uint8_t info[FULL_BYTES];
  uint32_t info_bytes, rows_offset, bits, compression;
  uint32_t masks[RGBA];
  uint8_t palette[COLOURS][RGBA];
} bitmap;

static _Noreturn void refuse(const bitmap *self, const char *cause) {
  dw_fail("bad_media", "%s is a corrupt or unsupported BMP: %s", self->source->key, cause);
}

static bool has_runs(const bitmap *self) { return self->compression == RUNS_OF_8 || self->compression == RUNS_OF_4; }
static bool has_masks(const bitmap *self) {
  return self->compression == MASKS || self->compression == MASKS_WITH_ALPHA;
}

// Masks follow a header that is too short for them. As in browsers, a fourth byte is alpha only if a mask says so.
static void read_masks(bitmap *self) {
  static const uint32_t OF_16_BITS[] = {0x7C00, 0x3E0, 0x1F}, OF_BYTES[] = {0xFF0000, 0xFF00, 0xFF};
  const uint8_t *stated = self->info + INFO_BYTES;
  for (int c = 0; c < RGB; c++) {
    self->masks[c] = has_masks(self) ? little32(stated + 4 * c) : self->bits == 16 ? OF_16_BITS[c] : OF_BYTES[c];
  }
  bool states_alpha = self->compression == MASKS_WITH_ALPHA ||
                      (self->info_bytes >= ALPHA_INFO_BYTES && self->info_bytes != OS2_INFO_BYTES);
  uint32_t pixel = self->bits == 16 ? UINT16_MAX : self->bits == 32 ? UINT32_MAX : 0;
  self->masks[RGB] = states_alpha ? little32(stated + 4 * RGB) & pixel : 0;
}

static void bmp_open(bitmap *self) {
  uint8_t start[FILE_HEADER_BYTES], *info = self->info;
  reader_read_exactly(self->source, start, sizeof start);
  size_t read = reader_read(self->source, info, FULL_BYTES);
  self->rows_offset = little32(start + 10);
  self->info_bytes = little32(info);
  if (self->info_bytes < OS2_BYTES || self->info_bytes > read) refuse(self, "its header has no known size");
  if (self->info_bytes < INFO_BYTES) memset(info + self->info_bytes, 0, FULL_BYTES - self->info_bytes);
  bool is_os2 = self->info_bytes == OS2_BYTES;
  int64_t height = is_os2 ? (int32_t)little16(info + 6) : (int32_t)little32(info + 8);
  self->bits = little16(info + (is_os2 ? 10 : 14));
  self->compression = little32(info + 16);
  read_masks(self);
  self->header = (picture_header){"bmp", is_os2 ? little16(info + 4) : little32(info + 4), llabs(height),
                                  .orientation.mirror_y = height > 0, .has_alpha = self->masks[RGB] != 0};
}

picture_header bmp_probe(reader *source) {
  bitmap self = {.source = source};
  bmp_open(&self);
  return self.header;
}

static bool is_known_kind(const bitmap *self) {
  uint32_t bits = self->bits;
  if (has_runs(self)) return bits == (self->compression == RUNS_OF_8 ? 8 : 4);
  if (has_masks(self)) return bits == 16 || bits == 32;
  return self->compression == PLAIN && (bits == 24 || (bits <= 32 && __builtin_popcount(bits) == 1));
}

// An index that the palette lacks is black.
static void read_palette(bitmap *self) {
  uint32_t stated = little32(self->info + 32), all = 1 << self->bits,
           entry_bytes = self->info_bytes == OS2_BYTES ? RGB : RGBA;
  self->source->position = FILE_HEADER_BYTES + self->info_bytes;
  for (uint32_t i = 0; i < all && (stated == 0 || i < stated) && self->source->position < self->rows_offset; i++) {
    uint8_t entry[RGBA];
    reader_read_exactly(self->source, entry, entry_bytes);
    memcpy(self->palette[i], (uint8_t[]){entry[2], entry[1], entry[0]}, RGB);
  }
}

static colour_transform *read_profile(bitmap *self) {
  uint32_t length = little32(self->info + 116);
  if (self->info_bytes < FULL_BYTES || memcmp(self->info + 56, "DEBM", 4) != 0 || length > MAX_PROFILE_BYTES)
    return NULL;
  uint8_t *profile = allocate(length, 1);
  self->source->position = FILE_HEADER_BYTES + (int64_t)little32(self->info + 112);
  colour_transform *transform =
      colour_transform_from_profile(profile, reader_read(self->source, profile, length), RGB_MODEL);
  free(profile);
  return transform;
}

static void look_up(const bitmap *self, const uint8_t *indices, int bits, const picture *row) {
  for (int x = 0; x < row->width; x++) {
    int index = indices[x * bits / 8] >> (8 - bits - x * bits % 8) & ((1 << bits) - 1);
    memcpy(row->pixels + x * RGB, self->palette[index], RGBA);
  }
}

static void swap_red_and_blue(const uint8_t *stored, const picture *row) {
  for (size_t i = 0; i < picture_stride(row); i += VECTOR_BYTES - 1) {
    v128_t five = wasm_v128_load(stored + i);
    wasm_v128_store(row->pixels + i,
                    wasm_i8x16_shuffle(five, five, 2, 1, 0, 5, 4, 3, 8, 7, 6, 11, 10, 9, 14, 13, 12, 15));
  }
}

static void unmask(const bitmap *self, const uint8_t *stored, const picture *row) {
  for (unsigned c = 0, step = self->bits / 8; c < row->layout; c++) {
    uint32_t mask = self->masks[c] & (UINT32_MAX >> (32 - self->bits));
    uint64_t gain = mask == 0 ? 0 : (255ull << 48) / mask;
    for (int x = 0; x < row->width; x++) {
      row->pixels[x * row->layout + c] = ((little32(stored + x * step) & mask) * gain + (1ull << 47)) >> 48;
    }
  }
  if (row->layout == RGBA) premultiply(row->pixels, row->width);
}

static void push_plain_rows(const bitmap *self, const picture *row, decoding *decoding) {
  size_t used = (row->width * self->bits + 7) / 8;
  uint8_t *stored = dw_alloc(used + VECTOR_BYTES);
  for (uint32_t y = 0; y < self->header.height; y++, self->source->position += -used % 4) {
    reader_read_exactly(self->source, stored, used);
    if (self->bits <= 8) {
      look_up(self, stored, self->bits, row);
    } else if (self->bits == 24) {
      swap_red_and_blue(stored, row);
    } else {
      unmask(self, stored, row);
    }
    decoding_push(decoding, 0, row->pixels);
  }
  free(stored);
}

// A code is a count and the indices to repeat, or else zero and one of the orders below, or zero and a count of indices
// that follow. Pixels that are passed over get the first colour.
static void push_runs(const bitmap *self, const picture *row, decoding *decoding) {
  enum { END_ROW, END_PICTURE, SKIP };
  uint8_t *indices = dw_alloc(row->width), code[2], listed[UINT8_MAX + 1];
  for (int x = 0, y = 0, pushed = 0, height = self->header.height; pushed < height;) {
    reader_read_exactly(self->source, code, sizeof code);
    if (code[0] > 0 || code[1] > SKIP) {
      int count = code[0] ?: code[1];
      if (code[0] == 0) reader_read_exactly(self->source, listed, (count * self->bits + 15) / 16 * 2);
      for (int i = 0; i < count && x < row->width; i++) {
        int byte = code[0] > 0 ? code[1] : listed[i * self->bits / 8];
        indices[x++] = self->bits == 8 ? byte : i % 2 == 0 ? byte >> 4 : byte & 15;
      }
    } else if (code[1] == SKIP) {
      reader_read_exactly(self->source, code, sizeof code);
      x = least(x + code[0], row->width), y += code[1];
    } else {
      x = 0, y = code[1] == END_ROW ? y + 1 : height;
    }
    // Some encoders stop after the last pixel.
    if (y == height - 1 && x == row->width) y++;
    for (; pushed < least(y, height); pushed++, memset(indices, 0, row->width)) {
      look_up(self, indices, 8, row);
      decoding_push(decoding, 0, row->pixels);
    }
  }
  free(indices);
}

void bmp_load(reader *source, decoding *decoding) {
  bitmap self = {.source = source};
  bmp_open(&self);
  if (!is_known_kind(&self))
    refuse(&self, "it is neither plain nor run-length encoded, or has an unknown number of bits");
  decoding_start(decoding, &self.header, MAX_STREAMED_PIXELS);
  if (self.bits <= 8) read_palette(&self);
  decoding_set_colours(decoding, read_profile(&self));
  picture row = picture_new(self.header.width, 1, self.header.has_alpha ? RGBA : RGB);
  decoding_expect_rows(decoding, row.layout, whole_grid(self.header.width, self.header.height));
  source->position = self.rows_offset;
  (has_runs(&self) ? push_runs : push_plain_rows)(&self, &row, decoding);
  picture_free(&row);
  decoding_end_frame(decoding, 0);
}
