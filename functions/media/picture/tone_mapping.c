// Curves are tables, and each pixel needs only sums, products and square roots. So every build gives the same bytes.

#include "picture/tone_mapping.h"

#include <math.h>

#include "io/memory.h"
#include "io/vectors.h"

enum { RED, GREEN, BLUE, CHANNELS };
enum { STEPS = 2047 };

static const double WHITE_NITS = 203, USUAL_PEAK_NITS = 1000, PQ_PEAK_NITS = 10000;

// That of BT.1886, which ordinary clips are made for. An HDR clip and its ordinary version then look alike.
static const double DISPLAY_GAMMA = 2.4;

// Light is measured in diffuse whites. Up to here it is left alone.
static const float KNEE = 0.5f;

typedef float matrix[CHANNELS][CHANNELS];

// Each turns linear light into that of BT.709, whose primaries are sRGB's.
static const matrix FROM_BT709 = {{1, 0, 0}, {0, 1, 0}, {0, 0, 1}};
static const matrix FROM_BT2020 = {{1.6605f, -0.5876f, -0.0728f}, {-0.1246f, 1.1329f, -0.0083f}, {-0.0182f, -0.1006f, 1.1187f}};
static const matrix FROM_P3 = {{1.2249f, -0.2249f, 0}, {-0.0421f, 1.0421f, 0}, {-0.0196f, -0.0786f, 1.0983f}};

// The rest of H.273's. A white other than D65 is adapted by Bradford's method.
static const struct {
  int primaries;
  matrix to_bt709;
} RARE_GAMUTS[] = {
    {4, {{1.4862f, -0.4036f, -0.0826f}, {-0.0251f, 0.9540f, 0.0711f}, {-0.0272f, -0.0441f, 1.0713f}}},   // BT.470 M
    {5, {{1.0440f, -0.0440f, 0}, {0, 1, 0}, {0, 0.0118f, 0.9882f}}},                                     // BT.470 B and G
    {6, {{0.9395f, 0.0502f, 0.0103f}, {0.0178f, 0.9658f, 0.0164f}, {-0.0016f, -0.0044f, 1.0060f}}},      // BT.601
    {7, {{0.9395f, 0.0502f, 0.0103f}, {0.0178f, 0.9658f, 0.0164f}, {-0.0016f, -0.0044f, 1.0060f}}},      // SMPTE 240
    {8, {{1.3462f, -0.3392f, -0.0070f}, {-0.0474f, 1.0661f, -0.0187f}, {-0.0217f, -0.0613f, 1.0830f}}},  // Film
    {10, {{3.1467f, -1.6665f, -0.4802f}, {-0.9955f, 1.9558f, 0.0398f}, {0.0636f, -0.2146f, 1.1510f}}},   // XYZ
    {22, {{1.0253f, -0.0265f, 0.0013f}, {0.0194f, 0.9480f, 0.0326f}, {-0.0018f, -0.0014f, 1.0032f}}},    // EBU 3213
};

struct tone_mapping {
  const matrix *to_bt709;
  bool is_hlg;
  float compression;          // How fast the curve above the knee flattens. At 0 it is straight.
  float to_light[STEPS + 1];  // By signal.
  float hlg_gain[STEPS + 1];  // By the square root of the scene's luminance.
  uint8_t encode[STEPS + 1];  // By the square root of the light.
};

static const matrix *matrix_for(int primaries, int transfer) {
  if (primaries == BT2020_PRIMARIES || (primaries == UNSPECIFIED_CODE_POINT && is_hdr(transfer))) return &FROM_BT2020;
  for (size_t i = 0; is_hdr(transfer) && i < sizeof RARE_GAMUTS / sizeof *RARE_GAMUTS; i++) {
    if (RARE_GAMUTS[i].primaries == primaries) return &RARE_GAMUTS[i].to_bt709;
  }
  return primaries == DCI_P3_PRIMARIES || primaries == DISPLAY_P3_PRIMARIES ? &FROM_P3 : &FROM_BT709;
}

bool needs_tone_mapping(int primaries, int transfer) {
  return is_hdr(transfer) || matrix_for(primaries, transfer) != &FROM_BT709;
}

// These two curves and their constants are those of ITU-R BT.2100.

static double pq_to_nits(double signal) {
  double power = pow(signal, 1 / 78.84375);
  return PQ_PEAK_NITS * pow(fmax(power - 0.8359375, 0) / (18.8515625 - 18.6875 * power), 1 / 0.1593017578125);
}

static double hlg_to_scene_light(double signal) {
  return signal <= 0.5 ? signal * signal / 3 : (exp((signal - 0.55991073) / 0.17883277) + 0.28466892) / 12;
}

tone_mapping *tone_mapping_new(int primaries, int transfer, peak_light stated) {
  tone_mapping *self = allocate(1, sizeof *self);
  self->to_bt709 = matrix_for(primaries, transfer);
  self->is_hlg = transfer == HLG_TRANSFER;
  double peak_nits = stated.content > 0 ? stated.content : stated.display;
  if (self->is_hlg || !(peak_nits > 0)) peak_nits = USUAL_PEAK_NITS;
  double peak = is_hdr(transfer) ? fmax(1, fmin(peak_nits, PQ_PEAK_NITS) / WHITE_NITS) : 1;
  // Above the knee, x becomes x / (1 + compression x). That is as steep as the line below, and takes the peak to 1.
  self->compression = 1 / (1 - KNEE) - 1 / (peak - KNEE);
  for (int i = 0; i <= STEPS; i++) {
    double step = (double)i / STEPS;
    self->to_light[i] = self->is_hlg       ? hlg_to_scene_light(step)
                        : is_hdr(transfer) ? pq_to_nits(step) / WHITE_NITS
                                           : pow(step, DISPLAY_GAMMA);
    // HLG describes the scene. A display of 1,000 nits raises its luminance to the power of 1.2.
    self->hlg_gain[i] = self->is_hlg ? peak * pow(step * step, 0.2) : 1;
    self->encode[i] = lrint(UINT8_MAX * pow(step * step, 1 / DISPLAY_GAMMA));
  }
  return self;
}

typedef float floats __attribute__((vector_size(16)));
enum { LANES = 4, BATCH = 16 };

INLINE floats all(float value) { return (floats)wasm_f32x4_splat(value); }
INLINE floats larger(floats a, floats b) { return (floats)wasm_f32x4_pmax((v128_t)b, (v128_t)a); }
INLINE floats root(floats a) { return (floats)wasm_f32x4_sqrt((v128_t)a); }

INLINE v128_t steps_of(floats fractions) {
  floats within = larger((floats)wasm_f32x4_pmin((v128_t)all(1), (v128_t)fractions), all(0));
  return wasm_i32x4_relaxed_trunc_f32x4((v128_t)(within * (float)STEPS + 0.5f));
}

INLINE floats look_up(const float *table, floats fractions) {
  v128_t steps = steps_of(fractions);
  return (floats){table[steps[0]], table[steps[1]], table[steps[2]], table[steps[3]]};
}

// Each stage is a loop of its own over a few pixels, since one pixel's look-ups all wait for each other.
void tone_map_rows(const tone_mapping *self, float *const signals[CHANNELS], int count, uint8_t *pixels) {
  ROLLED (int first = 0; first < count; first += BATCH * LANES) {
    int length = least(count - first, BATCH * LANES), vectors = (length + LANES - 1) / LANES;
    floats scene[CHANNELS][BATCH], gains[BATCH];
    ROLLED (int c = 0; c < CHANNELS; c++) {
      scene[c][vectors - 1] = all(0);
      memcpy(scene[c], signals[c] + first, length * sizeof(float));
      ROLLED (int i = 0; i < vectors; i++) scene[c][i] = look_up(self->to_light, scene[c][i]);
    }
    ROLLED (int i = 0; i < vectors; i++) {
      floats luminance = 0.2627f * scene[RED][i] + 0.6780f * scene[GREEN][i] + 0.0593f * scene[BLUE][i];
      gains[i] = self->is_hlg ? look_up(self->hlg_gain, root(luminance)) : all(1);
    }
    v128_t steps[CHANNELS][BATCH];
    ROLLED (int i = 0; i < vectors; i++) {
      floats light[CHANNELS];
      UNROLLED (int c = 0; c < CHANNELS; c++) {
        const float *weights = (*self->to_bt709)[c];
        floats mixed = weights[RED] * scene[RED][i] + weights[GREEN] * scene[GREEN][i] + weights[BLUE] * scene[BLUE][i];
        light[c] = larger(gains[i] * mixed, all(0));
      }
      floats brightest = larger(larger(light[RED], light[GREEN]), light[BLUE]), excess = brightest - KNEE;
      floats squeezed = (KNEE + excess / (1 + self->compression * excess)) / brightest;
      floats scale = (floats)wasm_v128_bitselect((v128_t)squeezed, (v128_t)all(1), excess > 0);
      UNROLLED (int c = 0; c < CHANNELS; c++) steps[c][i] = steps_of(root(light[c] * scale));
    }
    ROLLED (int x = 0; x < length; x++, pixels += CHANNELS) {
      UNROLLED (int c = 0; c < CHANNELS; c++) pixels[c] = self->encode[((const int32_t *)steps[c])[x]];
    }
  }
}

void tone_map_pixels(const tone_mapping *self, uint8_t *pixels, const uint16_t *deep, size_t count, int samples, float black, float levels) {
  const float DEEP_LEVEL = 1.0f / 257, step = 1 / levels;
  float signals[CHANNELS][BATCH * LANES];
  uint8_t mapped[BATCH * LANES][CHANNELS];
  for (size_t first = 0; first < count; first += BATCH * LANES) {
    size_t length = count - first < BATCH * LANES ? count - first : BATCH * LANES;
    ROLLED (int c = 0; c < CHANNELS; c++) {
      for (size_t i = 0, at = first * samples + c; i < length; i++, at += samples) {
        signals[c][i] = ((deep != NULL ? deep[at] * DEEP_LEVEL : pixels[at]) - black) * step;
      }
    }
    tone_map_rows(self, (float *[]){signals[RED], signals[GREEN], signals[BLUE]}, length, mapped[0]);
    for (size_t i = 0; i < length; i++) memcpy(pixels + (first + i) * samples, mapped[i], CHANNELS);
  }
}
