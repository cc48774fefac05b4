// Overwrites large objects and reads each back once another object has taken it to that one's holder.

#include <driftwood.h>

enum { OBJECTS = 6, BYTES = 2 << 20 };

int main(void) {
  for (int i = 0; i < OBJECTS; i++) {
    char key[256], seen = 0;
    snprintf(key, sizeof key, "%s-%d", dw_arg_string("prefix"), i);
    char *bytes = dw_alloc(BYTES);
    char mine = dw_arg_string("letter")[0];
    memset(bytes, mine, BYTES);
    dw_write(key, bytes, BYTES);
    free(bytes);

    if (dw_has_arg("far")) dw_read(dw_open(dw_arg_string("far")), 0, &seen, 1);
    dw_object object = dw_open(key);
    dw_read(object, 0, &seen, 1);
    dw_close(object);
    putchar(seen);
  }
}
