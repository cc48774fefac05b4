#include "picture/tiff_samples.h"

#include <string.h>

#include "io/bytes.h"

enum { INKS = 4, MAX_BITS = 16, BATCH_PIXELS = 256 };

static int colour_count_of(int photometric) {
  switch (photometric) {
    case PHOTOMETRIC_MINISBLACK:
    case PHOTOMETRIC_MINISWHITE:
    case PHOTOMETRIC_PALETTE: return 1;
    case PHOTOMETRIC_RGB:
    case PHOTOMETRIC_CIELAB: return RGB;
    case PHOTOMETRIC_SEPARATED: return INKS;
    default: return 0;
  }
}

static colour_model model_of(int photometric) {
  if (photometric == PHOTOMETRIC_MINISBLACK || photometric == PHOTOMETRIC_MINISWHITE) return GREY_MODEL;
  return photometric == PHOTOMETRIC_SEPARATED ? CMYK_MODEL : photometric == PHOTOMETRIC_CIELAB ? LAB_MODEL : RGB_MODEL;
}

// A sample that the file calls unspecified is no alpha: it may be infrared, or a saved selection. But OpenCV and others write RGBA
// without that tag, and do not premultiply.
static void find_alpha(tiff_samples *self, TIFF *file) {
  uint16_t extras = 0, *kinds;
  TIFFGetField(file, TIFFTAG_EXTRASAMPLES, &extras, &kinds);
  for (int i = 0; i < extras && self->alpha == 0; i++) {
    if (kinds[i] == EXTRASAMPLE_UNSPECIFIED || self->count - extras + i < self->colour_count) continue;
    self->alpha = self->count - extras + i;
    self->is_premultiplied = kinds[i] == EXTRASAMPLE_ASSOCALPHA;
  }
  if (extras == 0 && self->photometric == PHOTOMETRIC_RGB && self->count > RGB) self->alpha = RGB;
}

// Old programs wrote palettes of 8 bits.
static void read_palette(tiff_samples *self, TIFF *file) {
  if (!TIFFGetField(file, TIFFTAG_COLORMAP, &self->palette[0], &self->palette[1], &self->palette[2])) return;
  int all_bits = 0;
  for (int c = 0; c < RGB; c++) {
    for (int i = 0; i < 1 << self->bits; i++) all_bits |= self->palette[c][i];
  }
  self->palette_gain = all_bits > UINT8_MAX ? 1 : DEEP_WHITE / UINT8_MAX;
}

tiff_samples tiff_samples_of(TIFF *file) {
  tiff_samples self = {0};
  uint16_t arrangement;
  TIFFGetFieldDefaulted(file, TIFFTAG_SAMPLEFORMAT, &self.format);
  TIFFGetFieldDefaulted(file, TIFFTAG_BITSPERSAMPLE, &self.bits);
  TIFFGetFieldDefaulted(file, TIFFTAG_SAMPLESPERPIXEL, &self.count);
  TIFFGetFieldDefaulted(file, TIFFTAG_PLANARCONFIG, &arrangement);
  if (!TIFFGetField(file, TIFFTAG_PHOTOMETRIC, &self.photometric)) {
    self.photometric = self.count < RGB ? PHOTOMETRIC_MINISWHITE : PHOTOMETRIC_RGB;
  }
  self.has_planes = arrangement == PLANARCONFIG_SEPARATE && self.count > 1;
  self.colour_count = colour_count_of(self.photometric);
  self.model = model_of(self.photometric);
  find_alpha(&self, file);
  if (self.photometric == PHOTOMETRIC_PALETTE && self.bits <= MAX_BITS) read_palette(&self, file);
  return self;
}

static bool has_known_depth(const tiff_samples *self) {
  int bits = self->bits;
  if (self->format != SAMPLEFORMAT_IEEEFP)
    return (bits >= 1 && bits <= MAX_BITS) || (bits == 32 && self->format == SAMPLEFORMAT_UINT);
  return self->photometric != PHOTOMETRIC_PALETTE && (bits == 16 || bits == 24 || bits == 32 || bits == 64);
}

const char *tiff_samples_flaw(const tiff_samples *self, TIFF *file) {
  uint16_t inks;
  TIFFGetFieldDefaulted(file, TIFFTAG_INKSET, &inks);
  if (self->format > SAMPLEFORMAT_VOID) return "its samples are complex numbers";
  if (!has_known_depth(self)) return "its samples have an unusual number of bits";
  if (self->count < self->colour_count) return "its pixels have too few samples for their colours";
  if (self->photometric == PHOTOMETRIC_PALETTE && self->palette_gain == 0) return "it lacks its palette";
  if (self->model == CMYK_MODEL && inks != INKSET_CMYK) return "its inks are not CMYK";
  if ((self->model == CMYK_MODEL || self->model == LAB_MODEL) && self->bits != 8) return "CMYK and Lab must have 8 bits";
  return NULL;
}

// Inks leave no room for alpha, and Lab cannot be premultiplied.
bool tiff_samples_convert_early(const tiff_samples *self, const colour_transform *colours) {
  if (self->model == CMYK_MODEL || self->model == LAB_MODEL) return self->alpha > 0;
  return self->bits > 8 && colour_transform_needs_depth(colours);
}

// Samples are packed from the top bit of each byte. libtiff has put those of 16 bits into our own byte order.
static inline uint32_t sample_at(const uint8_t *row, size_t index, int bits) {
  if (bits == 8) return row[index];
  if (bits == 16) return ((const uint16_t *)row)[index];
  uint64_t first = (uint64_t)index * bits, end = first + bits;
  uint32_t word = 0;
  for (size_t at = first / 8; at < (end + 7) / 8; at++) word = word << 8 | row[at];
  return word >> (-end % 8) & ((1 << bits) - 1);
}

// A float of 16 or 24 bits is a sign, an exponent of 5 or 7 bits, and a fraction.
static inline float widened(uint32_t word, int bits, int exponent_bits) {
  uint32_t single = word << (24 + exponent_bits - bits);
  float value;
  memcpy(&value, &single, sizeof value);
  return word >> (bits - 1) ? 0 : value * (exponent_bits == 5 ? 0x1p112f : 0x1p64f);
}

// Black is 0 and white is 1.
static inline float fraction_at(const tiff_samples *self, const uint8_t *row, size_t index) {
  if (self->format != SAMPLEFORMAT_IEEEFP) return ((const uint32_t *)row)[index] * 0x1p-32f;
  switch (self->bits) {
    case 16: return widened(((const uint16_t *)row)[index], 16, 5);
    case 24: return widened(little16(row + 3 * index) | row[3 * index + 2] << 16, 24, 7);
    case 32: return ((const float *)row)[index];
    default: return ((const double *)row)[index];
  }
}

// Fills one channel of RGBA. An index into a palette stays as it is, and any other sample is stretched to 16 bits.
static void unpack(const tiff_samples *self, const uint8_t *row, int sample, int left, int count, uint16_t *to) {
  size_t step = self->has_planes ? 1 : self->count, index = left * step + (self->has_planes ? 0 : sample);
  if (self->format == SAMPLEFORMAT_IEEEFP || self->bits > MAX_BITS) {
    for (int x = 0; x < count; x++, index += step) {
      float fraction = fraction_at(self, row, index);
      to[x * RGBA] = fraction >= 1 ? DEEP_WHITE : fraction > 0 ? (int)(fraction * DEEP_WHITE + 0.5f) : 0;
    }
    return;
  }
  bool is_index = self->photometric == PHOTOMETRIC_PALETTE && sample == 0;
  uint32_t gain = is_index ? 1u << 16 : ((uint32_t)DEEP_WHITE << 16) / ((1 << self->bits) - 1);
  for (int x = 0; x < count; x++, index += step) to[x * RGBA] = (sample_at(row, index, self->bits) * gain + 0x8000) >> 16;
}

// Leaves them as the colour transform wants them: inks inverted, and the two colours of Lab unsigned.
static void unpack_colours(const tiff_samples *self, const uint8_t *const rows[], int left, int count, uint16_t *pixel) {
  for (int c = 0; c < self->colour_count; c++) unpack(self, rows[c], c, left, count, pixel + c);
  for (; count > 0; count--, pixel += RGBA) {
    if (self->colour_count < INKS) pixel[3] = DEEP_WHITE;
    switch (self->photometric) {
      case PHOTOMETRIC_MINISWHITE: pixel[0] = pixel[1] = pixel[2] = ~pixel[0]; break;
      case PHOTOMETRIC_MINISBLACK: pixel[1] = pixel[2] = pixel[0]; break;
      case PHOTOMETRIC_PALETTE:
        for (int c = RGB - 1; c >= 0; c--) pixel[c] = self->palette[c][pixel[0]] * self->palette_gain;
        break;
      case PHOTOMETRIC_CIELAB: pixel[1] ^= 0x8080, pixel[2] ^= 0x8080; break;
      case PHOTOMETRIC_SEPARATED:
        for (int c = 0; c < INKS; c++) pixel[c] = ~pixel[c];
        break;
    }
  }
}

// These have 8 bits, so each byte of a deep sample is the whole of it. Premultiplied inks fade to none.
static void inks_or_lab_to_rgb(const tiff_samples *self, const colour_transform *colours, const uint16_t *alphas, int count,
                               uint16_t *pixels) {
  picture batch = picture_new(count, 1, RGBA);
  for (int i = 0; i < count * RGBA; i++) {
    int value = pixels[i] & UINT8_MAX, alpha = alphas[i - i % RGBA] & UINT8_MAX, ink = UINT8_MAX - value;
    if (self->is_premultiplied && self->model == CMYK_MODEL) value = ink >= alpha ? 0 : UINT8_MAX - ink * UINT8_MAX / alpha;
    batch.pixels[i] = value;
  }
  colour_transform_apply(colours, &batch);
  for (int x = 0; x < count; x++) {
    for (int c = 0; c < RGB; c++) pixels[x * RGBA + c] = batch.pixels[x * batch.layout + c] * (DEEP_WHITE / UINT8_MAX);
  }
  picture_free(&batch);
}

void tiff_samples_convert(const tiff_samples *self, const colour_transform *colours,
                          const uint8_t *const rows[MAX_USED_SAMPLES], int width, uint8_t *to) {
  bool is_rgb = self->model == GREY_MODEL || self->model == RGB_MODEL;
  uint16_t pixels[BATCH_PIXELS * RGBA], alphas[BATCH_PIXELS * RGBA];
  for (int left = 0; left < width; left += BATCH_PIXELS, to += BATCH_PIXELS * RGBA) {
    int count = width - left < BATCH_PIXELS ? width - left : BATCH_PIXELS;
    unpack_colours(self, rows, left, count, pixels);
    if (self->alpha > 0) {
      unpack(self, rows[self->colour_count], self->alpha, left, count, alphas);
      if (!is_rgb) inks_or_lab_to_rgb(self, colours, alphas, count, pixels);
      for (int x = 0; x < count; x++) pixels[x * RGBA + RGB] = alphas[x * RGBA];
      if (is_rgb && self->is_premultiplied) unpremultiply_deep(pixels, count);
    }
    if (is_rgb || self->alpha > 0) {
      narrow_pixels(is_rgb ? colours : NULL, pixels, to, count);
    } else {
      for (int i = 0; i < count * RGBA; i++) to[i] = pixels[i];
    }
  }
}
