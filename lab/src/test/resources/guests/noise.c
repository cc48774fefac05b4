/* Prints 128 KiB that do not compress, so that its record takes that much disk. It writes no object. */
#include <stdio.h>
#include <unistd.h>

int main(void) {
  unsigned char bytes[256];
  for (int line = 0; line < 512; line++) {
    getentropy(bytes, sizeof bytes);
    for (size_t i = 0; i < sizeof bytes; i++) bytes[i] = '0' + bytes[i] % 64;
    fwrite(bytes, 1, sizeof bytes, stdout);
  }
}
