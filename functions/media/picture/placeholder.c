// Both hashes are the lowest terms of a cosine transform, which a small copy of the picture has too.

#include "picture/placeholder.h"

#include <math.h>
#include <stdlib.h>

#include "picture/colours.h"
#include "picture/vectors.h"

enum { SIDE = 64, MAX_FREQUENCIES = 7 };

typedef struct {
  int width, height;
  double channels[RGBA][SIDE * SIDE];
  double waves[AXES][MAX_FREQUENCIES][SIDE];
} samples;

static samples *samples_for(const picture *small) {
  samples *self = allocate(1, sizeof *self);
  self->width = small->width, self->height = small->height;
  for (int axis = 0; axis < AXES; axis++) {
    int size = axis == X_AXIS ? small->width : small->height;
    for (int i = 0; i < MAX_FREQUENCIES * size; i++) {
      int frequency = i / size, at = i % size;
      self->waves[axis][frequency][at] = cos(M_PI / size * frequency * (at + 0.5));
    }
  }
  return self;
}

static double term(const samples *self, int channel, int across, int down) {
  const double *sample = self->channels[channel];
  double sum = 0;
  for (int y = 0; y < self->height; y++) {
    double of_row = 0;
    for (int x = 0; x < self->width; x++) of_row += *sample++ * self->waves[X_AXIS][across][x];
    sum += of_row * self->waves[Y_AXIS][down][y];
  }
  return sum / (self->width * self->height);
}

static int nearest(double value) { return floor(value + 0.5); }

static char *put_base83(char *to, int value, int digits) {
  static const char DIGITS[] = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz#$%*+,-.:;=?@[]^_{|}~";
  for (int i = digits - 1; i >= 0; i--, value /= 83) to[i] = DIGITS[value % 83];
  return to + digits;
}

static int srgb_level(double light) {
  return nearest(255 * (light <= 0.0031308 ? 12.92 * light : 1.055 * pow(light, 1 / 2.4) - 0.055));
}

// In digits of base 83:  numbers of components (1) | largest amplitude (1) | mean colour (4) | each other component (2)
placeholder picture_blurhash(const picture *self) {
  enum { COMPONENTS = 12, LEVELS = 256 };
  picture small = picture_resize(self, &(framing){.max_side = SIDE});
  picture_to_rgb(&small);
  samples *light = samples_for(&small);
  double light_of[LEVELS];
  for (int level = 0; level < LEVELS; level++) light_of[level] = srgb_light(level / 255.0);
  for (int i = 0; i < small.width * small.height * RGB; i++)
    light->channels[i % RGB][i / RGB] = light_of[small.pixels[i]];

  int across = small.width >= small.height ? 4 : 3, mean = 0;
  double amplitudes[COMPONENTS][RGB], largest = 0;
  for (int c = 0; c < RGB; c++) {
    mean = mean << 8 | srgb_level(term(light, c, 0, 0));
    for (int i = 1; i < COMPONENTS; i++)
      largest = fmax(largest, fabs(amplitudes[i][c] = 2 * term(light, c, i % across, i / across)));
  }
  int scale = clamp(floor(largest * 166 - 0.5), 0, 82);
  placeholder hash = {0};
  char *to =
      put_base83(put_base83(put_base83(hash.text, across - 1 + (COMPONENTS / across - 1) * 9, 1), scale, 1), mean, 4);
  for (int i = 1; i < COMPONENTS; i++) {
    int code = 0;
    for (int c = 0; c < RGB; c++) {
      double share = amplitudes[i][c] * 166 / (scale + 1);
      code = code * 19 + clamp(nearest(9 + 9 * copysign(sqrt(fabs(share)), share)), 0, 18);
    }
    to = put_base83(to, code, 2);
  }
  free(light);
  picture_free(&small);
  return hash;
}

enum { LUMINANCE, YELLOWNESS, REDNESS, OPACITY };

// What is transparent shows the picture's mean colour.
static samples *opponent_colours(const picture *small) {
  samples *self = samples_for(small);
  int count = small->width * small->height;
  double totals[RGBA] = {0};
  for (int i = 0; small->layout == RGBA && i < count * RGBA; i++) totals[i % RGBA] += small->pixels[i];
  for (int i = 0; i < count; i++) {
    const uint8_t *pixel = small->pixels + i * small->layout;
    double alpha = small->layout == RGBA ? pixel[RGB] / 255.0 : 1, rgb[RGB];
    for (int c = 0; c < RGB; c++)
      rgb[c] = pixel[c % small->layout] / 255.0 + (1 - alpha) * totals[c] / fmax(1, totals[RGB]);
    self->channels[LUMINANCE][i] = (rgb[0] + rgb[1] + rgb[2]) / 3;
    self->channels[YELLOWNESS][i] = (rgb[0] + rgb[1]) / 2 - rgb[2];
    self->channels[REDNESS][i] = rgb[0] - rgb[1];
    self->channels[OPACITY][i] = alpha;
  }
  return self;
}

// The terms within a triangle of frequencies, other than the mean.
typedef struct {
  double mean, largest, terms[MAX_FREQUENCIES * MAX_FREQUENCIES];
  int count;
} spectrum;

static spectrum spectrum_of(const samples *from, int channel, int across, int down) {
  spectrum self = {.mean = term(from, channel, 0, 0)};
  for (int y = 0; y < down; y++) {
    for (int x = y == 0; x * down < across * (down - y); x++) {
      self.largest = fmax(self.largest, fabs(self.terms[self.count++] = term(from, channel, x, y)));
    }
  }
  return self;
}

// Fields are packed from the lowest bit of each byte.
typedef struct {
  uint8_t bytes[27];
  int bits;
} bit_string;

static void put_bits(bit_string *self, int value, int bits) {
  for (int i = 0; i < bits; i++, self->bits++) self->bytes[self->bits / 8] |= (value >> i & 1) << self->bits % 8;
}

static placeholder in_base64(const bit_string *self) {
  static const char DIGITS[] = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
  placeholder hash = {0};
  for (int i = 0, length = (self->bits + 7) / 8; i < (length + 2) / 3 * 4; i++) {
    const uint8_t *three = self->bytes + i / 4 * 3;
    hash.text[i] =
        6 * i >= 8 * length ? '=' : DIGITS[(three[0] << 16 | three[1] << 8 | three[2]) >> (18 - i % 4 * 6) & 63];
  }
  return hash;
}

placeholder picture_thumbhash(const picture *self) {
  picture small = picture_resize(self, &(framing){.max_side = SIDE});
  samples *colours = opponent_colours(&small);
  bool has_alpha = small.layout == RGBA, is_wide = self->width > self->height;
  double in_a_pixel = (has_alpha ? 5.0 : 7.0) / most(self->width, self->height);
  int across = most(1, nearest(in_a_pixel * self->width)), down = most(1, nearest(in_a_pixel * self->height));
  spectrum of[] = {spectrum_of(colours, LUMINANCE, most(3, across), most(3, down)),
                   spectrum_of(colours, YELLOWNESS, 3, 3), spectrum_of(colours, REDNESS, 3, 3),
                   has_alpha ? spectrum_of(colours, OPACITY, 5, 5) : (spectrum){0}};
  bit_string hash = {0};
  put_bits(&hash, nearest(63 * of[LUMINANCE].mean), 6);
  for (int c = YELLOWNESS; c <= REDNESS; c++) put_bits(&hash, nearest(31.5 + 31.5 * of[c].mean), 6);
  put_bits(&hash, nearest(31 * of[LUMINANCE].largest), 5);
  put_bits(&hash, has_alpha, 1);
  put_bits(&hash, is_wide ? down : across, 3);
  for (int c = YELLOWNESS; c <= REDNESS; c++) put_bits(&hash, nearest(63 * of[c].largest), 6);
  put_bits(&hash, is_wide, 1);
  if (has_alpha) put_bits(&hash, nearest(15 * of[OPACITY].mean) | nearest(15 * of[OPACITY].largest) << 4, 8);
  for (const spectrum *one = of; one < of + RGBA; one++) {
    for (int i = 0; i < one->count; i++) put_bits(&hash, nearest(7.5 + 7.5 * one->terms[i] / (one->largest ?: 1)), 4);
  }
  free(colours);
  picture_free(&small);
  return in_base64(&hash);
}
