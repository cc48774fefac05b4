#include "picture/jpeg_skim.h"

#include <jerror.h>
#include <stdlib.h>

#include "io/bytes.h"
#include "picture/jpeg_huffman.h"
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
  const huffman_skips *skips;
  huffman_code changes;  // Each average is coded as a change from the last.
  uint32_t average;
  int step;          // Of the average's quantisation.
  int across, down;  // Blocks in a unit.
  picture band;      // One row of units.
  resizer *resizer;
} component;

// Its pixel is at `first_pixel` in the first unit of a band.
typedef struct {
  component *component;
  uint8_t *first_pixel;
} block;

typedef struct {
  segment input;
  int count, blocks_in_unit;
  block blocks[D_MAX_BLOCKS_IN_MCU];
  component components[RGB];
  huffman_skips *skips[NUM_HUFF_TBLS];
} scan;

static int next_byte(j_decompress_ptr jpeg) {
  if (jpeg->src->bytes_in_buffer == 0) jpeg->src->fill_input_buffer(jpeg);
  jpeg->src->bytes_in_buffer--;
  return *jpeg->src->next_input_byte++;
}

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

static inline bool read_average(component *self, bits *in, uint8_t *pixel) {
  bits_refill(in);
  symbol size = huffman_peek(&self->changes, in->word);
  uint64_t word = in->word << size.length;
  unsigned count = value_bits(size);
  bits_drop(in, size.length + count);
  // A change whose first bit is 0 is negative.
  self->average += (word >> 1 >> (63 - count)) - (word >> 63 ? 0 : (1u << count) - 1);
  *pixel = clamp_to_byte((((int16_t)self->average * self->step + DCTSIZE / 2) >> 3) + MID_GREY);
  return size.length > 0 && size.value == count;
}

// Reads the units from `first` to `end`, or as many as the chunk is sure to hold. Returns the next, or
// -1 at a bad code. It calls nothing that may pause, which would slow it down with the means to.
static __attribute__((noinline)) int read_units(scan *self, int first, int end) {
  segment *input = &self->input;
  size_t last_bit = 8 * (input->length - (input->marker == 0 ? MAX_UNIT_BYTES : 0)), used = input->used_bits;
  bits in = {.next = input->bytes + used / 8};
  bits_refill(&in);
  bits_drop(&in, used % 8);
  int unit = first;
  for (; unit < end && used <= last_bit; unit++) {
    for (const block *b = self->blocks, *last = b + self->blocks_in_unit; b < last; b++) {
      component *c = b->component;
      if (!read_average(c, &in, b->first_pixel + unit * c->across) || !huffman_skip_block(c->skips, &in)) return -1;
    }
    used = 8 * (in.next - input->bytes) - in.count;
  }
  input->used_bits = used;
  return unit;
}

static void read_stretch(scan *self, j_decompress_ptr jpeg, int first, int end) {
  segment *input = &self->input;
  while (first < end) {
    if (input->marker == 0 && input->used_bits + 8 * MAX_UNIT_BYTES > 8 * input->length) top_up(input, jpeg);
    first = read_units(self, first, end);
    if (first < 0) ERREXIT(jpeg, JWRN_HUFF_BAD_CODE);
    if (input->used_bits > 8 * input->length) ERREXIT(jpeg, JWRN_HIT_MARKER);
  }
}

static void restart(scan *self, j_decompress_ptr jpeg, int number) {
  int marker = finish_segment(&self->input, jpeg);
  if (marker != JPEG_RST0 + number % 8) ERREXIT2(jpeg, JWRN_MUST_RESYNC, marker, number % 8);
  for (int i = 0; i < self->count; i++) self->components[i].average = 0;
}

static int divide_up(int value, int by) { return (value + by - 1) / by; }

static void component_init(scan *scan, int index, j_decompress_ptr jpeg, resizing plan, int units_across) {
  const jpeg_component_info *info = &jpeg->comp_info[index];
  huffman_skips **skips = &scan->skips[info->ac_tbl_no];
  if (*skips == NULL) {
    huffman_skips_init(*skips = allocate(1, sizeof **skips), jpeg, jpeg->ac_huff_tbl_ptrs[info->ac_tbl_no]);
  }
  double x_share = (double)info->h_samp_factor / jpeg->max_h_samp_factor;
  double y_share = (double)info->v_samp_factor / jpeg->max_v_samp_factor;
  component *self = &scan->components[index];
  *self = (component){
      .across = scan->count == 1 ? 1 : info->h_samp_factor,
      .down = scan->count == 1 ? 1 : info->v_samp_factor,
      .step = jpeg->quant_tbl_ptrs[info->quant_tbl_no]->quantval[0],
      .skips = *skips,
      .resizer =
          resizer_new(plan_for_plane(plan, x_share, y_share), info->width_in_blocks, info->height_in_blocks, GREY),
  };
  self->band = picture_new(units_across * self->across, self->down, GREY);
  for (int i = 0; i < self->across * self->down; i++) {
    scan->blocks[scan->blocks_in_unit++] = (block){self, picture_row(&self->band, i / self->across) + i % self->across};
  }
  huffman_code_init(&self->changes, jpeg, jpeg->dc_huff_tbl_ptrs[info->dc_tbl_no]);
}

static picture scan_finish(scan *self) {
  picture planes[RGB];
  for (int i = 0; i < self->count; i++) {
    planes[i] = resizer_finish(self->components[i].resizer);
    picture_free(&self->components[i].band);
  }
  picture result = self->count == 1 ? planes[0] : planes_to_rgb(planes, JPEG_COLOURS);
  for (int i = 0; i < NUM_HUFF_TBLS; i++) free(self->skips[i]);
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
