// Runs each argument as one step, and prints a line for each. A step is three characters and then its text:
// the call, a key's letter, and a slot for a descriptor or a second key. SerialModel has what each call should do.
#include <dirent.h>
#include <driftwood.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

static int files[10];
static dw_object objects[10];
static char bytes[4096];

static void step(const char *word);

static dw_bytes task(size_t index, void *word) {
  step((const char *)word + 3 * index);
  return (dw_bytes){NULL, 0};
}

static void list(void) {
  static dw_entry entries[2];
  char after[sizeof entries[0].key] = "";
  for (size_t count = 2; count == 2; memcpy(after, entries[1].key, sizeof after)) {
    count = dw_list("b/", after, entries, 2);
    for (size_t i = 0; i < count; i++) printf("%s=%d ", entries[i].key + 2, (int)entries[i].info.size);
  }
}

static void read_folder(void) {
  bool found[128] = {false};
  DIR *folder = opendir("/b/");
  if (!folder) abort();
  for (struct dirent *entry; (entry = readdir(folder));) found[entry->d_name[0] & 127] = true;
  closedir(folder);
  for (int letter = 'a'; letter <= 'z'; letter++) {
    if (found[letter]) putchar(letter);
  }
}

static void step(const char *word) {
  char path[] = {'/', 'b', '/', word[1], 0};
  char other[] = {'/', 'b', '/', word[2], 0};
  const char *key = path + 1;
  const char *text = word + 3;
  size_t length = strlen(text);
  int *file = &files[word[2] % 10];
  dw_object *object = &objects[word[2] % 10];
  dw_info info;
  struct stat status;
  switch (word[0]) {
    case 'P': dw_put(key, text, length, NULL); break;
    case 'B': dw_append_blind(key, text, length); break;
    case 'A': printf("%d", (int)dw_append(key, text, length).size); break;
    case 'X': printf("%d", dw_write_if(key, text, length, DW_IF_ABSENT, NULL)); break;
    case 'D': dw_delete(key); break;
    case 'S': printf("%d", dw_stat(key, &info) ? (int)info.size : -1); break;
    case 'L': list(); break;
    case 'O': if (!dw_try_open(key, object)) object->descriptor = -1; break;
    case 'R': if (object->descriptor >= 0) fwrite(bytes, 1, dw_read(*object, 0, bytes, sizeof bytes), stdout); break;
    case 'F': free(dw_fork(length / 3, task, (void *)text)); break;
    case 't': *file = open(path, O_RDWR | O_CREAT | O_TRUNC, 0644); break;
    case 'a': *file = open(path, O_WRONLY | O_CREAT | O_APPEND, 0644); break;
    case 'e': *file = open(path, O_RDWR | O_CREAT, 0644); break;
    case 'w': printf("%d", (int)write(*file, text, length)); break;
    case 'r': fwrite(bytes, 1, pread(*file, bytes, sizeof bytes, 0), stdout); break;
    case 'y': fsync(*file); break;
    case 'c': close(*file); break;
    case 's': printf("%d", stat(path, &status) ? -1 : (int)status.st_size); break;
    case 'u': printf("%d", unlink(path)); break;
    case 'm': printf("%d", rename(path, other)); break;
    case 'l': read_folder(); break;
    default: abort();
  }
  putchar('\n');
  fflush(stdout);
}

int main(int count, char **words) {
  for (int i = 1; i < count; i++) step(words[i]);
}
