#include "hevc/references.h"

static void add(bit_reader *in, hevc_reference_set *self, int distance, bool is_used) {
  require(in, self->count < HEVC_MAX_REFERENCES - 1 && distance == (int16_t)distance);
  if (in->is_declined) return;
  self->are_used |= is_used << self->count;
  self->distances[self->count++] = distance;
  self->before += distance < 0;
}

// Section 7.4.8: the frames of an earlier set, and the frame that has that set, all moved by one distance.
static void predict_set(bit_reader *in, const hevc_reference_set *earlier, hevc_reference_set *self) {
  int sign = flag(in) ? -1 : 1, moved = sign * (1 + number(in, INT16_MAX)), count = earlier->count;
  uint32_t are_used = 0, are_kept = 0;
  for (int i = 0; i <= count; i++) {
    bool is_used = flag(in);
    are_used |= is_used << i, are_kept |= (is_used || flag(in)) << i;
  }
  for (int side = -1; side <= 1; side += 2) {
    for (int step = 0; step <= count; step++) {
      int rank = side < 0 ? count - step : step, before = earlier->before;
      int i = rank < before ? before - 1 - rank : rank == before ? count : rank - 1;
      int distance = moved + (i < count ? earlier->distances[i] : 0);
      if (side * distance > 0 && are_kept >> i & 1) add(in, self, distance, are_used >> i & 1);
    }
  }
}

hevc_reference_set hevc_read_reference_set(bit_reader *in, const hevc_headers *headers, int index) {
  hevc_reference_set self = {0};
  if (index > 0 && flag(in)) {
    predict_set(in, &headers->sets[index - 1 - (index == headers->set_count ? number(in, index - 1) : 0)], &self);
    return self;
  }
  int before = number(in, HEVC_MAX_REFERENCES), after = number(in, HEVC_MAX_REFERENCES);
  for (int i = 0, distance = 0; i < before + after; i++) {
    distance = (i == before ? 0 : distance) + (i < before ? -1 : 1) * (1 + number(in, INT16_MAX));
    add(in, &self, distance, flag(in));
  }
  return self;
}

static int index_below(bit_reader *in, int count) {
  int index = count > 1 ? take(in, 32 - __builtin_clz(count - 1)) : 0;
  require(in, index < count);
  return in->is_declined ? 0 : index;
}

void hevc_read_kept_frames(bit_reader *in, hevc_headers *headers) {
  hevc_inter_header *self = &headers->inter;
  self->order = take(in, headers->order_bits);
  self->references = flag(in) ? headers->sets[index_below(in, headers->set_count)]
                              : hevc_read_reference_set(in, headers, headers->set_count);
  if (headers->may_be_long_term) number(in, 0);  // num_long_term_pics
  self->borrows_motion = headers->may_borrow_motion && flag(in);
}

void hevc_read_lists(bit_reader *in, hevc_headers *headers) {
  hevc_inter_header *self = &headers->inter;
  int used = __builtin_popcount(self->references.are_used), lists = self->list_count;
  require(in, used > 0);
  bool has_own_lengths = flag(in);
  for (int list = 0; list < lists; list++) {
    self->list_lengths[list] =
        has_own_lengths ? 1 + number(in, HEVC_MAX_REFERENCES - 2) : headers->usual_list_lengths[list];
  }
  for (int list = 0; list < lists && used > 0; list++) {
    // No encoder that we can test against changes a list.
    require(in, !(headers->may_change_lists && used > 1 && flag(in)));
    for (int i = 0; i < self->list_lengths[list]; i++) self->lists[list][i] = i % used;
  }
  self->lacks_second_difference = lists == 2 && flag(in);
  self->swaps_contexts = headers->may_swap_contexts && flag(in);
  if (self->borrows_motion) {
    self->lender_list = lists == 2 && !flag(in);
    if (self->list_lengths[self->lender_list] > 1) self->lender = number(in, self->list_lengths[self->lender_list] - 1);
  }
  // A table that gives no frame a weight of its own changes nothing.
  if (headers->has_weights[lists - 1]) {
    int luma_log = number(in, 7);
    require(in, (unsigned)(luma_log + signed_number(in, 7)) <= 7);
    for (int list = 0; list < lists; list++) require(in, take(in, 2 * self->list_lengths[list]) == 0);
  }
  self->merge_candidates = 5 - number(in, 4);
}
