// The host's side of the SDK for an ordinary process, in which objects are files. It lets the shipped
// functions run natively: as the yardstick for benchmarks, and as a reference for their outputs.
//
//   DRIFTWOOD_OBJECTS=DIR [DRIFTWOOD_OUTPUTS=DIR] [DRIFTWOOD_RENDITIONS=DIR] build/native/NAME '{"source": "BUCKET/KEY", ...}'
//
// It has only the calls that the shipped functions make, and every object is at version 1. A failure
// prints "CODE: MESSAGE" to standard error, and a success prints "cpu_ns N" there. It is like a cluster whose
// intermediates are off, unless it is given a folder for renditions, which must be emptied when an object changes.

#include <driftwood.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static const char *arguments;

int __real_main(void);

static int64_t cpu_ns(void) {
  struct timespec now;
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &now);
  return now.tv_sec * INT64_C(1000000000) + now.tv_nsec;
}

// The linker puts this in front of the function's main, so loading libraries is not counted.
int __wrap_main(int count, char **values) {
  arguments = count == 2 ? values[1] : "";
  int64_t start = cpu_ns();
  int status = __real_main();
  fprintf(stderr, "cpu_ns %lld\n", (long long)(cpu_ns() - start));
  return status;
}

static const char *setting(const char *name, const char *otherwise) {
  const char *value = getenv(name);
  return value != NULL ? value : otherwise;
}

static const char *objects_folder(void) { return setting("DRIFTWOOD_OBJECTS", "."); }

static char *path_of(const char *folder, const char *key, size_t key_length) {
  static char path[PATH_MAX];
  snprintf(path, sizeof path, "%s/%.*s", folder, (int)key_length, key);
  return path;
}

static ssize_t check(ssize_t result) {
  if (result < 0) dw_fail("io_error", "%s", strerror(errno));
  return result;
}

size_t dw_host_arguments(char *buffer, size_t capacity) {
  size_t length = strlen(arguments);
  if (capacity > 0) memcpy(buffer, arguments, length < capacity ? length : capacity);
  return length;
}

int dw_host_open(const char *key, size_t key_length) {
  int descriptor = open(path_of(objects_folder(), key, key_length), O_RDONLY);
  return descriptor < 0 && errno == ENOENT ? DW_HOST_MISSING : check(descriptor);
}

static uint64_t fnv_hash(const char *text) {
  uint64_t hash = UINT64_C(0xCBF29CE484222325);
  while (*text) hash = (hash ^ (uint8_t)*text++) * UINT64_C(0x100000001B3);
  return hash;
}

// The output is renamed into place, since other processes may be asking for the same rendition.
static void render(const char *folder, const char *members, const char *path) {
  char draft[32], *given = dw_alloc(strlen(members) + 2 * sizeof draft);
  snprintf(draft, sizeof draft, "drafts/%d", getpid());
  sprintf(given, "{\"output\": \"%s\", %s", draft, members);
  int status;
  pid_t child = check(fork());
  if (child == 0) {
    setenv("DRIFTWOOD_OUTPUTS", folder, true);
    dup2(open("/dev/null", O_WRONLY), STDERR_FILENO);
    check(execl("/proc/self/exe", "rendition", given, NULL));
  }
  check(waitpid(child, &status, 0));
  if (status == 0) check(rename(path_of(folder, draft, strlen(draft)), path));
  free(given);
}

// This program makes it, whichever function is named. The options must not be empty, nor the source need escapes in JSON.
int dw_host_open_rendition(const char *, size_t, const char *source, size_t source_length, const char *options,
                           size_t options_length, bool is_optional) {
  if (!is_optional) dw_fail("io_error", "files have only optional renditions");
  const char *folder = setting("DRIFTWOOD_RENDITIONS", "");
  if (*folder == 0) return DW_HOST_MISSING;
  char members[PATH_MAX], path[PATH_MAX];
  snprintf(members, sizeof members, "\"source\": \"%.*s\", %.*s", (int)source_length, source, (int)options_length - 1,
           options + 1);
  snprintf(path, sizeof path, "%s/%016llx", folder, (unsigned long long)fnv_hash(members));
  if (access(path, F_OK) != 0) render(folder, members, path);
  return open(path, O_RDONLY);
}

void dw_host_describe(int descriptor, dw_info *info) {
  *info = (dw_info){.version = 1, .size = check(lseek(descriptor, 0, SEEK_END))};
}

int dw_host_stat(const char *key, size_t key_length, dw_info *info) {
  int descriptor = dw_host_open(key, key_length);
  if (descriptor == DW_HOST_MISSING) return DW_HOST_MISSING;
  dw_host_describe(descriptor, info);
  return check(close(descriptor));
}

size_t dw_host_read(int descriptor, int64_t offset, void *buffer, size_t length) {
  return check(pread(descriptor, buffer, length, offset));
}

void dw_host_close(int descriptor) { close(descriptor); }

static int store(const char *key, size_t key_length, const void *bytes, size_t length, int flags, dw_info *info) {
  char *path = path_of(setting("DRIFTWOOD_OUTPUTS", objects_folder()), key, key_length);
  for (char *slash = path; (slash = strchr(slash + 1, '/')) != NULL; *slash = '/') {
    *slash = '\0';
    mkdir(path, 0777);
  }
  int descriptor = check(open(path, O_WRONLY | O_CREAT | flags, 0666));
  for (size_t done = 0; done < length;) done += check(write(descriptor, (const char *)bytes + done, length - done));
  if (info != NULL) dw_host_describe(descriptor, info);
  return check(close(descriptor));
}

int dw_host_write(const char *key, size_t key_length, const void *bytes, size_t length, int64_t condition,
                  dw_info *info) {
  if (condition != DW_ALWAYS) dw_fail("io_error", "files have no versions, so a write can have no condition");
  return store(key, key_length, bytes, length, O_TRUNC, info);
}

// A file has no content type to keep.
int dw_host_write_typed(const char *key, size_t key_length, const void *bytes, size_t length, int64_t condition,
                        dw_info *info, const char *, size_t) {
  return dw_host_write(key, key_length, bytes, length, condition, info);
}

int dw_host_append(const char *key, size_t key_length, const void *bytes, size_t length, dw_info *info) {
  return store(key, key_length, bytes, length, O_APPEND, info);
}

int dw_host_delete(const char *, size_t, int64_t condition) {
  if (condition <= 1) dw_fail("io_error", "files are never deleted");
  return DW_HOST_CONDITION_FAILED;
}

int dw_host_checkpoint(int64_t, const char *, size_t, uint32_t *) { dw_fail("rejected", "a native program cannot be a workflow"); }
void dw_host_take_results(void *) {}

void dw_host_require_room(int64_t, size_t) {}

void dw_host_fail(const char *code, size_t code_length, const char *message, size_t message_length) {
  fprintf(stderr, "%.*s: %.*s\n", (int)code_length, code, (int)message_length, message);
  exit(EXIT_FAILURE);
}
