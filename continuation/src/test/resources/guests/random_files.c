/*
 * Makes random calls on a few files, and prints each result: random_files FOLDER SEED tree|flat. It also builds natively.
 * In "flat" mode files and folders have different names and files stay in folders that exist, as suits a bucket.
 */
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

enum { CALLS = 150, SLOTS = 4 };

static uint64_t state;
static const char *root;
static bool is_tree;
static int open_files[SLOTS] = {-1, -1, -1, -1};

static int below(int limit) {
  state = state * 6364136223846793005u + 1442695040888963407u;
  return (int)((state >> 33) % (unsigned)limit);
}

static const char *path_of(const char *name) {
  static char paths[2][300];
  static int next;
  char *path = paths[next++ % 2];
  snprintf(path, sizeof *paths, "%s/%s", root, name);
  printf("%s ", name);
  return path;
}

static const char *any_file(void) {
  static const char *const tree[] = {"a", "b", "c", "a/x", "a/y", "b/x", "a/x/z", "./c"};
  static const char *const flat[] = {"a", "b", "c", "kept/x", "kept/../a"};
  return path_of(is_tree ? tree[below(8)] : flat[below(5)]);
}

static const char *any_folder(void) { return is_tree ? any_file() : path_of(below(2) ? "d" : "kept/e"); }

static long report(const char *call, long result) {
  static const struct { int number; const char *name; } errors[] = {
#define ERROR(name) {name, #name}
      ERROR(ENOENT), ERROR(EEXIST), ERROR(EISDIR), ERROR(ENOTDIR), ERROR(ENOTEMPTY), ERROR(EBADF), ERROR(EINVAL)};
  const char *error = "another error";
  for (size_t i = 0; i < sizeof errors / sizeof *errors; i++)
    if (errors[i].number == errno) error = errors[i].name;
  if (result < 0) printf("%s: %s\n", call, error);
  else printf("%s: %ld\n", call, result);
  return result;
}

static void show(int result, const struct stat *facts) {
  if (report("stat", result) < 0) return;
  if (S_ISDIR(facts->st_mode)) puts("a folder");
  else printf("%d bytes, %d links\n", (int)facts->st_size, (int)facts->st_nlink);
}

static void reopen(int *file) {
  static const int access[] = {O_RDONLY, O_WRONLY, O_RDWR, O_RDWR};
  if (*file >= 0) report("close", close(*file));
  int flags = access[below(4)];
  if (flags != O_RDONLY && below(3) == 0) flags |= O_TRUNC;
  if (below(3) == 0) flags |= O_APPEND;
  if (below(3) != 0) flags |= below(4) == 0 ? O_CREAT | O_EXCL : O_CREAT;
  if (below(9) == 0) flags |= O_SYNC;
  *file = open(any_file(), flags, 0666);
  report("open", *file < 0 ? -1 : 0);
  struct stat facts;
  if (is_tree && *file >= 0 && fstat(*file, &facts) == 0 && S_ISDIR(facts.st_mode)) close(*file), *file = -1;
}

static void list(const char *path) {
  struct dirent **entries;
  int count = (int)report("scandir", scandir(path, &entries, NULL, alphasort));
  for (int i = 0; i < count; i++) printf("%s%s\n", entries[i]->d_name, entries[i]->d_type == DT_DIR ? "/" : "");
}

static void use(int file) {
  char bytes[40];
  int length = 1 + below(sizeof bytes - 1), offset = below(60), origin = (int[]){SEEK_SET, SEEK_CUR, SEEK_END}[below(3)];
  memset(bytes, 'A' + below(26), sizeof bytes);
  struct stat facts;
  switch (below(11)) {
    case 0: case 1: case 2: report("write", write(file, bytes, length)); return;
    case 3: report("pwrite", pwrite(file, bytes, length, offset)); return;
    case 4: report("lseek", lseek(file, offset - 20, origin)); return;
    case 5: report("ftruncate", ftruncate(file, offset)); return;
    case 6: report("fsync", fsync(file)); return;
    case 7: show(fstat(file, &facts), &facts); return;
    case 8: report("fcntl", fcntl(file, F_SETFL, below(2) ? O_APPEND : 0)); return;
    case 9: length = (int)report("read", read(file, bytes, length)); break;
    default: length = (int)report("pread", pread(file, bytes, length, offset));
  }
  for (int i = 0; i < length; i++) putchar(bytes[i] ? bytes[i] : '.');
}

int main(int argc, char **argv) {
  if (argc != 4) return 2;
  root = argv[1];
  state = strtoull(argv[2], NULL, 10);
  is_tree = strcmp(argv[3], "tree") == 0;
  if (!is_tree) report("mkdir", mkdir(path_of("kept"), 0777));
  for (int i = 0; i < CALLS; i++) {
    int *file = &open_files[below(SLOTS)];
    struct stat facts;
    const char *from;
    switch (below(20)) {
      case 0: case 1: case 2: reopen(file); break;
      case 3: if (*file >= 0) report("close", close(*file)), *file = -1; break;
      case 4: report("unlink", unlink(any_file())); break;
      case 5: from = any_file(), report("rename", rename(from, any_file())); break;
      case 6: show(stat(below(3) ? any_file() : any_folder(), &facts), &facts); break;
      case 7: from = any_folder(), below(3) ? report("mkdir", mkdir(from, 0777)) : report("rmdir", rmdir(from)); break;
      case 8: list(below(2) ? root : any_folder()); break;
      default: *file < 0 ? reopen(file) : use(*file);
    }
  }
}
