// Appends one line to test/log-N, for each digit N of "logs".
#include <driftwood.h>
#include <stdio.h>
#include <string.h>

int main(void) {
  const char *line = dw_arg_string("line");
  for (const char *digit = dw_arg_string("logs"); *digit != '\0'; digit++) {
    char key[] = "test/log-N";
    key[sizeof key - 2] = *digit;
    dw_append_blind(key, line, strlen(line));
  }
  printf("{}");
}
