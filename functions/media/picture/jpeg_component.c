#include "picture/jpeg_component.h"

#include <jerror.h>
#include <math.h>

#include "io/bytes.h"
#include "picture/jpeg_blocks.h"

// A block is made somewhat finer than the result needs, because cutting its frequencies off aliases at its edges.
static const double OVERSAMPLING = 1.125;

// The cosines have 13 bits of fraction, and the values between the two passes have 3.
enum { KEPT_BITS = 3, MID_GREY = 128 };

// At fixed addresses, so that compilers can see that they do not overlap.
static int32_t halfway[DCTSIZE][DCTSIZE][BATCH_BLOCKS];
static uint32_t left_samples[BATCH_BLOCKS], right_samples[BATCH_BLOCKS];

static int divide_up(int value, int by) { return (value + by - 1) / by; }

static int samples_for(double scale) { return fmax(1, fmin(DCTSIZE, ceil(DCTSIZE * scale * OVERSAMPLING))); }

// Column u of the frequencies takes the rows from u * height on.
static void place_coefficients(jpeg_component *self, bool reads_all) {
  int kept = self->width * self->height;
  for (int k = 0; k < ZIGZAG_PLACES; k++) {
    int u = k < DCTSIZE2 ? ZIGZAG[k] % DCTSIZE : DCTSIZE, v = k < DCTSIZE2 ? ZIGZAG[k] / DCTSIZE : DCTSIZE;
    bool is_kept = u < self->width && v < self->height;
    self->places[k] = (is_kept ? u * self->height + v : kept) * BATCH_BLOCKS;
    if (is_kept) self->last_wanted = k;
  }
  if (reads_all && self->last_wanted == 0) self->last_wanted = 1;
  self->batch_length = (self->last_wanted == 0 ? 1 : kept + 1) * BATCH_BLOCKS;
}

static void component_init(jpeg_component *self, int index, j_decompress_ptr jpeg, demand wanted, bool reads_all) {
  const jpeg_component_info *info = &jpeg->comp_info[index];
  double x_share = (double)info->h_samp_factor / jpeg->max_h_samp_factor;
  double y_share = (double)info->v_samp_factor / jpeg->max_v_samp_factor;
  bool is_alone = jpeg->num_components == 1;
  *self = (jpeg_component){
      .index = index,
      .across = is_alone ? 1 : info->h_samp_factor,
      .down = is_alone ? 1 : info->v_samp_factor,
      .width = samples_for(wanted.x_scale / x_share),
      .height = samples_for(wanted.y_scale / y_share),
  };
  self->blocks_across = divide_up(info->width_in_blocks, self->across) * self->across;
  self->blocks_down = divide_up(info->height_in_blocks, self->down) * self->down;
  place_coefficients(self, reads_all);
  self->batches_across = divide_up(self->blocks_across, BATCH_BLOCKS);
  self->rows_held = jpeg->progressive_mode ? self->blocks_down : self->down;
  self->coefficients = dw_alloc((size_t)self->rows_held * self->batches_across * self->batch_length * sizeof(int16_t));
  self->band = picture_new(self->batches_across * BATCH_BLOCKS * self->width + DCTSIZE, self->height, GREY);
  self->grid = (sample_grid){
      .width = divide_up(info->downsampled_width * self->width, DCTSIZE),
      .height = divide_up(info->downsampled_height * self->height, DCTSIZE),
      .x_scale = x_share * self->width / DCTSIZE,
      .y_scale = y_share * self->height / DCTSIZE,
  };
}

void jpeg_components_init(jpeg_component components[], j_decompress_ptr jpeg, const decoding *decoding, bool reads_all) {
  for (int i = 0; i < jpeg->num_components; i++) component_init(&components[i], i, jpeg, decoding_demand(decoding, i), reads_all);
}

void jpeg_components_announce(const jpeg_component components[], int count, decoding *decoding) {
  sample_grid grids[RGB];
  for (int i = 0; i < count; i++) grids[i] = components[i].grid;
  if (count == 1) {
    decoding_expect_rows(decoding, GREY, grids[0]);
  } else {
    decoding_expect_planes(decoding, RGB, grids, JPEG_COLOURS);
  }
}

void jpeg_components_free(jpeg_component components[], int count) {
  for (int i = 0; i < count; i++) {
    free(components[i].coefficients);
    picture_free(&components[i].band);
  }
  // Zeros do not travel.
  memset(halfway, 0, sizeof halfway);
  memset(left_samples, 0, sizeof left_samples);
  memset(right_samples, 0, sizeof right_samples);
}

void jpeg_component_take_steps(jpeg_component *self, j_decompress_ptr jpeg) {
  if (self->has_steps) return;
  int number = jpeg->comp_info[self->index].quant_tbl_no;
  if (number >= NUM_QUANT_TBLS || jpeg->quant_tbl_ptrs[number] == NULL) ERREXIT1(jpeg, JERR_NO_QUANT_TABLE, number);
  for (int u = 0; u < self->width; u++) {
    for (int v = 0; v < self->height; v++) {
      self->steps[u * self->height + v] = jpeg->quant_tbl_ptrs[number]->quantval[v * DCTSIZE + u];
    }
  }
  self->has_steps = true;
}

// The inverse transform of `n` frequencies. Samples that mirror each other share their products. The sums are unsigned,
// because those of a hostile file may overflow.
static inline __attribute__((always_inline)) void inverse(int n, const uint32_t in[], uint32_t bias, int32_t out[]) {
#pragma unroll
  for (int x = 0; x < (n + 1) / 2; x++) {
    uint32_t sums[2] = {bias, 0};
#pragma unroll
    for (int u = 0; u < n; u++) sums[u % 2] += in[u] * cosine(n, x, u);
    out[n - 1 - x] = sums[0] - sums[1];
    out[x] = sums[0] + sums[1];
  }
}

static inline __attribute__((always_inline)) void transform_column(int n, const int16_t *rows, const int32_t *steps,
                                                                   int u) {
  enum { SHIFT = COSINE_BITS - KEPT_BITS };
  uint32_t step[DCTSIZE];
#pragma unroll
  for (int v = 0; v < n; v++) step[v] = steps[v];
  for (int block = 0; block < BATCH_BLOCKS; block++) {
    uint32_t in[DCTSIZE];
    int32_t out[DCTSIZE];
#pragma unroll
    for (int v = 0; v < n; v++) in[v] = rows[v * BATCH_BLOCKS + block] * step[v];
    inverse(n, in, 1 << (SHIFT - 1), out);
#pragma unroll
    for (int y = 0; y < n; y++) halfway[u][y][block] = out[y] >> SHIFT;
  }
}

// Packs each block's samples into two words, since a loop that stored them one by one would not be vectorised.
static inline __attribute__((always_inline)) void transform_row(int n, int y, uint8_t *samples) {
  enum { SHIFT = COSINE_BITS + KEPT_BITS };
  for (int block = 0; block < BATCH_BLOCKS; block++) {
    uint32_t in[DCTSIZE], words[2] = {0};
    int32_t out[DCTSIZE];
#pragma unroll
    for (int u = 0; u < n; u++) in[u] = halfway[u][y][block];
    inverse(n, in, (MID_GREY << SHIFT) + (1 << (SHIFT - 1)), out);
#pragma unroll
    for (int x = 0; x < n; x++) words[x / 4] |= (uint32_t)clamp_to_byte(out[x] >> SHIFT) << 8 * (x % 4);
    if (n == 1) samples[block] = words[0];
    if (n > 1) left_samples[block] = words[0];
    if (n > 4) right_samples[block] = words[1];
  }
  for (int block = 0; n > 1 && block < BATCH_BLOCKS; block++) {
    memcpy(samples + block * n, &left_samples[block], n < 3 ? n : 4);
    if (n > 4) memcpy(samples + block * n + 4, &right_samples[block], n < 7 ? n - 4 : 4);
  }
}

// Makes a copy of `call` for each size, in which that size is a constant.
#define WITH_CONSTANT_SIZE(size, call, ...) \
  switch (size) {                           \
    case 1: call(1, __VA_ARGS__); break;    \
    case 2: call(2, __VA_ARGS__); break;    \
    case 3: call(3, __VA_ARGS__); break;    \
    case 4: call(4, __VA_ARGS__); break;    \
    case 5: call(5, __VA_ARGS__); break;    \
    case 6: call(6, __VA_ARGS__); break;    \
    case 7: call(7, __VA_ARGS__); break;    \
    default: call(8, __VA_ARGS__); break;   \
  }

static __attribute__((noinline)) void transform_columns(const jpeg_component *self, const int16_t *batch) {
  int width = self->width, height = self->height;
  for (int u = 0; u < width; u++) {
    WITH_CONSTANT_SIZE(height, transform_column, batch + u * height * BATCH_BLOCKS, self->steps + u * height, u)
  }
}

static __attribute__((noinline)) void transform_rows(const jpeg_component *self, int first_block) {
  int width = self->width, height = self->height;
  for (int y = 0; y < height; y++) {
    WITH_CONSTANT_SIZE(width, transform_row, y, picture_row(&self->band, y) + first_block * width)
  }
}

void jpeg_component_push(jpeg_component *self, int unit_row, decoding *decoding) {
  for (int y = unit_row * self->down; y < (unit_row + 1) * self->down; y++) {
    for (int x = 0; x < self->blocks_across; x += BATCH_BLOCKS) {
      int16_t *batch = jpeg_block_at(self, x, y);
      transform_columns(self, batch);
      memset(batch, 0, self->batch_length * sizeof *batch);
      transform_rows(self, x);
    }
    for (int row = 0; row < self->height; row++) decoding_push(decoding, self->index, picture_row(&self->band, row));
  }
}
