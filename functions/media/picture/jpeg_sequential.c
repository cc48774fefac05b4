// A sequential JPEG has one scan, which holds each block whole. So it streams, one row of units at a time.

#include "picture/jpeg_lanes.h"

typedef struct {
  huffman_code changes;  // Each average is coded as a change from the last.
  huffman_runs runs;
  huffman_skips skips;
} codes;

// At fixed addresses, because in WebAssembly a look-up then needs neither an addition nor a bounds check.
static codes brightness_codes, colour_codes;

// Decodes the coefficients up to `last`, and passes over the others.
static inline __attribute__((always_inline)) bool read_coefficients(const codes *codes, bits *in, int16_t *block,
                                                                    const uint16_t *places, uint32_t last) {
  uint32_t k = 0;
  bits_refill(in);
  do {
    // The look-up needs fewer bits than two runs leave, so it does not wait for the refill.
    run next = codes->runs.short_runs[in->word >> (64 - RUN_BITS)];
    bits_refill(in);
    int value = huffman_take_run(next, &codes->skips.code, in, &k);
    block[places[k]] = value;
    if (k >= last) break;
    value = huffman_take_run(codes->runs.short_runs[in->word >> (64 - RUN_BITS)], &codes->skips.code, in, &k);
    block[places[k]] = value;
  } while (k < last);
  if (k < DCTSIZE2 - 1) return huffman_skip_block(&codes->skips, in, DCTSIZE2 - 1 - k);
  return k == DCTSIZE2 - 1 || k >= ENDS_BLOCK;
}

// Where the blocks of one component's next unit go.
typedef struct {
  int16_t *unit;
  int across, count;
  int offsets[D_MAX_BLOCKS_IN_MCU];
  const uint16_t *places;
  uint32_t last_wanted;
  int average;
} cursor;

static inline __attribute__((always_inline)) bool read_blocks(const codes *codes, bits *in, cursor *to,
                                                              bool only_averages) {
  for (int i = 0; i < to->count; i++) {
    int change;
    if (!huffman_take_change(&codes->changes, in, &change)) return false;
    int16_t *block = to->unit + to->offsets[i];
    *block = to->average = (int16_t)(to->average + change);
    if (only_averages || to->last_wanted == 0 ? !huffman_skip_block(&codes->skips, in, DCTSIZE2 - 1)
                                              : !read_coefficients(codes, in, block, to->places, to->last_wanted)) {
      return false;
    }
  }
  to->unit += to->across;
  return true;
}

static cursor cursor_at(const jpeg_component *component, int average, int unit) {
  cursor self = {
      .unit = jpeg_block_at(component, unit * component->across, 0),
      .across = component->across,
      .places = component->places,
      .last_wanted = component->last_wanted,
      .average = average,
  };
  for (int y = 0; y < component->down; y++) {
    int row = y * component->batches_across * component->batch_length;
    for (int x = 0; x < component->across; x++) self.offsets[self.count++] = row + x;
  }
  return self;
}

static inline __attribute__((always_inline)) int read_units(jpeg_scan *scan, int unit, int end, bool only_averages) {
  static cursor cursors[RGB];
  int count = scan->jpeg->num_components;
  for (int i = 0; i < count; i++) cursors[i] = cursor_at(&scan->components[i], scan->averages[i], unit);
  bits in = jpeg_scan_borrow_bits(scan);
  for (size_t last = jpeg_scan_last_start(scan); unit < end && jpeg_scan_used_bits(&in) <= last; unit++) {
    if (!read_blocks(&brightness_codes, &in, &cursors[0], only_averages)) return -1;
    if (count == 1) continue;
    if (!read_blocks(&colour_codes, &in, &cursors[1], only_averages)) return -1;
    if (!read_blocks(&colour_codes, &in, &cursors[2], only_averages)) return -1;
  }
  scan->used_bits = jpeg_scan_used_bits(&in);
  for (int i = 0; i < count; i++) scan->averages[i] = cursors[i].average;
  memset(cursors, 0, sizeof cursors);
  return unit;
}

static int read_averages(jpeg_scan *scan, int row, int first, int end) {
  (void)row;
  return read_units(scan, first, end, true);
}

static int read_frequencies(jpeg_scan *scan, int row, int first, int end) {
  (void)row;
  return read_units(scan, first, end, false);
}

static int read_in_lanes_or_alone(jpeg_scan *scan, int row, int first, int end) {
  for (int i = 0; i < scan->jpeg->num_components; i++) {
    int batch_units = BATCH_BLOCKS / scan->components[i].across, batch_end = (first / batch_units + 1) * batch_units;
    if (batch_end < end) end = batch_end;
  }
  int next = jpeg_lanes_read(scan, first, end);
  if (next > first) return next;
  for (int i = 0; i < scan->jpeg->num_components; i++) {
    if (scan->components[i].last_wanted > 0) return read_frequencies(scan, row, first, end);
  }
  return read_averages(scan, row, first, end);
}

static void codes_init(codes *self, j_decompress_ptr jpeg, const jpeg_component_info *info) {
  huffman_code_init(&self->changes, jpeg, jpeg->dc_huff_tbl_ptrs, info->dc_tbl_no);
  huffman_skips_init(&self->skips, jpeg, info->ac_tbl_no);
  huffman_runs_init(&self->runs, &self->skips.code);
}

// A frame of Motion JPEG has no tables of its own, and is left to libjpeg, which knows the standard ones.
static bool has_tables(j_decompress_ptr jpeg, const jpeg_component_info *info) {
  return info->dc_tbl_no < NUM_HUFF_TBLS && jpeg->dc_huff_tbl_ptrs[info->dc_tbl_no] != NULL &&
         info->ac_tbl_no < NUM_HUFF_TBLS && jpeg->ac_huff_tbl_ptrs[info->ac_tbl_no] != NULL;
}

bool jpeg_is_plain_sequential(j_decompress_ptr jpeg) {
  if (jpeg->arith_code || jpeg_has_multiple_scans(jpeg)) return false;
  if (jpeg->jpeg_color_space != JCS_GRAYSCALE && jpeg->jpeg_color_space != JCS_YCbCr) return false;
  int blocks = 0;
  for (int i = 0; i < jpeg->num_components; i++) {
    const jpeg_component_info *info = &jpeg->comp_info[i];
    if (jpeg->cur_comp_info[i] != info || !has_tables(jpeg, info)) return false;
    if (i > 1 && (info->dc_tbl_no != info[-1].dc_tbl_no || info->ac_tbl_no != info[-1].ac_tbl_no)) return false;
    blocks += info->h_samp_factor * info->v_samp_factor;
  }
  return blocks <= D_MAX_BLOCKS_IN_MCU;
}

void jpeg_read_sequential(jpeg_scan *scan, decoding *decoding) {
  j_decompress_ptr jpeg = scan->jpeg;
  jpeg_component *components = scan->components, *end = components + jpeg->num_components;
  codes_init(&brightness_codes, jpeg, &jpeg->comp_info[0]);
  if (jpeg->num_components > 1) codes_init(&colour_codes, jpeg, &jpeg->comp_info[1]);
  jpeg_components_announce(components, jpeg->num_components, decoding);
  for (jpeg_component *component = components; component < end; component++) jpeg_component_take_steps(component, jpeg);
  scan->units_across = components->blocks_across / components->across;
  scan->units_down = components->blocks_down / components->down;
  jpeg_lanes_open(scan, (const huffman_code *[]){&brightness_codes.changes, &colour_codes.changes},
                  (const huffman_code *[]){&brightness_codes.skips.code, &colour_codes.skips.code});
  for (int row = 0; row < scan->units_down; row++) {
    jpeg_scan_read_row(scan, row, read_in_lanes_or_alone);
    for (jpeg_component *component = components; component < end; component++) {
      jpeg_component_push(component, row, decoding);
    }
  }
  jpeg_lanes_close();
  scan->read_rest = read_averages;
  jpeg_scan_finish(scan);
  // Zeros do not travel.
  memset(&brightness_codes, 0, sizeof brightness_codes);
  memset(&colour_codes, 0, sizeof colour_codes);
}
