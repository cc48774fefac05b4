// The host's side of the SDK for an ordinary process, in which objects are files. It lets the shipped
// functions run natively: as the yardstick for benchmarks, and as a reference for their outputs.
//
//   DRIFTWOOD_OBJECTS=DIR [DRIFTWOOD_OUTPUTS=DIR] build/native/NAME '{"source": "BUCKET/KEY", ...}'
//
// It has only the calls that the shipped functions make, and every object is at version 1. A failure
// prints "CODE: MESSAGE" to standard error, and a success prints "cpu_ns N" there.

#include <driftwood.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <sys/stat.h>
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

void dw_host_describe(int descriptor, dw_info *info) {
  *info = (dw_info){.version = 1, .size = check(lseek(descriptor, 0, SEEK_END))};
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

void dw_host_require_room(int64_t, size_t) {}

void dw_host_fail(const char *code, size_t code_length, const char *message, size_t message_length) {
  fprintf(stderr, "%.*s: %.*s\n", (int)code_length, code, (int)message_length, message);
  exit(EXIT_FAILURE);
}
