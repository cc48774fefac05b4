/* An ordinary program, which has never heard of Driftwood: plain CASE FOLDER. It also builds natively. */
#include <dirent.h>
#include <errno.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

static const char *folder;

static const char *path(const char *name) {
  static char joined[512];
  snprintf(joined, sizeof joined, "%s/%s", folder, name);
  return joined;
}

static FILE *open_or_exit(const char *name, const char *mode) {
  FILE *file = fopen(path(name), mode);
  if (!file) {
    fprintf(stderr, "cannot open %s: %s\n", name, strerror(errno));
    exit(7);
  }
  return file;
}

static uint32_t hash(uint32_t sum, const void *bytes, size_t length) {
  for (size_t i = 0; i < length; i++) sum = (sum ^ ((const uint8_t *)bytes)[i]) * 16777619u;
  return sum;
}

/* At least one effect, every time. */
__attribute__((noinline)) static int byte_at(long offset) {
  FILE *file = open_or_exit("one", "rb");
  fseek(file, offset, SEEK_SET);
  int byte = fgetc(file);
  fclose(file);
  return byte;
}

static int by_stored_byte(const void *a, const void *b) {
  int difference = byte_at(*(const int *)a * 70001) - byte_at(*(const int *)b * 70001);
  return difference ? difference : *(const int *)a - *(const int *)b;
}

static void pointers(void) {
  int order[] = {0, 1, 2, 3, 4, 5, 6, 7};
  qsort(order, 8, sizeof *order, by_stored_byte);
  for (int i = 0; i < 8; i++) printf("%d ", order[i]);
}

static uint32_t descend(int depth);
static uint32_t (*volatile step)(int) = descend;

static uint32_t descend(int depth) {
  if (depth == 0) return (uint32_t)byte_at(1);
  uint32_t mine = depth % 5000 ? (uint32_t)depth : (uint32_t)byte_at(depth);
  return step(depth - 1) * 31 + mine;
}

static void recursion(void) { printf("%u", descend(20000)); }

static void numbers(void) {
  double wide = 0.1;
  float narrow = 1.5f;
  uint64_t bits = UINT64_C(0xfedcba9876543210);
  for (int i = 0; i < 6; i++) {
    int byte = byte_at(i * 99991);
    wide = wide / 3 + byte;
    narrow = narrow / 7 + (float)byte;
    bits = bits * UINT64_C(6364136223846793005) + (uint64_t)byte;
  }
  printf("%.17g %.9g %llu", wide, narrow, (unsigned long long)bits);
}

/* If the stack pointer did not travel, the frames called after the move would overwrite these buffers. */
__attribute__((noinline)) static uint32_t buffered(int depth) {
  volatile uint8_t mine[3000];
  for (size_t i = 0; i < sizeof mine; i++) mine[i] = (uint8_t)(depth * 41 + (int)i);
  uint32_t sum = (uint32_t)byte_at(depth);
  if (depth > 0) sum += buffered(depth - 1);
  for (size_t i = 0; i < sizeof mine; i++) sum = sum * 33 + mine[i];
  return sum;
}

static void stack_buffers(void) { printf("%u", buffered(8)); }

static void grown_memory(void) {
  enum { BLOCKS = 4, BLOCK_BYTES = 3 << 20 };
  uint8_t *blocks[BLOCKS];
  for (int i = 0; i < BLOCKS; i++) {
    blocks[i] = calloc(1, BLOCK_BYTES);
    for (int at = 0; at < BLOCK_BYTES; at += 10007) blocks[i][at] = (uint8_t)(at + i);
    blocks[i][BLOCK_BYTES - 1] = (uint8_t)byte_at(i);
  }
  for (int i = 0; i < BLOCKS; i++) printf("%u ", hash(0, blocks[i], BLOCK_BYTES));
}

static void interleaved(void) {
  FILE *one = open_or_exit("one", "rb"), *two = open_or_exit("two", "rb"), *out = open_or_exit("out", "wb");
  uint8_t a[700], b[700];
  size_t length;
  while ((length = fread(a, 1, sizeof a, one)) > 0 && fread(b, 1, length, two) == length) {
    for (size_t i = 0; i < length; i++) a[i] ^= b[i];
    fwrite(a, 1, length, out);
  }
  fclose(out);
}

static void show(const char *name) {
  char text[64] = {0};
  FILE *file = open_or_exit(name, "r");
  size_t length = fread(text, 1, sizeof text - 1, file);
  printf("%zu:%u ", length, hash(0, text, length));
  fclose(file);
}

static void files(void) {
  FILE *file = open_or_exit("out", "w+");
  fputs("hello world", file);
  fseek(file, 6, SEEK_SET);
  printf("%c ", fgetc(file));
  fseek(file, 14, SEEK_SET);
  fputs("gap", file);
  fclose(file);
  show("out");

  FILE *reader = open_or_exit("out", "r");
  file = open_or_exit("out", "r+");
  fputs("J", file);
  fflush(file);
  fsync(fileno(file));
  printf("%c ", fgetc(reader));
  ftruncate(fileno(file), 8);
  fclose(file);
  show("out");

  file = open_or_exit("out", "a+");
  fputs("tail", file);
  fseek(file, -2, SEEK_END);
  printf("%c %ld ", fgetc(file), ftell(reader));
  fclose(file);

  struct stat facts;
  printf("%d ", fopen(path("out"), "wx") == NULL && errno == EEXIST);
  printf("%d ", stat(path("out"), &facts) == 0 ? (int)facts.st_size : -1);
  printf("%d ", unlink(path("two")));
  printf("%d ", fopen(path("two"), "r") == NULL && errno == ENOENT);
  fputs("never closed", open_or_exit("out", "a"));
}

static void folders(void) {
  DIR *listing = opendir(folder);
  uint32_t count = 0, sum = 0;
  for (struct dirent *entry; (entry = readdir(listing));) {
    if (entry->d_name[0] == '.') continue;
    count++;
    sum += hash(entry->d_type == DT_DIR, entry->d_name, strlen(entry->d_name));
  }
  printf("%u %u", count, sum);
}

static void entropy(void) {
  uint64_t random[2];
  getentropy(&random[0], sizeof *random);
  long long before = (long long)time(NULL);
  byte_at(0);
  sleep(3600);
  getentropy(&random[1], sizeof *random);
  printf("%lld %lld %llx %llx", before, (long long)time(NULL), (unsigned long long)random[0], (unsigned long long)random[1]);
}

/* Keeps a little of each of six large objects, which it reads whole into a buffer that grows. */
static void tiles(void) {
  uint32_t kept[6];
  for (int i = 0; i < 6; i++) {
    FILE *file = open_or_exit("large", "rb");
    uint8_t *bytes = NULL;
    size_t length = 0;
    for (size_t capacity = 1 << 20; !feof(file); capacity *= 2) {
      if (!(bytes = realloc(bytes, capacity))) abort(); // NOLINT(bugprone-suspicious-realloc-usage): nothing outlives it.
      void *volatile obstacle = malloc(2000);
      (void)obstacle;
      length += fread(bytes + length, 1, capacity - length, file);
    }
    kept[i] = hash((uint32_t)i, bytes + length - 1000, 1000);
    free(bytes);
    fclose(file);
  }
  printf("%u", hash(0, kept, sizeof kept));
}

static void missing(void) {
  fputs("unsaved", open_or_exit("out", "w"));
  open_or_exit("nothing", "r");
}

int main(int argc, char **argv) {
#define CASE(name) {#name, name}
  static const struct {
    const char *name;
    void (*run)(void);
  } cases[] = {CASE(pointers), CASE(recursion), CASE(numbers), CASE(stack_buffers), CASE(grown_memory), CASE(interleaved),
               CASE(files),    CASE(folders),   CASE(entropy), CASE(tiles),         CASE(missing)};
  if (argc != 3) return 2;
  folder = argv[2];
  for (size_t i = 0; i < sizeof cases / sizeof *cases; i++)
    if (strcmp(cases[i].name, argv[1]) == 0) return cases[i].run(), 0;
  return 2;
}
