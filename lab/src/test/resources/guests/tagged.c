// Writes the objects numbered "from" up to "to" with the longest tags that there can be, or with "empties" truncates them.

#include <driftwood.h>
#include <unistd.h>

enum { TAGS = 10, VALUE_LETTERS = 256, LETTER_BYTES = 3, KEY_BYTES = 1 + 127 * LETTER_BYTES };

int main(void) {
  static char keys[TAGS][KEY_BYTES + 1], value[VALUE_LETTERS * LETTER_BYTES + 1];
  const char *tags[2 * TAGS + 1] = {0};
  for (int i = 0; i < VALUE_LETTERS; i++) memcpy(value + i * LETTER_BYTES, "語", LETTER_BYTES);
  for (int i = 0; i < TAGS; i++) {
    keys[i][0] = (char)('0' + i);
    memcpy(keys[i] + 1, value, KEY_BYTES - 1);
    tags[2 * i] = keys[i];
    tags[2 * i + 1] = value;
  }

  int to = (int)dw_arg_integer_or("to", 0, 10000, 0);
  int empties = (int)dw_arg_integer_or("empties", 0, 1, 0);
  for (int i = (int)dw_arg_integer_or("from", 0, 10000, 0); i < to; i++) {
    char path[64];
    snprintf(path, sizeof path, "/test/tagged/%d", i);
    if (!empties) dw_put_with(path + 1, "x", 1, (dw_attributes){.tags = tags});
    else if (truncate(path, 0)) return 1;
  }
  return 0;
}
