#include "picture/resizer.h"

#include <driftwood.h>

#include "picture/resizing_filter.h"
#include "picture/vectors.h"

// Rows are blended first, a group at a time, which leaves only the output's rows to be narrowed. A band of those is
// transposed, so that a vector holds one sample of each, and all its lanes have the same weights.
enum { GROUP_ROWS = 8, BAND_ROWS = VECTOR_BYTES, MAX_SUM_VECTORS = 4 };

// With coarse weights the rows are few, and all that an output row needs are kept instead. Their pieces of this length
// alternate, so that the engine checks one address for all of them.
enum { PIECE_BYTES = 64 };

struct resizer {
  filter across, down;
  weight_pair *pairs_across;
  size_t start, length;  // The bytes of a source row that `across` reads.
  size_t stride;         // That length in whole vectors.
  uint8_t *group;        // Those bytes of the latest rows. Row y is at y % held_rows.
  v128_t *sums;          // Of the output rows that are under way. Row y is at y % most_under_way.
  int held_rows, most_under_way;
  uint8_t *band, *columns, *narrowed;
  picture result;
  int rows_in, rows_out;
};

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
      .across = resizing_filter_new(plan.x, source_width, plan.width, blur),
      .down = resizing_filter_new(plan.y, source_height, plan.height, blur),
      .result = picture_new(plan.width, plan.height, layout),
  };
  self->start = self->across.first[0] * layout;
  self->length = (self->across.first[plan.width - 1] + self->across.taps) * layout - self->start;
  self->held_rows = self->down.is_coarse ? FOUR * fours_of(self->down.taps) : GROUP_ROWS;
  self->most_under_way = self->down.is_coarse ? 0 : most_overlapping(self->down, plan.height);
  self->stride = cache_friendly_stride(self->length);
  self->sums = allocate(self->most_under_way, self->stride * MAX_SUM_VECTORS);
  size_t fours = (size_t)plan.width * fours_of(self->across.taps);
  self->pairs_across = allocate(fours, sizeof(weight_pair[2]));
  pair_weights(self->pairs_across, self->across.weights, fours, self->across.is_coarse);
  self->group = dw_alloc(self->held_rows * self->stride);
  self->band = dw_alloc(BAND_ROWS * self->stride);
  self->columns = dw_alloc(BAND_ROWS * (self->stride + FOUR * RGBA));
  self->narrowed = dw_alloc(BAND_ROWS * (picture_stride(&self->result) + VECTOR_BYTES));
  return self;
}

// The sums for one vector of samples.
INLINE int sum_vectors(bool is_coarse) { return is_coarse ? 2 : MAX_SUM_VECTORS; }

// They begin at a half, for the rounding. Coarse ones count from the middle grey, so that an overshoot fits either way.
INLINE void start_sums(v128_t sums[], bool is_coarse) {
  UNROLLED (int i = 0; i < sum_vectors(is_coarse); i++) {
    sums[i] = is_coarse ? wasm_i16x8_splat((1 << COARSE_BITS >> 1) + INT8_MIN * (1 << COARSE_BITS))
                        : wasm_i32x4_splat(1 << FINE_BITS >> 1);
  }
}

// Sets each sample of one vector beside that of the other, as wide as the weights are.
INLINE void pair_up(const uint8_t *one, const uint8_t *other, v128_t pairs[], bool is_coarse) {
  v128_t a = wasm_v128_load(one), b = wasm_v128_load(other), zeros = wasm_i8x16_splat(0);
  v128_t halves[] = {zip_low8(a, b), zip_high8(a, b)};
  UNROLLED (int i = 0; i < sum_vectors(is_coarse); i++) {
    pairs[i] = is_coarse ? halves[i] : (i % 2 ? zip_high8 : zip_low8)(halves[i / 2], zeros);
  }
}

INLINE void add_weighted(v128_t sums[], const v128_t pairs[], const weight_pair *pair, bool is_coarse) {
  v128_t weights = wasm_v128_load32_splat(pair);
  UNROLLED (int i = 0; i < sum_vectors(is_coarse); i++) {
    sums[i] = is_coarse ? wasm_i16x8_add(sums[i], weigh_pairs(pairs[i], weights))
                        : wasm_i32x4_add(sums[i], wasm_i32x4_dot_i16x8(pairs[i], weights));
  }
}

INLINE v128_t to_bytes(const v128_t sums[], bool is_coarse) {
  if (is_coarse) {
    return wasm_i8x16_narrow_i16x8(wasm_i16x8_shr(sums[0], COARSE_BITS), wasm_i16x8_shr(sums[1], COARSE_BITS)) ^
           wasm_i8x16_splat(INT8_MIN);
  }
  return wasm_u8x16_narrow_i16x8(shift_and_narrow(sums[0], sums[1], FINE_BITS), shift_and_narrow(sums[2], sums[3], FINE_BITS));
}

// Inlined for the usual numbers of taps.
INLINE void narrow(const resizer *self, int fours, layout layout, bool is_coarse) {
  const weight_pair *weights = self->pairs_across;
  const uint8_t *columns = self->columns;
  const int *first = self->across.first, start = self->start, step = layout * BAND_ROWS;
  uint8_t *to = self->narrowed;
  for (const int *end = first + self->result.width; first < end; first++, weights += 2 * fours) {
    for (unsigned c = 0; c < layout; c++, to += BAND_ROWS) {
      const uint8_t *from = columns + (*first * layout + c - start) * BAND_ROWS;
      v128_t sums[MAX_SUM_VECTORS], pairs[MAX_SUM_VECTORS];
      start_sums(sums, is_coarse);
      for (int four = 0; four < fours; four++, from += FOUR * step) {
        UNROLLED (int t = 0; t < 2; t++) {
          pair_up(from + t * step, from + (t + APART_IN_PAIR) * step, pairs, is_coarse);
          add_weighted(sums, pairs, weights + 2 * four + t, is_coarse);
        }
      }
      wasm_v128_store(to, to_bytes(sums, is_coarse));
    }
  }
}

static __attribute__((noinline)) void narrow_finely(const resizer *self, int fours) {
  self->result.layout == GREY ? narrow(self, fours, GREY, false) : narrow(self, fours, self->result.layout, false);
}

static __attribute__((noinline)) void narrow_coarsely(const resizer *self, int fours) {
  if (self->result.layout != GREY) return narrow(self, fours, self->result.layout, true);
  fours == 2 ? narrow(self, 2, GREY, true) : fours == 3 ? narrow(self, 3, GREY, true) : narrow(self, fours, GREY, true);
}

static void narrow_band(resizer *self, int top, int rows) {
  picture *result = &self->result;
  transpose_bytes(self->columns, BAND_ROWS, self->band, self->stride, self->stride, BAND_ROWS);
  (self->across.is_coarse ? narrow_coarsely : narrow_finely)(self, fours_of(self->across.taps));
  transpose_bytes(picture_row(result, top), picture_stride(result), self->narrowed, BAND_ROWS, rows,
                  picture_stride(result));
}

// What the group means to one output row. Its first group sets its sums, and its last turns them to bytes.
// Its size is a power of two, so that the engine counts the rounds of a loop over them without dividing.
typedef struct __attribute__((aligned(32))) {
  weight_pair weights[GROUP_ROWS / 2];
  v128_t *sums;
  uint8_t *blended;  // NULL unless it is the last.
  bool is_first;
} blending;

static __attribute__((noinline)) void blend_rows(const uint8_t *group, size_t stride, const blending *rows, int count) {
  for (size_t x = 0; x < stride; x += VECTOR_BYTES) {
    v128_t pairs[GROUP_ROWS / 2][MAX_SUM_VECTORS], sums[MAX_SUM_VECTORS];
    UNROLLED (int i = 0; i < GROUP_ROWS / 2; i++) {
      const uint8_t *upper = group + (i / 2 * FOUR + i % 2) * stride + x;
      pair_up(upper, upper + APART_IN_PAIR * stride, pairs[i], false);
    }
    for (const blending *row = rows; row < rows + count; row++) {
      v128_t *held = row->sums + x / VECTOR_BYTES * MAX_SUM_VECTORS;
      start_sums(sums, false);
      if (!row->is_first)
        UNROLLED (int i = 0; i < MAX_SUM_VECTORS; i++) sums[i] = wasm_v128_load(held + i);
      UNROLLED (int i = 0; i < GROUP_ROWS / 2; i++) add_weighted(sums, pairs[i], row->weights + i, false);
      if (row->blended != NULL) {
        wasm_v128_store(row->blended + x, to_bytes(sums, false));
      } else {
        UNROLLED (int i = 0; i < MAX_SUM_VECTORS; i++) wasm_v128_store(held + i, sums[i]);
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
      int16_t weights[GROUP_ROWS];
      for (int i = 0, tap = top - down.first[y]; i < GROUP_ROWS; i++, tap++) {
        weights[i] = tap >= 0 && tap < down.taps ? weights_of(down, y)[tap] : 0;
      }
      pair_weights(row->weights, weights, GROUP_ROWS / FOUR, false);
      row->sums = self->sums + y % self->most_under_way * (self->stride / VECTOR_BYTES * MAX_SUM_VECTORS);
      row->is_first = down.first[y] >= top;
      bool is_last = down.first[y] + down.taps <= top + GROUP_ROWS;
      row->blended = is_last ? self->band + self->rows_out++ % BAND_ROWS * self->stride : NULL;
    }
    blend_rows(self->group, self->stride, rows, count);
    if (self->rows_out == band_end) narrow_band(self, band_top, band_end - band_top);
  }
}

INLINE void blend_pieces(uint8_t *to, const uint8_t *pieces, size_t length, const weight_pair *weights, int fours) {
  enum { VECTORS = PIECE_BYTES / VECTOR_BYTES };
  for (size_t x = 0; x < length; x += PIECE_BYTES) {
    v128_t sums[VECTORS][2], pairs[2];
    UNROLLED (int i = 0; i < VECTORS; i++) start_sums(sums[i], true);
    for (int four = 0; four < fours; four++, pieces += FOUR * PIECE_BYTES) {
      UNROLLED (int i = 0; i < 2 * VECTORS; i++) {
        pair_up(pieces + i * VECTOR_BYTES, pieces + i * VECTOR_BYTES + APART_IN_PAIR * PIECE_BYTES, pairs, true);
        add_weighted(sums[i % VECTORS], pairs, weights + 2 * four + i / VECTORS, true);
      }
    }
    UNROLLED (int i = 0; i < VECTORS; i++) wasm_v128_store(to + x + i * VECTOR_BYTES, to_bytes(sums[i], true));
  }
}

// The rows stay where they are, and the weights go round.
static __attribute__((noinline)) void blend_held_rows(const resizer *self, int y) {
  int16_t weights[MAX_COARSE_TAPS];
  weight_pair pairs[MAX_COARSE_TAPS / 2];
  int rows = self->held_rows, first = self->down.first[y] % rows;
  memcpy(weights + first, weights_of(self->down, y), (rows - first) * sizeof *weights);
  memcpy(weights, weights_of(self->down, y) + rows - first, first * sizeof *weights);
  pair_weights(pairs, weights, rows / FOUR, true);
  blend_pieces(self->band + y % BAND_ROWS * self->stride, self->group, self->length, pairs, rows / FOUR);
}

static __attribute__((noinline)) void hold_row(resizer *self, const uint8_t *row, int y) {
  size_t whole = self->length / PIECE_BYTES * PIECE_BYTES, step = (size_t)self->held_rows * PIECE_BYTES;
  uint8_t *to = self->group + y % self->held_rows * PIECE_BYTES;
  for (size_t x = 0; x < whole; x += PIECE_BYTES, to += step) {
    UNROLLED (int i = 0; i < PIECE_BYTES; i += VECTOR_BYTES) wasm_v128_store(to + i, wasm_v128_load(row + x + i));
  }
  memcpy(to, row + whole, self->length - whole);
  int height = self->result.height;
  while (self->rows_out < height && self->down.first[self->rows_out] + self->down.taps <= y + 1) {
    int done = self->rows_out++, in_band = done % BAND_ROWS;
    blend_held_rows(self, done);
    if (in_band == BAND_ROWS - 1 || done == height - 1) narrow_band(self, done - in_band, in_band + 1);
  }
}

void resizer_push(resizer *self, const uint8_t *row) {
  int y = self->rows_in++, end = self->down.first[self->result.height - 1] + self->down.taps;
  if (y < self->down.first[0] || y >= end) return;
  if (self->across.only_copies && self->down.only_copies) {
    memcpy(picture_row(&self->result, self->rows_out++), row + self->start, self->length);
    return;
  }
  if (self->down.is_coarse) return hold_row(self, row + self->start, y);
  memcpy(self->group + y % GROUP_ROWS * self->stride, row + self->start, self->length);
  if (y % GROUP_ROWS == GROUP_ROWS - 1 || y == end - 1) blend_group(self, y - y % GROUP_ROWS);
}

picture resizer_finish(resizer *self) {
  if (self->rows_out != self->result.height) __builtin_trap();
  picture result = self->result;
  resizing_filter_free(&self->across);
  resizing_filter_free(&self->down);
  free(self->pairs_across);
  free(self->group);
  free(self->sums);
  free(self->band);
  free(self->columns);
  free(self->narrowed);
  free(self);
  return result;
}
