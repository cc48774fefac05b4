// Appends "name" to three objects whose names begin with it, or puts it there if "put" is true. Prints that name.

#include <driftwood.h>
#include <stdio.h>
#include <string.h>

int main(void) {
  const char *name = dw_arg_string("name");
  for (int number = 0; number < 3; number++) {
    char key[256];
    snprintf(key, sizeof key, "%s/%d", name, number);
    if (dw_arg_boolean_or("put", false)) {
      dw_put(key, name, strlen(name), "text/plain");
    } else {
      dw_append(key, name, strlen(name));
    }
  }
  printf("%s", name);
}
