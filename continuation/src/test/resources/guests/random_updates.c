/*
 * Adds 1 to the counter /b/n a few times, in ways chosen at random, among calls that have nothing to do with it:
 * random_updates SEED WAYS. On one machine, with a lock around each change in place, no such program would lose an update.
 * It prints a character for each increment. The counter is the file's last eight bytes. WAYS is one of:
 *
 *   folder, file, sdk   how it locks. Some increments are made in place without the lock
 *   append              it locks with a folder, and appends the next number
 *   waiting             it locks with a folder and reads nothing that it opened only for reading before, so it must succeed
 *
 * It may keep a report open, which begins with "(" and is whole once it ends with ")".
 * Under the lock it may copy the counter to /b/copy before it raises it.
 */
#include <driftwood.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#define CHECK(truth) ((truth) ? (void)0 : (fprintf(stderr, "line %d: %s\n", __LINE__, #truth), exit(1)))

enum { DIGITS = 8, TRIES = 300 };

static uint64_t state;
static const char *seed, *ways;
static int shared = -1, reader = -1, report = -1;

static int below(int limit) {
  state = state * 6364136223846793005u + 1442695040888963407u;
  return (int)((state >> 33) % (unsigned)limit);
}

static bool is(const char *name) { return strcmp(ways, name) == 0; }

static const char *fresh_name(void) {
  static char names[4][60];
  static int count;
  char *name = names[++count % 4];
  sprintf(name, "/b/%s-%d", seed, count);
  return name;
}

static void distract(void) {
  struct stat facts;
  char byte;
  while (below(2)) {
    const char *name = fresh_name();
    switch (below(10)) {
      case 0: CHECK(mkdir(name, 0777) == 0); break;
      case 1: CHECK(mkdir(name, 0777) == 0 && rmdir(name) == 0); break;
      case 2: CHECK(close(open(name, O_WRONLY | O_CREAT | O_EXCL)) == 0); break;
      case 3: CHECK(close(open(name, O_WRONLY | O_CREAT | O_EXCL)) == 0 && unlink(name) == 0); break;
      case 4: CHECK(close(open(name, O_WRONLY | O_CREAT | O_TRUNC)) == 0); break;
      case 5: stat("/b/n", &facts); break;
      case 6: if (shared >= 0) CHECK(fstat(shared, &facts) == 0); break;
      case 7: if (shared >= 0 && !is("waiting")) CHECK(pread(shared, &byte, 1, 0) == 1); break;
      case 8: if (shared >= 0) CHECK(fsync(shared) == 0); break;
      default: CHECK(open(name, O_RDONLY) < 0);
    }
  }
}

static bool try_lock(void) {
  if (is("sdk")) return dw_write_if("b/lock", "", 0, 0, NULL);
  if (!is("file")) return mkdir("/b/lock", 0777) == 0;
  int lock = open("/b/lock", O_WRONLY | O_CREAT | O_EXCL);
  return lock >= 0 && (below(2) || close(lock) == 0);
}

static void unlock(void) {
  if (is("sdk")) dw_delete("b/lock");
  else CHECK((is("file") ? unlink("/b/lock") : rmdir("/b/lock")) == 0);
}

static void reopen(int *file, int flags) {
  if (*file >= 0) CHECK(close(*file) == 0);
  CHECK((*file = open("/b/n", flags)) >= 0);
}

static const char *next_after(int file) {
  static char text[DIGITS + 1];
  CHECK(lseek(file, -DIGITS, SEEK_END) >= 0 && read(file, text, DIGITS) == DIGITS);
  sprintf(text, "%08d", atoi(text) + 1);
  return text;
}

static void increment_under_the_lock(void) {
  if (below(2)) reopen(&shared, O_RDWR);
  if (below(2) && !is("waiting")) reopen(&reader, O_RDONLY);
  distract();
  for (int tries = 0; !try_lock(); tries++)
    if (tries == TRIES) dw_fail("gave_up", "somebody has failed and left the lock");
  distract();
  int *in = below(2) ? &shared : &reader, out = -1;
  if (*in < 0 || below(3) == 0 || (in == &reader && is("waiting"))) reopen(in, in == &shared ? O_RDWR : O_RDONLY);
  const char *next = next_after(*in);
  if (below(3) == 0) CHECK(close(*in) == 0), *in = -1;
  distract();
  if (below(3) == 0) {
    int copy = open("/b/copy", O_WRONLY | O_CREAT | O_TRUNC);
    CHECK(dprintf(copy, "%08d", atoi(next) - 1) == DIGITS && close(copy) == 0);
  }
  char temporary[60];
  strcpy(temporary, below(2) ? fresh_name() : "/tmp/next");
  int way = is("append") ? 0 : 1 + below(is("file") ? 5 : 4);
  switch (way) {
    case 0: reopen(&out, O_WRONLY | O_APPEND | (below(2) ? O_CREAT : 0)); break;
    case 1: reopen(&out, O_WRONLY); break;
    case 2: reopen(&out, O_WRONLY | O_TRUNC | (below(2) ? O_CREAT : 0)); break;
    case 3: out = open(temporary, O_WRONLY | O_CREAT | (temporary[1] == 'b' && below(2) ? O_EXCL : O_TRUNC)); break;
    case 4: if (shared < 0) reopen(&shared, O_RDWR); CHECK(lseek(out = shared, 0, SEEK_SET) == 0); break;
    default: out = open(strcpy(temporary, "/b/lock"), O_WRONLY); /* As Git does, it renames the lock. */
  }
  CHECK(write(out, next, DIGITS) == DIGITS);
  distract();
  if (way != 4 && below(2)) CHECK(close(out) == 0), out = -1;
  if (way == 3 || way == 5) {
    CHECK(rename(temporary, "/b/n") == 0);
    /* They are open on the file that has been replaced. */
    close(shared), close(reader), shared = reader = -1;
  }
  if (way != 5) unlock();
  distract();
  if (way != 4 && out >= 0) CHECK(close(out) == 0);
}

static void increment_in_place(void) {
  int *in = below(2) ? &shared : &reader;
  if (*in < 0 || below(2)) reopen(in, in == &shared ? O_RDWR : O_RDONLY);
  const char *next = next_after(*in);
  distract();
  if (shared < 0 || below(3) == 0) reopen(&shared, O_RDWR);
  CHECK(pwrite(shared, next, DIGITS, 0) == DIGITS);
  distract();
  CHECK(fsync(shared) == 0);
}

int main(int argc, char **argv) {
  if (argc != 3) return 2;
  state = strtoull(seed = argv[1], NULL, 10), ways = argv[2];
  if (below(2)) {
    char name[60];
    sprintf(name, "/b/report-%s", seed);
    CHECK(write(report = open(name, O_WRONLY | O_CREAT | O_TRUNC), "(", 1) == 1);
  }
  for (int left = 1 + below(3); left > 0; left--) {
    below(4) == 0 && !is("append") && !is("waiting") ? increment_in_place() : increment_under_the_lock();
    putchar('+');
  }
  if (report >= 0) CHECK(write(report, ")", 1) == 1);
}
