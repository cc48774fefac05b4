#include "coding/bits.h"

uint32_t exp_golomb(bit_reader *in) {
  int zeros = 0;
  while (!flag(in) && !in->is_declined) require(in, ++zeros < 32);
  return in->is_declined ? 0 : (1u << zeros) - 1 + take(in, zeros);
}
