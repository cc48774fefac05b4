// The function that the chaos workload invokes. It follows a script of reads and writes, and prints
// what each step saw, so that the checker can judge effects that no client can watch.
// Script.java describes the steps, and Value.java the bytes that are written.
// It looks at each step only when it comes to it, so scripts that begin alike share their computing.

#include <driftwood.h>

enum { CHUNK_BYTES = 256 * 1024, OPENING_BALANCE = 2000 };

typedef struct {
  int64_t version;  // zero if the object was missing, or the condition failed
  int64_t size;
  uint32_t crc;
} sight;

static uint32_t crc32(uint32_t crc, const uint8_t *bytes, size_t length) {
  static uint32_t table[256];
  if (!table[255]) {
    for (uint32_t i = 0; i < 256; i++) {
      uint32_t entry = i;
      for (int bit = 0; bit < 8; bit++) entry = entry >> 1 ^ (entry & 1 ? 0xEDB88320 : 0);
      table[i] = entry;
    }
  }
  crc = ~crc;
  for (size_t i = 0; i < length; i++) crc = crc >> 8 ^ table[(crc ^ bytes[i]) & 0xFF];
  return ~crc;
}

static sight read_whole(dw_object object) {
  uint8_t *chunk = dw_alloc(CHUNK_BYTES);
  sight seen = {.version = dw_describe(object).version};
  for (size_t count; (count = dw_read(object, seen.size, chunk, CHUNK_BYTES)) > 0; seen.size += count) {
    seen.crc = crc32(seen.crc, chunk, count);
  }
  free(chunk);
  return seen;
}

static char *value_of(const char *label, size_t *size) {
  *size = strtoul(strrchr(label, ':') + 1, NULL, 10);
  char *bytes = dw_alloc(*size);
  size_t at = (size_t)sprintf(bytes, "%s ", label);
  for (uint32_t state = crc32(0, (const uint8_t *)label, strlen(label)); at < *size - 1; at++) {
    state = state * 1664525 + 1013904223;
    bytes[at] = (char)('0' + (state >> 26));
  }
  bytes[at] = '\n';
  return bytes;
}

static sight save(const char *key, const char *label, bool append, int64_t condition) {
  size_t size;
  char *bytes = value_of(label, &size);
  dw_info written;
  if (append) {
    written = dw_append(key, bytes, size);
  } else if (!dw_write_if(key, bytes, size, condition, &written)) {
    written = (dw_info){0};
  }
  free(bytes);
  return (sight){.version = written.version, .size = written.size};
}

static sight add(const char *account, const char *amount) {
  dw_object object = {-1};
  dw_try_open(account, &object);
  size_t balance = (size_t)((object.descriptor < 0 ? OPENING_BALANCE : read_whole(object).size) + strtol(amount, NULL, 10));
  uint8_t *coins = memset(dw_alloc(balance), '$', balance);
  sight written = {.version = dw_write(account, coins, balance).version, .size = balance, .crc = crc32(0, coins, balance)};
  free(coins);
  return written;
}

static const char *key_of(const dw_json *step, int64_t choice) {
  const dw_json *keys = dw_arg_in(step, "keys", DW_ARRAY), *key = keys->first;
  for (int64_t skip = choice % (int64_t)keys->count; skip > 0; skip--) key = key->next;
  return key->string;
}

static int64_t version_read;
static const char *lock;

static bool is_task(const dw_json *step) {
  return step && strcmp(dw_arg_in(step, "action", DW_STRING)->string, "READ_IN_TASK") == 0;
}

static dw_bytes read_in_task(size_t index, void *first) {
  const dw_json *step = first;
  for (; index > 0; index--) step = step->next;
  static sight seen;
  dw_object object = {-1};
  dw_try_open(key_of(step, 0), &object);
  seen = object.descriptor < 0 ? (sight){0} : read_whole(object);
  return (dw_bytes){(uint8_t *)&seen, sizeof seen};
}

// The first of several such steps in a row forks a task for each of them. The others take their results.
static sight take_from_fork(const dw_json *step) {
  static dw_bytes *results;
  static size_t count, taken;
  if (taken == count) {
    count = taken = 0;
    for (const dw_json *next = step; is_task(next); next = next->next) count++;
    free(results);
    results = dw_fork(count, read_in_task, (void *)step);
  }
  sight seen;
  memcpy(&seen, results[taken++].bytes, sizeof seen);
  version_read = seen.version;
  return seen;
}

static sight perform(const dw_json *step) {
  static dw_object held = {-1};
  const char *action = dw_arg_in(step, "action", DW_STRING)->string;

  if (is_task(step)) return take_from_fork(step);
  if (strcmp(action, "FAIL") == 0) dw_fail("scripted", "the script says to fail here");
  if (strcmp(action, "TRAP") == 0) __builtin_trap();
  if (strcmp(action, "COMPUTE") == 0) {
    for (volatile uint32_t turn = 0; turn < 20000000; turn++) continue;
    return (sight){0};
  }

  const char *key = key_of(step, version_read);
  if (strcmp(action, "READ") == 0 || strcmp(action, "REREAD") == 0) {
    if (strcmp(action, "READ") == 0 || held.descriptor < 0) {
      if (held.descriptor >= 0) dw_close(held);
      dw_try_open(key, &held);
    }
    sight seen = held.descriptor < 0 ? (sight){0} : read_whole(held);
    version_read = seen.version;
    return seen;
  }
  if (strcmp(action, "ADD") == 0) return add(key, dw_arg_in(step, "label", DW_STRING)->string);
  if (strcmp(action, "LOCK") == 0) {
    dw_info made;
    if (!dw_write_if(key, "", 0, DW_IF_ABSENT, &made)) dw_fail("locked", "a lock was left behind");
    lock = key;
    return (sight){0};
  }
  if (strcmp(action, "DELETE") == 0) {
    dw_delete(key);
    return (sight){0};
  }
  if (strcmp(action, "PUT") == 0) {
    size_t size;
    char *bytes = value_of(dw_arg_in(step, "label", DW_STRING)->string, &size);
    dw_put(key, bytes, size, NULL);
    free(bytes);
    return (sight){0};
  }
  return save(key, dw_arg_in(step, "label", DW_STRING)->string, strcmp(action, "APPEND") == 0,
              strcmp(action, "SWAP") == 0 ? version_read : DW_ALWAYS);
}

int main(void) {
  dw_live_state live = dw_live_state_fill();
  printf("{\"sights\":[");
  for (const dw_json *step = dw_arg_outline_in(dw_outline(), "steps", DW_ARRAY)->first; step; step = step->next) {
    sight seen = perform(step);
    printf("{\"version\":%lld,\"size\":%lld,\"crc\":%u}%s", (long long)seen.version, (long long)seen.size, seen.crc,
           step->next ? "," : "");
  }
  if (lock) dw_delete(lock);
  dw_live_state_check(live);
  printf("],\"author\":\"%s\"}", dw_arg_string("author"));
}
