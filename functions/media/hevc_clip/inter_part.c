// Finds the motion of a part of a coding unit (sections 7.3.8.6, 7.3.8.9 and 8.5.3.2), and which of its edges that
// makes worth deblocking (section 8.7.2.4).

#include <stdlib.h>

#include "hevc/syntax.h"
#include "hevc_clip/state.h"

static hevc_clip_state *const clip = &hevc_clip;

enum { MAX_CANDIDATES = 5 };

// As in a cell.
typedef struct {
  uint64_t vectors;
  uint32_t sources;
} motion;

// A vector may be missing.
typedef struct {
  uint32_t vector;
  bool is_found;
} found_vector;

INLINE uint32_t vector_of(uint64_t vectors, int list) { return vectors >> 32 * list; }
INLINE int index_of(uint32_t sources, int list) { return (sources >> 8 * list & 0xFF) - 1; }
INLINE typeof(&clip->lists[0][0]) entry(int list, int index) { return &clip->lists[list & 1][index & 15]; }

INLINE int scale(int component, int factor) {
  int product = component * factor;
  return clamp((product + 127 + (product < 0)) >> 8, INT16_MIN, INT16_MAX);
}

// Stretches a vector that spans one distance in time to span another.
INLINE uint32_t scaled(uint32_t vector, int from, int to) {
  if (from == to) return vector;
  from = clamp(from, INT8_MIN, INT8_MAX), to = clamp(to, INT8_MIN, INT8_MAX);
  int factor = clamp((to * ((16384 + abs(from) / 2) / from) + 32) >> 6, -4096, 4095);
  return (uint16_t)scale((int16_t)vector, factor) | (uint32_t)scale((int32_t)vector >> 16, factor) << 16;
}

INLINE lent_motion *lent_at(const coded_frame *frame, int x, int y) {
  return (lent_motion *)frame->motion + ((clip->y + y) >> 4) * ((clip->headers.width + 15) >> 4) + ((clip->x + x) >> 4);
}

// From the block beyond the lower right corner in another frame, or else from that in the middle.
APART found_vector borrowed_vector(int x, int y, int width, int height, int list, int index) {
  const hevc_inter_header *inter = &clip->headers.inter;
  if (!inter->borrows_motion) return (found_vector){0};
  const coded_frame *lender = entry(inter->lender_list, inter->lender)->frame;
  bool is_inside =
      y + height < least(clip->rows_left, 1 << clip->headers.tree_log) && clip->x + x + width < clip->headers.width;
  const lent_motion *lent = is_inside ? lent_at(lender, x + width, y + height) : NULL;
  if (lent == NULL || (lent->distances[0] | lent->distances[1]) == 0)
    lent = lent_at(lender, x + width / 2, y + height / 2);
  int taken = clip->looks_only_back ? list : !inter->lender_list;
  taken ^= lent->distances[taken] == 0;
  if (lent->distances[taken] == 0) return (found_vector){0};
  return (found_vector){scaled(lent->vectors[taken], lent->distances[taken], entry(list, index)->distance), true};
}

INLINE motion motion_at(int x, int y) { return (motion){cell_at(x, y)->vectors, cell_at(x, y)->sources}; }
INLINE int is_new(motion a, motion b) {
  return (a.sources != 0) & ((a.vectors != b.vectors) | (a.sources != b.sources));
}

// Blocks in one region may be merged side by side, so none looks at another.
INLINE motion outside_region(int x, int y, int own_x, int own_y, bool is_excluded) {
  motion found = motion_at(x, y);
  found.sources &= -(!is_excluded & ((unsigned)((x ^ own_x) | (y ^ own_y)) >> clip->headers.merge_log != 0));
  return found;
}

// What follows the neighbours' motions: a borrowed one, then pairs of those so far, and then none.
APART motion later_candidate(motion list[], int count, int wanted, int x, int y, int width, int height) {
  static const uint8_t PAIRS[12][2] = {{0, 1}, {1, 0}, {0, 2}, {2, 0}, {1, 2}, {2, 1},
                                       {0, 3}, {3, 0}, {1, 3}, {3, 1}, {2, 3}, {3, 2}};
  const hevc_inter_header *inter = &clip->headers.inter;
  motion next = {0};
  for (int which = 0; which < inter->list_count; which++) {
    found_vector borrowed = borrowed_vector(x, y, width, height, which, 0);
    if (borrowed.is_found)
      next.vectors |= (uint64_t)borrowed.vector << 32 * which, next.sources |= entry(which, 0)->sources;
  }
  if (next.sources != 0 && count == wanted) return next;
  if (next.sources != 0) list[count++] = next;
  for (int i = 0, pairs = inter->list_count == 2 ? count * (count - 1) : 0; i < pairs; i++) {
    motion first = list[PAIRS[i][0]], second = list[PAIRS[i][1]];
    next = (motion){(uint32_t)first.vectors | second.vectors >> 32 << 32,
                    (first.sources & 0x00FF00FF) | (second.sources & 0xFF00FF00)};
    bool has_both = index_of(next.sources, 0) >= 0 && index_of(next.sources, 1) >= 0;
    bool is_one =
        (next.sources >> 16 & 0xFF) == next.sources >> 24 && vector_of(next.vectors, 0) == vector_of(next.vectors, 1);
    if (has_both && !is_one && count++ == wanted) return next;
  }
  int index =
      wanted - count < least(inter->list_lengths[0], inter->list_lengths[inter->list_count - 1]) ? wanted - count : 0;
  return (motion){0, entry(0, index)->sources | (inter->list_count == 2 ? entry(1, index)->sources : 0)};
}

INLINE motion merged_motion(const hevc_part *part, int wanted) {
  int x = part->x, y = part->y, width = part->width, height = part->height, is_second = part->index == 1;
  if (clip->headers.merge_log > 2 && part->unit_log == 3)
    x = part->unit_x, y = part->unit_y, width = height = 8, is_second = false;
  motion left = outside_region(x - 1, y + height - 1, x, y, is_second & (part->division == LEFT_AND_RIGHT));
  if (wanted == 0 && left.sources != 0) return left;
  motion above = outside_region(x + width - 1, y - 1, x, y, is_second & (part->division == UPPER_AND_LOWER));
  motion list[MAX_CANDIDATES + 1] = {left};
  int count = left.sources != 0;
  list[count] = above, count += is_new(above, left);
  motion other = outside_region(x + width, y - 1, x, y, false);
  list[count] = other, count += is_new(other, above);
  other = outside_region(x - 1, y + height, x, y, false);
  list[count] = other, count += is_new(other, left);
  other = outside_region(x - 1, y - 1, x, y, count == 4);
  list[count] = other, count += is_new(other, left) & is_new(other, above);
  return wanted < count ? list[wanted] : later_candidate(list, count, wanted, x, y, width, height);
}

// The first of these neighbours' vectors that points into the same frame.
INLINE found_vector same_frame(const cell *const cells[], int count, int list, uint8_t id) {
  found_vector found = {0};
  UNROLLED (int i = 2 * count - 1; i >= 0; i--) {
    int which = list ^ (i % 2);
    bool is_same = (uint8_t)(cells[i / 2]->sources >> (16 + 8 * which)) == id;
    found = (found_vector){is_same ? vector_of(cells[i / 2]->vectors, which) : found.vector, found.is_found | is_same};
  }
  return found;
}

INLINE found_vector any_frame(const cell *const cells[], int count, int list, int index) {
  const cell *first = cells[count - 1];
  UNROLLED (int i = count - 2; i >= 0; i--) first = cells[i]->sources != 0 ? cells[i] : first;
  if (first->sources == 0) return (found_vector){0};
  int which = list ^ (index_of(first->sources, list) < 0);
  return (found_vector){scaled(vector_of(first->vectors, which),
                               entry(which, index_of(first->sources, which))->distance, entry(list, index)->distance),
                        true};
}

INLINE uint32_t predicted_vector(const hevc_part *part, int list, int index, bool is_second) {
  int x = part->x, y = part->y, right = x + part->width, bottom = y + part->height;
  const cell *lefts[] = {cell_at(x - 1, bottom), cell_at(x - 1, bottom - 1)};
  const cell *uppers[] = {cell_at(right, y - 1), cell_at(right - 1, y - 1), cell_at(x - 1, y - 1)};
  uint8_t id = entry(list, index)->sources >> (16 + 8 * list);
  found_vector first = same_frame(lefts, 2, list, id), second = same_frame(uppers, 3, list, id);
  if (!first.is_found) first = any_frame(lefts, 2, list, index);
  if (!first.is_found) first = second, second = any_frame(uppers, 3, list, index);
  second.is_found &= !first.is_found || first.vector != second.vector;
  int count = first.is_found + second.is_found;
  if (is_second < count) return is_second || !first.is_found ? second.vector : first.vector;
  return is_second == count ? borrowed_vector(x, y, part->width, part->height, list, index).vector : 0;
}

INLINE uint32_t read_difference(void) {
  enum { MAX_PREFIX_BINS = 15 };
  uint32_t sizes[2], difference = 0;
  UNROLLED (int i = 0; i < 2; i++) sizes[i] = cabac_bin(in, DIFFERENCE_CONTEXTS);
  if ((sizes[0] | sizes[1]) == 0) return 0;
  UNROLLED (int i = 0; i < 2; i++) {
    if (sizes[i] > 0) sizes[i] += cabac_bin(in, DIFFERENCE_CONTEXTS + 1);
  }
  UNROLLED (int i = 0; i < 2; i++) {
    uint64_t peeked = cabac_peek(in);
    int ones = peeked_ones(peeked, MAX_PREFIX_BINS), used = sizes[i] == 2 ? 2 * ones + 2 : 0;
    uint32_t size = sizes[i] == 2 ? (2 << ones) + peeked_number(peeked << (ones + 1), ones + 1) : sizes[i];
    clip->is_damaged |= used >= 2 * MAX_PREFIX_BINS + 2;
    difference |= ((peeked_number(peeked << used, 1) ? -size : size) & 0xFFFF) << 16 * i;
    cabac_drop(in, peeked, used + (size > 0));
  }
  return difference;
}

// A unary number, of which only the first bins have contexts.
INLINE int read_index(int highest, int first_context, int contexts) {
  int index = 0;
  ROLLED (; index < highest && (index < contexts ? cabac_bin(in, first_context + index) : cabac_bypass_one(in));)
    index++;
  return index;
}

APART motion read_own_motion(const hevc_part *part) {
  const hevc_inter_header *inter = &clip->headers.inter;
  bool has_two = inter->list_count == 2;
  bool uses_both = has_two && part->width + part->height > 12 && cabac_bin(in, DIRECTION_CONTEXTS + part->depth);
  int first = has_two && !uses_both && cabac_bin(in, DIRECTION_CONTEXTS + 4);
  motion own = {0};
  ROLLED (int list = first; list <= (first | uses_both); list++) {
    int index = read_index(inter->list_lengths[list & 1] - 1, REFERENCE_CONTEXTS, 2);
    uint32_t difference = list == 1 && uses_both && inter->lacks_second_difference ? 0 : read_difference();
    uint32_t predicted = predicted_vector(part, list, index, cabac_bin(in, PREDICTOR_CONTEXT));
    own.vectors |= (uint64_t)((uint16_t)(predicted + difference) | ((predicted >> 16) + (difference >> 16)) << 16)
                   << 32 * list;
    own.sources |= entry(list, index)->sources;
  }
  return own;
}

// `own` has the vectors in both orders. They are alike if, in either, they point into the same frames within a pixel.
INLINE uint32_t differs(v128_t own, uint32_t both_ids, const cell *other) {
  v128_t vectors = wasm_v128_load64_splat(&other->vectors);
  v128_t apart = wasm_i16x8_sub(wasm_i16x8_max(own, vectors), wasm_i16x8_min(own, vectors));
  uint32_t ids = (other->sources >> 16) * 0x10001 ^ both_ids;
  apart &= wasm_i16x8_splat(~3);
  uint64_t straight = wasm_u64x2_extract_lane(apart, 0) | (ids & 0xFFFF),
           crossed = wasm_u64x2_extract_lane(apart, 1) | ids >> 16;
  return (straight != 0) & (crossed != 0);
}

INLINE void mark_edges(int x, int y, int width, int height, motion own) {
  v128_t vectors = wasm_u64x2_make(own.vectors, own.vectors << 32 | own.vectors >> 32);
  uint32_t ids = own.sources >> 16 | __builtin_bswap32(own.sources) << 16, down = 0, across = 0;
  int left = x > 0 ? x - 4 : -4 * clip->left_gap, above = y > 0 ? y - 4 : -4 * clip->upper_gap;
  ROLLED (int i = y; i < y + height; i += 4) down |= differs(vectors, ids, cell_at(left, i)) << (i >> 2);
  ROLLED (int i = x; i < x + width; i += 4) across |= differs(vectors, ids, cell_at(i, above)) << (i >> 2);
  clip->own_vertical_edges[x >> 3] |= down & -(x % 8 == 0);
  clip->own_horizontal_edges[y >> 3] |= across & -(y % 8 == 0);
}

INLINE void lend(int x, int y, int width, int height, motion own) {
  uint32_t distances = 0;
  UNROLLED (int list = 0; list < 2; list++) {
    int index = index_of(own.sources, list);
    distances |= (uint32_t)(uint16_t)(index < 0 ? 0 : entry(list, index)->distance) << 16 * list;
  }
  ROLLED (int row = (y + 15) & -16; row < y + height; row += 16) {
    ROLLED (int column = (x + 15) & -16; column < x + width; column += 16) {
      lent_motion *lent = lent_at(clip->frame, column, row);
      store8(lent->vectors, own.vectors), memcpy(lent->distances, &distances, sizeof distances);
    }
  }
}

bool hevc_read_inter_part(const hevc_part *part) {
  int x = part->x, y = part->y, width = part->width, height = part->height;
  bool is_merged = part->is_skipped || cabac_bin(in, MERGE_CONTEXT);
  motion own = is_merged
                   ? merged_motion(part, read_index(clip->headers.inter.merge_candidates - 1, MERGE_INDEX_CONTEXT, 1))
                   : read_own_motion(part);
  // The smallest parts have only one prediction.
  if (width + height == 12 && index_of(own.sources, 0) >= 0)
    own = (motion){(uint32_t)own.vectors, own.sources & 0x00FF00FF};
  if (!clip->frame->skips_filters) mark_edges(x, y, width, height, own);
  fill_cells(x, y, width, height, own.vectors, own.sources, part->depth | part->is_skipped << 8);
  if (clip->frame->motion != NULL) lend(x, y, width, height, own);
  hevc_interpolate(x, y, width, height, own.vectors, own.sources);
  return is_merged;
}
