#include "clip/recolouring.h"

#include <driftwood.h>
#include <math.h>

#include "io/vectors.h"

enum { NO_COLOUR = 128, LEVELS = 256, CELL_SIDE = 8, CELLS = LEVELS / CELL_SIDE, CORNERS = 4 };
enum { STEP_BITS = 5, STEPS = 1 << STEP_BITS };  // Of colours of 10 bits, along the side of a cell.

// For a square of Cb and Cr: by the source's Y, the result's Y, Cb and Cr at each corner. A fourth group fills the vector.
typedef uint8_t cell[LEVELS][RGBA][CORNERS];

struct recolouring {
  colour_standard standard;
  tone_mapping *mapping;
  cell *cells[CELLS * CELLS];  // Each is made when it is first needed. A scene needs few.
};

recolouring *recolouring_new(colour_standard standard, tone_mapping *mapping) {
  recolouring *self = dw_alloc(sizeof *self);
  self->standard = standard;
  self->mapping = mapping;
  return self;
}

void recolouring_free(recolouring *self) {
  if (self == NULL) return;
  for (int i = 0; i < CELLS * CELLS; i++) free(self->cells[i]);
  free(self->mapping);
  free(self);
}

void apply_matrix(float *rows[RGB], int count, colour_standard standard) {
  float black = standard.full_range ? 0 : 16, luma_scale = 1.0f / (standard.full_range ? 255 : 219);
  float chroma_scale = 2.0f / (standard.full_range ? 255 : 224), red = standard.red, blue = standard.blue;
  typedef float floats __attribute__((vector_size(16), aligned(4)));
  floats *first = (floats *)rows[0], *second = (floats *)rows[1], *third = (floats *)rows[2];
  for (int i = 0; i < (count + 3) / 4; i++) {
    floats luma = (first[i] - black) * luma_scale;
    if (red == 0) {
      floats b = (second[i] - black) * luma_scale;
      first[i] = (third[i] - black) * luma_scale, second[i] = luma, third[i] = b;
      continue;
    }
    floats b = luma + (second[i] - (float)NO_COLOUR) * chroma_scale * (1 - blue);
    floats r = luma + (third[i] - (float)NO_COLOUR) * chroma_scale * (1 - red);
    first[i] = r, second[i] = (luma - red * r - blue * b) / (1 - red - blue), third[i] = b;
  }
}

static void fill_corner(const recolouring *self, cell filled, int corner, int cb, int cr) {
  float red[LEVELS], green[LEVELS], blue[LEVELS], *rows[RGB] = {red, green, blue};
  for (int y = 0; y < LEVELS; y++) red[y] = y, green[y] = cb, blue[y] = cr;
  apply_matrix(rows, LEVELS, self->standard);
  if (self->mapping != NULL) {
    uint8_t mapped[LEVELS * RGB];
    tone_map_rows(self->mapping, rows, LEVELS, mapped);
    for (int i = 0; i < LEVELS * RGB; i++) rows[i % RGB][i / RGB] = mapped[i] * (1.0f / UINT8_MAX);
  }
  float red_share = VIDEO_COLOURS.red, blue_share = VIDEO_COLOURS.blue;
  for (int y = 0; y < LEVELS; y++) {
    float luma = red_share * red[y] + (1 - red_share - blue_share) * green[y] + blue_share * blue[y];
    float samples[RGB] = {16 + 219 * luma, NO_COLOUR + 112 / (1 - blue_share) * (blue[y] - luma),
                          NO_COLOUR + 112 / (1 - red_share) * (red[y] - luma)};
    for (int c = 0; c < RGB; c++) filled[y][c][corner] = clamp(rintf(samples[c]), 0, UINT8_MAX);
  }
}

static __attribute__((noinline)) cell *make_cell(recolouring *self, int index) {
  cell *made = self->cells[index] = dw_alloc(sizeof *made);
  for (int corner = 0; corner < CORNERS; corner++) {
    fill_corner(self, *made, corner, (index / CELLS + corner / 2) * CELL_SIDE, (index % CELLS + corner % 2) * CELL_SIDE);
  }
  return made;
}

// Each of the four pixels that share a colour gets its own result, and they then share the mean of their colours.
void recolour_row(recolouring *self, picture planes[RGB], int y, uint16_t *const colours[2]) {
  uint8_t *upper = picture_row(planes, 2 * y), *lower = picture_row(planes, 2 * y + 1);
  uint8_t *cbs = picture_row(&planes[1], y), *crs = picture_row(&planes[2], y);
  const uint16_t *fine_cbs = colours[0], *fine_crs = colours[1];
  for (int x = 0, count = planes[1].width; x < count; x++, upper += 2, lower += 2) {
    unsigned cb = fine_cbs[x], cr = fine_crs[x], index = cb / STEPS * CELLS + cr / STEPS;
    const cell *around = self->cells[index] ?: make_cell(self, index);
    // Each is a pair of weights: what is left of the side, and what has passed.
    v128_t along_cr = wasm_u16x8_splat(STEPS + cr % STEPS * 0xFF), along_cb = wasm_u32x4_splat(STEPS + cb % STEPS * 0xFFFF), sums[4];
    UNROLLED (int i = 0; i < 4; i++) {
      v128_t corners = wasm_v128_load((*around)[(i < 2 ? upper : lower)[i % 2]]);
      sums[i] = wasm_i32x4_add(wasm_i32x4_dot_i16x8(weigh_pairs(corners, along_cr), along_cb), wasm_i32x4_splat(STEPS * STEPS / 2));
    }
    v128_t total = wasm_i32x4_add(wasm_i32x4_add(sums[0], sums[1]), wasm_i32x4_add(sums[2], sums[3]));
    v128_t lumas = zip_low64(zip_low32(sums[0], sums[1]), zip_low32(sums[2], sums[3]));
    v128_t results = wasm_i16x8_narrow_i32x4(wasm_i32x4_shr(lumas, 2 * STEP_BITS), wasm_i32x4_shr(total, 2 * STEP_BITS + 2));
    results = wasm_u8x16_narrow_i16x8(results, results);
    wasm_v128_store16_lane(upper, results, 0);
    wasm_v128_store16_lane(lower, results, 1);
    wasm_v128_store8_lane(cbs + x, results, 5);
    wasm_v128_store8_lane(crs + x, results, 6);
  }
}

bool recolouring_is_needed(const recolouring *self) {
  return self->mapping != NULL || self->standard.red != VIDEO_COLOURS.red || self->standard.full_range;
}
