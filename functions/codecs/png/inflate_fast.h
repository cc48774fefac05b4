// Takes the place of zlib's inner loop and of its Adler-32. It reads 8 bytes and copies 16 at a time, and leaves
// whatever is unusual to zlib's own states, which also report damage.

#include "io/vectors.h"
#include "zutil.h"
// inflate.h needs inftrees.h first.
#include "inftrees.h"
// clang-format off
#include "inflate.h"
// clang-format on

// An entry of zlib's tables is  kind (1) | bits of its code (1) | value (2). A literal's kind is 0, and the low bits of
// another count its extra bits, or the bits that index a second table.
enum { LOW_BITS = 15, HAS_BASE = 16, ENDS_BLOCK = 32, IS_SPECIAL = 64 };

typedef struct {
  const uint8_t *next;
  uint64_t bits;  // All 64 are right after a refill, although only `count` are taken from the input.
  unsigned count;
} bit_reader;

INLINE void refill(bit_reader *self) {
  self->bits |= load8(self->next) << self->count;
  self->next += (63 - self->count) / 8;
  self->count |= 56;
}

INLINE uint32_t take(bit_reader *self, unsigned count) {
  uint32_t taken = self->bits & ((1u << count) - 1);
  self->bits >>= count;
  self->count -= count;
  return taken;
}

INLINE bool is_literal(uint32_t entry) { return (uint8_t)entry == 0; }

INLINE uint32_t take_value(bit_reader *self, uint32_t entry) {
  take(self, entry >> 8 & 63);
  return entry >> 16;
}

// Follows an entry to its second table, if it has one. The result counts the bits of both.
INLINE uint32_t resolve(const uint32_t *table, uint32_t entry, uint64_t bits) {
  if (__builtin_expect(entry & (HAS_BASE | IS_SPECIAL), true)) return entry;
  return table[(entry >> 16) + (bits >> (entry >> 8 & 63) & ((1u << (entry & LOW_BITS)) - 1))] + (entry & 0xFF00);
}

INLINE uint32_t take_number(bit_reader *self, uint32_t entry) {
  uint32_t base = take_value(self, entry);
  return base + take(self, entry & LOW_BITS);
}

// Where a match starts that lies so far before this call's output, or NULL unless it can be read from there in one
// piece.
INLINE const uint8_t *in_window(const struct inflate_state *state, unsigned back, unsigned length) {
  unsigned start = (state->wnext - back) & (state->wsize - 1);
  return back <= state->whave && length <= back && start + length + 16 <= state->wsize ? state->window + start : NULL;
}

// A match that overlaps itself repeats, so each step can be twice as long as the one before.
INLINE void copy_match(uint8_t *to, const uint8_t *from, const uint8_t *end) {
  do {
    wasm_v128_store(to, wasm_v128_load(from));
    size_t apart = to - from;
    to += apart < 16 ? apart : 16;
    from += apart < 16 ? 0 : 16;
  } while (__builtin_expect(to < end, false));
}

void inflate_fast(z_streamp stream, unsigned room_at_start) {
  struct inflate_state *state = (struct inflate_state *)stream->state;
  const uint32_t *lengths = (const uint32_t *)state->lencode, *distances = (const uint32_t *)state->distcode;
  uint32_t length_mask = (1u << state->lenbits) - 1, distance_mask = (1u << state->distbits) - 1;
  const uint8_t *in_end = stream->next_in + stream->avail_in;
  uint8_t *out = stream->next_out, *out_end = out + stream->avail_out, *out_start = out_end - room_at_start;
  bit_reader in = {stream->next_in, state->hold, state->bits};
  refill(&in);
  uint32_t entry = lengths[in.bits & length_mask];
  while (in.next <= in_end - FAST_MARGIN + 8 && out <= out_end - FAST_MARGIN) {
    refill(&in);
    if (is_literal(entry)) {
      UNROLLED (int i = 0; i < 4; i++) {
        *out++ = take_value(&in, entry);
        entry = lengths[in.bits & length_mask];
        if (!is_literal(entry)) break;
      }
      if (is_literal(entry)) continue;
      refill(&in);
    }
    entry = resolve(lengths, entry, in.bits);
    if (__builtin_expect(!(entry & HAS_BASE), false)) {
      uint8_t value = take_value(&in, entry);
      if (!is_literal(entry)) {
        state->mode = entry & ENDS_BLOCK ? TYPE : BAD;
        break;
      }
      *out++ = value;
      entry = lengths[in.bits & length_mask];
      continue;
    }
    unsigned length = take_number(&in, entry);
    entry = resolve(distances, distances[in.bits & distance_mask], in.bits);
    if (!(entry & HAS_BASE)) {
      state->mode = BAD;
      break;
    }
    unsigned distance = take_number(&in, entry), written = out - out_start;
    entry = lengths[in.bits & length_mask];
    const uint8_t *from = distance <= written ? out - distance : in_window(state, distance - written, length);
    if (from == NULL || length + 16 > (unsigned)(out_end - out)) {
      state->mode = MATCH, state->length = state->was = length, state->offset = distance;
      break;
    }
    copy_match(out, from, out + length);
    out += length;
  }
  if (state->mode == BAD) stream->msg = "invalid code";
  // zlib may have held whole bytes from an earlier input, which cannot be given back.
  unsigned unused = least(in.count / 8, in.next - stream->next_in);
  state->bits = in.count - 8 * unused;
  state->hold = in.bits & ((1ull << state->bits) - 1);
  stream->next_in = (uint8_t *)in.next - unused, stream->avail_in = in_end - stream->next_in;
  stream->next_out = out, stream->avail_out = out_end - out;
}

INLINE uint32_t sum_of_lanes(v128_t lanes) {
  uint32_t each[4];
  wasm_v128_store(each, lanes);
  return each[0] + each[1] + each[2] + each[3];
}

// The checksum is the sum of the bytes, and the sum of those sums after each byte.
uLong adler32(uLong before, const Bytef *bytes, uInt count) {
  enum { MODULUS = 65521, VECTORS_WITHOUT_OVERFLOW = 5552 / 16 };
  if (bytes == NULL) return 1;
  uint32_t sum = before & 0xFFFF, sums = before >> 16;
  for (uint32_t vectors; (vectors = least(count / 16, VECTORS_WITHOUT_OVERFLOW)) > 0; count -= 16 * vectors) {
    v128_t weights = wasm_i8x16_make(16, 15, 14, 13, 12, 11, 10, 9, 8, 7, 6, 5, 4, 3, 2, 1);
    v128_t plain = wasm_i32x4_splat(0), earlier = plain, weighted = plain;
    for (uint32_t i = 0; i < vectors; i++, bytes += 16) {
      v128_t next = wasm_v128_load(bytes);
      earlier = wasm_i32x4_add(earlier, plain);
      plain = wasm_i32x4_add(plain, wasm_i32x4_dot_i16x8(weigh_pairs(next, wasm_i8x16_splat(1)), wasm_i16x8_splat(1)));
      weighted = wasm_i32x4_add(weighted, wasm_i32x4_dot_i16x8(weigh_pairs(next, weights), wasm_i16x8_splat(1)));
    }
    sums = (sums + 16 * (vectors * sum + sum_of_lanes(earlier)) + sum_of_lanes(weighted)) % MODULUS;
    sum = (sum + sum_of_lanes(plain)) % MODULUS;
  }
  for (; count > 0; count--) sums += sum += *bytes++;
  return sums % MODULUS << 16 | sum % MODULUS;
}
