/* Prints 32 random bytes in hex, twice, with an effect in between, and then the first 32 of each of two tasks. */
#include <driftwood.h>
#include <unistd.h>

static dw_bytes draw(size_t index, void *unused) {
  (void)index, (void)unused;
  uint8_t bytes[32];
  if (getentropy(bytes, sizeof bytes) != 0) abort();
  for (size_t i = 0; i < sizeof bytes; i++) printf("%02x", bytes[i]);
  putchar('\n');
  fflush(stdout);
  return (dw_bytes){(uint8_t *)"", 0};
}

int main(void) {
  dw_info info;
  draw(0, NULL);
  dw_stat("b/anything", &info);
  draw(0, NULL);
  dw_fork(2, draw, NULL);
}
