// Reads the headers of H.264 and HEVC. Whatever is damaged or unsupported only sets a flag, and then reads as zeros.
#pragma once

#include "io/vectors.h"

typedef struct {
  const uint8_t *at;
  size_t length;
} coded_bytes;

// The payload of a unit, which eight more bytes must follow.
typedef struct {
  const uint8_t *bytes;
  size_t length, position;  // The position counts bits.
  bool is_declined;
} bit_reader;

static inline void require(bit_reader *in, bool condition) { in->is_declined |= !condition; }

static inline void skip(bit_reader *in, size_t count) {
  require(in, count <= 8 * in->length - in->position);
  in->position = in->is_declined ? 8 * in->length : in->position + count;
}

static inline uint32_t take(bit_reader *in, int count) {
  uint64_t next = load8_big_endian(in->bytes + in->position / 8) << in->position % 8;
  skip(in, count);
  return next >> 1 >> (63 - count);
}

static inline bool flag(bit_reader *in) { return take(in, 1); }

uint32_t exp_golomb(bit_reader *in);

static inline void skip_numbers(bit_reader *in, int count) {
  while (count-- > 0) exp_golomb(in);
}

static inline int number(bit_reader *in, int highest) {
  int64_t value = exp_golomb(in);
  require(in, value <= highest);
  return in->is_declined ? 0 : value;
}

static inline int signed_number(bit_reader *in, int largest) {
  int value = number(in, 2 * largest);
  return value % 2 ? (value + 1) / 2 : -value / 2;
}

// From the next whole byte on.
static inline coded_bytes rest_of(const bit_reader *in) {
  size_t used = (in->position + 7) / 8;
  return (coded_bytes){in->bytes + used, in->length - used};
}
