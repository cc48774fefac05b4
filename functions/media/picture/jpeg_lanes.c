#include "picture/jpeg_lanes.h"

#include "picture/jpeg_lane_tables.h"

#define EACH_LANE UNROLLED (int lane = 0; lane < LANES; lane++)

enum { LANES = 6, MIN_LANE_UNITS = 16, USUAL_LANE_UNITS = 128, MAX_LANE_UNITS = 1024, LANE_VALUES = 1 << 15 };

// All is at fixed addresses, because in WebAssembly a masked index then needs no bounds check.
static lane_tables brightness_tables, colour_tables;

// Each block has its wanted coefficients in zigzag order. The latest has them all, by the count in the lane's state.
static int16_t values[LANES][LANE_VALUES + DCTSIZE2], latest[LANES][(1 << (32 - COUNT_SHIFT)) + DCTSIZE2];
enum { FIRST_COUNT = COUNT_BIAS + 1 };
static uint32_t unit_starts[LANES][MAX_LANE_UNITS + 1];

// Being volatile keeps the lanes' steps in turn. The compiler would put each lane's together, and a processor then has room
// to overlap only three lanes (journal 2080). States that lay side by side would be made into slow vectors.
static struct {
  volatile uint32_t state;
  uint32_t next_bit;
} cursors[LANES];

static struct {
  uint32_t top_rows[RGB][BATCH_BLOCKS];  // Where the first row of a batch's blocks is among a lane's values.
  int blocks[RGB], block_values[RGB], most_block_values, unit_values;
  int units_read, most_units_read;  // By each lane.
  int first_sound[LANES];           // The unit after the lane's last bad one.
  int from[LANES], to[LANES];       // The units that it hands on.
  int lane, joined_lanes;
  uint32_t unit_bits;  // The recent mean.
  int idle_calls;      // Lanes never fall into step where a picture is blank, and then rest for a while.
  bool has_tables;
} lanes;

INLINE uint64_t word_at(uint32_t state) {
  return load8_big_endian(jpeg_chunk + state / 8 % CHUNK_ROOM_BYTES) << state % 8;
}

INLINE uint32_t state_after(uint32_t coefficients) { return (COUNT_BIAS + coefficients) << COUNT_SHIFT; }

// Reads symbols of any length, until `count` coefficients are done or the block ends.
static __attribute__((noinline)) uint32_t read_slowly(const huffman_code *code, int lane, uint32_t state,
                                                      uint32_t count) {
  while (state < state_after(count)) {
    uint64_t word = word_at(state);
    symbol next = huffman_peek(code, word);
    if (count > 1 && next != NO_SYMBOL && ends_block(next)) return state + code_bits(next);
    if (next == NO_SYMBOL || state + step_of(next) >= state_after(count + 1)) {
      lanes.first_sound[lane] = lanes.units_read + 1;
      return state + 1;
    }
    state += step_of(next);
    uint32_t mask = (1u << value_bits(next)) - 1, digits = word >> (64 - code_bits(next) - value_bits(next));
    latest[lane][state >> COUNT_SHIFT] = signed_value(digits & mask, mask);
  }
  return state;
}

// During a round a lane's word stands still, and its state counts the bits from that word's start. So the state is also
// what the word is shifted by, and is all that a lane needs a register for.
typedef struct {
  uint64_t word;
  uint32_t start, state;
} window;

INLINE window open_window(int lane) {
  uint32_t state = cursors[lane].state, start = state & 8 * (CHUNK_ROOM_BYTES - 1);
  return (window){load8_big_endian(jpeg_chunk + start / 8), start, state - start};
}

INLINE uint64_t next_bits(const window *self) { return self->word << self->state % 64; }

// Returns the state that the step leads to, which is negative if it was not taken.
INLINE uint32_t try_step(int lane, window *self, uint32_t step) {
  uint32_t tried = self->state + step;
  cursors[lane].state = self->state = __builtin_unpredictable((int32_t)tried < 0) ? self->state : tried;
  return tried;
}

INLINE void close_window(int lane, const window *self) { cursors[lane].state = self->start + self->state; }

// Takes each lane as far as one load goes, without a branch. Returns whether any that is short of `goal` may go on.
INLINE bool keep_values(const lane_tables *tables, uint32_t goal) {
  window windows[LANES];
  uint32_t least = UINT32_MAX;
  UNROLLED (int i = 0; i < SHORT_STEPS; i++) {
    EACH_LANE {
      if (i == 0) windows[lane] = open_window(lane);
      uint32_t index = index_of(next_bits(&windows[lane]), GROUP_INDEX_BITS, false);
      wasm_v128_store(&latest[lane][(windows[lane].state >> COUNT_SHIFT) + 1], wasm_i16x8_load8x8(tables->groups[index]));
      try_step(lane, &windows[lane], tables->group_steps[index]);
    }
  }
  EACH_LANE {
    uint64_t word = next_bits(&windows[lane]);
    const value_step *run = &tables->runs[index_of(word, VALUE_INDEX_BITS, true)];
    uint32_t tried = try_step(lane, &windows[lane], run->step);
    close_window(lane, &windows[lane]);
    latest[lane][tried >> COUNT_SHIFT] = (word >> run->shift) + run->bias;
    least = least < tried ? least : tried;
  }
  return least < goal;
}

// Likewise, up to the end of the block.
INLINE bool skip_values(const lane_tables *tables) {
  window windows[LANES];
  uint32_t all = UINT32_MAX;
  UNROLLED (int i = 0; i < SHORT_STEPS; i++) {
    EACH_LANE {
      if (i == 0) windows[lane] = open_window(lane);
      try_step(lane, &windows[lane], tables->short_skips[index_of(next_bits(&windows[lane]), SKIP_INDEX_BITS, false)]);
    }
  }
  EACH_LANE {
    all &= try_step(lane, &windows[lane], tables->skips[index_of(next_bits(&windows[lane]), VALUE_INDEX_BITS, true)]);
    close_window(lane, &windows[lane]);
  }
  return (int32_t)all >= 0;
}

// Returns whether every lane's block has ended. Those that the table cannot end are left, unless it `insists`.
INLINE bool end_blocks(const lane_tables *tables, bool insists) {
  const uint32_t earliest = state_after(DCTSIZE2 - MOST_LEFT);
  int any = 0;
  EACH_LANE {
    uint32_t state = cursors[lane].state, place = (state > earliest ? state : earliest) >> COUNT_SHIFT & MOST_LEFT;
    int bits = (int)(tables->endings[word_at(state) >> (64 - ENDING_INDEX_BITS)] >> 4 * place & 15) - 1;
    state = insists && __builtin_expect(bits < 0, false) ? read_slowly(tables->run_code, lane, state, DCTSIZE2) : state + bits;
    cursors[lane].next_bit = state & BIT_MASK;
    any |= bits;
  }
  return any >= 0;
}

// Every lane reads one block. So all are at the same block of their units, and share its tables.
INLINE void read_block(const lane_tables *tables, uint32_t at, uint32_t count) {
  EACH_LANE {
    uint32_t start = state_after(0) | cursors[lane].next_bit;
    uint64_t word = word_at(start);
    const value_step *change = &tables->changes[word >> (64 - CHANGE_INDEX_BITS)];
    latest[lane][FIRST_COUNT] = (word >> change->shift) + change->bias;
    cursors[lane].state = start + change->step;
    if (__builtin_expect(change->step == NO_STEP, false))
      cursors[lane].state = read_slowly(tables->change_code, lane, start, 1);
  }
  while (count > 1 && keep_values(tables, state_after(count))) continue;
  // Most blocks of colour are nearly empty.
  if (tables == &brightness_tables || !end_blocks(tables, false)) {
    while (skip_values(tables)) continue;
    end_blocks(tables, true);
  }
  EACH_LANE values[lane][at % LANE_VALUES] = latest[lane][FIRST_COUNT];
  // Lanes overshoot, so this clears as much as any component keeps.
  for (uint32_t k = 0, most = lanes.most_block_values; most > 1 && k < most; k += 8) {
    EACH_LANE {
      int16_t *from = &latest[lane][FIRST_COUNT + k % DCTSIZE2];
      wasm_v128_store(&values[lane][at % LANE_VALUES + k % DCTSIZE2], wasm_v128_load(from));
      wasm_v128_store(from, wasm_i16x8_splat(0));
    }
  }
}

static __attribute__((noinline)) void read_brightness(uint32_t at, uint32_t count) {
  read_block(&brightness_tables, at, count);
}
static __attribute__((noinline)) void read_colour(uint32_t at, uint32_t count) {
  read_block(&colour_tables, at, count);
}

// Whether the unit that the lane is about to read is one that the next lane has begun.
static bool try_to_join(int lane) {
  int *theirs = &lanes.from[lane + 1];
  const uint32_t *starts = unit_starts[lane + 1];
  while (*theirs < lanes.units_read && starts[*theirs] < cursors[lane].next_bit) ++*theirs;
  return starts[*theirs] == cursors[lane].next_bit;
}

// Reads until every lane has joined the next or can do no more.
static void read_ahead(uint32_t start, uint32_t stretch, uint32_t end, int most_units) {
  bool has_joined[LANES] = {0};
  int first_sound[LANES] = {0};
  for (int lane = 0; lane < LANES; lane++) {
    cursors[lane].next_bit = unit_starts[lane][0] = start + lane * stretch;
    lanes.from[lane] = lanes.to[lane] = lanes.first_sound[lane] = 0;
  }
  lanes.units_read = 0;
  for (uint32_t at = 0, busy = true; busy && lanes.units_read < most_units;) {
    for (int c = 0; c < RGB; c++) {
      for (int i = 0, count = lanes.block_values[c]; i < lanes.blocks[c]; i++, at += count) {
        c == 0 ? read_brightness(at, count) : read_colour(at, count);
      }
    }
    lanes.units_read++;
    busy = false;
    EACH_LANE unit_starts[lane][lanes.units_read] = cursors[lane].next_bit = cursors[lane].next_bit > end ? end + 1 : cursors[lane].next_bit;
    EACH_LANE {
      if (has_joined[lane] || cursors[lane].next_bit > end) continue;
      lanes.to[lane] = lanes.units_read;
      first_sound[lane] = lanes.first_sound[lane];
      if (lane < LANES - 1) busy |= !(has_joined[lane] = try_to_join(lane));
    }
  }
  int count = 0;
  while (count < LANES && (count == 0 || has_joined[count - 1]) && first_sound[count] <= lanes.from[count] &&
         lanes.from[count] < lanes.to[count]) {
    count++;
  }
  lanes.lane = 0;
  lanes.joined_lanes = count;
}

static void refill(jpeg_scan *scan) {
  enum { IDLE_CALLS = 32 };
  int most_units = least(LANE_VALUES / lanes.unit_values, MAX_LANE_UNITS), units = most_units * 3 / 4;
  // Lanes that are whole rows apart meet similar blocks, and so wait less for each other.
  units = least(units, (USUAL_LANE_UNITS / scan->units_across + 1) * scan->units_across);
  uint32_t stretch = (8 * scan->length - scan->used_bits) / LANES;
  if (stretch > units * lanes.unit_bits) stretch = units * lanes.unit_bits;
  if (stretch < MIN_LANE_UNITS * lanes.unit_bits) return;
  if (!lanes.has_tables) lane_tables_fill(&brightness_tables, lanes.most_block_values > 1);
  if (!lanes.has_tables && lanes.blocks[1] > 0) lane_tables_fill(&colour_tables, lanes.most_block_values > 1);
  lanes.has_tables = true;

  read_ahead(scan->used_bits, stretch, 8 * scan->length, most_units);
  if (lanes.units_read > lanes.most_units_read) lanes.most_units_read = lanes.units_read;
  int gained = 0, last = lanes.joined_lanes - 1;
  for (int lane = 0; lane <= last; lane++) gained += lanes.to[lane] - lanes.from[lane];
  if (gained > 0) lanes.unit_bits = (unit_starts[last][lanes.to[last]] - scan->used_bits) / gained + 1;
  if (gained < 2 * lanes.units_read) lanes.idle_calls = IDLE_CALLS;
}

// Turns blocks that lie at these offsets into columns of a batch.
static void store_frequencies(const jpeg_component *component, int16_t *to, const int16_t *from,
                              const uint32_t offsets[], int blocks) {
  int count = component->last_wanted + 1;
  for (int block = 0; blocks < DCTSIZE && block < blocks; block++) {
    for (int k = 1; k < count; k++) to[component->places[k] + block] = from[offsets[block] + k];
  }
  for (int next = 0; blocks >= DCTSIZE && next < blocks; next += DCTSIZE) {
    int block = next < blocks - DCTSIZE ? next : blocks - DCTSIZE;
    for (int k = 1; k < count; k += DCTSIZE) {
      v128_t rows[DCTSIZE];
      UNROLLED (int i = 0; i < DCTSIZE; i++) rows[i] = wasm_v128_load(from + offsets[block + i] + k);
      transpose(rows, DCTSIZE);
      UNROLLED (int i = 0; i < DCTSIZE; i++) wasm_v128_store(to + component->places[k + i] + block, rows[i]);
    }
  }
}

// Turns the changes into averages, and returns the last. Inlined for the usual shapes of a unit.
INLINE int add_up_changes(int16_t *to, const int16_t *from, int units, int across, int down, int row_length, int count, int sum) {
  for (int stride = lanes.unit_values; units > 0; units--, to += across, from += stride) {
    for (int y = 0; y < down; y++) {
      for (int x = 0; x < across; x++) to[y * row_length + x] = sum += from[(y * across + x) * count];
    }
  }
  return (int16_t)sum;
}

// The units must be in one batch.
static void hand_on(const jpeg_component *component, int *average, const int16_t *from, int first, int units) {
  int count = component->last_wanted + 1, across = component->across, down = component->down;
  int row_length = component->batches_across * component->batch_length;
  int16_t *batch = jpeg_block_at(component, first * across, 0);
  *average = across * down == 1         ? add_up_changes(batch, from, units, 1, 1, row_length, count, *average)
             : across == 2 && down == 2 ? add_up_changes(batch, from, units, 2, 2, row_length, count, *average)
                                        : add_up_changes(batch, from, units, across, down, row_length, count, *average);
  for (int y = 0; count > 1 && y < down; y++) {
    store_frequencies(component, batch + y * row_length, from + y * across * count, lanes.top_rows[component->index],
                      units * across);
  }
}

int jpeg_lanes_read(jpeg_scan *scan, int first, int end) {
  // Units that are left at a restart marker were read from filler.
  if (scan->used_bits == 0) lanes.lane = lanes.joined_lanes;
  if (lanes.idle_calls > 0) lanes.idle_calls--;
  if (lanes.lane == lanes.joined_lanes && lanes.idle_calls == 0) refill(scan);
  if (lanes.lane == lanes.joined_lanes) return first;
  int lane = lanes.lane, from = lanes.from[lane];
  if (end - first > lanes.to[lane] - from) end = first + lanes.to[lane] - from;
  const int16_t *unit = values[lane] + from * lanes.unit_values;
  for (int c = 0; c < scan->jpeg->num_components; c++) {
    hand_on(&scan->components[c], &scan->averages[c], unit, first, end - first);
    unit += lanes.blocks[c] * lanes.block_values[c];
  }
  lanes.from[lane] += end - first;
  scan->used_bits += unit_starts[lane][lanes.from[lane]] - unit_starts[lane][from];
  lanes.lane += lanes.from[lane] == lanes.to[lane];
  scan->wants_full_chunk = lanes.lane == lanes.joined_lanes;
  return end;
}

void jpeg_lanes_open(const jpeg_scan *scan, const huffman_code *const changes[2], const huffman_code *const runs[2]) {
  brightness_tables.change_code = changes[0];
  brightness_tables.run_code = runs[0];
  colour_tables.change_code = changes[1];
  colour_tables.run_code = runs[1];
  for (int c = 0; c < scan->jpeg->num_components; c++) {
    lanes.blocks[c] = scan->components[c].across * scan->components[c].down;
    lanes.block_values[c] = scan->components[c].last_wanted + 1;
    if (lanes.block_values[c] > lanes.most_block_values) lanes.most_block_values = lanes.block_values[c];
    lanes.unit_values += lanes.blocks[c] * lanes.block_values[c];
  }
  for (int c = 0; c < scan->jpeg->num_components; c++) {
    for (int x = 0, across = scan->components[c].across; x < BATCH_BLOCKS; x++) {
      lanes.top_rows[c][x] = x / across * lanes.unit_values + x % across * lanes.block_values[c];
    }
  }
  int64_t unit_bytes = scan->source->size / (scan->units_across * scan->units_down) + 1;
  lanes.unit_bits = 8 * (unit_bytes < MAX_UNIT_BYTES ? unit_bytes : MAX_UNIT_BYTES);
}

// Zeros do not travel. Pages that were never touched stay so.
void jpeg_lanes_close(void) {
  if (lanes.has_tables) {
    memset(&brightness_tables, 0, sizeof brightness_tables);
    memset(&colour_tables, 0, sizeof colour_tables);
    memset(latest, 0, sizeof latest);
    memset(unit_starts, 0, sizeof unit_starts);
    EACH_LANE memset(values[lane], 0, (lanes.most_units_read * lanes.unit_values + DCTSIZE2) * sizeof **values);
  }
  memset(&lanes, 0, sizeof lanes);
}
