// lcms2 reads every profile, and converts those that are made of look-up tables. Those of cameras are three curves and
// a matrix instead. We apply these ourselves, since lcms2 takes longer to set such a transform up than a thumbnail
// takes to convert, and since it lets us see that a profile is sRGB under another name and skip it.

#include "picture/colours.h"

#include <driftwood.h>
#include <lcms2.h>
#include <math.h>

#include "io/vectors.h"
#include "picture/tone_mapping.h"

enum { LEVELS = 256, LIGHT_BITS = 14, FULL_LIGHT = 1 << LIGHT_BITS, MATRIX_BITS = 12, MAX_MATRIX_GAIN = 8 };

struct colour_transform {
  colour_model model;
  tone_mapping *hdr;    // If it is set, only the next line is used.
  float black, levels;  // The signal goes from 0 to 1 over so many levels, from this one on.

  cmsHTRANSFORM deep_tables;  // The same as `tables`, from 16 bits, if they need that depth.
  cmsHTRANSFORM tables;       // If it is set, nothing below is used.

  int32_t to_light[RGB][LEVELS];
  int32_t matrix[RGB][RGB];  // From the source's light to that of sRGB's primaries.
  int32_t shares[RGB][LEVELS][RGBA];  // Each of those lights times its column of the matrix.
  uint8_t to_level[FULL_LIGHT + 1];
};

double srgb_light(double level) { return level <= 0.04045 ? level / 12.92 : pow((level + 0.055) / 1.055, 2.4); }

static int32_t fixed_light(double light) { return lrint(fmin(1, fmax(0, light)) * FULL_LIGHT); }

static colour_transform *transform_new(colour_model model) {
  colour_transform *self = dw_alloc(sizeof *self);
  self->model = model;
  for (int c = 0; c < RGB; c++) self->matrix[c][c] = 1 << MATRIX_BITS;
  return self;
}

void colour_transform_free(colour_transform *self) {
  if (self == NULL) return;
  if (self->tables != NULL) cmsDeleteTransform(self->tables);
  if (self->deep_tables != NULL) cmsDeleteTransform(self->deep_tables);
  free(self->hdr);
  free(self);
}

static bool read_matrix(colour_transform *self, cmsHPROFILE profile) {
  static const cmsTagSignature TAGS[] = {cmsSigRedColorantTag, cmsSigGreenColorantTag, cmsSigBlueColorantTag};
  // From CIE XYZ under the profiles' white, D50, to sRGB's primaries.
  static const double TO_SRGB[RGB][3] = {
      {3.134186, -1.617209, -0.490694}, {-0.978749, 1.916130, 0.033433}, {0.071964, -0.228994, 1.405754}};
  for (int from = 0; from < RGB; from++) {
    const cmsCIEXYZ *primary = cmsReadTag(profile, TAGS[from]);
    if (primary == NULL) return false;
    for (int to = 0; to < RGB; to++) {
      double gain = TO_SRGB[to][0] * primary->X + TO_SRGB[to][1] * primary->Y + TO_SRGB[to][2] * primary->Z;
      if (!(fabs(gain) < MAX_MATRIX_GAIN)) return false;
      self->matrix[to][from] = lrint(gain * (1 << MATRIX_BITS));
    }
  }
  return true;
}

static bool read_curves(colour_transform *self, cmsHPROFILE profile) {
  static const cmsTagSignature TAGS[] = {cmsSigRedTRCTag, cmsSigGreenTRCTag, cmsSigBlueTRCTag};
  for (int c = 0; c < RGB; c++) {
    const cmsToneCurve *curve = cmsReadTag(profile, self->model == GREY_MODEL ? cmsSigGrayTRCTag : TAGS[c]);
    if (curve == NULL) return false;
    for (int level = 0; level < LEVELS; level++) {
      self->to_light[c][level] = fixed_light(cmsEvalToneCurveFloat(curve, level / 255.0f));
    }
  }
  return true;
}

// Whether it has the curves of sRGB, and a matrix that is within this much of changing nothing.
static bool is_near_srgb(const colour_transform *self, double gain) {
  enum { LEVEL_TOLERANCE = 1 };
  int tolerance = gain * (1 << MATRIX_BITS);
  for (int c = 0; c < RGB; c++) {
    for (int from = 0; from < RGB; from++) {
      if (abs(self->matrix[c][from] - (c == from ? 1 << MATRIX_BITS : 0)) > tolerance) return false;
    }
    for (int level = 0; level < LEVELS; level++) {
      if (abs(self->to_level[self->to_light[c][level]] - level) > LEVEL_TOLERANCE) return false;
    }
  }
  return true;
}

bool colour_transform_is_mild(const colour_transform *self) {
  return self == NULL || (self->model == RGB_MODEL && self->hdr == NULL && self->tables == NULL && is_near_srgb(self, 0.25));
}

static colour_transform *unless_srgb(colour_transform *self) {
  for (int level = 0, light = 0; level < LEVELS; level++) {
    int last = fixed_light(srgb_light((level + 0.5) / 255));
    while (light <= last) self->to_level[light++] = level;
  }
  for (int i = 0; i < RGB * LEVELS; i++) {
    int from = i / LEVELS, level = i % LEVELS;
    for (int to = 0; to < RGB; to++) self->shares[from][level][to] = self->to_light[from][level] * self->matrix[to][from];
  }
  // The many profiles that are called sRGB differ by less than this.
  if (!is_near_srgb(self, 0.002)) return self;
  free(self);
  return NULL;
}

// Whether one step of the source's greys passes over levels of sRGB.
static bool is_steep(const colour_transform *self) {
  // Rounding alone makes steps of two.
  enum { MAX_STEP = 2 };
  for (int level = 0, before = 0; level < LEVELS; level++) {
    uint8_t grey[RGB] = {level, level, level};
    if (self->tables != NULL) cmsDoTransform(self->tables, grey, grey, 1);
    int shown = self->tables != NULL ? grey[1] : self->to_level[self->to_light[1][level]];
    if (level > 0 && shown - before > MAX_STEP) return true;
    before = shown;
  }
  return false;
}

static void read_tables(colour_transform *self, cmsHPROFILE profile) {
  cmsHPROFILE srgb = cmsCreate_sRGBProfile();
  static const cmsUInt32Number TYPES[] = {
      [RGB_MODEL] = TYPE_RGB_8, [CMYK_MODEL] = TYPE_CMYK_8_REV, [LAB_MODEL] = TYPE_Lab_8};
  self->tables = cmsCreateTransform(profile, TYPES[self->model], srgb, TYPE_RGB_8, INTENT_PERCEPTUAL, 0);
  if (self->tables != NULL && self->model == RGB_MODEL && is_steep(self)) {
    // Without the flag lcms2 would sample the steep curve on an even grid.
    self->deep_tables =
        cmsCreateTransform(profile, TYPE_RGBA_16, srgb, TYPE_RGBA_8, INTENT_PERCEPTUAL, cmsFLAGS_CLUT_PRE_LINEARIZATION);
  }
  cmsCloseProfile(srgb);
}

// The profile of an HDR picture has tables only for readers that do not know its code points. The samples are RGB by
// now, so their range is full.
static colour_transform *transform_for_hdr(cmsHPROFILE profile) {
  // The tag is  type (4) | 0 (4) | primaries | transfer | matrix | range. lcms2 2.14 cannot parse it.
  uint8_t tag[12];
  if (cmsReadRawTag(profile, cmsSigcicpTag, tag, sizeof tag) != sizeof tag || !is_hdr(tag[9])) return NULL;
  return colour_transform_from_code_points(tag[8], tag[9], true, (peak_light){0});
}

// The profile is NULL if there is none of this model.
static colour_transform *transform_for(cmsHPROFILE profile, colour_model model) {
  colour_transform *self = profile != NULL && model == RGB_MODEL ? transform_for_hdr(profile) : NULL;
  if (self != NULL) return self;
  self = transform_new(model);
  if (profile != NULL && model != GREY_MODEL && (model != RGB_MODEL || cmsIsTag(profile, cmsSigAToB0Tag))) {
    read_tables(self, profile);
  } else if (profile != NULL && read_curves(self, profile) && (model == GREY_MODEL || read_matrix(self, profile))) {
    return unless_srgb(self);
  }
  if (self->tables != NULL || model == CMYK_MODEL) return self;
  free(self);
  return NULL;
}

colour_transform *colour_transform_from_profile(const uint8_t *bytes, size_t length, colour_model model) {
  static const cmsColorSpaceSignature SPACES[] = {cmsSigGrayData, cmsSigRgbData, cmsSigCmykData, cmsSigLabData};
  if (length == 0 && (model == GREY_MODEL || model == RGB_MODEL)) return NULL;
  cmsHPROFILE profile = model == LAB_MODEL ? cmsCreateLab4Profile(NULL)
                        : length > 0       ? cmsOpenProfileFromMem(bytes, length)
                                           : NULL;
  bool fits = profile != NULL && cmsGetColorSpace(profile) == SPACES[model];
  colour_transform *self = transform_for(fits ? profile : NULL, model);
  if (profile != NULL) cmsCloseProfile(profile);
  return self;
}

// Viewers show a still picture that has one of television's curves as if it had sRGB's.
static double light_of(double level, int transfer) {
  enum { GAMMA_22 = 4, GAMMA_28 = 5, LINEAR = 8, CINEMA = 17 };
  switch (transfer) {
    case GAMMA_22: return pow(level, 2.2);
    case GAMMA_28: return pow(level, 2.8);
    case LINEAR: return level;
    case CINEMA: return pow(level, 2.6);
    default: return srgb_light(level);
  }
}

typedef struct {
  int code_point;
  cmsCIExyY white;
  cmsCIExyYTRIPLE primaries;
} gamut;

// Any other code point is sRGB's own, or says nothing.
static const gamut GAMUTS[] = {
    {4, {0.310, 0.316, 1}, {{0.67, 0.33, 1}, {0.21, 0.71, 1}, {0.14, 0.08, 1}}},         // BT.470 M
    {5, {0.3127, 0.329, 1}, {{0.64, 0.33, 1}, {0.29, 0.60, 1}, {0.15, 0.06, 1}}},        // BT.470 B and G
    {6, {0.3127, 0.329, 1}, {{0.63, 0.34, 1}, {0.31, 0.595, 1}, {0.155, 0.07, 1}}},      // BT.601
    {7, {0.3127, 0.329, 1}, {{0.63, 0.34, 1}, {0.31, 0.595, 1}, {0.155, 0.07, 1}}},      // SMPTE 240
    {8, {0.310, 0.316, 1}, {{0.681, 0.319, 1}, {0.243, 0.692, 1}, {0.145, 0.049, 1}}},   // Film
    {9, {0.3127, 0.329, 1}, {{0.708, 0.292, 1}, {0.170, 0.797, 1}, {0.131, 0.046, 1}}},  // BT.2020
    {11, {0.314, 0.351, 1}, {{0.68, 0.32, 1}, {0.265, 0.69, 1}, {0.15, 0.06, 1}}},       // DCI P3
    {12, {0.3127, 0.329, 1}, {{0.68, 0.32, 1}, {0.265, 0.69, 1}, {0.15, 0.06, 1}}},      // Display P3
    {22, {0.3127, 0.329, 1}, {{0.63, 0.34, 1}, {0.295, 0.605, 1}, {0.155, 0.077, 1}}},   // EBU 3213
};

static void set_light(colour_transform *self, int level, double light) {
  for (int c = 0; c < RGB; c++) self->to_light[c][level] = fixed_light(light);
}

static void set_gamut(colour_transform *self, const gamut *gamut) {
  cmsHPROFILE profile = cmsCreateRGBProfile(&gamut->white, &gamut->primaries, NULL);
  if (profile == NULL || !read_matrix(self, profile)) dw_fail("memory_limit", "cannot make a colour profile");
  cmsCloseProfile(profile);
}

colour_transform *colour_transform_from_adobe_rgb(void) {
  static const gamut ADOBE_RGB = {0, {0.3127, 0.329, 1}, {{0.64, 0.33, 1}, {0.21, 0.71, 1}, {0.15, 0.06, 1}}};
  const double GAMMA = 563 / 256.0;
  colour_transform *self = transform_new(RGB_MODEL);
  for (int level = 0; level < LEVELS; level++) set_light(self, level, pow(level / 255.0, GAMMA));
  set_gamut(self, &ADOBE_RGB);
  return unless_srgb(self);
}

colour_transform *colour_transform_from_gamma(double gamma, const double xy[8]) {
  // Encoders write 2.2 when they mean sRGB.
  bool has_usual_curve = fabs(gamma - 2.2) < 0.11;
  colour_transform *self = transform_new(RGB_MODEL);
  for (int level = 0; level < LEVELS; level++) {
    set_light(self, level, has_usual_curve ? srgb_light(level / 255.0) : pow(level / 255.0, gamma));
  }
  if (xy != NULL) {
    cmsCIExyYTRIPLE primaries = {{xy[2], xy[3], 1}, {xy[4], xy[5], 1}, {xy[6], xy[7], 1}};
    cmsHPROFILE profile = cmsCreateRGBProfile(&(cmsCIExyY){xy[0], xy[1], 1}, &primaries, NULL);
    bool makes_sense = profile != NULL && read_matrix(self, profile);
    if (profile != NULL) cmsCloseProfile(profile);
    if (!makes_sense) {
      free(self);
      return colour_transform_from_gamma(gamma, NULL);
    }
  }
  return unless_srgb(self);
}

static const gamut *find_gamut(int primaries) {
  for (const gamut *gamut = GAMUTS; gamut < GAMUTS + sizeof GAMUTS / sizeof *GAMUTS; gamut++) {
    if (gamut->code_point == primaries) return gamut;
  }
  return NULL;
}

static double signed_area(cmsCIExyY a, cmsCIExyY b, cmsCIExyY c) { return (b.x - a.x) * (c.y - a.y) - (c.x - a.x) * (b.y - a.y); }

// White is a mixture of the primaries, whose weights are its barycentric coordinates in their triangle.
void derive_shares_of_brightness(int primaries, double *red, double *blue) {
  const gamut *found = find_gamut(primaries);
  if (found == NULL) return;
  cmsCIExyY r = found->primaries.Red, g = found->primaries.Green, b = found->primaries.Blue, white = found->white;
  double whole = white.y * signed_area(r, g, b);
  *red = r.y * signed_area(white, g, b) / whole;
  *blue = b.y * signed_area(r, g, white) / whole;
}

bool are_known_code_points(int primaries, int transfer) {
  enum { BT_709 = 1 };
  bool is_known_curve = transfer == BT_709 || (transfer >= 4 && transfer <= 8) || (transfer >= 13 && transfer <= 18);
  return is_known_curve && (primaries == BT_709 || find_gamut(primaries) != NULL);
}

colour_transform *colour_transform_from_code_points(int primaries, int transfer, bool is_full_range, peak_light peak) {
  colour_transform *self = transform_new(RGB_MODEL);
  self->black = is_full_range ? 0 : 16;
  self->levels = is_full_range ? 255 : 219;
  if (is_hdr(transfer)) {
    self->hdr = tone_mapping_new(primaries, transfer, peak);
    return self;
  }
  for (int level = 0; level < LEVELS; level++) {
    set_light(self, level, light_of(fmin(1, fmax(0, ((double)level - self->black) / self->levels)), transfer));
  }
  if (find_gamut(primaries) != NULL) set_gamut(self, find_gamut(primaries));
  return unless_srgb(self);
}

static inline uint8_t mix(const colour_transform *self, const int32_t gains[RGB], int red, int green, int blue) {
  int light = (gains[0] * red + gains[1] * green + gains[2] * blue + (1 << (MATRIX_BITS - 1))) >> MATRIX_BITS;
  return self->to_level[light < 0 ? 0 : light > FULL_LIGHT ? FULL_LIGHT : light];
}

static __attribute__((noinline)) void apply_curves(const colour_transform *self, uint8_t *pixel, size_t count,
                                                   layout layout) {
  for (; count > 0; count--, pixel += layout) {
    v128_t light = wasm_i32x4_splat(1 << MATRIX_BITS >> 1);
    UNROLLED (int c = 0; c < RGB; c++) light += wasm_v128_load(self->shares[c][pixel[c]]);
    light = wasm_i32x4_shr(light, MATRIX_BITS);
    light = wasm_u16x8_min(wasm_u16x8_narrow_i32x4(light, light), wasm_i16x8_splat(FULL_LIGHT));
    uint64_t lights = wasm_u64x2_extract_lane(light, 0);
    UNROLLED (int c = 0; c < RGB; c++) pixel[c] = self->to_level[(uint16_t)(lights >> 16 * c)];
  }
}

static void apply_tone_mapping(const colour_transform *self, picture *picture, size_t count) {
  if (picture->layout == GREY) picture_to_rgb(picture);
  tone_map_pixels(self->hdr, picture->pixels, NULL, count, picture->layout, self->black, self->levels);
}

bool colour_transform_needs_depth(const colour_transform *self) {
  return self != NULL && (self->hdr != NULL || (self->tables == NULL ? is_steep(self) : self->deep_tables != NULL));
}

// A deep sample is 257 times its level, and the curve is nearly straight between two levels.
enum { DEEP_STEP = DEEP_WHITE / (LEVELS - 1) };

static inline int deep_light(const int32_t to_light[LEVELS], int sample) {
  int level = sample / DEEP_STEP, part = sample % DEEP_STEP;
  return part == 0 ? to_light[level] : to_light[level] + (to_light[level + 1] - to_light[level]) * part / DEEP_STEP;
}

static void convert_deep(const colour_transform *self, const uint16_t *from, uint8_t *to, size_t count) {
  if (self->deep_tables != NULL) return cmsDoTransform(self->deep_tables, from, to, count);
  if (self->hdr != NULL) return tone_map_pixels(self->hdr, to, from, count, RGBA, self->black, self->levels);
  for (; count > 0; count--, from += RGBA, to += RGBA) {
    int light[RGB];
    for (int c = 0; c < RGB; c++) light[c] = deep_light(self->to_light[c], from[c]);
    for (int c = 0; c < RGB; c++) to[c] = mix(self, self->matrix[c], light[0], light[1], light[2]);
  }
}

void narrow_pixels(const colour_transform *self, const uint16_t *from, uint8_t *to, size_t count) {
  for (size_t i = 0; i < count * RGBA; i++) to[i] = (from[i] + DEEP_STEP / 2) / DEEP_STEP;
  if (self != NULL) convert_deep(self, from, to, count);
  premultiply(to, count);
}

void unpremultiply_deep(uint16_t *pixel, size_t count) {
  for (; count > 0; count--, pixel += RGBA) {
    uint32_t alpha = pixel[3];
    for (int c = 0; c < RGB && alpha < DEEP_WHITE; c++) {
      pixel[c] = pixel[c] >= alpha ? DEEP_WHITE : ((uint32_t)pixel[c] * DEEP_WHITE + alpha / 2) / alpha;
    }
  }
}

static void inks_to_rgb(const colour_transform *self, picture *inks, size_t count) {
  picture result = picture_new(inks->width, inks->height, RGB);
  if (self->tables != NULL) cmsDoTransform(self->tables, inks->pixels, result.pixels, count);
  for (size_t i = 0; self->tables == NULL && i < count; i++) {
    const uint8_t *pixel = inks->pixels + i * RGBA;
    for (int c = 0; c < RGB; c++) result.pixels[i * RGB + c] = (pixel[c] * pixel[3] + 127) / 255;
  }
  picture_free(inks);
  *inks = result;
}

void colour_transform_apply(const colour_transform *self, picture *picture) {
  if (self == NULL) return;
  size_t count = (size_t)picture->width * picture->height;
  uint8_t *pixels = picture->pixels;
  if (self->model == CMYK_MODEL) return inks_to_rgb(self, picture, count);
  if (picture->layout == RGBA) unpremultiply(pixels, count);
  if (self->hdr != NULL) {
    apply_tone_mapping(self, picture, count);
  } else if (picture->layout == GREY) {
    for (size_t i = 0; self->tables == NULL && i < count; i++) pixels[i] = self->to_level[self->to_light[1][pixels[i]]];
  } else if (self->tables == NULL) {
    apply_curves(self, pixels, count, picture->layout);
  } else if (picture->layout == RGB) {
    cmsDoTransform(self->tables, pixels, pixels, count);
  } else {
    for (size_t i = 0; i < count; i++) cmsDoTransform(self->tables, pixels + i * RGBA, pixels + i * RGBA, 1);
  }
  if (picture->layout == RGBA) premultiply(pixels, count);
}
