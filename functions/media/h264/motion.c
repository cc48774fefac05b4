// Finds the motion of a macroblock's parts (sections 7.3.5.1, 7.3.5.2 and 8.4.1). Positions and sizes count blocks of 4
// x 4.

#include <stdlib.h>

#include "h264/state.h"

// How a macroblock or a quarter divides, and which lists a part uses. One that uses neither has direct motion.
enum { WHOLE, UPPER_AND_LOWER, LEFT_AND_RIGHT, QUARTERS };
enum { DIRECT, FIRST_LIST, SECOND_LIST, BOTH_LISTS };

typedef struct {
  uint8_t x, y, width, height, lists, division, indices[2];
} part;

INLINE int index_in(uint32_t notes) { return (notes >> INDEX_SHIFT & 0xFF) - 1; }

// To the left of a part, above it, and at its upper right corner or else at its upper left.
typedef struct {
  const uint32_t *left, *upper, *corner;
} neighbours;

INLINE neighbours neighbours_of(int list, int x, int y, int width) {
  const uint32_t *own = vector_at(list, x, y);
  return (neighbours){own - 1, own - GRID_STRIDE,
                      own - GRID_STRIDE - 1 + ((width + 1) & 7 & -has_above_right(x, y, width))};
}

// `preferred` is the neighbour whose vector a half of a macroblock takes if it has the same index, or NULL.
INLINE uint32_t predicted_vector(neighbours around, int y, int index, const uint32_t *preferred) {
  if (preferred != NULL && index_in(preferred[NOTES]) == index) return *preferred;
  if (y == 0 && !h264.has_above) return *around.left;
  int matches = (index_in(around.left[NOTES]) == index) | (index_in(around.upper[NOTES]) == index) << 1 |
                (index_in(around.corner[NOTES]) == index) << 2;
  v128_t a = wasm_v128_load32_zero(around.left), b = wasm_v128_load32_zero(around.upper),
         c = wasm_v128_load32_zero(around.corner);
  uint32_t median =
      wasm_u32x4_extract_lane(wasm_i16x8_max(wasm_i16x8_min(a, b), wasm_i16x8_min(wasm_i16x8_max(a, b), c)), 0);
  uint32_t only =
      (*around.left & -(matches & 1)) | (*around.upper & -(matches >> 1 & 1)) | (*around.corner & -(matches >> 2));
  return median ^ ((median ^ only) & -(0x16 >> matches & 1));
}

// The size of one component of a difference. Its first context is chosen by the sizes of the neighbours'.
INLINE uint32_t read_size(cabac *coder, int first_context, int around) {
  enum { MAX_UNARY = 9, FIRST_SUFFIX_BINS = 3, MAX_ONES = 12 };
  if (!cabac_bin(coder, first_context + (around > 2) + (around > 32))) return 0;
  uint32_t size = 1;
  ROLLED (; size < MAX_UNARY && cabac_bin(coder, first_context + 2 + least(size, 4));) size++;
  if (size < MAX_UNARY) return size;
  int ones = cabac_bypass_unary(coder, MAX_ONES);
  h264.is_damaged |= ones == MAX_ONES;
  return size + (((1 << ones) - 1) << FIRST_SUFFIX_BINS) + cabac_bypass(coder, ones + FIRST_SUFFIX_BINS);
}

// `preference` counts the neighbours from 1.
INLINE void read_vector(int list, int x, int y, int width, int height, int index, int preference) {
  enum { CONTEXTS_OF_COMPONENT = 7, LARGEST_NOTED = 63 };
  neighbours around = neighbours_of(list, x, y, width);
  const uint32_t *preferred = preference == 0   ? NULL
                              : preference == 1 ? around.left
                              : preference == 2 ? around.upper
                                                : around.corner;
  uint32_t predicted = predicted_vector(around, y, index, preferred),
           sizes_around = around.left[NOTES] + around.upper[NOTES];
  uint32_t vector = 0, notes = h264.list_notes[list & 1][index & 15];
  cabac coder = *in;
  UNROLLED (int i = 0; i < 2; i++) {
    uint32_t size = read_size(&coder, DIFFERENCE_CONTEXTS + i * CONTEXTS_OF_COMPONENT, sizes_around >> 8 * i & 0xFF);
    uint32_t is_negative = size > 0 ? -cabac_bypass_one(&coder) : 0;
    vector |= (((predicted >> 16 * i) + (size ^ is_negative) - is_negative) & 0xFFFF) << 16 * i;
    notes |= least(size, LARGEST_NOTED) << 8 * i;
  }
  *in = coder;
  fill_motion(list, x, y, width, height, vector, notes);
}

APART int read_index(int list, const part *part) {
  macroblock *own = own_macroblock();
  int quarter = 4 * list + part->y + part->x / 2, index = 0;
  int left = part->x > 0 ? own->far_quarters >> (quarter - 1) : own[-1].far_quarters >> (quarter + 1);
  int upper = part->y > 0 ? own->far_quarters >> (quarter - 2) : upper_macroblock()->far_quarters >> (quarter + 2);
  ROLLED (int context = (left & 1) + 2 * (upper & 1); bin(REFERENCE_CONTEXTS + context); context = 4 + (index > 1)) {
    if (++index == h264.usable_lengths[list & 1]) return h264.is_damaged = true, 0;
  }
  if (index > 0) own->far_quarters |= (part->width == 4 ? 3 : 1) * (part->height == 4 ? 5 : 1) << quarter;
  return index;
}

INLINE int index_for(int list, const part *part) {
  return h264.headers.slice.list_lengths[list & 1] > 1 ? read_index(list, part) : 0;
}

INLINE void interpolate(int x, int y, int width, int height) {
  const uint32_t *first = vector_at(0, x, y), *second = vector_at(1, x, y);
  h264_interpolate(x, y, width, height, *first, first[NOTES], *second,
                   h264.headers.slice.list_count == 2 ? second[NOTES] : 0);
}

// Section 8.4.1.2.2: a quarter stands still if its outer corner moves by at most a quarter of a pixel from the nearest
// frame.
static void lend_motion(void) {
  int still = 0;
  UNROLLED (int quarter = 0; quarter < 4; quarter++) {
    const uint32_t *corner = vector_at(0, quarter % 2 * 3, quarter / 2 * 3);
    if (corner[NOTES] == 0) corner = vector_at(1, quarter % 2 * 3, quarter / 2 * 3);
    still |= ((index_in(corner[NOTES]) == 0) & ((uint16_t)(*corner + 1) <= 2) & ((uint16_t)((*corner >> 16) + 1) <= 2))
             << quarter;
  }
  ((uint8_t *)h264.frame->motion)[h264.y * h264.columns + h264.x] = still;
}

INLINE void finish(bool is_uniform) {
  if (h264.frame->motion != NULL) lend_motion();
  if (!h264.frame->skips_filters) h264_mark_moved_edges(is_uniform);
}

void h264_skip_p(void) {
  neighbours around = neighbours_of(0, 0, 0, 4);
  bool is_beside_still =
      (index_in(around.left[NOTES]) | *around.left) == 0 || (index_in(around.upper[NOTES]) | *around.upper) == 0;
  uint32_t vector = h264.x == 0 || !h264.has_above || is_beside_still ? 0 : predicted_vector(around, 0, 0, NULL);
  fill_motion(0, 0, 0, 4, 4, vector, h264.list_notes[0][0]);
  h264_interpolate(0, 0, 4, 4, vector, h264.list_notes[0][0], 0, 0);
  finish(true);
}

// Gives every quarter its direct motion. Returns whether that is the same for all.
static bool fill_direct(void) {
  neighbours around[2];
  int indices[2], still = ((const uint8_t *)h264.lists[1][0]->motion)[h264.y * h264.columns + h264.x];
  UNROLLED (int list = 0; list < 2; list++) {
    around[list] = neighbours_of(list, 0, 0, 4);
    int lowest = least((uint8_t)index_in(around[list].left[NOTES]), (uint8_t)index_in(around[list].upper[NOTES]));
    lowest = least(lowest, (uint8_t)index_in(around[list].corner[NOTES]));
    indices[list] = lowest == UINT8_MAX ? -1 : lowest;
  }
  bool has_none = (indices[0] & indices[1]) < 0, is_uniform = true;
  UNROLLED (int list = 0; list < 2; list++) {
    int index = indices[list];
    uint32_t notes = has_none ? h264.list_notes[list][0] : index < 0 ? 0 : h264.list_notes[list][index & 15];
    uint32_t vector = index < 0 || (index == 0 && still == 15) ? 0 : predicted_vector(around[list], 0, index, NULL);
    fill_motion(list, 0, 0, 4, 4, vector, notes);
    ROLLED (int left = index == 0 && vector != 0 ? still : 0; left != 0; left &= left - 1, is_uniform = false) {
      fill_motion(list, __builtin_ctz(left) % 2 * 2, __builtin_ctz(left) & 2, 2, 2, 0, notes);
    }
  }
  return is_uniform;
}

static void read_quarter_type(part *quarter) {
  static const uint8_t B_DIVISIONS[13] = {[4] = 1, 2, 1, 2, 1, 2, 3, 3, 3},
                       B_LISTS[13] = {0, 1, 2, 3, 1, 1, 2, 2, 3, 3, 1, 2, 3};
  if (h264.headers.slice.list_count == 1) {
    quarter->division = bin(P_QUARTER_CONTEXTS)        ? WHOLE
                        : !bin(P_QUARTER_CONTEXTS + 1) ? UPPER_AND_LOWER
                                                       : QUARTERS - bin(P_QUARTER_CONTEXTS + 2);
    return;
  }
  int type = bin(B_QUARTER_CONTEXTS), bins = type;
  if (type > 0 && bin(B_QUARTER_CONTEXTS + 1)) {
    type = 3, bins = 2;
    if (bin(B_QUARTER_CONTEXTS + 2)) bins = 2 - bin(B_QUARTER_CONTEXTS + 3), type = bins == 1 ? 11 : 7;
  }
  ROLLED (; bins > 0; bins--) type += bin(B_QUARTER_CONTEXTS + 3) << (bins - 1);
  quarter->division = B_DIVISIONS[type], quarter->lists = B_LISTS[type];
}

#define EACH_PIECE(part)                                                                                        \
  ROLLED (int height = (part)->height >> ((part)->division & 1), y = (part)->y; y < (part)->y + (part)->height; \
          y += height)                                                                                          \
    ROLLED (int width = (part)->width >> ((part)->division >> 1), x = (part)->x; x < (part)->x + (part)->width; \
            x += width)

// All indices come first, and then all vectors, each list by list.
APART void read_parts(part *parts, int count) {
  int lists = h264.headers.slice.list_count;
  ROLLED (int list = 0; list < lists; list++) {
    ROLLED (part *each = parts; each < parts + count; each++)
      each->indices[list] = each->lists >> list & 1 ? index_for(list, each) : 0;
  }
  ROLLED (int list = 0; list < lists; list++) {
    ROLLED (int i = 0; i < count; i++) {
      const part *each = &parts[i];
      int preference = count != 2 ? 0 : each->width == 4 ? 2 - i : 1 + 2 * i;
      if (each->lists >> list & 1) {
        EACH_PIECE(each) read_vector(list, x, y, width, height, each->indices[list], preference);
      } else if (each->lists != DIRECT) {
        fill_motion(list, each->x, each->y, each->width, each->height, 0, 0);
      }
    }
  }
  ROLLED (const part *each = parts; each < parts + count; each++) EACH_PIECE(each) interpolate(x, y, width, height);
}

static bool read_divided(int division, int first_lists, int second_lists) {
  part parts[4];
  int count = division == QUARTERS ? 4 : 2, width = 4 >> (division >> 1), height = 4 >> (division & 1);
  bool has_direct = false, has_small_parts = false;
  ROLLED (int i = 0; i < count; i++) {
    parts[i] = (part){i * width % 4, i * width / 4 * 2, width, height, .lists = i == 0 ? first_lists : second_lists};
    if (division == QUARTERS) read_quarter_type(&parts[i]);
    has_direct |= parts[i].lists == DIRECT, has_small_parts |= parts[i].division != WHOLE;
  }
  if (has_direct) fill_direct();
  read_parts(parts, count);
  finish(false);
  return has_small_parts;
}

bool h264_read_motion(int type) {
  enum { FIRST_HALVED_B = 4, QUARTERED_B = 22 };
  static const uint8_t HALVES_LISTS[10][2] = {{1, 1}, {2, 2}, {1, 2}, {2, 1}, {1, 3}, {2, 3}, {3, 1}, {3, 2}, {3, 3}};
  static const part WHOLE_PART = {.width = 4, .height = 4};
  int lists = h264.headers.slice.list_count;
  if (lists == 1 && type != WHOLE) return read_divided(type, FIRST_LIST, FIRST_LIST);
  if (type >= FIRST_HALVED_B) {
    const uint8_t *used = HALVES_LISTS[(type - FIRST_HALVED_B) / 2];
    return read_divided(type == QUARTERED_B ? QUARTERS : UPPER_AND_LOWER + type % 2, used[0], used[1]);
  }
  int used = lists == 1 ? FIRST_LIST : type;
  if (used == DIRECT && !fill_direct()) {
    ROLLED (int quarter = 0; quarter < 4; quarter++) interpolate(quarter % 2 * 2, quarter & 2, 2, 2);
    return finish(false), false;
  }
  int first_index = used & FIRST_LIST ? index_for(0, &WHOLE_PART) : 0,
      second_index = used & SECOND_LIST ? index_for(1, &WHOLE_PART) : 0;
  ROLLED (int list = 0; used != DIRECT && list < lists; list++) {
    used >> list & 1 ? read_vector(list, 0, 0, 4, 4, list == 0 ? first_index : second_index, 0)
                     : fill_motion(list, 0, 0, 4, 4, 0, 0);
  }
  interpolate(0, 0, 4, 4);
  return finish(true), false;
}
