// Does what the argument "case" spells: words of a letter for the call, a digit for the key, and the text to write.
// Each key has one file and one object of the SDK that may be open.

#include <driftwood.h>
#include <fcntl.h>
#include <unistd.h>

enum { KEYS = 2, MOST_BYTES = 1 << 16 };

static int files[KEYS] = {-1, -1}, objects[KEYS] = {-1, -1};
static char bytes[MOST_BYTES];

static void print(int64_t length) { printf("%.*s;", (int)length, bytes); }

static void open_file(int key, const char *path, int flags) {
  if (files[key] >= 0) close(files[key]);
  files[key] = open(path, O_RDWR | flags, 0666);
}

static void perform(char call, int key, const char *text) {
  char path[] = {'/', 'b', '/', (char)('0' + key), 0};
  const char *name = path + 1;
  if (call == 'K') dw_checkpoint();
  if (call == 'P') dw_put(name, text, strlen(text), NULL);
  if (call == 'A') dw_append_blind(name, text, strlen(text));
  if (call == 'D') dw_delete(name);
  if (call == 'U') unlink(path);
  if (call == 'O') objects[key] = dw_host_open(name, strlen(name));
  if (call == 'R' && objects[key] >= 0) print(dw_host_read(objects[key], 0, bytes, MOST_BYTES));
  if (call == 'c' || call == 'o') open_file(key, path, call == 'c' ? O_CREAT | O_TRUNC : 0);
  if (call == 'r' && files[key] >= 0) print(pread(files[key], bytes, MOST_BYTES, 0));
  if (call == 'w' && files[key] >= 0) pwrite(files[key], text, strlen(text), lseek(files[key], 0, SEEK_END));
  // The SDK saves the file that it meets.
  dw_info ignored;
  if (call == 'c' || call == 'w') dw_stat(name, &ignored);
}

int main(void) {
  char *words = strdup(dw_arg_string("case"));
  for (char *word = strtok(words, " "); word != NULL; word = strtok(NULL, " ")) perform(word[0], word[1] - '0', word + 2);
  free(words);
}
