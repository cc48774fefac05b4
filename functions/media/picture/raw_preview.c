// The layout of directories is drawn in exif.c. libtiff does not open those that merely point to a JPEG, so we walk
// them.

#include "picture/raw_preview.h"

#include <math.h>
#include <tiff.h>

#include "io/bytes.h"

enum { MAX_PAGES = 16, ENTRY_BYTES = 12, LINEAR_RAW = 34892, PREVIEW_COLOUR_SPACE_TAG = 50970, ADOBE_RGB_PREVIEW = 3 };

typedef struct {
  uint32_t directory, kind, width, height, photometric, compression;
  uint32_t jpeg_start, jpeg_bytes;
  uint32_t cropped[2];
  exif exif;
} page;

typedef struct {
  reader *source;
  bool is_little_endian;
  int count;
  page pages[MAX_PAGES];
} raw_file;

static uint32_t number_at(const raw_file *self, int64_t offset, int bytes) {
  uint8_t number[4];
  self->source->position = offset;
  reader_read_exactly(self->source, number, bytes);
  if (bytes == 2) return self->is_little_endian ? little16(number) : big16(number);
  return self->is_little_endian ? little32(number) : big32(number);
}

static uint32_t count_of(const raw_file *self, int64_t entry) { return number_at(self, entry + 4, 4); }

static uint32_t value_of(const raw_file *self, int64_t entry, uint32_t index) {
  uint32_t type = number_at(self, entry + 2, 2), count = count_of(self, entry);
  uint32_t bytes = type == TIFF_SHORT ? 2 : type == TIFF_RATIONAL ? 8 : 4;
  if (index >= count) return 0;
  int64_t at = (count <= 4 / bytes ? entry + 8 : number_at(self, entry + 8, 4)) + index * bytes;
  return type == TIFF_RATIONAL ? number_at(self, at, 4) / (number_at(self, at + 4, 4) ?: 1)
                               : number_at(self, at, bytes);
}

static void add_page(raw_file *self, uint32_t directory) {
  if (directory != 0 && self->count < MAX_PAGES) self->pages[self->count++] = (page){.directory = directory};
}

static void read_page(raw_file *self, page *page) {
  uint32_t strip_start = 0, strip_bytes = 0;
  bool has_tables_apart = false;
  int64_t entry = page->directory + 2ll;
  for (int left = number_at(self, page->directory, 2); left > 0; left--, entry += ENTRY_BYTES) {
    switch (number_at(self, entry, 2)) {
      case TIFFTAG_SUBFILETYPE: page->kind = value_of(self, entry, 0); break;
      case TIFFTAG_IMAGEWIDTH: page->width = value_of(self, entry, 0); break;
      case TIFFTAG_IMAGELENGTH: page->height = value_of(self, entry, 0); break;
      case TIFFTAG_PHOTOMETRIC: page->photometric = value_of(self, entry, 0); break;
      case TIFFTAG_COMPRESSION: page->compression = value_of(self, entry, 0); break;
      case TIFFTAG_ORIENTATION: page->exif.orientation = orientation_from_tag(value_of(self, entry, 0)); break;
      case PREVIEW_COLOUR_SPACE_TAG: page->exif.is_adobe_rgb = value_of(self, entry, 0) == ADOBE_RGB_PREVIEW; break;
      case TIFFTAG_JPEGIFOFFSET: page->jpeg_start = value_of(self, entry, 0); break;
      case TIFFTAG_JPEGIFBYTECOUNT: page->jpeg_bytes = value_of(self, entry, 0); break;
      case TIFFTAG_JPEGTABLES: has_tables_apart = true; break;
      case TIFFTAG_STRIPOFFSETS: strip_start = count_of(self, entry) == 1 ? value_of(self, entry, 0) : 0; break;
      case TIFFTAG_STRIPBYTECOUNTS: strip_bytes = count_of(self, entry) == 1 ? value_of(self, entry, 0) : 0; break;
      case TIFFTAG_DEFAULTCROPSIZE:
        for (int i = 0; i < 2; i++) page->cropped[i] = value_of(self, entry, i);
        break;
      case TIFFTAG_SUBIFD:
        for (int i = 0; i < MAX_PAGES; i++) add_page(self, value_of(self, entry, i));
        break;
    }
  }
  if (entry + 4 <= self->source->size) add_page(self, number_at(self, entry, 4));
  bool is_jpeg = page->compression == COMPRESSION_JPEG || page->compression == COMPRESSION_OJPEG;
  if (is_jpeg && !has_tables_apart && page->jpeg_bytes == 0)
    page->jpeg_start = strip_start, page->jpeg_bytes = strip_bytes;
}

static bool is_sensor(const page *self) {
  return self->photometric == PHOTOMETRIC_CFA || self->photometric == LINEAR_RAW;
}

// The other kinds are masks and maps of depth or gain.
static bool is_viewable(const page *self) {
  return (self->kind & UINT16_MAX) <= (FILETYPE_REDUCEDIMAGE | FILETYPE_PAGE) &&
         self->photometric <= PHOTOMETRIC_CIELAB;
}

picture_header jpeg_probe_within(reader *source, uint32_t start, uint32_t bytes) {
  reader part = *source;
  reader_narrow(&part, start, bytes);
  // The two share the window.
  source->window_end = source->window_start;
  return jpeg_probe(&part);
}

static void measure_jpeg(reader *source, page *page) {
  picture_header header = jpeg_probe_within(source, page->jpeg_start, page->jpeg_bytes);
  page->width = header.width, page->height = header.height;
}

// Returns 0 if the directory has no such entry.
static int64_t entry_of(const raw_file *self, uint32_t directory, uint32_t tag) {
  int64_t entry = directory + 2ll;
  for (int left = directory == 0 ? 0 : number_at(self, directory, 2); left > 0; left--, entry += ENTRY_BYTES) {
    if (number_at(self, entry, 2) == tag) return entry;
  }
  return 0;
}

static uint32_t tag_of(const raw_file *self, uint32_t directory, uint32_t tag) {
  int64_t entry = entry_of(self, directory, tag);
  return entry == 0 ? 0 : value_of(self, entry, 0);
}

// Panasonic's only page has tags of its own, for the photograph's edges on the sensor and for the JPEG.
static raw_preview rw2_preview(const raw_file *self, uint32_t page) {
  enum { TOP_TAG = 4, LEFT_TAG, BOTTOM_TAG, RIGHT_TAG, JPEG_TAG = 0x2E };
  int64_t jpeg = entry_of(self, page, JPEG_TAG);
  if (jpeg == 0) dw_fail("bad_media", "%s is a raw file that has no preview", self->source->key);
  return (raw_preview){.is_raw = true,
                       .jpeg_start = number_at(self, jpeg + 8, 4),
                       .jpeg_bytes = count_of(self, jpeg),
                       .full_width = tag_of(self, page, RIGHT_TAG) - tag_of(self, page, LEFT_TAG),
                       .full_height = tag_of(self, page, BOTTOM_TAG) - tag_of(self, page, TOP_TAG),
                       .exif.orientation = orientation_from_tag(tag_of(self, page, TIFFTAG_ORIENTATION))};
}

// Canon's first page is the preview, and only its EXIF has the photograph's size.
static raw_preview cr2_preview(const raw_file *self, const page *first) {
  uint32_t photo = tag_of(self, first->directory, TIFFTAG_EXIFIFD);
  return (raw_preview){.is_raw = true,
                       .jpeg_start = first->jpeg_start,
                       .jpeg_bytes = first->jpeg_bytes,
                       .full_width = tag_of(self, photo, EXIFTAG_PIXELXDIMENSION),
                       .full_height = tag_of(self, photo, EXIFTAG_PIXELYDIMENSION),
                       .exif = first->exif};
}

static uint64_t pixels_of(const page *self) { return (uint64_t)self->width * self->height; }

raw_preview raw_preview_find(reader *source) {
  if (is_raf(source)) return raf_preview(source);
  if (is_cr3(source)) return cr3_preview(source);
  raw_file self = {source, reader_sees(source, 0, "II"), .count = 1};
  page *first = self.pages, none = {0}, *largest = &none, *shown = &none;
  first->directory = number_at(&self, 4, 4);
  if (is_rw2(source)) return rw2_preview(&self, first->directory);
  if (number_at(&self, 2, 2) != TIFF_VERSION_CLASSIC) return (raw_preview){0};
  read_page(&self, first);
  if (reader_sees(source, 8, "CR\2") && first->jpeg_bytes > 0) return cr2_preview(&self, first);
  if (!(first->kind & FILETYPE_REDUCEDIMAGE) && !is_sensor(first)) return (raw_preview){0};

  for (page *page = first; page < first + self.count; page++) {
    if (page != first) read_page(&self, page);
    if (is_viewable(page) && page->width == 0 && page->jpeg_bytes > 0) measure_jpeg(source, page);
    if (is_viewable(page) && pixels_of(page) > pixels_of(shown)) shown = page;
    if (!(page->kind & FILETYPE_REDUCEDIMAGE) && pixels_of(page) > pixels_of(largest)) largest = page;
  }
  if (shown == &none || largest == &none) {
    dw_fail("bad_media", "%s is an unsupported TIFF: as in a camera's raw file, it has %s", source->key,
            shown == &none ? "a sensor's data, and no preview" : "only a preview");
  }
  return (raw_preview){true,
                       shown->directory,
                       shown->jpeg_start,
                       shown->jpeg_bytes,
                       largest->cropped[0] ?: largest->width,
                       largest->cropped[1] ?: largest->height,
                       {first->exif.orientation, shown->exif.is_adobe_rgb}};
}

bool raw_preview_is_full(const raw_preview *self, uint32_t width, uint32_t height) {
  const double LEAST_SHARE = 0.95;
  return width >= LEAST_SHARE * self->full_width || height >= LEAST_SHARE * self->full_height;
}

bool raw_preview_has_its_shape(const raw_preview *self, uint32_t width, uint32_t height) {
  const double TOLERANCE = 0.03;
  return fabs((double)width * self->full_height / height / self->full_width - 1) < TOLERANCE;
}
