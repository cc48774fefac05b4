// Forks, and has its tasks behave as "case" says.

#include <driftwood.h>
#include <unistd.h>

typedef struct {
  const char *name;
  dw_object opened;
  int changed;
} shared;

static dw_bytes nothing(size_t index, void *context) { return (dw_bytes){0}; }

static dw_bytes draw(size_t index, void *context) {
  unsigned long long word;
  getentropy(&word, sizeof word);
  printf("%llx ", word);
  return (dw_bytes){0};
}

static dw_bytes task(size_t index, void *context) {
  shared *parent = context;
  const char *name = parent->name;
  static uint8_t bytes[2];
  dw_read(parent->opened, index, bytes, 1);
  bytes[1] = parent->changed++;
  printf("%zu,", index);
  if (index == 1) {
    if (strcmp(name, "fail") == 0) dw_fail("second", "the second task fails");
    if (strcmp(name, "put") == 0) dw_put("b/out", "", 0, NULL);
    if (strcmp(name, "delete") == 0) dw_delete("b/one");
    if (strcmp(name, "nest") == 0) dw_fork(1, nothing, NULL);
    if (strcmp(name, "exit") == 0) exit(0);
    if (strcmp(name, "huge") == 0) return (dw_bytes){dw_alloc(5 << 20), 5 << 20};
  }
  while (strcmp(name, "spin") == 0) *(volatile int *)&parent->changed += 1;
  return (dw_bytes){bytes, sizeof bytes};
}

int main(void) {
  shared parent = {dw_arg_string("case"), dw_open(dw_arg_string("source")), 0};
  size_t count = dw_arg_integer("tasks", 0, 1000);
  if (strcmp(parent.name, "draw") == 0) {
    for (int batch = 0; batch < 3; batch++) dw_fork(count, draw, NULL);
    return draw(0, NULL), 0;
  }
  printf("before,");
  dw_bytes *results = dw_fork(count, task, &parent);
  for (size_t i = 0; i < count; i++) printf("%d/%d,", results[i].bytes[0], results[i].bytes[1]);
  printf("%d", parent.changed);
}
