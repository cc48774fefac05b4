// Forks "tasks" tasks that each return 4 MiB, and prints the last byte of each result.

#include <driftwood.h>

enum { PIECE_BYTES = 4 << 20 };

static dw_bytes piece(size_t index, void *context) {
  return (dw_bytes){memset(dw_alloc(PIECE_BYTES), 'a' + index, PIECE_BYTES), PIECE_BYTES};
}

int main(void) {
  size_t count = dw_arg_integer("tasks", 1, 16);
  dw_bytes *pieces = dw_fork(count, piece, NULL);
  for (size_t i = 0; i < count; i++) putchar(pieces[i].bytes[PIECE_BYTES - 1]);
}
