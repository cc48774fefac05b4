#include "hevc/residual_tables.h"

enum { NO_LANE = 0x80, FLAT_WEIGHT = 16, MAX_RICE = 4 };

// The logarithm of the largest side, plus the largest depth.
enum { MOST_BITS = 5 + 10 };

residual_tables hevc_residual_tables;

static const uint8_t DEFAULT_WEIGHTS[8][8] = {{16, 16, 16, 16, 17, 18, 21, 24}, {16, 16, 16, 16, 17, 19, 22, 25},
                                              {16, 16, 17, 18, 20, 22, 25, 29}, {16, 16, 18, 21, 24, 27, 31, 36},
                                              {17, 17, 20, 24, 30, 35, 41, 47}, {18, 19, 22, 27, 35, 44, 54, 65},
                                              {21, 22, 25, 31, 41, 54, 70, 88}, {24, 25, 29, 36, 47, 65, 88, 115}};

// Those of inter blocks are the same along each diagonal.
static const uint8_t DEFAULT_INTER_WEIGHTS[15] = {16, 16, 16, 16, 17, 18, 20, 24, 25, 28, 33, 41, 54, 71, 91};

static void make_scans(int log) {
  int side = 1 << log, step = 0;
  for (int diagonal = 0; diagonal < 2 * side; diagonal++) {
    for (int x = most(0, diagonal - side + 1); x <= least(diagonal, side - 1); x++) {
      tables->cells[DIAGONAL_SCAN][log][step++] = 8 * x + diagonal - x;
    }
  }
  ROLLED (step = 0; step < side * side; step++) {
    tables->cells[HORIZONTAL_SCAN][log][step] = step % side * 8 + step / side;
    tables->cells[VERTICAL_SCAN][log][step] = step / side * 8 + step % side;
    for (int scan = 0; scan < SCANS; scan++) tables->steps[scan][log][tables->cells[scan][log][step]] = step;
  }
}

void hevc_residual_make_tables(void) {
  static const uint8_t LONE_CONTEXTS[4][4] = {{0, 1, 4, 5}, {2, 3, 4, 5}, {6, 6, 8, 8}, {7, 7, 8, 8}};
  ROLLED (int log = 0; log < 4; log++) make_scans(log);
  ROLLED (int i = 0; i < SCANS * GROUP; i++) {
    int scan = i / GROUP, step = i % GROUP, x = tables->cells[scan][2][step] / 8, y = tables->cells[scan][2][step] % 8;
    uint8_t contexts[PATTERNS] = {x + y == 0 ? 2 : x + y < 3, most(2 - y, 0), most(2 - x, 0), 2, LONE_CONTEXTS[y][x]};
    for (int pattern = 0; pattern < PATTERNS; pattern++)
      tables->context_offsets[8 * scan + pattern][step] = contexts[pattern] * sizeof(cabac_context);
    tables->step_of_lane[scan][4 * x + y] = step;
  }
  ROLLED (int i = 0, bins; i < (MAX_RICE + 1) << SHORT_ESCAPE_BINS; i++) {
    int rice = i >> SHORT_ESCAPE_BINS, value = escape_in((uint64_t)i << (64 - SHORT_ESCAPE_BINS), rice, &bins);
    tables->short_escapes[rice][(uint8_t)i] = bins > SHORT_ESCAPE_BINS ? UINT8_MAX : value << 8 | bins;
  }
  ROLLED (int i = 0; i < 256 * 8; i++) {
    int from_bit = i / 8 >> i % 8;
    tables->early_ranks[i / 8] |= (uint64_t)(from_bit & 1 ? __builtin_popcount(from_bit) - 1 : NO_LANE) << i % 8 * 8;
  }
  ROLLED (int i = 0; i < 256; i++)
    tables->late_ranks[i] =
        wasm_u64x2_make(__builtin_popcount(i) * UINT64_C(0x0101010101010101), tables->early_ranks[i]);
  ROLLED (int rice = 0; rice <= MAX_RICE; rice++) tables->rice_limits[rice] = rice < MAX_RICE ? 3u << rice : UINT32_MAX;
  ROLLED (int i = 0; i < 128; i++) {
    static const uint8_t FACTORS[6] = {40, 45, 51, 57, 64, 72};
    int shift = MOST_BITS - 5 - i / 6, right = most(shift, 0);
    tables->scalings[i] = (scaling){FACTORS[i % 6] << (right - shift), 1 << right >> 1, right};
  }
}

void hevc_residual_clear(void) { memset(tables, 0, sizeof *tables); }

static void spread_weights(int list, int size, const hevc_scaling_list *given) {
  int side = 4 << size, coarseness = most(size - 1, 0), largest = 0;
  if (tables->largest_weights[list][size] > 0 && memcmp(&tables->spread_lists[list][size], given, sizeof *given) == 0)
    return;
  tables->spread_lists[list][size] = *given;
  ROLLED (int i = 0; i < side * side; i++) {
    int x = i >> (size + 2), y = i & (side - 1), column = x >> coarseness, row = y >> coarseness;
    int weight = size == 0                 ? FLAT_WEIGHT
                 : list < HEVC_INTER_LISTS ? DEFAULT_WEIGHTS[row][column]
                                           : DEFAULT_INTER_WEIGHTS[row + column];
    if (given->is_own)
      weight =
          i == 0 ? given->first : given->weights[tables->steps[DIAGONAL_SCAN][size == 0 ? 2 : 3][column * 8 + row]];
    tables->weights[list][size][x / 4 * 8 + y / 4][x % 4 * 4 + y % 4] = weight;
    largest = most(largest, weight);
  }
  tables->largest_weights[list][size] = largest;
}

void hevc_residual_start(const hevc_headers *headers) {
  tables->hides_signs = headers->hides_signs, tables->large_levels = 0;
  tables->cell_mask = headers->has_scaling_lists ? 63 : 0;
  tables->scaling_offset = 6 * (MOST_BITS - headers->depth);
  ROLLED (int i = 0; !headers->has_scaling_lists && i < 8 * 4; i++) {
    tables->largest_weights[i / 4][i % 4] = 0;
    UNROLLED (int half = 0; half < 2; half++)
      wasm_v128_store(tables->weights[i / 4][i % 4][0] + 8 * half, wasm_i16x8_splat(FLAT_WEIGHT));
  }
  int lists = !headers->has_scaling_lists ? 0 : headers->inter.list_count > 0 ? 2 * HEVC_PLANES : HEVC_PLANES;
  ROLLED (int i = 0; i < 4 * lists; i++)
    spread_weights(i / 4 + (i / 4 >= HEVC_PLANES), i % 4, &headers->scaling_lists[i % 4][i / 4]);
}
