// An ordinary program that campaigns run several times at once. It takes a lock as SQLite does, adds one to the number
// in a file, and prints what that was. LockCheck.java judges what they all printed.

#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

int main(int argc, char **argv) {
  if (argc != 2) abort();
  char lock[1024];
  snprintf(lock, sizeof lock, "%s.lock", argv[1]);
  // Nobody else ever sees this lock, and no failure leaves it behind.
  if (mkdir(lock, 0777) != 0) abort();

  int count = 0;
  FILE *file = fopen(argv[1], "r");
  if (file && (fscanf(file, "%d", &count) != 1 || fclose(file) != 0)) abort();
  file = fopen(argv[1], "w");
  if (!file || fprintf(file, "%d", count + 1) < 0 || fclose(file) != 0 || rmdir(lock) != 0) abort();
  return printf("%d", count) < 0;
}
