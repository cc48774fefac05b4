// Functions that checkpoint. The argument "case" picks one.

#include <driftwood.h>

static dw_bytes checkpointing_task([[maybe_unused]] size_t index, [[maybe_unused]] void *context) {
  dw_checkpoint();
  return (dw_bytes){0};
}

int main(void) {
  const char *name = dw_arg_string("case");
  if (strcmp(name, "mapped") == 0) {
    enum { LENGTH = 1 << 20 };
    uint8_t *pages = aligned_alloc(DW_PAGE_BYTES, LENGTH);
    dw_host_map(dw_open("b/one").descriptor, 0, pages, LENGTH);
    dw_checkpoint();
    printf("%d", pages[LENGTH / 2]);
  } else if (strcmp(name, "effects") == 0) {
    for (int step = 0; step < 5; step++) {
      for (int write = 0; write < 3; write++) dw_put("b/out", "12345", 5, NULL);
      dw_checkpoint();
    }
  } else if (strcmp(name, "task") == 0) {
    dw_fork(1, checkpointing_task, NULL);
  } else {
    dw_result *only = dw_try_call_all("other", &name, 1);
    fwrite(only->text, 1, only->length, stdout);
  }
}
