// Reads a whole object in one of two ways, and spends "rounds" of arithmetic on every 64th byte of it.
#include <driftwood.h>

static uint32_t work(uint32_t hash, const uint8_t *bytes, size_t length, int rounds) {
  for (size_t i = 0; i < length; i += rounds > 0 ? 64 : 4096) {
    hash += bytes[i];
    for (int r = 0; r < rounds; r++) hash = hash * 31 ^ hash >> 7;
  }
  return hash;
}

int main(void) {
  dw_object object = dw_open("b/object");
  size_t window = dw_arg_integer("window", 0, 1 << 30), length;
  int rounds = dw_arg_integer("rounds", 0, 1000);
  uint32_t hash = 0;
  if (window == 0) {
    dw_view view = dw_map(object, 0, SIZE_MAX);
    hash = work(hash, view.bytes, view.length, rounds);
    dw_unmap(view);
  } else {
    uint8_t *bytes = dw_alloc(window);
    for (int64_t at = 0; (length = dw_read(object, at, bytes, window)) > 0; at += length) hash = work(hash, bytes, length, rounds);
    free(bytes);
  }
  printf("%u", hash);
}
