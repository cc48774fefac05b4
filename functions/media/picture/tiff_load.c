// Reads the first page of a TIFF file, a strip or a row of tiles at a time. libtiff turns every kind of sample to RGBA.

#include <tiffio.h>

#include "picture/decoding.h"

enum { MAX_ALLOCATION_BYTES = 400 << 20, MAX_HELD_BYTES = 256 << 20, MESSAGE_BYTES = 1024 };

typedef struct {
  reader *source;
  TIFF *file;
  bool reads_pixels;
  char complaint[MESSAGE_BYTES];  // The last one.
} tiff;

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

static picture_header tiff_open(tiff *self) {
  TIFFOpenOptions *options = TIFFOpenOptionsAlloc();
  TIFFOpenOptionsSetMaxSingleMemAlloc(options, MAX_ALLOCATION_BYTES);
  TIFFOpenOptionsSetErrorHandlerExtR(options, on_error, self);
  TIFFOpenOptionsSetWarningHandlerExtR(options, on_warning, self);
  self->file = TIFFClientOpenExt("", "rm", self->source, read_input, refuse_output, seek_input, close_input, input_size,
                                 NULL, NULL, options);
  TIFFOpenOptionsFree(options);
  if (self->file == NULL) fail(self);

  picture_header header = {.format = "tiff"};
  uint16_t orientation = 0, extra_samples = 0, *kinds;
  TIFFGetField(self->file, TIFFTAG_IMAGEWIDTH, &header.width);
  TIFFGetField(self->file, TIFFTAG_IMAGELENGTH, &header.height);
  TIFFGetField(self->file, TIFFTAG_ORIENTATION, &orientation);
  TIFFGetField(self->file, TIFFTAG_EXTRASAMPLES, &extra_samples, &kinds);
  header.orientation = orientation_from_tag(orientation);
  header.has_alpha = extra_samples > 0;
  return header;
}

picture_header tiff_probe(reader *source) {
  tiff self = {.source = source};
  picture_header header = tiff_open(&self);
  TIFFClose(self.file);
  return header;
}

// libtiff would turn inks to RGB without their profile, and Lab with the wrong white and gamma. This keeps both as the
// colour transform wants them: inks inverted, and the two colours of Lab unsigned.
static void keep_samples(TIFFRGBAImage *image, uint32_t *to, uint32_t left, uint32_t top, uint32_t width,
                         uint32_t height, int32_t from_skew, int32_t to_skew, unsigned char *from) {
  (void)left, (void)top;
  int step = image->samplesperpixel;
  for (; height > 0; height--, to += to_skew, from += from_skew * step) {
    for (uint32_t x = 0; x < width; x++, to++, from += step) {
      if (image->photometric == PHOTOMETRIC_CIELAB) {
        memcpy(to, (uint8_t[]){from[0], from[1] ^ 0x80, from[2] ^ 0x80, 255}, RGBA);
      } else {
        memcpy(to, (uint8_t[]){~from[0], ~from[1], ~from[2], ~from[3]}, RGBA);
      }
    }
  }
}

static colour_model model_of(tiff *self, const TIFFRGBAImage *image) {
  if (image->photometric == PHOTOMETRIC_MINISBLACK || image->photometric == PHOTOMETRIC_MINISWHITE) return GREY_MODEL;
  if (image->photometric != PHOTOMETRIC_SEPARATED && image->photometric != PHOTOMETRIC_CIELAB) return RGB_MODEL;
  if (!image->isContig || image->bitspersample != 8) refuse(self, "CMYK and Lab must have 8 bits, and be interleaved");
  return image->photometric == PHOTOMETRIC_CIELAB ? LAB_MODEL : CMYK_MODEL;
}

// A raw file from a camera is a TIFF whose first page is a small preview, which must not pass for the photograph.
static void require_full_picture(tiff *self) {
  uint32_t kind = 0;
  TIFFGetField(self->file, TIFFTAG_SUBFILETYPE, &kind);
  if (kind & FILETYPE_REDUCEDIMAGE) refuse(self, "its first page is only a preview, as in a camera's raw file");
}

void tiff_load(reader *source, decoding *decoding) {
  tiff self = {.source = source};
  picture_header header = tiff_open(&self);
  require_full_picture(&self);
  decoding_start(decoding, &header, MAX_FULLY_DECODED_PIXELS);
  TIFFRGBAImage image;
  if (!TIFFRGBAImageBegin(&image, self.file, true, self.complaint)) fail(&self);
  image.req_orientation = image.orientation;
  // Planes may lie far apart in the file, and each strip needs all of them.
  if (!image.isContig) reader_widen(source, MAX_HELD_BYTES);

  colour_model model = model_of(&self, &image);
  if (model == CMYK_MODEL || model == LAB_MODEL) image.put.contig = keep_samples;
  uint32_t profile_bytes = 0;
  uint8_t *profile = NULL;
  TIFFGetField(self.file, TIFFTAG_ICCPROFILE, &profile_bytes, &profile);
  decoding_set_colours(decoding, colour_transform_from_profile(profile, profile_bytes, model));
  // libtiff premultiplies colours, but not greys.
  bool must_premultiply = model == GREY_MODEL && image.isContig && image.alpha == EXTRASAMPLE_UNASSALPHA;

  uint32_t rows = 0;
  TIFFGetFieldDefaulted(self.file, TIFFIsTiled(self.file) ? TIFFTAG_TILELENGTH : TIFFTAG_ROWSPERSTRIP, &rows);
  picture band = picture_new(header.width, rows == 0 || rows > header.height ? header.height : rows, RGBA);
  decoding_expect_rows(decoding, RGBA, whole_grid(header.width, header.height));
  self.reads_pixels = true;
  for (int top = 0; top < (int)header.height; top += band.height) {
    int count = (int)header.height - top < band.height ? (int)header.height - top : band.height;
    image.row_offset = top;
    if (!TIFFRGBAImageGet(&image, (uint32_t *)band.pixels, band.width, count)) fail(&self);
    if (must_premultiply) premultiply(band.pixels, (size_t)band.width * count);
    for (int y = 0; y < count; y++) decoding_push(decoding, 0, picture_row(&band, y));
  }
  picture_free(&band);
  TIFFRGBAImageEnd(&image);
  TIFFClose(self.file);
  decoding_end_frame(decoding, 0);
}
