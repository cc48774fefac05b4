// Copies the file that its first argument names to its second, as a plain WASI program.

#include <stdio.h>

int main(int count, char **arguments) {
  if (count != 3) return 2;
  FILE *from = fopen(arguments[1], "r");
  if (!from) return 1;
  FILE *to = fopen(arguments[2], "w");
  if (!to) return 1;
  for (int byte; (byte = fgetc(from)) != EOF;) fputc(byte, to);
  return fclose(from) != 0 || fclose(to) != 0;
}
