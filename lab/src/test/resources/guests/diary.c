// Appends "line" to the objects "prefix"0 to "prefix"9. Unless "appends" is "blind", it is told their numbers.

#include <driftwood.h>

int main(void) {
  const char *prefix = dw_arg_string("prefix"), *line = dw_arg_string("line");
  for (int i = 0; i < 10; i++) {
    char key[256];
    snprintf(key, sizeof key, "%s%d", prefix, i);
    if (strcmp(dw_arg_string("appends"), "blind") != 0) dw_append(key, line, strlen(line));
    else dw_append_blind(key, line, strlen(line));
  }
}
