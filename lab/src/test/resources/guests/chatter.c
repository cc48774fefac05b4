// Prints the largest result, in a character that JSON spells with six.
#include <driftwood.h>

int main(void) {
  static char text[256 << 10];
  memset(text, 1, sizeof text);
  fwrite(text, 1, sizeof text, stdout);
}
