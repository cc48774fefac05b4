// Forks a task for each of "prefix"0 to "prefix"N, and appends the objects' first three bytes to "log". Task 0 first
// computes for "rounds" rounds, and every task does for "all_rounds".

#include <driftwood.h>

static dw_bytes read_label(size_t index, void *context) {
  char key[256];
  snprintf(key, sizeof key, "%s%zu", dw_arg_string("prefix"), index);
  dw_view whole = dw_map(dw_open(key), 0, SIZE_MAX);
  int64_t rounds = dw_arg_integer("all_rounds", 0, INT64_C(1) << 50);
  if (index == 0) rounds += dw_arg_integer("rounds", 0, INT64_C(1) << 50);
  for (volatile int64_t round = 0; round < rounds; round++) continue;
  return (dw_bytes){whole.bytes, 3};
}

int main(void) {
  size_t count = dw_arg_integer("count", 1, DW_MAX_TASKS);
  dw_bytes *labels = dw_fork(count, read_label, NULL);
  dw_append(dw_arg_string("log"), labels[0].bytes, 3 * count);
  printf("%.*s", (int)(3 * count), (char *)labels[0].bytes);
}
