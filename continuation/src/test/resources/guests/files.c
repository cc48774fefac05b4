/* One case for each thing that docs/programs.md says of files and of WASI's calls: files CASE. It aborts if one is untrue. */
#include <dirent.h>
#include <driftwood.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
#include <wasi/api.h>

#define CHECK(truth) ((truth) ? (void)0 : (fprintf(stderr, "line %d: %s (%s)\n", __LINE__, #truth, strerror(errno)), exit(1)))
#define FAILS(call, error) CHECK((errno = 0, (long)(call)) == -1 && errno == (error))
#define RETURNS(call, error) CHECK((call) == __WASI_ERRNO_##error)

enum { ROOT = 3, NOT_OPEN = 99 };

static struct stat facts;

static void put(const char *path, const char *text) {
  FILE *file = fopen(path, "w");
  CHECK(file && fputs(text, file) >= 0 && fflush(file) == 0 && fsync(fileno(file)) == 0 && fclose(file) == 0);
}

static const char *get(const char *path) {
  static char text[100];
  FILE *file = fopen(path, "r");
  CHECK(file);
  text[fread(text, 1, sizeof text - 1, file)] = 0;
  fclose(file);
  return text;
}

static void list(const char *path) {
  struct dirent **entries;
  int count = scandir(path, &entries, NULL, alphasort);
  CHECK(count >= 2);
  for (int i = 2; i < count; i++) printf("%s ", entries[i]->d_name);
}

static void append_and_truncate(void) {
  int file = open("/b/out", O_WRONLY | O_CREAT | O_TRUNC | O_APPEND);
  CHECK(write(file, "one", 3) == 3 && lseek(file, 0, SEEK_SET) == 0 && write(file, "two", 3) == 3);
  CHECK(fcntl(file, F_GETFL) & O_APPEND);
}

static void unlink_while_open(void) {
  int made = open("/b/out", O_RDWR | O_CREAT | O_TRUNC), edited = open("/b/one", O_RDWR);
  CHECK(unlink("/b/out") == 0 && unlink("/b/one") == 0);
  char back[4];
  CHECK(write(made, "data", 4) == 4 && pread(made, back, 4, 0) == 4 && write(edited, "data", 4) == 4 && close(made) == 0);
  FAILS(unlink("/b/out"), ENOENT);
}

static void rename_temporary(void) {
  put("/b/out.part", "first");
  CHECK(rename("/b/out.part", "/b/out") == 0);
  int file = open("/b/.unique", O_WRONLY | O_CREAT | O_EXCL);
  CHECK(write(file, "second", 6) == 6 && close(file) == 0 && rename("/b/.unique", "/b/second") == 0);
  put("third", "third");
  CHECK(rename("/tmp/third", "/b/third") == 0);
}

static void fail_after_closing(void) {
  fputs("never saved", fopen("/b/open", "w"));
  put("/b/out", "saved");
  abort();
}

/* Saving the closed file pauses the next call before it has looked at the view. */
static void write_view_after_closing(void) {
  dw_view view = dw_map(dw_open("b/one"), 0, 1 << 20);
  put("/b/first", "first");
  dw_write("b/out", view.bytes, view.length);
}

static dw_bytes write_in_task(size_t index, void *path) {
  (void)index;
  CHECK(strcmp(get("/b/out"), "parent") == 0 && strcmp(get("note"), "parent") == 0);
  put(path, "task");
  return (dw_bytes){"", 0};
}

static void fork_after_closing(void) {
  put("note", "parent"), put("/b/out", "parent");
  dw_fork(2, write_in_task, "note");
  CHECK(strcmp(get("note"), "parent") == 0);
  dw_fork(2, write_in_task, "/b/from-task");
}

static void scratch(void) {
  char folder[20];
  CHECK(strcmp(getcwd(folder, sizeof folder), "/tmp") == 0 && strcmp(getenv("PWD"), "/tmp") == 0);
  FAILS(stat("/tmp/note", &facts), ENOENT);
  CHECK(mkdir("b", 0777) == 0);
  put("note", "private"), put("b/one", "not the object");
  CHECK(stat("/b/one", &facts) == 0 && facts.st_size == 1500000 && stat("/tmp/../b/one/../two", &facts) == 0);
  CHECK(strcmp(get("/tmp/note"), "private") == 0);
  struct timespec times[] = {{100, 1}, {200, 2}};
  CHECK(utimensat(AT_FDCWD, "note", times, 0) == 0 && stat("note", &facts) == 0);
  CHECK(facts.st_atim.tv_sec == 100 && facts.st_mtim.tv_sec == 200 && facts.st_mtim.tv_nsec == 2);
  FAILS(utimensat(AT_FDCWD, "/b/one", times, 0), ENOTSUP);
  FAILS(rename("/b/one", "/tmp/one"), EXDEV);
  list("/");
}

/* A program that was not built by `driftwood build` believes that it works in the root. */
static void scratch_from_the_root(void) {
  CHECK(chdir("/") == 0);
  CHECK(mkdir("tmp/work", 0777) == 0);
  FAILS(mkdir("b", 0777), EEXIST);
  put("note", "private"), put("b/out", "stored");
  CHECK(strcmp(get("/tmp/note"), "private") == 0);
  list(".");
}

static void relative_folders(void) {
  CHECK(chdir("/") == 0);
  CHECK(mkdir("work", 0777) == 0 && mkdir("work/deep", 0777) == 0 && mkdir("tmp/b", 0777) == 0);
  FAILS(mkdir("b", 0777), EEXIST);
  FAILS(mkdir("work", 0777), EEXIST);
  put("work/deep/note", "private"), put("b/out", "stored");
  CHECK(rename("work", "done") == 0 && strcmp(get("/tmp/done/deep/note"), "private") == 0);
  FAILS(stat("work", &facts), ENOENT);
  CHECK(mkdir("empty", 0777) == 0 && rmdir("empty") == 0);
  list("."), list("done/deep/../deep");
}

static void misspelt_bucket(void) {
  FAILS(mkdir("/photso/small", 0777), ENOENT);
  FAILS(mkdir("/photso", 0777), EACCES);
  CHECK(mkdir("/tmp/photso", 0777) == 0);
  FAILS(mkdir("/photso/small", 0777), ENOENT);
  put("/photso/out", "meant for a bucket");
  FAILS(stat("/tmp/photso/out", &facts), ENOENT);
}

static void files_without_folders(void) {
  FAILS(open("/b/in/missing", O_RDONLY), ENOENT);
  FAILS(open("/b/in/missing", O_RDWR), ENOENT);
  const char *modes[] = {"w", "wx", "a", "a+"};
  for (int i = 0; i < 4; i++) {
    char path[20];
    sprintf(path, "/b/made/%s", modes[i]);
    FILE *file = fopen(path, modes[i]);
    CHECK(file && fputs("text", file) >= 0 && fclose(file) == 0);
  }
  /* The usual way to replace a file safely ends by syncing its folder. */
  put("/b/made/part", "text");
  CHECK(rename("/b/made/part", "/b/made/whole") == 0 && fsync(open("/b/made", O_RDONLY)) == 0);
}

static void write_under_an_open_lock(void) {
  CHECK(open("/b/lock", O_WRONLY | O_CREAT | O_EXCL) >= 0);
  put("/b/out", "guarded");
  CHECK(unlink("/b/lock") == 0);
}

static void spin_after_closing(void) {
  put("/b/out", "closed");
  for (volatile int forever = 1; forever;) {}
}

/* Another client writes b/data when this is looked up. */
static void let_another_write(void) { CHECK(open("/b/turn", O_RDONLY) < 0); }

static void only_touch(void) {
  int file = open("/b/data", O_RDWR | O_CREAT);
  let_another_write();
  CHECK(mkdir("/b/folder", 0777) == 0 && close(file) == 0 && stat("/b/data", &facts) == 0 && facts.st_size == 7);
}

static void write_after_renaming(void) {
  int file = open("/b/data", O_RDWR | O_APPEND);
  let_another_write();
  CHECK(rename("/b/data", "/b/out") == 0 && write(file, " last", 5) == 5 && close(file) == 0);
}

static void edit_after_renaming(void) {
  char byte;
  int file = open("/b/data", O_RDWR);
  CHECK(read(file, &byte, 1) == 1);
  let_another_write();
  CHECK(rename("/b/data", "/b/out") == 0 && pwrite(file, &byte, 1, 0) == 1 && close(file) == 0);
}

static void edit_around_an_own_append(void) {
  int file = open("/b/data", O_RDWR);
  CHECK(write(file, "x", 1) == 1);
  let_another_write();
  dw_append("b/data", "", 0);
  CHECK(close(file) == 0);
}

static void edit_after_other_folders(void) {
  char byte, other;
  int file = open("/b/data", O_RDWR);
  CHECK(mkdir("/b/first", 0777) == 0 && read(file, &byte, 1) == 1 && rmdir("/b/first") == 0);
  let_another_write();
  CHECK(mkdir("/b/second", 0777) == 0 && read(file, &other, 1) == 1 && pwrite(file, &byte, 1, 0) == 1);
}

static void edit_unread_after_locking_again(void) {
  char byte;
  int file = open("/b/data", O_RDWR);
  CHECK(mkdir("/b/lock", 0777) == 0 && read(file, &byte, 1) == 1 && rmdir("/b/lock") == 0);
  let_another_write();
  CHECK(mkdir("/b/lock", 0777) == 0 && fstat(file, &facts) == 0 && pwrite(file, &byte, 1, 0) == 1);
}

/* On one machine these three would see what the other wrote, since they look only once they have the lock. */
static void replace_after_a_stale_size(void) {
  int file = open("/b/data", O_RDONLY);
  let_another_write();
  CHECK(mkdir("/b/lock", 0777) == 0 && fstat(file, &facts) == 0);
  if (facts.st_size <= 3) put("/b/data", "first");
  CHECK(rmdir("/b/lock") == 0);
}

static void append_after_a_stale_size(void) {
  int file = open("/b/data", O_RDONLY);
  let_another_write();
  CHECK(mkdir("/b/lock", 0777) == 0);
  int offset = (int)lseek(file, 0, SEEK_END), log = open("/b/data", O_WRONLY | O_APPEND | O_CREAT);
  CHECK(dprintf(log, "this is at %d", offset) > 0 && close(log) == 0 && rmdir("/b/lock") == 0);
}

static void claim_a_name_that_was_seen_empty(void) {
  put("/b/first", "first");
  CHECK(open("/b/out", O_RDONLY | O_CREAT) >= 0 && mkdir("/b/folder", 0777) == 0 && stat("/b/out", &facts) == 0);
  CHECK(unlink("/b/out") == 0 && open("/b/out", O_RDONLY | O_CREAT | O_EXCL) >= 0);
  CHECK(rename("/b/first", "/b/second") == 0 && rmdir("/b/folder") == 0);
}

static void edit_after_a_stale_read_and_a_fresh_one(void) {
  char byte, all[20];
  int reader = open("/b/data", O_RDONLY);
  let_another_write();
  CHECK(mkdir("/b/lock", 0777) == 0 && read(reader, &byte, 1) == 1);
  int file = open("/b/data", O_RDWR);
  byte++;
  CHECK(read(file, all, sizeof all) > 0 && pwrite(file, &byte, 1, 0) == 1 && rmdir("/b/lock") == 0);
}

/* As SQLite does in a long transaction, while another connection queries another database. */
static void fail_after_releasing_another_lock(void) {
  int file = open("/b/data", O_RDWR);
  CHECK(mkdir("/b/data.lock", 0777) == 0 && write(file, "ha", 2) == 2);
  CHECK(mkdir("/b/other.lock", 0777) == 0 && rmdir("/b/other.lock") == 0);
  abort();
}

static void fail_after_removing_a_folder(void) {
  int file = open("/b/data", O_WRONLY | O_TRUNC);
  CHECK(write(file, "ha", 2) == 2 && mkdir("/b/work", 0777) == 0 && rmdir("/b/work") == 0);
  abort();
}

/* On one machine this would copy what the other wrote. */
static void copy_a_stale_read(void) {
  char text[20] = "";
  int file = open("/b/data", O_RDONLY);
  let_another_write();
  CHECK(mkdir("/b/lock", 0777) == 0 && read(file, text, sizeof text - 1) > 0);
  put("/b/out", text);
  CHECK(rmdir("/b/lock") == 0);
}

static const char *read_stale_under(const char *folder) {
  static char text[20];
  int file = open("/b/data", O_RDONLY);
  let_another_write();
  CHECK(mkdir(folder, 0777) == 0 && read(file, text, sizeof text - 1) > 0);
  return text;
}

static void copy_a_stale_read_after_unlocking(void) {
  const char *text = read_stale_under("/b/lock");
  CHECK(rmdir("/b/lock") == 0);
  put("/b/out", text);
}

static void copy_a_stale_read_through_the_sdk(void) { dw_put("b/out", read_stale_under("/b/lock"), 3, NULL); }

static void copy_a_stale_read_to_a_new_file(void) {
  const char *text = read_stale_under("/b/lock");
  CHECK(write(open("/b/out", O_WRONLY | O_CREAT | O_EXCL), text, 3) == 3);
}

static void copy_a_stale_read_by_renaming_the_lock(void) {
  char text[20];
  int file = open("/b/data", O_RDONLY);
  let_another_write();
  int lock = open("/b/out.lock", O_WRONLY | O_CREAT | O_EXCL), length = read(file, text, sizeof text);
  CHECK(write(lock, text, length) == length && close(lock) == 0 && rename("/b/out.lock", "/b/out") == 0);
}

static dw_bytes read_in_a_task(size_t index, void *file) {
  static char text[20];
  return (dw_bytes){(void *)text, pread(*(int *)file, text, sizeof text, index)};
}

static void copy_a_stale_read_of_a_task(void) {
  int file = open("/b/data", O_RDONLY);
  let_another_write();
  CHECK(mkdir("/b/lock", 0777) == 0);
  dw_bytes *read = dw_fork(1, read_in_a_task, &file);
  dw_put("b/out", read->bytes, read->length, NULL);
}

static void edit_with(const void *text) { CHECK(write(open("/b/data", O_RDWR), text, 3) == 3); }

static dw_bytes get_in_a_task(size_t index, void *path) {
  (void)index;
  return (dw_bytes){(uint8_t *)get(path), 3};
}

static void edit_what_a_task_read(void) {
  dw_bytes *read = dw_fork(1, get_in_a_task, "/b/data");
  let_another_write();
  edit_with(read->bytes);
}

static dw_bytes open_in_a_task(size_t index, void *key) {
  (void)index;
  dw_open(key);
  return (dw_bytes){"", 0};
}

static void edit_a_stale_read_after_a_tasks_look(void) {
  const char *text = get("/b/data");
  let_another_write();
  dw_fork(1, open_in_a_task, "b/data");
  edit_with(text);
}

static void edit_what_the_sdk_read(void) {
  char text[3];
  dw_read(dw_open("b/data"), 0, text, sizeof text);
  let_another_write();
  edit_with(text);
}

static void edit_what_the_sdk_mapped(void) {
  dw_view view = dw_map(dw_open("b/data"), 0, 3);
  let_another_write();
  edit_with(view.bytes);
}

static void replace_a_stale_read_of_the_sdk(void) {
  char text[4] = "";
  dw_object object = dw_open("b/data");
  let_another_write();
  CHECK(mkdir("/b/lock", 0777) == 0);
  dw_read(object, 0, text, 3);
  put("/b/data", text);
}

static void put_a_stale_read_under_a_lock_of_the_sdk(void) {
  char text[3];
  dw_object object = dw_open("b/data");
  let_another_write();
  CHECK(dw_write_if("b/lock", "", 0, DW_IF_ABSENT, NULL));
  dw_read(object, 0, text, sizeof text);
  dw_put("b/data", text, sizeof text, NULL);
}

static dw_bytes read_a_byte_in_a_task(size_t index, void *unused) {
  static char byte;
  (void)unused;
  dw_read(dw_open("b/data"), index, &byte, 1);
  return (dw_bytes){(uint8_t *)&byte, 1};
}

static dw_bytes read_both_ends_in_a_task(size_t index, void *unused) {
  (void)index;
  read_a_byte_in_a_task(0, unused);
  return read_a_byte_in_a_task(2, unused);
}

static void look_and_then_lock(void) {
  get("/b/data");
  let_another_write();
  CHECK(mkdir("/b/lock", 0777) == 0);
}

static void replace_what_tasks_read_again(void) {
  look_and_then_lock();
  dw_fork(strlen("another"), read_a_byte_in_a_task, NULL);
  put("/b/data", "new");
}

static void replace_what_tasks_read_again_in_part(void) {
  look_and_then_lock();
  dw_fork(2, read_a_byte_in_a_task, NULL);
  put("/b/data", "new");
}

/* Only the last of these ranges is what its parent had read. */
static dw_bytes read_ranges_backwards_in_a_task(size_t index, void *count) {
  static char text[3];
  (void)index;
  dw_object object = dw_open("b/data");
  for (int i = *(int *)count - 1; i >= 0; i--) dw_read(object, i * (sizeof text + 1), text, sizeof text);
  return (dw_bytes){(uint8_t *)text, sizeof text};
}

static void replace_after_ranges_of_a_task(int count) {
  char text[3];
  dw_object object = dw_open("b/data");
  dw_read(object, 0, text, sizeof text);
  dw_close(object);
  let_another_write();
  CHECK(mkdir("/b/lock", 0777) == 0);
  dw_fork(1, read_ranges_backwards_in_a_task, &count);
  put("/b/data", "new");
}

static void replace_after_eight_ranges(void) { replace_after_ranges_of_a_task(8); }

static void replace_after_nine_ranges(void) { replace_after_ranges_of_a_task(9); }

static void replace_with_an_old_descriptor(void) {
  dw_open("b/data");
  replace_after_eight_ranges();
}

static void replace_what_a_task_read_again_with_a_gap(void) {
  char text[3];
  dw_read(dw_open("b/data"), 0, text, sizeof text);
  let_another_write();
  dw_fork(1, read_both_ends_in_a_task, NULL);
  edit_with(text);
}

static dw_bytes read_either_version_in_a_task(size_t index, void *old) {
  static char text[3];
  dw_read(index == 0 ? *(dw_object *)old : dw_open("b/data"), 0, text, sizeof text);
  return (dw_bytes){(uint8_t *)text, sizeof text};
}

static void edit_what_tasks_read_of_two_versions(void) {
  dw_object old = dw_open("b/data");
  let_another_write();
  edit_with(dw_fork(2, read_either_version_in_a_task, &old)->bytes);
}

static bool swap(dw_object object) {
  char text[3];
  dw_read(object, 0, text, sizeof text);
  return dw_write_if("b/data", "new", 3, dw_describe(object).version, NULL);
}

static dw_object open_before_a_marker(void) {
  dw_object object = dw_open("b/data");
  let_another_write();
  CHECK(dw_write_if("b/marker", "", 0, DW_IF_ABSENT, NULL));
  return object;
}

static void swap_again_after_a_refusal(void) {
  CHECK(!swap(open_before_a_marker()));
  CHECK(swap(dw_open("b/data")));
  dw_delete("b/marker");
}

static void swap_again_with_a_saved_log(void) {
  int log = open("/b/log", O_WRONLY | O_CREAT | O_TRUNC);
  CHECK(write(log, "began", 5) == 5 && fsync(log) == 0);
  swap_again_after_a_refusal();
}

static void swap_again_with_an_unsaved_log(void) {
  CHECK(write(open("/b/log", O_WRONLY | O_CREAT | O_TRUNC), "began", 5) == 5);
  swap_again_after_a_refusal();
}

static void swap_again_after_creating_a_file(void) {
  char text[3];
  dw_object object = open_before_a_marker();
  dw_read(object, 0, text, sizeof text);
  dw_put("b/log", "began", 5, NULL);
  CHECK(!swap(object) && swap(dw_open("b/data")));
}

static void give_up_after_a_refusal(void) {
  printf(swap(open_before_a_marker()) ? "saved" : "refused");
  dw_delete("b/marker");
}

static void ignore_a_refusal(void) {
  swap(open_before_a_marker()), printf("saved");
  dw_delete("b/marker");
}

static void swap_unread_after_a_refusal(void) {
  CHECK(!swap(open_before_a_marker()));
  dw_write_if("b/data", "new", 3, dw_describe(dw_open("b/data")).version, NULL);
}

static void swap_after_a_stale_read_without_a_refusal(void) {
  char text[3];
  dw_read(open_before_a_marker(), 0, text, sizeof text);
  swap(dw_open("b/data"));
}

static void swap_again_after_another_stale_read_and_the_release(void) {
  char text[3];
  dw_put("b/other", "old", 3, NULL);
  dw_object other = dw_open("b/other"), object = dw_open("b/data");
  dw_put("b/other", "new", 3, NULL);
  let_another_write();
  CHECK(mkdir("/b/lock", 0777) == 0);
  dw_read(other, 0, text, sizeof text);
  CHECK(!swap(object) && rmdir("/b/lock") == 0);
  swap(dw_open("b/data"));
}

static void cut_into_new_objects(void) {
  char text[3];
  dw_object object = dw_open("b/data");
  let_another_write();
  CHECK(dw_write_if("b/first", "", 0, DW_IF_ABSENT, NULL));
  dw_read(object, 0, text, sizeof text);
  CHECK(dw_write_if("b/out", text, sizeof text, DW_IF_ABSENT, NULL));
  dw_put("b/copy", text, sizeof text, NULL);
}

static void cut_and_remove_the_first_name(void) {
  cut_into_new_objects();
  dw_delete("b/first");
}

static void edit_own_writes_however_they_were_read(void) {
  char text[3];
  put("/b/data", "one");
  dw_object object = dw_open("b/data");
  CHECK(mkdir("/b/lock", 0777) == 0);
  for (int round = 0; round < 2; round++) {
    dw_read(object, 0, text, sizeof text);
    dw_fork(1, get_in_a_task, "/b/data");
    int file = open("/b/data", O_RDWR);
    CHECK(write(file, "two", 3) == 3 && close(file) == 0);
  }
  dw_delete("b/data");
  dw_read(object, 0, text, sizeof text);
  int file = open("/b/data", O_RDWR | O_CREAT);
  CHECK(pwrite(file, "new", 3, 0) == 3 && close(file) == 0 && rmdir("/b/lock") == 0);
}

static dw_bytes print_half_a_character(size_t index, void *text) {
  CHECK(write(STDOUT_FILENO, (char *)text + index, 1) == 1);
  return (dw_bytes){"", 0};
}

static void print_across_tasks(void) { dw_fork(2, print_half_a_character, "\xC3\xA9"); }

static void replace_an_object_that_hides_a_folder(void) {
  put("/b/photo", "old"), put("/b/photo/draft", "small"), put("new", "new");
  CHECK(rename("/b/photo/draft", "/b/photo/small") == 0);
  CHECK(rename("new", "/b/photo") == 0);
}

static void take_a_folders_name(void) {
  CHECK(mkdir("/b/made", 0777) == 0);
  FAILS(open("/b/made", O_WRONLY | O_CREAT | O_EXCL), EEXIST);
  put("/b/file", "stored"), put("file", "scratch");
  FAILS(rename("/b/file", "/b/made"), EISDIR);
  FAILS(rename("file", "/b/made"), EISDIR);
}

/* As SQLite does with `journal_mode=persist`. */
static void reuse_a_journal(void) {
  char header[100];
  CHECK(read(open("/b/db", O_RDWR), header, sizeof header) == sizeof header);
  for (int transaction = 0; transaction < 2; transaction++) {
    CHECK(mkdir("/b/db.lock", 0777) == 0);
    int journal = open("/b/db-journal", O_RDWR | O_CREAT);
    CHECK(write(journal, "pages", 5) == 5 && pread(journal, header, 8, 512) == 0 && fstat(journal, &facts) == 0);
    CHECK(close(journal) == 0 && rmdir("/b/db.lock") == 0);
    let_another_write();
  }
}

static void fill_a_new_folder(void) { put("/b/folder/out", read_stale_under("/b/folder")); }

static void copy_beside_a_new_folder(void) { put("/b/out", read_stale_under("/b/folder")); }

static void append_beside_a_new_folder(void) {
  const char *text = read_stale_under("/b/folder");
  CHECK(write(open("/b/out", O_WRONLY | O_CREAT | O_APPEND), text, 3) == 3);
}

static void edit_beside_a_new_folder(void) {
  const char *text = read_stale_under("/b/folder");
  CHECK(write(open("/b/out", O_WRONLY | O_CREAT), text, 3) == 3);
}

static void copy_through_a_temporary(bool is_saved_first) {
  char text[20];
  int file = open("/b/data", O_RDONLY), temporary = open("/b/out.Xq3k9Z", O_WRONLY | O_CREAT | O_EXCL);
  if (is_saved_first) CHECK(fsync(temporary) == 0);
  let_another_write();
  int length = read(file, text, sizeof text);
  CHECK(write(temporary, text, length) == length && close(temporary) == 0 && rename("/b/out.Xq3k9Z", "/b/out") == 0);
}

static void copy_through_a_temporary_file(void) { copy_through_a_temporary(false); }
static void copy_through_a_saved_temporary_file(void) { copy_through_a_temporary(true); }

static void copy_under_a_folder_that_is_removed(void) {
  put("/b/out", read_stale_under("/b/busy"));
  CHECK(rmdir("/b/busy") == 0);
}

static void copy_a_stale_read_after_removing_a_folder(void) {
  const char *text = read_stale_under("/b/busy");
  CHECK(rmdir("/b/busy") == 0);
  put("/b/out", text);
}

static void only_read_under_a_lock(void) {
  CHECK(strcmp(read_stale_under("/b/lock"), "old") == 0 && rmdir("/b/lock") == 0);
}

static void write_half(void) { CHECK(write(open("/b/data", O_WRONLY | O_TRUNC), "ha", 2) == 2); }

static void fail_after_removing_anothers_folder(void) {
  write_half();
  CHECK(rmdir("/b/earlier") == 0);
  abort();
}

static void fail_after_failing_to_remove_a_folder(void) {
  CHECK(mkdir("/b/work", 0777) == 0);
  put("/b/work/file", "");
  write_half();
  FAILS(rmdir("/b/work"), ENOTEMPTY);
  abort();
}

static void fail_after_renaming_a_temporary_file(void) {
  write_half();
  CHECK(close(open("/b/temporary", O_WRONLY | O_CREAT | O_EXCL)) == 0 && rename("/b/temporary", "/b/out") == 0);
  abort();
}

static void fail_after_releasing_the_lock_of_a_write(void) {
  CHECK(mkdir("/b/work", 0777) == 0);
  write_half();
  CHECK(rmdir("/b/work") == 0);
  abort();
}

static void fail_while_writing_a_new_file(void) {
  CHECK(write(open("/b/out", O_WRONLY | O_CREAT | O_EXCL), "ha", 2) == 2 && stat("/b/data", &facts) == 0);
  abort();
}

static void replace_under_anothers_folder(void) {
  get("/b/data");
  write_half();
  CHECK(rmdir("/b/earlier") == 0);
  let_another_write();
}

/* As a worker takes a job from a queue. */
static void claim_by_unlinking(void) {
  if (unlink("/b/data") == 0) printf("mine");
  else CHECK(errno == ENOENT);
}

static void claim_by_renaming(void) {
  if (rename("/b/data", "/b/taken") == 0) printf("mine");
  else CHECK(errno == ENOENT);
}

static void read_across_a_lock(void) {
  char text[4] = "";
  int file = open("/b/data", O_RDONLY);
  let_another_write();
  CHECK(mkdir("/b/folder", 0777) == 0 && read(file, text, 3) == 3 && strcmp(text, "old") == 0);
}

static void replace_without_a_lock(void) {
  get("/b/data");
  let_another_write();
  put("/b/data", "last");
}

static void read_own_replaced_writes(void) {
  put("/b/gone", "first"), put("/b/hidden", "second"), put("/b/next", "third");
  int gone = open("/b/gone", O_RDONLY), hidden = open("/b/hidden", O_RDONLY);
  CHECK(unlink("/b/gone") == 0 && rename("/b/next", "/b/hidden") == 0);
  put("/b/gone", "again");
  static char ones[1 << 17], text[20];
  dw_put("b/large", memset(ones, 1, sizeof ones), sizeof ones, NULL);
  dw_view view = dw_map(dw_open("b/large"), 0, sizeof ones);
  dw_put("b/large", "short", 5, NULL);
  CHECK(strcmp(get("/b/hidden"), "third") == 0 && memcmp(view.bytes, ones, sizeof ones) == 0);
  CHECK(read(gone, text, 10) == 5 && read(hidden, text + 5, 10) == 6 && strcmp(text, "firstsecond") == 0);
}

static void fill_scratch(void) {
  static char block[1 << 20];
  int file = open("large", O_WRONLY | O_CREAT), blocks = 0;
  while (write(file, block, sizeof block) > 0) blocks++;
  CHECK(errno == ENOSPC && unlink("large") == 0 && close(file) == 0);
  int files = 0;
  for (char name[20]; sprintf(name, "%d", files), mkdir(name, 0777) == 0;) files++;
  CHECK(errno == ENOSPC);
  printf("%d MiB, %d entries", blocks, files);
}

static void prefixes(void) {
  put("/b/tree/deep/leaf", "x");
  CHECK(stat("/b/tree", &facts) == 0 && S_ISDIR(facts.st_mode) && stat("/b/tree/deep/..", &facts) == 0);
  FAILS(stat("/b/tre", &facts), ENOENT);
  FAILS(stat("/no-such-bucket", &facts), ENOENT);
  FAILS(stat("/b/one/", &facts), ENOTDIR);
  FAILS(mkdir("/b/tree", 0777), EEXIST);
  FAILS(mkdir("/b/one", 0777), EEXIST);
  FAILS(rmdir("/b/tree"), ENOTEMPTY);
  FAILS(rmdir("/b/one"), ENOTDIR);
  FAILS(rmdir("/b"), EBUSY);
  FAILS(unlink("/b/tree"), EISDIR);
  FAILS(remove("/b/tree"), ENOTEMPTY);
  FAILS(rename("/b/tree", "/b/other"), EXDEV);
  FAILS(open("/b/one", O_RDONLY | O_DIRECTORY), ENOTDIR);
  FAILS(open("/b/tree", O_WRONLY), ENOENT);
  FAILS(open("/b/tree/", O_WRONLY), EISDIR);
  CHECK(open("/b/tree/", O_RDONLY) >= 0 && open("/b/tree", O_RDONLY | O_DIRECTORY) >= 0);
  CHECK(unlink("/b/tree/deep/leaf") == 0 && rmdir("/b/tree/deep") == 0 && rmdir("/b/tree") == 0);
  FAILS(rmdir("/b/tree"), ENOENT);
}

static void inputs(void) {
  char line[20];
  while (fgets(line, sizeof line, stdin)) printf("<%s>", line);
  CHECK(stat("/b/one", &facts) == 0 && !getenv("HOME"));
  printf("%s", getenv("GREETING"));
}

/* Prints a line for each path: the names in a folder, or the time of a file. */
static void look_around(char **paths) {
  for (; *paths; paths++) {
    if (stat(*paths, &facts) != 0) printf("missing");
    else if (S_ISDIR(facts.st_mode)) list(*paths);
    else printf("%lld", (long long)facts.st_mtim.tv_sec);
    putchar('\n');
  }
}

static void increment(void) {
  char text[20];
  sprintf(text, "%d", atoi(get("/counters/n")) + 1);
  put("/counters/n", text);
}

static void lock_by_folder(void) {
  while (mkdir("/counters/lock", 0777) != 0) CHECK(errno == EEXIST);
  increment();
  CHECK(rmdir("/counters/lock") == 0);
}

static void fail_after_saving_under_a_lock(void) {
  CHECK(mkdir("/counters/saved.lock", 0777) == 0);
  put("/counters/saved", "half");
  abort();
}

static void lock_by_file(void) {
  while (open("/counters/lock", O_WRONLY | O_CREAT | O_EXCL) < 0) CHECK(errno == EEXIST);
  increment();
  CHECK(unlink("/counters/lock") == 0);
}

static void claim_by_a_folder(void) {
  if (mkdir("/b/name", 0777) == 0) printf("mine");
}

static void claim_by_an_open_file(void) {
  if (open("/b/name", O_WRONLY | O_CREAT | O_EXCL) >= 0) put("/b/note", "taken"), printf("mine");
}

static void claim_by_a_closed_file(void) {
  int file = open("/b/name", O_WRONLY | O_CREAT | O_EXCL);
  if (file >= 0 && write(file, "pid", 3) == 3 && close(file) == 0) printf("mine");
}

static void edit_in_place(void) {
  FILE *file = fopen("/counters/n", "r+");
  int n;
  CHECK(fscanf(file, "%d", &n) == 1);
  rewind(file), fprintf(file, "%d", n + 1), fclose(file);
}

static void calls_on_descriptors(void) {
  int file = open("/tmp/file", O_RDWR | O_CREAT), reader = open("/tmp/file", O_RDONLY), folder = open("/tmp", O_RDONLY);
  __wasi_filesize_t position;
  __wasi_fdstat_t status;
  __wasi_prestat_t preopened;
  __wasi_size_t size;
  __wasi_fd_t accepted;
  uint8_t bytes[64];
  RETURNS(__wasi_fd_advise(file, 0, 0, __WASI_ADVICE_SEQUENTIAL), SUCCESS);
  RETURNS(__wasi_fd_advise(file, 0, 0, 6), INVAL);
  RETURNS(__wasi_fd_advise(NOT_OPEN, 0, 0, 0), BADF);
  RETURNS(__wasi_fd_allocate(file, 5, 10), SUCCESS);
  RETURNS(__wasi_fd_allocate(file, 0, 3), SUCCESS);
  CHECK(fstat(reader, &facts) == 0 && facts.st_size == 15);
  RETURNS(__wasi_fd_allocate(reader, 0, 30), BADF);
  RETURNS(__wasi_fd_filestat_set_size(reader, 0), INVAL);
  RETURNS(__wasi_fd_fdstat_set_flags(file, __WASI_FDFLAGS_APPEND | __WASI_FDFLAGS_NONBLOCK), SUCCESS);
  CHECK(__wasi_fd_fdstat_get(file, &status) == 0 && status.fs_flags == (__WASI_FDFLAGS_APPEND | __WASI_FDFLAGS_NONBLOCK));
  RETURNS(__wasi_fd_fdstat_set_flags(file, 32), INVAL);
  RETURNS(__wasi_fd_fdstat_set_rights(file, 0, 0), NOTSUP);
  RETURNS(__wasi_fd_filestat_set_times(file, 1, 1, __WASI_FSTFLAGS_MTIM | __WASI_FSTFLAGS_MTIM_NOW), INVAL);
  RETURNS(__wasi_fd_seek(file, -1, __WASI_WHENCE_SET, &position), INVAL);
  RETURNS(__wasi_fd_seek(file, 0, 3, &position), INVAL);
  RETURNS(__wasi_fd_tell(STDIN_FILENO, &position), SPIPE);
  RETURNS(__wasi_fd_sync(folder), SUCCESS);
  RETURNS(__wasi_fd_sync(STDOUT_FILENO), INVAL);
  RETURNS(__wasi_fd_readdir(file, bytes, sizeof bytes, 0, &size), NOTDIR);
  RETURNS(__wasi_fd_prestat_get(folder, &preopened), BADF);
  RETURNS(__wasi_fd_renumber(file, NOT_OPEN), BADF);
  RETURNS(__wasi_fd_renumber(file, reader), SUCCESS);
  RETURNS(__wasi_fd_close(file), BADF);
  RETURNS(__wasi_sock_shutdown(reader, __WASI_SDFLAGS_RD), NOTSOCK);
  RETURNS(__wasi_sock_accept(NOT_OPEN, 0, &accepted), BADF);
  RETURNS(__wasi_fd_close(ROOT), SUCCESS);
  RETURNS(__wasi_fd_prestat_get(ROOT, &preopened), BADF);
}

static void calls_on_paths(void) {
  __wasi_fd_t opened;
  __wasi_filestat_t status;
  char target[20];
  put("/tmp/file", "x");
  RETURNS(__wasi_path_open(ROOT, 0, "tmp/file", 16, 0, 0, 0, &opened), INVAL);
  RETURNS(__wasi_path_open(ROOT, 2, "tmp/file", 0, 0, 0, 0, &opened), INVAL);
  RETURNS(__wasi_path_open(ROOT, 0, "tmp/file", 0, 0, 0, 32, &opened), INVAL);
  RETURNS(__wasi_path_open(ROOT, 0, "tmp/new", __WASI_OFLAGS_CREAT | __WASI_OFLAGS_DIRECTORY, 0, 0, 0, &opened), INVAL);
  RETURNS(__wasi_path_open(ROOT, 0, "tmp/file", __WASI_OFLAGS_DIRECTORY, 0, 0, 0, &opened), NOTDIR);
  RETURNS(__wasi_path_open(ROOT, 0, "", 0, 0, 0, 0, &opened), NOENT);
  RETURNS(__wasi_path_open(NOT_OPEN, 0, "file", 0, 0, 0, 0, &opened), BADF);
  RETURNS(__wasi_path_filestat_get(ROOT, 0, "b/\xff", &status), ILSEQ);
  RETURNS(__wasi_path_filestat_get(ROOT, 0, "tmp/file/", &status), NOTDIR);
  RETURNS(__wasi_path_unlink_file(ROOT, "tmp/file/"), NOTDIR);
  FAILS(readlink("/tmp/file", target, sizeof target), EINVAL);
  FAILS(readlink("/tmp/nothing", target, sizeof target), ENOENT);
  FAILS(link("/tmp/file", "/tmp/other"), ENOTSUP);
  FAILS(symlink("/tmp/file", "/tmp/other"), ENOTSUP);
}

static void calls_on_the_process(void) {
  __wasi_timestamp_t before, after;
  RETURNS(__wasi_clock_time_get(__WASI_CLOCKID_PROCESS_CPUTIME_ID, 0, &before), INVAL);
  RETURNS(__wasi_clock_res_get(9, &before), INVAL);
  RETURNS(__wasi_clock_time_get(__WASI_CLOCKID_MONOTONIC, 0, &before), SUCCESS);
  __wasi_subscription_t wanted[] = {
      {1, {__WASI_EVENTTYPE_CLOCK, {.clock = {__WASI_CLOCKID_MONOTONIC, UINT64_MAX}}}},
      {2, {__WASI_EVENTTYPE_CLOCK, {.clock = {__WASI_CLOCKID_MONOTONIC, 5000000}}}},
      {3, {__WASI_EVENTTYPE_FD_WRITE, {.fd_write = {STDOUT_FILENO}}}},
      {4, {__WASI_EVENTTYPE_FD_READ, {.fd_read = {NOT_OPEN}}}},
      {5, {7, {.fd_read = {0}}}}};
  __wasi_event_t events[5];
  __wasi_size_t count;
  CHECK(__wasi_poll_oneoff(wanted, events, 2, &count) == 0 && count == 1 && events[0].userdata == 2);
  CHECK(__wasi_clock_time_get(__WASI_CLOCKID_MONOTONIC, 0, &after) == 0 && after - before >= 5000000);
  CHECK(__wasi_poll_oneoff(wanted, events, 4, &count) == 0 && count == 2 && events[1].error == __WASI_ERRNO_BADF);
  RETURNS(__wasi_poll_oneoff(wanted, events, 5, &count), INVAL);
  RETURNS(__wasi_poll_oneoff(wanted, events, 0, &count), INVAL);
}

int main(int argc, char **argv) {
#define CASE(name) {#name, name}
  static const struct {
    const char *name;
    void (*run)(void);
  } cases[] = {CASE(append_and_truncate), CASE(unlink_while_open), CASE(rename_temporary), CASE(fail_after_closing),
               CASE(write_view_after_closing), CASE(fork_after_closing), CASE(misspelt_bucket),
               CASE(files_without_folders), CASE(write_under_an_open_lock),
               CASE(relative_folders), CASE(spin_after_closing), CASE(only_touch), CASE(write_after_renaming),
               CASE(edit_after_renaming), CASE(edit_around_an_own_append), CASE(read_across_a_lock),
               CASE(replace_without_a_lock), CASE(fail_after_saving_under_a_lock),
               CASE(fail_after_releasing_another_lock), CASE(fail_after_removing_a_folder), CASE(copy_a_stale_read),
               CASE(copy_a_stale_read_after_unlocking), CASE(copy_a_stale_read_through_the_sdk),
               CASE(copy_a_stale_read_to_a_new_file), CASE(copy_a_stale_read_by_renaming_the_lock),
               CASE(copy_a_stale_read_of_a_task), CASE(fill_a_new_folder), CASE(only_read_under_a_lock),
               CASE(copy_beside_a_new_folder), CASE(append_beside_a_new_folder), CASE(edit_beside_a_new_folder),
               CASE(copy_through_a_temporary_file), CASE(copy_through_a_saved_temporary_file),
               CASE(copy_under_a_folder_that_is_removed), CASE(copy_a_stale_read_after_removing_a_folder),
               CASE(fail_after_removing_anothers_folder), CASE(fail_after_failing_to_remove_a_folder),
               CASE(fail_after_renaming_a_temporary_file), CASE(fail_after_releasing_the_lock_of_a_write),
               CASE(fail_while_writing_a_new_file), CASE(claim_by_unlinking), CASE(replace_under_anothers_folder),
               CASE(replace_after_a_stale_size), CASE(append_after_a_stale_size), CASE(edit_after_a_stale_read_and_a_fresh_one),
               CASE(edit_after_other_folders), CASE(edit_unread_after_locking_again), CASE(read_own_replaced_writes),
               CASE(edit_what_a_task_read), CASE(edit_a_stale_read_after_a_tasks_look), CASE(edit_what_the_sdk_read),
               CASE(edit_what_the_sdk_mapped), CASE(replace_a_stale_read_of_the_sdk),
               CASE(put_a_stale_read_under_a_lock_of_the_sdk), CASE(edit_own_writes_however_they_were_read),
               CASE(replace_what_tasks_read_again), CASE(replace_what_tasks_read_again_in_part),
               CASE(replace_what_a_task_read_again_with_a_gap), CASE(edit_what_tasks_read_of_two_versions),
               CASE(swap_again_after_a_refusal), CASE(swap_unread_after_a_refusal), CASE(swap_after_a_stale_read_without_a_refusal),
               CASE(replace_after_eight_ranges), CASE(replace_after_nine_ranges), CASE(replace_with_an_old_descriptor),
               CASE(swap_again_with_a_saved_log), CASE(swap_again_with_an_unsaved_log),
               CASE(swap_again_after_creating_a_file), CASE(give_up_after_a_refusal), CASE(ignore_a_refusal),
               CASE(swap_again_after_another_stale_read_and_the_release),
               CASE(print_across_tasks), CASE(take_a_folders_name), CASE(reuse_a_journal),
               CASE(cut_into_new_objects), CASE(cut_and_remove_the_first_name), CASE(replace_an_object_that_hides_a_folder),
               CASE(scratch), CASE(scratch_from_the_root), CASE(fill_scratch), CASE(prefixes), CASE(inputs),
               CASE(claim_by_renaming), CASE(claim_by_a_folder), CASE(claim_by_an_open_file), CASE(claim_by_a_closed_file), CASE(claim_a_name_that_was_seen_empty),
               CASE(lock_by_folder), CASE(lock_by_file), CASE(edit_in_place), CASE(calls_on_descriptors),
               CASE(calls_on_paths), CASE(calls_on_the_process)};
  if (argc > 2 && strcmp(argv[1], "look_around") == 0) return look_around(argv + 2), 0;
  for (size_t i = 0; argc == 2 && i < sizeof cases / sizeof *cases; i++)
    if (strcmp(cases[i].name, argv[1]) == 0) return cases[i].run(), 0;
  return 2;
}
