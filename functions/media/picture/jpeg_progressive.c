// A progressive JPEG has many scans. Each holds a band of the frequencies of every block: either their high bits, or
// one more bit of them. No sample is known before the last scan, so the coefficients that are wanted are all held.
//
// Reading a further bit needs to know which coefficients are not zero so far, wanted or not, and one word for each
// block says so. When only the averages are wanted, which is two bytes a block, the other scans are only skipped.

#include <jerror.h>

#include "picture/jpeg_scan.h"
// jpegint.h needs jpeglib.h first.
#include <jpegint.h>

enum { LONGEST_RUN = 15, MAX_LOW_BIT = 13 };

// At a fixed address, because in WebAssembly a look-up then needs neither an addition nor a bounds check.
static struct {
  huffman_code changes[MAX_COMPS_IN_SCAN], runs[MAX_COMPS_IN_SCAN];
  uint64_t *nonzero[MAX_COMPONENTS];  // For each block, bit k is set if coefficient k is not zero.
  bool is_in_doubt;
} state;

static jpeg_component *component_of(jpeg_scan *scan, int index) {
  return &scan->components[scan->jpeg->cur_comp_info[index]->component_index];
}

static int read_averages(jpeg_scan *scan, int row, int unit, int end) {
  int count = scan->jpeg->comps_in_scan, low_bit = scan->jpeg->Al;
  bool refines = scan->jpeg->Ah != 0;
  bits in = jpeg_scan_borrow_bits(scan);
  for (size_t last = jpeg_scan_last_start(scan); unit < end && jpeg_scan_used_bits(&in) <= last; unit++) {
    for (int i = 0; i < count; i++) {
      const jpeg_component *component = component_of(scan, i);
      int across = count == 1 ? 1 : component->across, down = count == 1 ? 1 : component->down, change;
      for (int y = 0; y < down; y++) {
        int16_t *block = jpeg_block_at(component, unit * across, row * down + y);
        for (int x = 0; x < across; x++) {
          if (refines) {
            bits_refill(&in);
            block[x] |= bits_take(&in, 1) << low_bit;
          } else {
            if (!huffman_take_change(&state.changes[i], &in, &change)) return -1;
            scan->averages[i] = (int16_t)(scan->averages[i] + change);
            block[x] = scan->averages[i] * (1 << low_bit);
          }
        }
      }
    }
  }
  scan->used_bits = jpeg_scan_used_bits(&in);
  return unit;
}

// A symbol that ends a band also says for how many more blocks that band is empty.
static inline int take_empty_blocks(symbol next, bits *in) {
  unsigned zeros = coefficients_in(next) - 1;
  return (1 << zeros) + bits_take(in, zeros);
}

// What the scans of one band need to know.
typedef struct {
  unsigned first, last;
  uint64_t all, wanted;  // The band's coefficients as bits, and those of them that are kept.
  int unit;              // The value of the lowest bit that the scan holds.
  const uint16_t *places;
  const huffman_code *runs;
} band;

static inline __attribute__((always_inline)) bool read_high_bits(band band, bits *in, int16_t *block, uint64_t *nonzero,
                                                                 int *empty_blocks) {
  uint64_t found = 0;
  for (unsigned k = band.first; k <= band.last; k++) {
    bits_refill(in);
    symbol next = huffman_peek(band.runs, in->word);
    bits_drop(in, code_bits(next));
    if (ends_block(next)) {
      if (next == NO_SYMBOL) return false;
      *empty_blocks = take_empty_blocks(next, in) - 1;
      break;
    }
    k += coefficients_in(next) - 1;
    if (k > band.last) return false;
    block[band.places[k]] = signed_value(bits_take(in, value_bits(next)), (1u << value_bits(next)) - 1) * band.unit;
    found |= (uint64_t)(value_bits(next) != 0) << k;
  }
  *nonzero |= found;
  return true;
}

// Adds the next `count` bits, which may be more than a refill holds, to the low end of `taken`.
static inline __attribute__((always_inline)) uint64_t take_more(uint64_t taken, bits *in, unsigned count) {
  enum { LEFT_AFTER_A_SYMBOL = 56 - MAX_CODE_BITS - LONGEST_RUN };
  if (__builtin_expect(count > LEFT_AFTER_A_SYMBOL, false)) {
    taken = taken << LEFT_AFTER_A_SYMBOL | bits_take(in, LEFT_AFTER_A_SYMBOL);
    count -= LEFT_AFTER_A_SYMBOL;
    bits_refill(in);
  }
  return taken << count | bits_take(in, count);
}

// Symbols place the coefficients that become 1 or -1, by counting zeros. Each coefficient that is not zero and is
// passed on the way has one bit after that symbol. These are gathered, and applied to the wanted ones at the end.
static inline __attribute__((always_inline)) bool read_next_bit(band band, bits *in, int16_t *block, uint64_t *nonzero,
                                                                int *empty_blocks) {
  uint64_t known = *nonzero & band.all, ahead = known, zeros = ~known & band.all, found = 0, corrections = 0;
  bits_refill(in);
  while (*empty_blocks == 0 && (zeros | ahead) != 0) {
    symbol next = huffman_peek(band.runs, in->word);
    bits_drop(in, code_bits(next));
    if (ends_block(next)) {
      if (next == NO_SYMBOL) return false;
      *empty_blocks = take_empty_blocks(next, in);
      break;
    }
    unsigned is_new = value_bits(next), passed_zeros = coefficients_in(next) - 1;
    int value = bits_take(in, is_new & 1) ? band.unit : -band.unit;
    // Most runs are short, and of lengths that no branch predictor can guess.
    for (unsigned i = 0; i < 3; i++) zeros &= zeros - (passed_zeros > i);
    for (unsigned i = 3; i < passed_zeros; i++) zeros &= zeros - 1;
    if (is_new > 1 || (zeros == 0 && is_new)) return false;
    uint64_t place = zeros & -zeros;
    zeros ^= place;
    corrections = take_more(corrections, in, __builtin_popcountll(ahead & (place - 1)));
    ahead &= ~(place - 1);
    if (is_new) {
      block[band.places[__builtin_ctzll(place)]] = value;
      found |= place;
    }
    bits_refill(in);
  }
  corrections = take_more(corrections, in, __builtin_popcountll(ahead));
  *empty_blocks -= *empty_blocks > 0;
  *nonzero |= found;

  corrections <<= (64 - __builtin_popcountll(known)) & 63;
  for (uint64_t left = known & band.wanted; left != 0; left &= left - 1, corrections <<= 1) {
    int16_t *coefficient = &block[band.places[__builtin_ctzll(left)]];
    int growth = band.unit & -(int)(corrections >> 63);
    *coefficient += *coefficient < 0 ? -growth : growth;
  }
  return true;
}

static uint64_t bits_up_to(int last) { return UINT64_MAX >> (63 - last); }

static uint64_t band_bits(j_decompress_ptr jpeg) { return bits_up_to(jpeg->Se) >> jpeg->Ss << jpeg->Ss; }

static inline __attribute__((always_inline)) int read_band(jpeg_scan *scan, int row, int x, int end, bool refines) {
  j_decompress_ptr jpeg = scan->jpeg;
  const jpeg_component *component = component_of(scan, 0);
  band band = {jpeg->Ss,      jpeg->Se,         band_bits(jpeg), bits_up_to(component->last_wanted),
               1 << jpeg->Al, component->places, state.runs};
  uint64_t *nonzero = state.nonzero[component->index] + row * component->blocks_across;
  int16_t *block = jpeg_block_at(component, x, row);
  int empty_blocks = scan->empty_blocks, batch_end = (x / BATCH_BLOCKS + 1) * BATCH_BLOCKS;
  if (batch_end < end) end = batch_end;
  bits in = jpeg_scan_borrow_bits(scan);
  for (size_t last = jpeg_scan_last_start(scan); x < end && jpeg_scan_used_bits(&in) <= last; x++, block++) {
    if (refines) {
      if (!read_next_bit(band, &in, block, &nonzero[x], &empty_blocks)) return -1;
    } else if (empty_blocks > 0) {
      empty_blocks--;
    } else if (!read_high_bits(band, &in, block, &nonzero[x], &empty_blocks)) {
      return -1;
    }
  }
  scan->used_bits = jpeg_scan_used_bits(&in);
  scan->empty_blocks = empty_blocks;
  return x;
}

static int read_new_band(jpeg_scan *scan, int row, int first, int end) {
  return read_band(scan, row, first, end, false);
}

static int refine_band(jpeg_scan *scan, int row, int first, int end) { return read_band(scan, row, first, end, true); }

// Noise is often made of valid codes. But it soon starts a run of empty blocks right after another, which an encoder
// does only after one so long that it could not hold back the bits that belong to it.
static bool pass_band(jpeg_scan *scan, band band, bits *in, uint64_t *nonzero) {
  enum { SHORT_RUN = 14 };
  bool is_in_run = scan->empty_blocks > 0;
  bits_refill(in);
  scan->has_needless_code |= !is_in_run && scan->run_could_go_on && ends_block(huffman_peek(band.runs, in->word));
  int16_t dropped;
  if (scan->jpeg->Ah != 0) {
    if (!read_next_bit(band, in, &dropped, nonzero, &scan->empty_blocks)) return false;
  } else if (is_in_run) {
    scan->empty_blocks--;
  } else if (!read_high_bits(band, in, &dropped, nonzero, &scan->empty_blocks)) {
    return false;
  }
  if (!is_in_run) scan->run_could_go_on = scan->jpeg->Ss > 0 && !(*nonzero >> band.last & 1) && scan->empty_blocks < SHORT_RUN;
  return true;
}

// Reads units and keeps nothing. A sequential block is coded as an average and then a band of all the rest.
static int pass_units(jpeg_scan *scan, int row, int unit, int end) {
  static const uint16_t NOWHERE[DCTSIZE2];
  j_decompress_ptr jpeg = scan->jpeg;
  bool has_average = jpeg->Ss == 0;
  bits in = jpeg_scan_borrow_bits(scan);
  for (size_t last = jpeg_scan_last_start(scan); unit < end && jpeg_scan_used_bits(&in) <= last; unit++) {
    for (int i = 0; i < jpeg->comps_in_scan; i++) {
      const jpeg_component_info *info = jpeg->cur_comp_info[i];
      band band = {has_average ? 1 : jpeg->Ss, jpeg->Se, band_bits(jpeg), .places = NOWHERE, .runs = &state.runs[i]};
      uint64_t unused = 0, *held = state.nonzero[info->component_index];
      uint64_t *nonzero = has_average || row == NO_ROW ? &unused : held + row * info->width_in_blocks + unit;
      for (int blocks = jpeg->comps_in_scan == 1 ? 1 : info->h_samp_factor * info->v_samp_factor; blocks > 0; blocks--) {
        int change;
        bits_refill(&in);
        if (has_average && jpeg->Ah != 0) bits_drop(&in, 1);
        if (has_average && jpeg->Ah == 0 && !huffman_take_change(&state.changes[i], &in, &change)) return -1;
        if (jpeg->Se > 0 && !pass_band(scan, band, &in, nonzero)) return -1;
        scan->used_bits = jpeg_scan_used_bits(&in);
        // Where components share their tables, damage may have put us out of step by a block.
        if (row == NO_ROW && jpeg_scan_is_at_end(scan)) return end;
      }
    }
  }
  return unit;
}

static void require_valid_scan(jpeg_scan *scan) {
  j_decompress_ptr jpeg = scan->jpeg;
  int blocks = 0;
  for (int i = 0; i < jpeg->comps_in_scan; i++) blocks += component_of(scan, i)->across * component_of(scan, i)->down;
  bool has_band =
      jpeg->Ss == 0 ? jpeg->Se == 0 : jpeg->Ss <= jpeg->Se && jpeg->Se < DCTSIZE2 && jpeg->comps_in_scan == 1;
  if (!has_band || jpeg->Al > MAX_LOW_BIT || (jpeg->Ah != 0 && jpeg->Al != jpeg->Ah - 1) ||
      jpeg->comps_in_scan > jpeg->num_components || (jpeg->comps_in_scan > 1 && blocks > D_MAX_BLOCKS_IN_MCU)) {
    ERREXIT4(jpeg, JERR_BAD_PROGRESSION, jpeg->Ss, jpeg->Se, jpeg->Ah, jpeg->Al);
  }
  jpeg_require_few_scans(jpeg);
}

// Returns the marker that follows the scan.
static int read_scan(jpeg_scan *scan, unit_reader *read) {
  j_decompress_ptr jpeg = scan->jpeg;
  for (int i = 0; i < jpeg->comps_in_scan; i++) {
    const jpeg_component_info *info = jpeg->cur_comp_info[i];
    if (jpeg->Ss == 0 && jpeg->Ah == 0) huffman_code_init(&state.changes[i], jpeg, jpeg->dc_huff_tbl_ptrs, info->dc_tbl_no);
    if (jpeg->Se > 0) huffman_code_init(&state.runs[i], jpeg, jpeg->ac_huff_tbl_ptrs, info->ac_tbl_no);
  }
  // In a scan of one component, a unit is one block.
  const jpeg_component_info *first = jpeg->cur_comp_info[0];
  int across = jpeg->comps_in_scan == 1 ? 1 : first->h_samp_factor, down = jpeg->comps_in_scan == 1 ? 1 : first->v_samp_factor;
  scan->units_across = (first->width_in_blocks + across - 1) / across;
  scan->units_down = (first->height_in_blocks + down - 1) / down;
  scan->read_rest = jpeg->Ah == 0 ? pass_units : NULL;
  for (int row = 0; row < scan->units_down; row++) jpeg_scan_read_row(scan, row, read);
  return jpeg_scan_finish(scan);
}

// Once every bit of every coefficient has come, it does not matter what follows.
static void read_all_scans(jpeg_scan *scan) {
  j_decompress_ptr jpeg = scan->jpeg;
  uint64_t complete[RGB] = {0};
  bool is_whole;
  do {
    require_valid_scan(scan);
    bool is_skipped = jpeg->Ss > 0 && component_of(scan, 0)->last_wanted == 0;
    for (int i = 0; jpeg->Ss == 0 && jpeg->Ah == 0 && i < jpeg->comps_in_scan; i++) {
      jpeg_component_take_steps(component_of(scan, i), jpeg);
    }
    unit_reader *read = jpeg->Ss == 0 ? read_averages : jpeg->Ah == 0 ? read_new_band : refine_band;
    jpeg->unread_marker = is_skipped ? jpeg_scan_skip(scan, &state.is_in_doubt) : read_scan(scan, read);
    for (int i = 0; jpeg->Al == 0 && i < jpeg->comps_in_scan; i++) {
      complete[component_of(scan, i)->index] |= band_bits(jpeg);
    }
    is_whole = true;
    for (int i = 0; i < jpeg->num_components; i++) is_whole &= complete[i] == UINT64_MAX;
    state.is_in_doubt |= is_whole && is_skipped && jpeg->unread_marker != JPEG_EOI;
    if (!is_whole && jpeg->unread_marker == END_OF_FILE) reader_fail_truncated(scan->source);
    // Any sooner, it may be a scan that has lost its marker.
    if (!is_whole && scan->has_long_filler) ERREXIT(jpeg, JWRN_HIT_MARKER);
  } while (!is_whole && jpeg->marker->read_markers(jpeg) == JPEG_REACHED_SOS);
  for (int i = 0; i < jpeg->num_components; i++) {
    if (!scan->components[i].has_steps) reader_fail_truncated(scan->source);
  }
}

bool jpeg_is_plain_progressive(j_decompress_ptr jpeg) {
  return jpeg->progressive_mode && !jpeg->arith_code &&
         (jpeg->jpeg_color_space == JCS_GRAYSCALE || jpeg->jpeg_color_space == JCS_YCbCr);
}

bool jpeg_read_progressive(jpeg_scan *scan, decoding *decoding) {
  jpeg_component *components = scan->components;
  int count = scan->jpeg->num_components;
  for (int i = 0; i < count; i++) {
    size_t blocks = (size_t)components[i].blocks_across * components[i].blocks_down;
    state.nonzero[i] = components[i].last_wanted > 0 ? dw_alloc(blocks * sizeof(uint64_t)) : NULL;
  }
  read_all_scans(scan);
  for (int i = 0; i < count; i++) free(state.nonzero[i]);
  bool is_in_doubt = state.is_in_doubt;
  memset(&state, 0, sizeof state);  // Zeros do not travel.
  if (is_in_doubt) return false;
  jpeg_components_announce(components, count, decoding);
  for (int i = 0; i < count; i++) {
    int rows = components[i].blocks_down / components[i].down;
    for (int row = 0; row < rows; row++) jpeg_component_push(&components[i], row, decoding);
  }
  return true;
}

void jpeg_check_scans(jpeg_scan *scan, int count) {
  j_decompress_ptr jpeg = scan->jpeg;
  for (int i = 0; jpeg->progressive_mode && i < jpeg->num_components; i++) {
    const jpeg_component_info *info = &jpeg->comp_info[i];
    state.nonzero[i] = dw_alloc((size_t)info->width_in_blocks * info->height_in_blocks * sizeof(uint64_t));
  }
  do {
    // The headers of these scans have been checked, but for the band of a sequential one, which means nothing.
    if (!jpeg->progressive_mode) jpeg->Ss = jpeg->Ah = 0, jpeg->Se = DCTSIZE2 - 1;
    jpeg->unread_marker = read_scan(scan, pass_units);
  } while (jpeg->input_scan_number < count && jpeg->marker->read_markers(jpeg) == JPEG_REACHED_SOS);
  for (int i = 0; i < jpeg->num_components; i++) free(state.nonzero[i]);
  memset(&state, 0, sizeof state);
}
