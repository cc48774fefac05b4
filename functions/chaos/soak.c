/*
 * The function of `driftwood bench soak`, which makes any number of different modules of it by replacing the digits
 * of VERSION. The version also decides how much memory the module uses.
 *
 *   soak SOURCE OFFSET LENGTH [OUTPUT]
 *
 * It reads that range, and prints its version and a hash of that version and those bytes. With OUTPUT, it also writes
 * the bytes there. It does without printf and JSON, which would make each of the run's compilations take seconds.
 */
#include <driftwood.h>
#include <unistd.h>

static volatile const char VERSION[] = "soak-version:00000000";

static void print(uint32_t number, char end) {
  char text[sizeof "4294967295"], *at = text + sizeof text;
  *--at = end;
  do *--at = '0' + number % 10;
  while (number /= 10);
  write(STDOUT_FILENO, at, text + sizeof text - at);
}

int main(int argc, char **argv) {
  uint32_t version = 0;
  for (size_t i = sizeof "soak-version:" - 1; i < sizeof VERSION - 1; i++) version = 10 * version + (VERSION[i] - '0');

  size_t length = atoi(argv[3]);
  uint8_t *bytes = malloc(length);
  length = dw_host_read(dw_host_open(argv[1], strlen(argv[1])), atoi(argv[2]), bytes, length);

  /* From 64 KiB to 8 MiB, with every page touched. */
  size_t heap_bytes = (size_t)64 << 10 << version % 8;
  volatile uint8_t *heap = calloc(1, heap_bytes);
  for (size_t at = 0; at < heap_bytes; at += DW_PAGE_BYTES) heap[at] += 1;

  uint32_t hash = version * heap[heap_bytes / 2];
  for (size_t i = 0; i < length; i++) hash = 31 * hash + bytes[i];
  dw_info written;
  if (argc > 4) dw_host_write(argv[4], strlen(argv[4]), bytes, length, DW_ALWAYS, &written);
  print(version, ' ');
  print(hash, '\n');
}
