// Writes "output" blindly, with "size" bytes that begin with "text", and then does what "then" says.

#include <driftwood.h>

int main(void) {
  const char *output = dw_arg_string("output"), *text = dw_arg_string("text"), *then = dw_arg_string("then");
  size_t size = dw_arg_integer("size", 16, 1 << 24);
  char *bytes = calloc(size, 1), path[256];
  strcpy(bytes, text);

  if (strcmp(then, "close") == 0) {
    snprintf(path, sizeof path, "/%s", output);
    FILE *file = fopen(path, "w");
    return fwrite(bytes, 1, size, file) != size || fclose(file) != 0;
  }
  dw_object before = strcmp(then, "reread") == 0 ? dw_open(output) : (dw_object){0};
  dw_put(output, bytes, size, "text/x-blind");
  memset(bytes, 0, size);

  if (strcmp(then, "fail") == 0) dw_fail("gave_up", "after writing");
  if (strcmp(then, "read") == 0) dw_read(dw_open(output), 0, bytes, 15);
  if (strcmp(then, "reread") == 0) dw_read(before, 0, bytes, 15);
  printf("%s", bytes);
}
