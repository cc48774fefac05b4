// A clip may repeat its parameter sets among its frames. Our decoders follow only those that never change.
#pragma once

#include "coding/units.h"

enum { MAX_PICTURE_SETS = 4 };

// Headers are short, and the data after them need not be unescaped to read them.
enum { MAX_SLICE_HEADER_BYTES = 1024 };

// The units stay where they are. The first is the sequence's.
typedef struct {
  coded_bytes units[1 + MAX_PICTURE_SETS];
  int count;
} parameter_sets;

// A copy that was cut from between start codes may have zeros after it.
static inline coded_bytes without_padding(coded_bytes unit) {
  while (unit.length > 0 && unit.at[unit.length - 1] == 0) unit.length--;
  return unit;
}

static inline bool is_known_set(const parameter_sets *self, coded_bytes unit) {
  unit = without_padding(unit);
  for (int i = 0; i < self->count; i++) {
    if (self->units[i].length == unit.length && memcmp(self->units[i].at, unit.at, unit.length) == 0) return true;
  }
  return false;
}

static inline bool add_set(parameter_sets *self, coded_bytes unit, bool is_of_sequence) {
  if (is_of_sequence != (self->count == 0) || self->count > MAX_PICTURE_SETS) return false;
  self->units[self->count++] = without_padding(unit);
  return true;
}

// The whole order, from its low bits and an earlier whole one (section 8.3.1 of HEVC, and 8.2.1.1 of H.264).
static inline int nearest_order(int earlier, int low_bits, int bits) {
  int half = 1 << (bits - 1);
  return earlier + ((low_bits - earlier + half - 1) & (2 * half - 1)) - half + 1;
}
