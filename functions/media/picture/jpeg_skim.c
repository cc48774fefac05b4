#include "picture/jpeg_skim.h"

#include <jerror.h>
#include <stdlib.h>

#include "io/bytes.h"
#include "picture/jpeg_huffman.h"
#include "picture/jpeg_input.h"
#include "picture/planes.h"

// A unit is the blocks of every component that cover one patch of the picture: JPEG's "MCU".
enum { MAX_UNIT_BYTES = D_MAX_BLOCKS_IN_MCU * DCTSIZE2 * (MAX_CODE_BITS + MAX_VALUE_BITS) / 8 + 16 };
enum { CHUNK_BYTES = 4 * MAX_UNIT_BYTES, ESCAPE = 0xFF, MID_GREY = 128 };

// The scan's bytes up to the next marker, a chunk at a time, and without their escapes.
typedef struct {
  size_t used_bits, length;
  int marker;  // Zero until the chunk reaches it.
  uint8_t bytes[CHUNK_BYTES + MAX_UNIT_BYTES];
} segment;

typedef struct {
  huffman_code changes;  // Each average is coded as a change from the last.
  huffman_skips skips;
} codes;

// At fixed addresses, because in WebAssembly a look-up then needs neither an addition nor a bounds check.
static codes brightness_codes, colour_codes;

typedef struct {
  int16_t average;
  int step;          // Of the average's quantisation.
  int across, down;  // Blocks in a unit.
  int first_block;
  picture band;  // One row of units.
  resizer *resizer;
} component;

typedef struct {
  segment input;
  int count, blocks_in_unit, brightness_blocks;
  component components[RGB];
  int16_t *changes;  // Of each block in one row of units.
} scan;

// Copies whole words until one holds an escape, and returns how many bytes came before it.
static __attribute__((noinline)) size_t copy_until_escape(uint8_t *to, const uint8_t *from, size_t count) {
  const uint64_t ONES = UINT64_MAX / 255;
  size_t done = 0;
  for (uint64_t word; done + sizeof word <= count; done += sizeof word) {
    memcpy(&word, from + done, sizeof word);
    memcpy(to + done, &word, sizeof word);
    uint64_t escapes = (~word - ONES) & word & ONES << 7;
    if (escapes != 0) return done + __builtin_ctzll(escapes) / 8;
  }
  return done;
}

static void top_up(segment *self, j_decompress_ptr jpeg) {
  self->length -= self->used_bits / 8;
  memmove(self->bytes, self->bytes + self->used_bits / 8, self->length);
  self->used_bits %= 8;
  struct jpeg_source_mgr *source = jpeg->src;
  while (self->marker == 0 && self->length < CHUNK_BYTES) {
    size_t room = CHUNK_BYTES - 1 - self->length, held = source->bytes_in_buffer;
    size_t copied = copy_until_escape(self->bytes + self->length, source->next_input_byte, held < room ? held : room);
    self->length += copied;
    source->next_input_byte += copied;
    source->bytes_in_buffer -= copied;

    int byte = next_byte(jpeg);
    if (byte == ESCAPE) {
      while ((self->marker = next_byte(jpeg)) == ESCAPE) continue;
    }
    if (self->marker == 0) self->bytes[self->length++] = byte;
  }
}

// Damage often shows only as bytes that are left over here. Returns the marker that ends the segment.
static int finish_segment(segment *self, j_decompress_ptr jpeg) {
  if (self->marker == 0) top_up(self, jpeg);
  int left_over = self->length - (self->used_bits + 7) / 8, marker = self->marker;
  if (left_over > 0) WARNMS2(jpeg, JWRN_EXTRANEOUS_DATA, left_over, marker);
  self->used_bits = self->length = self->marker = 0;
  return marker;
}

static inline __attribute__((always_inline)) bool read_blocks(const codes *codes, bits *in, int16_t *change,
                                                              int count) {
  for (const int16_t *end = change + count; change < end; change++) {
    bits_refill(in);
    symbol size = huffman_peek(&codes->changes, in->word);
    if (size == NO_SYMBOL || coefficients_in(size) > 1) return false;
    uint64_t word = in->word << code_bits(size);
    unsigned length = value_bits(size);
    // A change whose first bit is 0 is negative.
    *change = (word >> 1 >> (63 - length)) - (word >> 63 ? 0 : (1u << length) - 1);
    bits_drop(in, code_bits(size) + length);
    if (!huffman_skip_block(&codes->skips, in)) return false;
  }
  return true;
}

// Reads the units from `first` to `end`, or as many as the chunk is sure to hold. Returns the next, or
// -1 at a bad code. It calls nothing that may pause, which would slow it down with the means to.
static __attribute__((noinline)) int read_units(scan *self, int first, int end) {
  segment *input = &self->input;
  size_t last_bit = 8 * (input->length - (input->marker == 0 ? MAX_UNIT_BYTES : 0)), used = input->used_bits;
  bits in = {.next = input->bytes + used / 8};
  bits_refill(&in);
  bits_drop(&in, used % 8);
  int blocks = self->blocks_in_unit, brightness = self->brightness_blocks;
  int16_t *change = self->changes + first * blocks;
  int unit = first;
  for (; unit < end && used <= last_bit; unit++, change += blocks) {
    if (!read_blocks(&brightness_codes, &in, change, brightness)) return -1;
    if (!read_blocks(&colour_codes, &in, change + brightness, blocks - brightness)) return -1;
    used = 8 * (in.next - input->bytes) - in.count;
  }
  input->used_bits = used;
  return unit;
}

static __attribute__((noinline)) void add_up(component *self, const int16_t *changes, int blocks_in_unit, int first,
                                             int end) {
  component c = *self;
  for (int unit = first; unit < end; unit++) {
    const int16_t *change = changes + unit * blocks_in_unit + c.first_block;
    for (int y = 0; y < c.down; y++) {
      uint8_t *pixel = picture_row(&c.band, y) + unit * c.across;
      for (int x = 0; x < c.across; x++) {
        c.average += *change++;
        pixel[x] = clamp_to_byte(((c.average * c.step + DCTSIZE / 2) >> 3) + MID_GREY);
      }
    }
  }
  self->average = c.average;
}

// The units are in one row, and no restart comes between them.
static void read_stretch(scan *self, j_decompress_ptr jpeg, int first, int end) {
  segment *input = &self->input;
  for (int unit = first; unit < end;) {
    if (input->marker == 0 && input->used_bits + 8 * MAX_UNIT_BYTES > 8 * input->length) top_up(input, jpeg);
    unit = read_units(self, unit, end);
    if (unit < 0) ERREXIT(jpeg, JWRN_HUFF_BAD_CODE);
    if (input->used_bits > 8 * input->length) ERREXIT(jpeg, JWRN_HIT_MARKER);
  }
  for (int i = 0; i < self->count; i++) add_up(&self->components[i], self->changes, self->blocks_in_unit, first, end);
}

static void restart(scan *self, j_decompress_ptr jpeg, int number) {
  int marker = finish_segment(&self->input, jpeg);
  if (marker != JPEG_RST0 + number % 8) ERREXIT2(jpeg, JWRN_MUST_RESYNC, marker, number % 8);
  for (int i = 0; i < self->count; i++) self->components[i].average = 0;
}

static int divide_up(int value, int by) { return (value + by - 1) / by; }

static void codes_init(codes *self, j_decompress_ptr jpeg, const jpeg_component_info *info) {
  huffman_code_init(&self->changes, jpeg, jpeg->dc_huff_tbl_ptrs[info->dc_tbl_no]);
  huffman_skips_init(&self->skips, jpeg, jpeg->ac_huff_tbl_ptrs[info->ac_tbl_no]);
}

static void component_init(scan *scan, int index, j_decompress_ptr jpeg, resizing plan, int units_across) {
  const jpeg_component_info *info = &jpeg->comp_info[index];
  double x_share = (double)info->h_samp_factor / jpeg->max_h_samp_factor;
  double y_share = (double)info->v_samp_factor / jpeg->max_v_samp_factor;
  component *self = &scan->components[index];
  *self = (component){
      .across = scan->count == 1 ? 1 : info->h_samp_factor,
      .down = scan->count == 1 ? 1 : info->v_samp_factor,
      .first_block = scan->blocks_in_unit,
      .step = jpeg->quant_tbl_ptrs[info->quant_tbl_no]->quantval[0],
      .resizer =
          resizer_new(plan_for_plane(plan, x_share, y_share), info->width_in_blocks, info->height_in_blocks, GREY),
  };
  self->band = picture_new(units_across * self->across, self->down, GREY);
  scan->blocks_in_unit += self->across * self->down;
}

static picture scan_finish(scan *self) {
  picture planes[RGB];
  for (int i = 0; i < self->count; i++) {
    planes[i] = resizer_finish(self->components[i].resizer);
    picture_free(&self->components[i].band);
  }
  picture result = self->count == 1 ? planes[0] : planes_to_rgb(planes, JPEG_COLOURS);
  // Zeros do not travel.
  memset(&brightness_codes, 0, sizeof brightness_codes);
  memset(&colour_codes, 0, sizeof colour_codes);
  free(self->changes);
  free(self);
  return result;
}

static bool has_tables(j_decompress_ptr jpeg, const jpeg_component_info *info) {
  return info->dc_tbl_no < NUM_HUFF_TBLS && jpeg->dc_huff_tbl_ptrs[info->dc_tbl_no] != NULL &&
         info->ac_tbl_no < NUM_HUFF_TBLS && jpeg->ac_huff_tbl_ptrs[info->ac_tbl_no] != NULL &&
         info->quant_tbl_no < NUM_QUANT_TBLS && jpeg->quant_tbl_ptrs[info->quant_tbl_no] != NULL;
}

bool jpeg_can_skim(j_decompress_ptr jpeg) {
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

picture jpeg_skim(j_decompress_ptr jpeg, resizing plan) {
  scan *self = memset(allocate(1, sizeof *self), 0, sizeof *self);
  self->count = jpeg->num_components;
  int across = divide_up(jpeg->image_width, DCTSIZE * (self->count == 1 ? 1 : jpeg->max_h_samp_factor));
  int down = divide_up(jpeg->image_height, DCTSIZE * (self->count == 1 ? 1 : jpeg->max_v_samp_factor));
  for (int i = 0; i < self->count; i++) component_init(self, i, jpeg, plan, across);
  self->brightness_blocks = self->components[0].across * self->components[0].down;
  self->changes = allocate(across, self->blocks_in_unit * sizeof *self->changes);
  codes_init(&brightness_codes, jpeg, &jpeg->comp_info[0]);
  if (self->count > 1) codes_init(&colour_codes, jpeg, &jpeg->comp_info[1]);

  int interval = jpeg->restart_interval > 0 ? (int)jpeg->restart_interval : across * down;
  for (int unit = 0; unit < across * down;) {
    if (unit > 0 && unit % interval == 0) restart(self, jpeg, unit / interval - 1);
    int x = unit % across, to_restart = interval - unit % interval;
    int count = to_restart < across - x ? to_restart : across - x;
    read_stretch(self, jpeg, x, x + count);
    unit += count;
    for (component *c = self->components; unit % across == 0 && c < self->components + self->count; c++) {
      for (int y = 0; y < c->down; y++) resizer_push(c->resizer, picture_row(&c->band, y));
    }
  }
  finish_segment(&self->input, jpeg);
  return scan_finish(self);
}
