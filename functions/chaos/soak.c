/*
 * The function of `driftwood bench soak`, which makes any number of different modules of it by replacing the digits
 * of VERSION. The version also decides how much memory the module uses.
 *
 * It reads `length` bytes of `source` at `offset`, and prints its version and a hash of that version and those bytes.
 * With `output`, it also writes the bytes there.
 */
#include <driftwood.h>

static volatile const char VERSION[] = "soak-version:00000000";

int main(void) {
  DW_ALLOW_ARGS("source", "offset", "length", "output");
  uint32_t version = 0;
  for (size_t i = sizeof "soak-version:" - 1; i < sizeof VERSION - 1; i++) version = 10 * version + (VERSION[i] - '0');

  size_t length = (size_t)dw_arg_integer("length", 1, 1 << 20);
  uint8_t *bytes = dw_alloc(length);
  length = dw_read(dw_open(dw_arg_string("source")), dw_arg_integer("offset", 0, INT32_MAX), bytes, length);

  /* From 64 KiB to 8 MiB, with every page touched. */
  size_t heap_bytes = (size_t)64 << 10 << version % 8;
  volatile uint8_t *heap = dw_alloc(heap_bytes);
  for (size_t at = 0; at < heap_bytes; at += DW_PAGE_BYTES) heap[at] += 1;

  uint32_t hash = version * heap[heap_bytes / 2];
  for (size_t i = 0; i < length; i++) hash = 31 * hash + bytes[i];
  if (dw_has_arg("output")) dw_write(dw_arg_string("output"), bytes, length);
  printf("%u %u", version, hash);
}
