#include "picture/resizer.h"

#include <driftwood.h>
#include <math.h>

#include "picture/vectors.h"

// Weights are fixed-point numbers of 16 bits, for which processors multiply and add in one instruction.
enum { WEIGHT_BITS = 14, ONE = 1 << WEIGHT_BITS, HALF = ONE / 2, FILTER_RADIUS = 3 };

// Output pixel i is the weighted sum of `taps` source pixels, from first[i] on. A weight of 0 makes their number even.
typedef struct {
  int taps;
  int *first;
  int16_t *weights;
  bool only_copies;
} filter;

// Rows are blended first, a group at a time, which leaves only the output's rows to be narrowed. A band of those is
// transposed, so that a vector holds one sample of each, and all its lanes have the same weights.
enum { GROUP_ROWS = 8, BAND_ROWS = VECTOR_BYTES, SUM_VECTORS = VECTOR_BYTES / 4 };

struct resizer {
  filter across, down;
  size_t start, length;  // The bytes of a source row that `across` reads.
  size_t stride;         // That length in whole vectors.
  uint8_t *group;        // Those bytes of the latest rows. Row y is at y % GROUP_ROWS.
  int32_t *sums;         // Of the output rows that are under way. Row y is at y % most_under_way.
  int most_under_way;
  uint8_t *band, *columns, *narrowed;
  picture result;
  int rows_in, rows_out;
};

// sin(pi * x) / (pi * x) by its series, since the sines of two C libraries may differ in their last bit. x is under 3.
static double sinc(double x) {
  double whole = floor(x + 0.5), part = x - whole, square = M_PI * M_PI * part * part;
  double of_part = 1 - square * (1 / 6.0 - square * (1 / 120.0 - square * (1 / 5040.0 - square * (1 / 362880.0))));
  return whole == 0 ? of_part : (whole == 2 ? part : -part) * of_part / x;
}

static double lanczos(double distance) {
  double x = fabs(distance);
  return x < FILTER_RADIUS ? sinc(x) * sinc(x * (1.0 / FILTER_RADIUS)) : 0;
}

// A power stands in for the exponential, for the same reason.
static double bell(gaussian blur, double distance) {
  if (fabs(distance) > blur.reach) return 0;
  double height = 1 - distance * distance / (2048 * blur.sigma * blur.sigma);
  for (int i = 0; i < 10; i++) height *= fmax(0, height);
  return distance == 0 ? 1 : height;
}

// The first and the last pixel also stand for those beyond them.
static double bell_within(gaussian blur, int pixel, double centre, int low, int high) {
  double weight = bell(blur, pixel - centre);
  for (int beyond = low - 1; pixel == low && beyond >= centre - blur.reach; beyond--)
    weight += bell(blur, beyond - centre);
  for (int beyond = high; pixel == high - 1 && beyond <= centre + blur.reach; beyond++)
    weight += bell(blur, beyond - centre);
  return weight;
}

static int pairs_of(int taps) { return (taps + 1) / 2; }

static int16_t *weights_of(filter self, int pixel) { return self.weights + pixel * 2 * pairs_of(self.taps); }

// No tap lies outside `span`, so that nothing that was cropped away bleeds back in.
static filter filter_new(span span, int source_size, int size, gaussian blur) {
  int low = clamp(floor(span.start), 0, source_size - 1), high = clamp(ceil(span.end), low + 1, source_size);
  double step = (span.end - span.start) / size, width = step > 1 ? step : 1;
  bool only_copies = step == 1 && span.start == low && blur.sigma == 0;
  double reach = blur.sigma > 0 ? floor(blur.reach) + 0.5 : only_copies ? 0.5 : FILTER_RADIUS * width;
  int taps = clamp(ceil(2 * reach), 1, high - low);
  filter self = {taps, allocate(size, sizeof(int)), dw_alloc((size_t)size * pairs_of(taps) * sizeof(int16_t[2])),
                 only_copies && low + size <= high};
  double *running = allocate(taps, sizeof *running), narrowing = 1 / width;
  for (int i = 0; i < size; i++) {
    double centre = fmin(high - 0.5, span.start + (i + 0.5) * step) - 0.5, total = 0;
    int first = self.first[i] = clamp(floor(centre - reach) + 1, low, high - taps);
    for (int t = 0; t < taps; t++) {
      running[t] = total +=
          blur.sigma > 0 ? bell_within(blur, first + t, centre, low, high) : lanczos((first + t - centre) * narrowing);
    }
    // Rounding the running sum makes the weights add up to exactly one, however many there are.
    double scale = ONE / total;
    for (int t = 0, before = 0; t < taps; t++) {
      int so_far = rint(running[t] * scale);
      weights_of(self, i)[t] = so_far - before;
      before = so_far;
    }
  }
  free(running);
  return self;
}

static void filter_free(filter *self) {
  free(self->first);
  free(self->weights);
}

// How many output pixels can have begun and not ended between two source pixels.
static int most_overlapping(filter self, int size) {
  int most = 1;
  for (int i = 0; i + most < size; i++) {
    while (i + most < size && self.first[i + most] < self.first[i] + self.taps) most++;
  }
  return most;
}

resizer *resizer_new(resizing plan, int source_width, int source_height, layout layout) {
  return resizer_new_blurring(plan, source_width, source_height, layout, (gaussian){0});
}

resizer *resizer_new_blurring(resizing plan, int source_width, int source_height, layout layout, gaussian blur) {
  resizer *self = allocate(1, sizeof *self);
  *self = (resizer){
      .across = filter_new(plan.x, source_width, plan.width, blur),
      .down = filter_new(plan.y, source_height, plan.height, blur),
      .result = picture_new(plan.width, plan.height, layout),
  };
  self->start = self->across.first[0] * layout;
  self->length = (self->across.first[plan.width - 1] + self->across.taps) * layout - self->start;
  self->most_under_way = most_overlapping(self->down, plan.height);
  self->stride = cache_friendly_stride(self->length);
  self->sums = allocate(self->most_under_way, self->stride * sizeof *self->sums);
  self->group = dw_alloc(GROUP_ROWS * self->stride);
  self->band = dw_alloc(BAND_ROWS * self->stride);
  self->columns = dw_alloc(BAND_ROWS * (self->stride + RGBA));
  self->narrowed = dw_alloc(BAND_ROWS * (picture_stride(&self->result) + VECTOR_BYTES));
  return self;
}

// Sets each sample of one vector beside that of the other, in 16 bits.
INLINE void pair_up(const uint8_t *one, const uint8_t *other, v128_t pairs[SUM_VECTORS]) {
  v128_t a = wasm_v128_load(one), b = wasm_v128_load(other), zeros = wasm_i8x16_splat(0);
  pairs[0] = zip_low8(zip_low8(a, b), zeros);
  pairs[1] = zip_high8(zip_low8(a, b), zeros);
  pairs[2] = zip_low8(zip_high8(a, b), zeros);
  pairs[3] = zip_high8(zip_high8(a, b), zeros);
}

INLINE void add_weighted(v128_t sums[SUM_VECTORS], const v128_t pairs[SUM_VECTORS], const int16_t two_weights[2]) {
  v128_t weights = wasm_v128_load32_splat(two_weights);
  UNROLLED (int i = 0; i < SUM_VECTORS; i++) sums[i] = wasm_i32x4_add(sums[i], wasm_i32x4_dot_i16x8(pairs[i], weights));
}

INLINE v128_t to_bytes(const v128_t sums[SUM_VECTORS]) {
  return wasm_u8x16_narrow_i16x8(shift_and_narrow(sums[0], sums[1], WEIGHT_BITS),
                                 shift_and_narrow(sums[2], sums[3], WEIGHT_BITS));
}

// Inlined for the usual numbers of taps.
INLINE void narrow(const resizer *self, int pairs_of_taps, layout layout) {
  const int16_t *weights = self->across.weights;
  const uint8_t *columns = self->columns;
  const int *first = self->across.first, start = self->start;
  uint8_t *to = self->narrowed;
  for (const int *end = first + self->result.width; first < end; first++, weights += 2 * pairs_of_taps) {
    for (unsigned c = 0; c < layout; c++, to += BAND_ROWS) {
      const uint8_t *from = columns + (*first * layout + c - start) * BAND_ROWS;
      v128_t half = wasm_i32x4_splat(HALF), sums[] = {half, half, half, half}, pairs[SUM_VECTORS];
      for (int t = 0; t < pairs_of_taps; t++) {
        pair_up(from + 2 * t * layout * BAND_ROWS, from + (2 * t + 1) * layout * BAND_ROWS, pairs);
        add_weighted(sums, pairs, weights + 2 * t);
      }
      wasm_v128_store(to, to_bytes(sums));
    }
  }
}

static __attribute__((noinline)) void narrow_band(resizer *self, int top, int rows) {
  picture *result = &self->result;
  transpose_bytes(self->columns, BAND_ROWS, self->band, self->stride, self->stride, BAND_ROWS);
  int pairs_of_taps = pairs_of(self->across.taps);
  if (result->layout != GREY) {
    narrow(self, pairs_of_taps, result->layout);
  } else if (pairs_of_taps == 4) {
    narrow(self, 4, GREY);
  } else {
    narrow(self, pairs_of_taps, GREY);
  }
  transpose_bytes(picture_row(result, top), picture_stride(result), self->narrowed, BAND_ROWS, rows,
                  picture_stride(result));
}

// What the group means to one output row. Its first group sets its sums, and its last turns them to bytes.
typedef struct {
  int16_t weights[GROUP_ROWS];
  int32_t *sums;
  uint8_t *blended;  // NULL unless it is the last.
  bool is_first;
} blending;

static __attribute__((noinline)) void blend_rows(const uint8_t *group, size_t stride, const blending *rows, int count) {
  for (size_t x = 0; x < stride; x += VECTOR_BYTES) {
    v128_t pairs[GROUP_ROWS / 2][SUM_VECTORS];
    UNROLLED (int y = 0; y < GROUP_ROWS; y += 2)
      pair_up(group + y * stride + x, group + (y + 1) * stride + x, pairs[y / 2]);
    for (const blending *row = rows; row < rows + count; row++) {
      v128_t half = wasm_i32x4_splat(HALF), sums[] = {half, half, half, half};
      int32_t *held = row->sums + x;
      if (!row->is_first)
        UNROLLED (int i = 0; i < SUM_VECTORS; i++) sums[i] = wasm_v128_load(held + 4 * i);
      UNROLLED (int y = 0; y < GROUP_ROWS; y += 2) add_weighted(sums, pairs[y / 2], row->weights + y);
      if (row->blended != NULL) {
        wasm_v128_store(row->blended + x, to_bytes(sums));
      } else {
        UNROLLED (int i = 0; i < SUM_VECTORS; i++) wasm_v128_store(held + 4 * i, sums[i]);
      }
    }
  }
}

static __attribute__((noinline)) void blend_group(resizer *self, int top) {
  filter down = self->down;
  int height = self->result.height;
  for (int y = self->rows_out; y < height && down.first[y] < top + GROUP_ROWS;) {
    blending rows[BAND_ROWS];
    int count = 0, band_top = y - y % BAND_ROWS, band_end = clamp(band_top + BAND_ROWS, 0, height);
    for (; y < band_end && down.first[y] < top + GROUP_ROWS; y++) {
      blending *row = &rows[count++];
      for (int i = 0, tap = top - down.first[y]; i < GROUP_ROWS; i++, tap++) {
        row->weights[i] = tap >= 0 && tap < down.taps ? weights_of(down, y)[tap] : 0;
      }
      row->sums = self->sums + y % self->most_under_way * self->stride;
      row->is_first = down.first[y] >= top;
      bool is_last = down.first[y] + down.taps <= top + GROUP_ROWS;
      row->blended = is_last ? self->band + self->rows_out++ % BAND_ROWS * self->stride : NULL;
    }
    blend_rows(self->group, self->stride, rows, count);
    if (self->rows_out == band_end) narrow_band(self, band_top, band_end - band_top);
  }
}

void resizer_push(resizer *self, const uint8_t *row) {
  int y = self->rows_in++, end = self->down.first[self->result.height - 1] + self->down.taps;
  if (y < self->down.first[0] || y >= end) return;
  if (self->across.only_copies && self->down.only_copies) {
    memcpy(picture_row(&self->result, self->rows_out++), row + self->start, self->length);
    return;
  }
  memcpy(self->group + y % GROUP_ROWS * self->stride, row + self->start, self->length);
  if (y % GROUP_ROWS == GROUP_ROWS - 1 || y == end - 1) blend_group(self, y - y % GROUP_ROWS);
}

picture resizer_finish(resizer *self) {
  if (self->rows_out != self->result.height) __builtin_trap();
  picture result = self->result;
  filter_free(&self->across);
  filter_free(&self->down);
  free(self->group);
  free(self->sums);
  free(self->band);
  free(self->columns);
  free(self->narrowed);
  free(self);
  return result;
}
