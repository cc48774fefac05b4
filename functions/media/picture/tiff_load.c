// Reads the first page of a TIFF file, or the preview in a raw file, a strip or a row of tiles at a time.

#include <tiffio.h>

#include "picture/decoding.h"
#include "picture/raw_preview.h"
#include "picture/tiff_samples.h"

enum { MAX_ALLOCATION_BYTES = 400 << 20, MAX_HELD_BYTES = 256 << 20, MESSAGE_BYTES = 1024 };

typedef struct {
  reader *source;
  TIFF *file;
  tiff_samples samples;
  bool reads_pixels;
  char complaint[MESSAGE_BYTES];  // The last one.
} tiff;

static int smaller(uint32_t a, uint32_t b) { return a < b ? a : b; }

static _Noreturn void refuse(const tiff *self, const char *cause) {
  dw_fail("bad_media", "%s is a corrupt, truncated or unsupported TIFF: %s", self->source->key, cause);
}

static _Noreturn void fail(const tiff *self) { refuse(self, self->complaint); }

static tmsize_t read_input(thandle_t source, void *to, tmsize_t count) { return reader_read(source, to, count); }

static tmsize_t refuse_output(thandle_t source, void *from, tmsize_t count) {
  (void)source, (void)from, (void)count;
  return -1;
}

static toff_t seek_input(thandle_t handle, toff_t offset, int whence) {
  reader *source = handle;
  toff_t position = offset + (whence == SEEK_CUR ? source->position : whence == SEEK_END ? source->size : 0);
  if (position > INT64_MAX) return -1;
  return source->position = position;
}

static toff_t input_size(thandle_t source) { return ((reader *)source)->size; }

static int close_input(thandle_t source) {
  (void)source;
  return 0;
}

// libtiff reports errors in tags that it then does without, and those are harmless. Its JPEG decoder jumps out of an
// error, which WebAssembly cannot do.
static int on_error(TIFF *file, void *state, const char *part, const char *format, va_list values) {
  (void)file;
  tiff *self = state;
  vsnprintf(self->complaint, sizeof self->complaint, format, values);
  if (self->reads_pixels || (part != NULL && strcmp(part, "JPEGLib") == 0)) fail(self);
  return true;
}

// The decoders of JPEG and of faxes merely warn of damaged data, and paint over it. That would be a wrong answer.
static int on_warning(TIFF *file, void *state, const char *part, const char *format, va_list values) {
  bool is_damage = part != NULL && (strcmp(part, "JPEGLib") == 0 || strncmp(part, "Fax", 3) == 0);
  return is_damage && ((tiff *)state)->reads_pixels ? on_error(file, state, part, format, values) : true;
}

static picture_header tiff_open(tiff *self, const raw_preview *preview) {
  self->source->position = 0;
  TIFFOpenOptions *options = TIFFOpenOptionsAlloc();
  TIFFOpenOptionsSetMaxSingleMemAlloc(options, MAX_ALLOCATION_BYTES);
  TIFFOpenOptionsSetErrorHandlerExtR(options, on_error, self);
  TIFFOpenOptionsSetWarningHandlerExtR(options, on_warning, self);
  self->file = TIFFClientOpenExt("", "rm", self->source, read_input, refuse_output, seek_input, close_input, input_size,
                                 NULL, NULL, options);
  TIFFOpenOptionsFree(options);
  if (self->file == NULL || (preview->is_raw && !TIFFSetSubDirectory(self->file, preview->directory))) fail(self);

  picture_header header = {.format = "tiff"};
  uint16_t orientation = 0;
  TIFFGetField(self->file, TIFFTAG_IMAGEWIDTH, &header.width);
  TIFFGetField(self->file, TIFFTAG_IMAGELENGTH, &header.height);
  TIFFGetField(self->file, TIFFTAG_ORIENTATION, &orientation);
  header.orientation = preview->is_raw ? preview->exif.orientation : orientation_from_tag(orientation);
  self->samples = tiff_samples_of(self->file);
  header.has_alpha = self->samples.alpha > 0;
  return header;
}

static picture_header probe_page(reader *source, const raw_preview *preview) {
  if (preview->jpeg_bytes > 0) return jpeg_probe_within(source, preview->jpeg_start, preview->jpeg_bytes);
  tiff self = {.source = source};
  picture_header header = tiff_open(&self, preview);
  TIFFClose(self.file);
  return header;
}

picture_header tiff_probe(reader *source) {
  raw_preview preview = raw_preview_find(source);
  picture_header header = probe_page(source, &preview);
  if (!preview.is_raw) return header;
  bool is_full = raw_preview_is_full(&preview, header.width, header.height);
  return (picture_header){"raw", is_full ? header.width : preview.full_width,
                          is_full ? header.height : preview.full_height, preview.exif.orientation,
                          .has_alpha = header.has_alpha};
}

// Luma and chroma may be subsampled, which libtiff's own reader undoes. It also says why it refuses any other kind.
static void push_with_libtiff(tiff *self, picture *band, int height, decoding *decoding) {
  TIFFRGBAImage image;
  if (!TIFFRGBAImageBegin(&image, self->file, true, self->complaint)) fail(self);
  image.req_orientation = image.orientation;
  self->reads_pixels = true;
  for (int top = 0; top < height; top += band->height) {
    int rows = smaller(band->height, height - top);
    image.row_offset = top;
    if (!TIFFRGBAImageGet(&image, (uint32_t *)band->pixels, band->width, rows)) fail(self);
    for (int y = 0; y < rows; y++) decoding_push(decoding, 0, picture_row(band, y));
  }
  TIFFRGBAImageEnd(&image);
}

// Decodes one plane of the strip or the tile that holds this pixel.
static void read_block(tiff *self, int left, int top, int plane, uint8_t *to, tmsize_t needed) {
  TIFF *file = self->file;
  tmsize_t read = TIFFIsTiled(file) ? TIFFReadTile(file, to, left, top, 0, plane)
                                    : TIFFReadEncodedStrip(file, TIFFComputeStrip(file, top, plane), to, -1);
  if (read < needed) fail(self);
}

static void push_samples(tiff *self, const colour_transform *colours, picture *band, int height, decoding *decoding) {
  const tiff_samples *samples = &self->samples;
  bool is_tiled = TIFFIsTiled(self->file);
  uint32_t block_width = band->width;
  if (is_tiled) TIFFGetField(self->file, TIFFTAG_TILEWIDTH, &block_width);
  tmsize_t stride = is_tiled ? TIFFTileRowSize(self->file) : TIFFScanlineSize(self->file);
  tmsize_t block_bytes = is_tiled ? TIFFTileSize(self->file) : TIFFStripSize(self->file);
  if (stride <= 0 || block_bytes <= 0 || block_bytes > MAX_ALLOCATION_BYTES) refuse(self, "its strips or tiles have no usable size");
  int used = samples->colour_count + (samples->alpha > 0), planes = samples->has_planes ? used : 1;
  uint8_t *blocks = allocate(planes, block_bytes);
  self->reads_pixels = true;
  for (int top = 0; top < height; top += band->height) {
    int rows = smaller(band->height, height - top);
    for (int left = 0, width; left < band->width; left += width) {
      width = smaller(block_width, band->width - left);
      for (int plane = 0; plane < planes; plane++) {
        int stored_plane = plane < samples->colour_count ? plane : samples->alpha;
        read_block(self, left, top, stored_plane, blocks + plane * block_bytes, rows * stride);
      }
      for (int y = 0; y < rows; y++) {
        const uint8_t *stored[MAX_USED_SAMPLES];
        for (int i = 0; i < used; i++) stored[i] = blocks + i % planes * block_bytes + y * stride;
        tiff_samples_convert(samples, colours, stored, width, picture_row(band, y) + left * RGBA);
      }
    }
    for (int y = 0; y < rows; y++) decoding_push(decoding, 0, picture_row(band, y));
  }
  free(blocks);
}

static void load_page(reader *source, const raw_preview *preview, decoding *decoding) {
  tiff self = {.source = source};
  picture_header header = tiff_open(&self, preview);
  decoding_start(decoding, &header, MAX_STREAMED_PIXELS);
  const char *flaw = tiff_samples_flaw(&self.samples, self.file);
  if (flaw != NULL) refuse(&self, flaw);
  // Planes may lie far apart in the file, and each strip needs all of them.
  if (self.samples.has_planes) reader_widen(source, MAX_HELD_BYTES);

  uint32_t profile_bytes = 0;
  uint8_t *profile = NULL;
  TIFFGetField(self.file, TIFFTAG_ICCPROFILE, &profile_bytes, &profile);
  colour_transform *colours = colour_transform_from_profile(profile, profile_bytes, self.samples.model);
  bool is_ours = self.samples.colour_count > 0, is_early = is_ours && tiff_samples_convert_early(&self.samples, colours);
  if (!is_early) decoding_set_colours(decoding, colours);

  uint32_t rows = 0;
  TIFFGetFieldDefaulted(self.file, TIFFIsTiled(self.file) ? TIFFTAG_TILELENGTH : TIFFTAG_ROWSPERSTRIP, &rows);
  if (rows == 0 || rows > header.height) rows = header.height;
  require_decodable_size(source, header.width, rows, MAX_HELD_PIXELS);
  picture band = picture_new(header.width, rows, RGBA);
  decoding_expect_rows(decoding, RGBA, whole_grid(header.width, header.height));
  if (is_ours) {
    push_samples(&self, is_early ? colours : NULL, &band, header.height, decoding);
  } else {
    push_with_libtiff(&self, &band, header.height, decoding);
  }
  if (is_early) colour_transform_free(colours);
  picture_free(&band);
  TIFFClose(self.file);
  decoding_end_frame(decoding, 0);
}

// A small preview must not pass for the photograph, so it serves only results that are smaller still.
static void require_enough(const reader *source, const raw_preview *preview, const picture_header *header,
                           const decoding *decoding) {
  if (raw_preview_is_full(preview, header->width, header->height)) return;
  if (!raw_preview_has_its_shape(preview, header->width, header->height) || decoding_demand(decoding, 0).x_scale >= 1) {
    dw_fail("bad_media",
            "%s is a raw file of %u x %u pixels that has only a preview of %u x %u, which is not enough for this",
            source->key, preview->full_width, preview->full_height, header->width, header->height);
  }
}

void tiff_load(reader *source, decoding *decoding) {
  raw_preview preview = raw_preview_find(source);
  if (!preview.is_raw) return load_page(source, &preview, decoding);
  picture_header header = probe_page(source, &preview);
  if (preview.jpeg_bytes > 0) {
    reader_narrow(source, preview.jpeg_start, preview.jpeg_bytes);
    jpeg_load_embedded(source, decoding, &preview.exif);
  } else {
    load_page(source, &preview, decoding);
  }
  require_enough(source, &preview, &header, decoding);
}
