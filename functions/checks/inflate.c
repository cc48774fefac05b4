// Inflates what zlib has deflated, through the inner loop in codecs/png/, with input and output in pieces of every
// size. It runs as a function, since only WebAssembly has that loop.

#include <driftwood.h>
#include <zlib.h>

enum { BYTES = 100000, GUARD = 64, UNTOUCHED = 0xA5, ROUNDS = 10 };

static uint8_t original[BYTES], packed[2 * BYTES], unpacked[BYTES];

static unsigned below(unsigned limit) { return random() % limit; }

// Each power of two is as likely as any other.
static unsigned up_to(unsigned limit) { return 1 + below(1u << below(17)) % limit; }

// Some bytes are so rare that they get the longest codes.
static void invent(void) {
  unsigned match_percent = below(60);
  for (unsigned at = 0; at < BYTES;) {
    original[at++] = below(50) == 0 ? random() : 255 - __builtin_ctz(random() | 1 << 20);
    unsigned distance = up_to(at), length = below(100) < match_percent ? up_to(300) : 0;
    for (; length > 0 && at < BYTES; length--, at++) original[at] = original[at - distance];
  }
}

static unsigned pack(void) {
  z_stream z = {.next_in = original, .avail_in = BYTES, .next_out = packed, .avail_out = sizeof packed};
  deflateInit2(&z, below(10), Z_DEFLATED, 9 + below(7), 1 + below(9), below(Z_FIXED + 1));
  deflate(&z, Z_FINISH);
  deflateEnd(&z);
  return z.total_out;
}

// Each piece of output goes to the same place, so that a match must come from the window.
static bool unpack(unsigned length) {
  static uint8_t piece[BYTES + GUARD];
  z_stream z = {.next_in = packed};
  inflateInit2(&z, 0);
  int status = Z_OK;
  while (status == Z_OK && z.total_in < length) {
    unsigned room = up_to(BYTES), before = z.total_out;
    z.avail_in = up_to(length - z.total_in), z.next_out = piece, z.avail_out = room;
    memset(piece, UNTOUCHED, room + GUARD);
    status = inflate(&z, Z_NO_FLUSH);
    for (int i = 0; i < GUARD; i++) {
      if (piece[room + i] != UNTOUCHED) dw_fail("wrong", "it wrote beyond its room");
    }
    if (z.total_out > BYTES) break;
    memcpy(unpacked + before, piece, z.total_out - before);
  }
  inflateEnd(&z);
  return status == Z_STREAM_END && z.total_in == length && z.total_out == BYTES;
}

static uint32_t plain_adler32(const uint8_t *bytes) {
  uint32_t sum = 1, sums = 0;
  for (int i = 0; i < BYTES; i++) sum = (sum + bytes[i]) % 65521, sums = (sums + sum) % 65521;
  return sums << 16 | sum;
}

int main(void) {
  srandom(dw_arg_integer("seed", 1, INT32_MAX));
  int refused = 0;
  for (int round = 0; round < ROUNDS; round++) {
    invent();
    unsigned length = pack();
    if (adler32(1, original, BYTES) != plain_adler32(original)) dw_fail("wrong", "the checksum of round %d", round);
    if (!unpack(length) || memcmp(unpacked, original, BYTES) != 0) dw_fail("wrong", "the bytes of round %d", round);
    packed[below(length)] ^= 1 + below(255);
    bool is_accepted = unpack(length);
    if (is_accepted && plain_adler32(unpacked) != plain_adler32(original))
      dw_fail("wrong", "damage in round %d", round);
    refused += !is_accepted;
  }
  printf("%d", refused);
}
