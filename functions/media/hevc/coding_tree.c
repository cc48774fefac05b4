// The trees are walked by a loop, since a recursion could not wait. A place counts squares of 8 x 8 pixels in the order of
// decoding, so its trailing zeros say which size of node begins there.

#include "hevc/coding_tree.h"

#include "hevc/syntax.h"
#include "hevc/transform.h"

enum { FILL_SLACK = 8, PLACE_LOG = 3, LOGS = 8 };

// Positions count luma pixels from the corner of the coding tree block.
typedef struct __attribute__((aligned(64))) {
  uint8_t tree_log, min_coding_log, min_transform_log, max_transform_log, max_transform_depth, qp_group_log;
  bool has_qp_deltas, has_strong_smoothing;
  int8_t chroma_qp_offsets[2];
  const hevc_headers *headers;
  int block_x, columns_left, rows_left;  // Of the picture, from that corner on.
  bool is_damaged;

  int qp, predicted_qp;
  bool expects_qp_delta;
  int64_t qp_sum;

  // By the size of a node that is under way: the neighbours of it and its siblings, and their parent's coded chroma.
  uint16_t quarters[LOGS];
  uint8_t parents_chroma[LOGS];

  // The coding unit.
  uint8_t unit_x, unit_y, unit_log, unit_end;
  bool has_four_parts;
  uint8_t luma_modes[4], chroma_mode;

  // The transform unit.
  uint8_t place, x, y, log, neighbours, coded_chroma;
  uint8_t planes_begun;  // The last of those is waiting for its residual, unless this is 0.

  // What was last decoded in each row and column: a mode for each 4 pixels, and a depth and a QP for each 8.
  uint8_t left_modes[16 + FILL_SLACK], upper_modes[16 + FILL_SLACK];
  uint8_t left_qps[8 + FILL_SLACK], upper_qps[8 + FILL_SLACK];
  uint8_t left_depths[8 + FILL_SLACK], upper_depths[HEVC_MAX_SIDE / 8 + FILL_SLACK];
} tree;

static tree trees[HEVC_LANES];
static bool waits;

// The mask lets the native engine see that it is within the memory.
INLINE tree *tree_of(int lane) { return &trees[lane & (HEVC_LANES - 1)]; }

// A memset of up to 16 bytes that needs no call, and for up to 8 no branch on the count.
INLINE void fill(uint8_t *to, uint8_t value, int count) {
  uint64_t values = value * UINT64_C(0x0101010101010101), mask = UINT64_MAX >> (-8 * count & 63);
  store8(to, (load8(to) & ~mask) | (values & mask));
  if (count > 8) store8(to + 8, values);
}

INLINE int canvas_place(int lane, int plane, int x, int y) { return canvas_offset(lane, plane, x >> (plane > 0), y >> (plane > 0)); }

INLINE void add_residual(int lane, int at, int log, uint64_t groups) {
  tree_of(lane)->is_damaged |= groups == 0;
  hevc_add_residual(lane, at, log, groups | 1);
}

// The position and size are those of the luma that the block covers. Returns false if it waits for its residual.
INLINE bool reconstruct(int lane, int plane, int x, int y, int luma_log, int neighbours, int mode, bool is_coded, bool may_wait) {
  tree *self = tree_of(lane);
  int is_chroma = plane > 0, log = luma_log - is_chroma, at = canvas_place(lane, plane, x, y);
  int left_count = least((neighbours % 4 + 1) / 2 << luma_log, self->rows_left - y) >> is_chroma;
  int upper_count = least((neighbours / 4 + 1) / 2 << luma_log, self->columns_left - x) >> is_chroma;
  int qp = is_chroma ? chroma_qp(clamp(self->qp + self->chroma_qp_offsets[plane - 1], 0, 57)) : self->qp;
  if (log == 2) {
    hevc_predict_4x4(at, mode, left_count, upper_count, !is_chroma);
    if (!is_coded) return true;
    self->is_damaged |= hevc_read_residual_4x4(plane, scan_for(mode), qp) == 0;
    hevc_add_residual_4x4(at, !is_chroma);
    return true;
  }
  hevc_predict(at, log, mode, left_count, upper_count, !is_chroma, self->has_strong_smoothing);
  if (!is_coded) return true;
  waits = may_wait;
  uint64_t groups = hevc_read_residual_or_wait(lane, log, plane, log == 3 && !is_chroma ? scan_for(mode) : DIAGONAL_SCAN, qp, &waits);
  if (waits) return self->planes_begun = plane + 1, false;
  add_residual(lane, at, log, groups);
  return true;
}

static __attribute__((noinline)) void read_qp_delta(int lane) {
  tree *self = tree_of(lane);
  self->qp = read_qp(self->predicted_qp, 0, &self->is_damaged);
  self->expects_qp_delta = false;
}

INLINE bool decode_luma(int lane, int x, int y, int log, int depth, int neighbours, int mode, bool may_wait) {
  tree *self = tree_of(lane);
  bool is_coded = cabac_bin(in, LUMA_CODED_CONTEXTS + (depth == 0));
  if (self->expects_qp_delta && (is_coded || self->coded_chroma)) read_qp_delta(lane);
  return reconstruct(lane, 0, x, y, log, neighbours, mode, is_coded, may_wait);
}

INLINE void go_to_first_quarter(tree *self) {
  self->log--;
  self->neighbours = (self->quarters[self->log % LOGS] = neighbours_of_quarters(self->neighbours)) & 15;
}

// Goes down to a transform unit, and decodes its luma.
INLINE bool transform_tree(int lane, bool may_wait) {
  tree *self = tree_of(lane);
  int depth = self->unit_log - self->log, coded_chroma = self->parents_chroma[self->log % LOGS], log;
  bool splits, splits_modes;
  for (;; depth++, go_to_first_quarter(self), self->parents_chroma[self->log % LOGS] = coded_chroma) {
    log = self->log, splits_modes = self->has_four_parts && depth == 0;
    splits = splits_modes || log > self->max_transform_log;
    if (!splits && depth < self->max_transform_depth + self->has_four_parts && log > self->min_transform_log) {
      splits = cabac_bin(in, SPLIT_TRANSFORM_CONTEXTS + 5 - log);
    }
    int has_cb = coded_chroma & CB_CODED ? cabac_bin(in, CHROMA_CODED_CONTEXTS + depth) : 0;
    int has_cr = coded_chroma & CR_CODED ? cabac_bin(in, CHROMA_CODED_CONTEXTS + depth) : 0;
    coded_chroma = has_cb * CB_CODED + has_cr * CR_CODED;
    if (!splits || log == PLACE_LOG) break;
  }
  self->coded_chroma = coded_chroma;
  int part = self->has_four_parts ? 4 * self->place >> 2 * (self->unit_log - PLACE_LOG) & 3 : 0, mode = self->luma_modes[part];
  if (!splits) {
    __builtin_assume(log >= PLACE_LOG);
    return decode_luma(lane, self->x, self->y, log, depth, self->neighbours, mode, may_wait);
  }
  // Chroma is never smaller than 4 x 4, so it follows four of the smallest blocks of luma.
  ROLLED (int i = 0, inner = neighbours_of_quarters(self->neighbours); i < 4; i++, inner >>= 4) {
    decode_luma(lane, self->x + i % 2 * 4, self->y + i / 2 * 4, 2, 1, inner & 15, splits_modes ? self->luma_modes[i] : mode, false);
  }
  return true;
}

INLINE void read_luma_modes(tree *self, int side, int parts) {
  bool is_probable[4];
  UNROLLED (int i = 0; i < parts; i++) is_probable[i] = cabac_bin(in, PROBABLE_MODE_CONTEXT);
  uint64_t peeked = cabac_peek(in);
  int used = 0;
  UNROLLED (int i = 0; i < parts; i++) {
    uint8_t *left = &self->left_modes[(self->y + i / 2 * side) >> 2 & 15],
            *upper = &self->upper_modes[(self->x + i % 2 * side) >> 2 & 15];
    int five_bins = peeked_number(peeked << used, 5), mode = luma_mode(*left, *upper, is_probable[i], five_bins);
    used += is_probable[i] ? 1 + five_bins / 16 : 5;
    self->luma_modes[i] = mode;
    fill(left, mode, side >> 2), fill(upper, mode, side >> 2);
  }
  cabac_drop(in, peeked, used);
}

INLINE int places_in(int log) { return 1 << 2 * (log - PLACE_LOG); }
INLINE int room_at_place(const tree *self) { return least(self->columns_left - self->x, self->rows_left - self->y); }

// Goes down to a coding unit, and reads its modes.
static __attribute__((noinline)) void coding_quadtree(int lane) {
  tree *self = tree_of(lane);
  int x = self->x, y = self->y, room = room_at_place(self), log;
  uint8_t *left = &self->left_depths[y >> 3], *upper = &self->upper_depths[(self->block_x + x) >> 3 & (HEVC_MAX_SIDE / 8 - 1)];
  for (;; go_to_first_quarter(self)) {
    log = self->log;
    int depth = self->tree_log - log;
    bool splits = log > self->min_coding_log &&
                  (room < 1 << log || cabac_bin(in, SPLIT_CODING_CONTEXTS + (*left > depth) + (*upper > depth)));
    if (self->has_qp_deltas && (log == self->qp_group_log || (log > self->qp_group_log && !splits))) {
      int left_qp = x > 0 ? self->left_qps[y >> 3] : self->qp, upper_qp = y > 0 ? self->upper_qps[x >> 3] : self->qp;
      self->qp = self->predicted_qp = (left_qp + upper_qp + 1) / 2;
      self->expects_qp_delta = true;
    }
    if (!splits) break;
  }
  fill(left, self->tree_log - log, 1 << (log - 3)), fill(upper, self->tree_log - log, 1 << (log - 3));
  self->unit_x = x, self->unit_y = y, self->unit_log = log, self->unit_end = self->place + places_in(log);
  self->parents_chroma[log % LOGS] = CB_CODED | CR_CODED;
  self->has_four_parts = log == self->min_coding_log && !cabac_bin(in, PARTITION_CONTEXTS);
  if (self->has_four_parts) {
    read_luma_modes(self, 1 << (log - 1), 4);
  } else {
    read_luma_modes(self, 1 << log, 1);
  }
  self->chroma_mode = read_chroma_mode(self->luma_modes[0]);
}

INLINE void end_coding_unit(tree *self) {
  self->qp_sum += self->qp << 2 * self->unit_log;
  if (!self->has_qp_deltas) return;
  fill(self->left_qps + (self->unit_y >> 3), self->qp, 1 << (self->unit_log - 3));
  fill(self->upper_qps + (self->unit_x >> 3), self->qp, 1 << (self->unit_log - 3));
}

// Returns false at the end of the coding tree block.
INLINE bool go_to_next_node(tree *self) {
  int place = self->place + places_in(self->log);
  if (place == self->unit_end) end_coding_unit(self);
  for (;; place += places_in(self->log)) {
    if (place == places_in(self->tree_log)) return false;
    int level = __builtin_ctz(place) / 2;
    self->place = place, self->log = PLACE_LOG + level;
    self->x = 8 * ((place & 1) | (place >> 1 & 2) | (place >> 2 & 4));
    self->y = 8 * ((place >> 1 & 1) | (place >> 2 & 2) | (place >> 3 & 4));
    self->neighbours = self->quarters[self->log % LOGS] >> 4 * (place >> 2 * level & 3) & 15;
    if (room_at_place(self) > 0) return true;
  }
}

hevc_progress hevc_tree_go_on(int lane, bool may_wait) {
  lane &= HEVC_LANES - 1;
  tree *self = tree_of(lane);
  int begun = self->planes_begun;
  if (begun > 0) {
    add_residual(lane, canvas_place(lane, begun - 1, self->x, self->y), self->log - (begun > 1), hevc_resume_after_residual(lane));
    self->planes_begun = 0;
  }
  do {
    if (begun == 0) {
      if (self->place >= self->unit_end) coding_quadtree(lane);
      if (!transform_tree(lane, may_wait)) return HEVC_WAITING;
    }
    UNROLLED (int plane = 1; plane < HEVC_PLANES; plane++) {
      if (begun <= plane && !reconstruct(lane, plane, self->x, self->y, self->log, self->neighbours, self->chroma_mode,
                                         self->coded_chroma & plane, may_wait))
        return HEVC_WAITING;
    }
    begun = 0;
  } while (go_to_next_node(self));
  return self->is_damaged ? HEVC_DAMAGED : HEVC_DECODED;
}

void hevc_tree_start(int lane, const hevc_headers *headers) {
  // A damaged block may have left some behind.
  memset(hevc_coefficients, 0, sizeof hevc_coefficients);
  memset(hevc_lane_coefficients[lane], 0, sizeof(hevc_groups));
  *tree_of(lane) = (tree){headers->tree_log, headers->min_coding_log, headers->min_transform_log, headers->max_transform_log,
                          headers->max_transform_depth, headers->qp_group_log, headers->has_qp_deltas, headers->has_strong_smoothing,
                          {headers->chroma_qp_offsets[0], headers->chroma_qp_offsets[1]}, headers, .qp = headers->slice_qp};
}

void hevc_tree_begin_block(int lane, int x, int y) {
  tree *self = tree_of(lane);
  const hevc_headers *headers = self->headers;
  self->block_x = x, self->columns_left = headers->width - x, self->rows_left = headers->height - y;
  memset(self->upper_modes, DC_MODE, sizeof self->upper_modes);
  if (x == 0) {
    memset(self->left_modes, DC_MODE, sizeof self->left_modes);
    memset(self->left_depths, 0, sizeof self->left_depths);
    if (headers->has_wavefronts) self->qp = headers->slice_qp;
  }
  self->place = self->unit_end = self->x = self->y = 0, self->log = self->tree_log;
  self->neighbours = (x > 0 ? LEFT : 0) | (y > 0 ? ABOVE | ABOVE_RIGHT : 0);
}

int hevc_tree_mean_qp(int lane) {
  const tree *self = tree_of(lane);
  return self->qp_sum / self->headers->width / self->headers->height;
}

void hevc_tree_clear(void) { memset(trees, 0, sizeof trees); }
