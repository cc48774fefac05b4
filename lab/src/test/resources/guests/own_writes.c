// Writes 6 MiB in pieces of every kind, reads another object, and then checks what it and its tasks see of its own writes.
#include <driftwood.h>

enum { LARGE = 3 << 20, SIZE = 4 + LARGE + 4 };

static const char *key;

static void require(bool truth, const char *what) {
  if (!truth) dw_fail("wrong", "%s", what);
}

static dw_bytes check(size_t index, void *unused) {
  (void)index, (void)unused;
  dw_object object = dw_open(key);
  require(dw_size(object) == SIZE, "the size");
  dw_view all = dw_map(object, 0, SIZE);
  require(memcmp(all.bytes, "head", 4) == 0 && memcmp(all.bytes + 4 + LARGE, "tail", 4) == 0, "the ends");
  for (size_t i = 0; i < LARGE; i++) require(all.bytes[4 + i] == (uint8_t)(i % 251), "the middle");
  dw_unmap(all);
  return (dw_bytes){(uint8_t *)"", 0};
}

int main(void) {
  key = dw_arg_string("key");
  uint8_t *large = dw_alloc(LARGE);
  for (size_t i = 0; i < LARGE; i++) large[i] = i % 251;
  dw_put(dw_arg_string("copy"), large, LARGE, NULL);
  dw_append_blind(key, large, LARGE);
  dw_append_blind(key, "tail", 4);
  free(large);

  char byte;
  dw_read(dw_open(dw_arg_string("far")), 0, &byte, 1);
  dw_fork(2, check, NULL);
  check(0, NULL);
  dw_entry entry;
  require(dw_list(key, NULL, &entry, 1) == 1 && entry.info.size == SIZE, "the listing");
}
