// Runs one workload of a translated module, or of the native build, and prints its CPU time and checksum.
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

#ifdef GUEST
#include GUEST
void w2c_driftwood_discard(struct w2c_driftwood *, u32 at, u32 length) { memset(BASE + at, 0, length); }
void w2c_driftwood_fail(struct w2c_driftwood *, u32, u32, u32, u32) { abort(); }
u32 w2c_wasi__snapshot__preview1_fd_close(struct w2c_wasi__snapshot__preview1 *, u32) { abort(); }
u32 w2c_wasi__snapshot__preview1_fd_seek(struct w2c_wasi__snapshot__preview1 *, u32, u64, u32, u32) { abort(); }
u32 w2c_wasi__snapshot__preview1_fd_write(struct w2c_wasi__snapshot__preview1 *, u32, u32, u32, u32) { abort(); }
static unsigned work(int which) {
  static w2c_guest guest;
  wasm2c_guest_instantiate(&guest, NULL, NULL);
  w2c_guest_0x5Finitialize(&guest);
  return w2c_guest_work(&guest, which);
}
#else
unsigned work(int which);
void dw_host_fail(void) { abort(); }
#endif

int main(int, char **arguments) {
  clock_t start = clock();
  unsigned checksum = work(atoi(arguments[1]));
  printf("%.0f %08x\n", (clock() - start) * 1e3 / CLOCKS_PER_SEC, checksum);
}
