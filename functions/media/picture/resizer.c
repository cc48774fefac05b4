#include "picture/resizer.h"

#include <driftwood.h>
#include <math.h>

#include "io/bytes.h"

// Weights are fixed-point numbers of 16 bits, for which processors multiply and add in one instruction.
enum { WEIGHT_BITS = 14, ONE = 1 << WEIGHT_BITS, HALF = ONE / 2, FILTER_RADIUS = 3 };

// Output pixel i is the weighted sum of `taps` source pixels, from first[i] on.
typedef struct {
  int taps;
  int *first;
  int16_t *weights;
} filter;

// Rows are blended first, a group at a time, which leaves only the output's rows to be narrowed. Both are plain loops,
// of which compilers make vector instructions.
enum { GROUP_ROWS = 4, LANES = 8 };

struct resizer {
  filter across, down;
  size_t start, length;  // The bytes of a source row that `across` reads.
  uint8_t *group;        // Those bytes of the latest rows. Row y is at y % GROUP_ROWS.
  int32_t *sums;         // Of the output rows that are under way. Row y is at y % most_under_way.
  int most_under_way;
  uint8_t *blended;  // As wide as the source.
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

static int clamp(int value, int low, int high) { return value < low ? low : value > high ? high : value; }

// No tap lies outside `span`, so that nothing that was cropped away bleeds back in.
static filter filter_new(span span, int source_size, int size) {
  int low = clamp(floor(span.start), 0, source_size - 1), high = clamp(ceil(span.end), low + 1, source_size);
  double step = (span.end - span.start) / size, width = step > 1 ? step : 1;
  bool only_copies = step == 1 && span.start == low;
  double reach = only_copies ? 0.5 : FILTER_RADIUS * width;
  int taps = clamp(ceil(2 * reach), 1, high - low);
  filter self = {taps, allocate(size, sizeof(int)), allocate(size, taps * sizeof(int16_t))};
  double *running = allocate(taps, sizeof *running), narrowing = 1 / width;
  for (int i = 0; i < size; i++) {
    double centre = fmin(high - 0.5, span.start + (i + 0.5) * step) - 0.5, total = 0;
    int first = self.first[i] = clamp(floor(centre - reach) + 1, low, high - taps);
    for (int t = 0; t < taps; t++) running[t] = total += lanczos((first + t - centre) * narrowing);
    // Rounding the running sum makes the weights add up to exactly one, however many there are.
    double scale = ONE / total;
    for (int t = 0, before = 0; t < taps; t++) {
      int so_far = rint(running[t] * scale);
      self.weights[i * taps + t] = so_far - before;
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

// Widens each window to whole vectors, with weights of 0.
static void filter_pad(filter *self, int source_size, int size) {
  int taps = (self->taps + LANES - 1) / LANES * LANES;
  if (taps > source_size || self->taps == 1) return;
  int16_t *weights = dw_alloc(size * taps * sizeof *weights);
  for (int i = 0; i < size; i++) {
    int first = clamp(self->first[i], 0, source_size - taps);
    memcpy(weights + i * taps + self->first[i] - first, self->weights + i * self->taps, self->taps * sizeof *weights);
    self->first[i] = first;
  }
  free(self->weights);
  *self = (filter){taps, self->first, weights};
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
  resizer *self = allocate(1, sizeof *self);
  *self = (resizer){
      .across = filter_new(plan.x, source_width, plan.width),
      .down = filter_new(plan.y, source_height, plan.height),
      .blended = allocate(source_width, layout),
      .result = picture_new(plan.width, plan.height, layout),
  };
  if (layout == GREY) filter_pad(&self->across, source_width, plan.width);
  self->start = self->across.first[0] * layout;
  self->length = (self->across.first[plan.width - 1] + self->across.taps) * layout - self->start;
  self->most_under_way = most_overlapping(self->down, plan.height);
  self->sums = allocate(self->most_under_way, self->length * sizeof *self->sums);
  self->group = dw_alloc(GROUP_ROWS * self->length);
  return self;
}

// Inlined for each layout and for the usual numbers of taps, which keeps the sums in registers.
static inline __attribute__((always_inline)) void narrow(filter filter, int taps, const uint8_t *row, uint8_t *to,
                                                         int width, layout layout) {
  const int16_t *weights = filter.weights;
  for (int x = 0; x < width; x++, weights += taps) {
    const uint8_t *from = row + filter.first[x] * layout;
    int32_t sums[RGBA] = {HALF, HALF, HALF, HALF};
    for (int t = 0; t < taps; t++) {
      for (unsigned c = 0; c < layout; c++) sums[c] += from[t * layout + c] * weights[t];
    }
    for (unsigned c = 0; c < layout; c++) *to++ = clamp_to_byte(sums[c] >> WEIGHT_BITS);
  }
}

static __attribute__((noinline)) void narrow_row(filter filter, const uint8_t *row, uint8_t *to, int width,
                                                 layout layout) {
  if (layout == GREY && filter.taps == LANES) return narrow(filter, LANES, row, to, width, GREY);
  if (layout == GREY && filter.taps == 2 * LANES) return narrow(filter, 2 * LANES, row, to, width, GREY);
  switch (layout) {
    case GREY: return narrow(filter, filter.taps, row, to, width, GREY);
    case RGB: return narrow(filter, filter.taps, row, to, width, RGB);
    case RGBA: return narrow(filter, filter.taps, row, to, width, RGBA);
  }
}

// Adds the group to the sums of one output row. Its first group sets them, and its last turns them to bytes.
static inline __attribute__((always_inline)) void blend(const uint8_t *group, size_t length,
                                                        const int16_t weights[GROUP_ROWS], int32_t *restrict sums,
                                                        uint8_t *restrict blended, bool is_first, bool is_last) {
  int16_t a = weights[0], b = weights[1], c = weights[2], d = weights[3];
  for (size_t i = 0; i < length; i++) {
    int32_t sum = (is_first ? HALF : sums[i]) + group[i] * a + group[length + i] * b + group[2 * length + i] * c +
                  group[3 * length + i] * d;
    if (is_last) {
      blended[i] = clamp_to_byte(sum >> WEIGHT_BITS);
    } else {
      sums[i] = sum;
    }
  }
}

static __attribute__((noinline)) void blend_group(resizer *self, int top) {
  filter down = self->down;
  for (int y = self->rows_out; y < self->result.height && down.first[y] < top + GROUP_ROWS; y++) {
    int16_t weights[GROUP_ROWS];
    for (int row = 0, tap = top - down.first[y]; row < GROUP_ROWS; row++, tap++) {
      weights[row] = tap >= 0 && tap < down.taps ? down.weights[y * down.taps + tap] : 0;
    }
    int32_t *sums = self->sums + y % self->most_under_way * self->length;
    uint8_t *blended = self->blended + self->start;
    bool is_first = down.first[y] >= top, is_last = down.first[y] + down.taps <= top + GROUP_ROWS;
    if (is_first && is_last) blend(self->group, self->length, weights, sums, blended, true, true);
    if (is_first && !is_last) blend(self->group, self->length, weights, sums, blended, true, false);
    if (!is_first && !is_last) blend(self->group, self->length, weights, sums, blended, false, false);
    if (!is_first && is_last) blend(self->group, self->length, weights, sums, blended, false, true);
    if (is_last) {
      picture *result = &self->result;
      narrow_row(self->across, self->blended, picture_row(result, self->rows_out++), result->width, result->layout);
    }
  }
}

void resizer_push(resizer *self, const uint8_t *row) {
  int y = self->rows_in++, end = self->down.first[self->result.height - 1] + self->down.taps;
  if (y < self->down.first[0] || y >= end) return;
  memcpy(self->group + y % GROUP_ROWS * self->length, row + self->start, self->length);
  if (y % GROUP_ROWS == GROUP_ROWS - 1 || y == end - 1) blend_group(self, y - y % GROUP_ROWS);
}

picture resizer_finish(resizer *self) {
  if (self->rows_out != self->result.height) __builtin_trap();
  picture result = self->result;
  filter_free(&self->across);
  filter_free(&self->down);
  free(self->group);
  free(self->sums);
  free(self->blended);
  free(self);
  return result;
}
