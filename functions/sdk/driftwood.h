/*
 * The Driftwood SDK for C. Compile with `driftwood build`; docs/functions.md is the guide.
 *
 * A function is an ordinary program with a main(). Any call here that touches an object may pause
 * it and carry on in another process, and it cannot tell. Objects are named "BUCKET/KEY".
 *
 * Calls return false only for what a function may expect: a missing object or a failed condition.
 * Anything else ends the function with a message.
 */
#ifndef DRIFTWOOD_H
#define DRIFTWOOD_H

#include <stdarg.h>
#include <errno.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <strings.h>

/* ---- The host's interface. Other languages import the same names from the module "driftwood". ---- */

#ifdef __wasm__
#define DW_IMPORT(name) __attribute__((import_module("driftwood"), import_name(#name)))
#else
#define DW_IMPORT(name)
#endif

typedef struct {
  int64_t version;
  int64_t size;
} dw_info;

enum { DW_HOST_MISSING = -1, DW_HOST_CONDITION_FAILED = -2 };
enum { DW_PAGE_BYTES = 4096, DW_MAX_KEY_BYTES = 1100, DW_MAX_LIST = 1000 };

/* A condition is one of these, or the version that the object must have. */
#define DW_ALWAYS INT64_C(-1)
#define DW_IF_ABSENT INT64_C(0)

typedef struct {
  dw_info info;
  char key[DW_MAX_KEY_BYTES + 4]; /* ends with a NUL. One within the key is spelt C0 80, as every call takes it */
} dw_entry;

/* Copies as much of the JSON arguments as fits, and returns their whole length. */
DW_IMPORT(arguments) size_t dw_host_arguments(char *buffer, size_t capacity);
/*
 * The same for one look at what a JSON Pointer names in the arguments, or DW_HOST_MISSING if there is nothing to see.
 * A value and an outline are JSON. An extension is plain text. An object's name gives no text, and anything else is missing.
 * Two strings have the same identity, which is a number in decimal, exactly if they are equal.
 */
typedef enum { DW_LOOK_VALUE, DW_LOOK_OUTLINE, DW_LOOK_EXTENSION, DW_LOOK_IS_OBJECT_NAME, DW_LOOK_IDENTITY } dw_look_kind;
DW_IMPORT(argument)
int dw_host_argument(dw_look_kind kind, const char *pointer, size_t pointer_length, char *buffer, size_t capacity);
/* The same for the custom section "driftwood.resource.NAME" of this module, or DW_HOST_MISSING if there is none. */
DW_IMPORT(resource) int dw_host_resource(const char *name, size_t name_length, void *buffer, size_t capacity);
/* Returns a descriptor, or DW_HOST_MISSING. */
DW_IMPORT(open) int dw_host_open(const char *key, size_t key_length);
/* The same for a rendition. Unless it is optional, the function fails in place of getting DW_HOST_MISSING. */
DW_IMPORT(open_rendition)
int dw_host_open_rendition(const char *function, size_t function_length, const char *source, size_t source_length,
                           const char *options, size_t options_length, bool is_optional);
DW_IMPORT(describe) void dw_host_describe(int descriptor, dw_info *info);
/* Both return how many bytes they gave, fewer only at the object's end. Map needs a whole page's address. */
DW_IMPORT(read) size_t dw_host_read(int descriptor, int64_t offset, void *buffer, size_t length);
DW_IMPORT(map) size_t dw_host_map(int descriptor, int64_t offset, void *pages, size_t length);
DW_IMPORT(close) void dw_host_close(int descriptor);
/* Returns how many entries it filled. */
DW_IMPORT(list)
size_t dw_host_list(const char *prefix, size_t prefix_length, const char *after, size_t after_length,
                    dw_entry *entries, size_t limit);
/* These five return zero, DW_HOST_MISSING or DW_HOST_CONDITION_FAILED. A write's `info` may be NULL. */
DW_IMPORT(stat) int dw_host_stat(const char *key, size_t key_length, dw_info *info);
DW_IMPORT(write)
int dw_host_write(const char *key, size_t key_length, const void *bytes, size_t length, int64_t condition,
                  dw_info *info);
DW_IMPORT(write_typed)
int dw_host_write_typed(const char *key, size_t key_length, const void *bytes, size_t length, int64_t condition,
                        dw_info *info, const char *content_type, size_t content_type_length);
DW_IMPORT(append)
int dw_host_append(const char *key, size_t key_length, const void *bytes, size_t length, dw_info *info);
DW_IMPORT(delete) int dw_host_delete(const char *key, size_t key_length, int64_t condition);
/* Ends the function with "write_limit" or "effect_limit" unless it may still write so many bytes, in so many writes. */
DW_IMPORT(require_room) void dw_host_require_room(int64_t bytes, size_t writes);
/* Returns its index in each task. In the parent it returns -1, and fills in the length of each result. */
DW_IMPORT(fork) int dw_host_fork(size_t count, uint32_t *lengths);
DW_IMPORT(take_results) void dw_host_take_results(void *all);
DW_IMPORT(return_from_task) __attribute__((noreturn)) void dw_host_return_from_task(const void *bytes, size_t length);
/*
 * `calls` is empty, or a function's name and then each child's arguments. Returns -1 after a cancel, and otherwise the size of the results,
 * which dw_host_take_results() gives as a code and a text for each child. All of these end with a NUL. It fills in the length of each text.
 */
DW_IMPORT(checkpoint) int dw_host_checkpoint(int64_t sleep_milliseconds, const char *calls, size_t calls_length, uint32_t *lengths);
/* Fills the range with zeros, cheaply. Zeros do not travel. */
DW_IMPORT(discard) void dw_host_discard(void *bytes, size_t length);
DW_IMPORT(fail)
__attribute__((noreturn)) void dw_host_fail(const char *code, size_t code_length, const char *message,
                                            size_t message_length);

/* ---- Failing ---- */

/* Ends the function. The caller gets the code, a short word such as "bad_arguments", and the message. */
__attribute__((noreturn, format(printf, 2, 3))) static inline void dw_fail(const char *code, const char *format, ...) {
  char message[2048];
  va_list values;
  va_start(values, format);
  vsnprintf(message, sizeof message, format, values);
  va_end(values);
  dw_host_fail(code, strlen(code), message, strlen(message));
}

/* Zeroed memory, never NULL. Give it back with free(): what is freed does not travel. */
static inline void *dw_alloc(size_t size) {
  void *block = calloc(1, size ? size : 1);
  if (!block) dw_fail("memory_limit", "cannot allocate %zu bytes", size);
  return block;
}

/* ---- Reading ---- */

/* One version of an object, which later writes by others do not change. */
typedef struct {
  int descriptor;
} dw_object;

static inline bool dw_try_open(const char *key, dw_object *object) {
  object->descriptor = dw_host_open(key, strlen(key));
  return object->descriptor >= 0;
}

/* Fails with "not_found" if there is no such object. */
static inline dw_object dw_open(const char *key) {
  dw_object object;
  if (!dw_try_open(key, &object)) dw_fail("not_found", "there is no object %s", key);
  return object;
}

/* In place of a function's name: the module that is running, which needs no further right. */
#define DW_SELF ""

/*
 * Opens what `function` writes to "output" when it gets the object as "source", with the further arguments in `options`, which
 * is a JSON object. The cluster computes that once and keeps it: see docs/renditions.md. Its version is its source's. If that
 * function fails, this one fails with the same code and message.
 */
static inline dw_object dw_open_rendition(const char *function, const char *source, const char *options) {
  return (dw_object){dw_host_open_rendition(function, strlen(function), source, strlen(source), options, strlen(options), false)};
}

/*
 * The same for a rendition that only saves work. It is false while the setting `intermediates` is off, and if the function is missing,
 * may not be invoked or fails. It never depends on whether the rendition happens to be kept.
 */
static inline bool dw_try_open_rendition(const char *function, const char *source, const char *options, dw_object *object) {
  object->descriptor = dw_host_open_rendition(function, strlen(function), source, strlen(source), options, strlen(options), true);
  return object->descriptor >= 0;
}

static inline dw_info dw_describe(dw_object object) {
  dw_info info;
  dw_host_describe(object.descriptor, &info);
  return info;
}

static inline int64_t dw_size(dw_object object) { return dw_describe(object).size; }

static inline void dw_close(dw_object object) { dw_host_close(object.descriptor); }

/*
 * Copies a range, and returns its length, which is short only at the object's end. Small reads are served
 * from a read-ahead window. Reads of 256 KiB or more go straight into the buffer.
 */
static inline size_t dw_read(dw_object object, int64_t offset, void *buffer, size_t length) {
  return dw_host_read(object.descriptor, offset, buffer, length);
}

/* A range of an object in memory. Its pages travel as a reference unless the function changes them. */
typedef struct {
  uint8_t *bytes;
  size_t length;
  void *allocation;
} dw_view;

/* The view is shorter than asked only at the object's end, and outlives dw_close(). */
static inline dw_view dw_map(dw_object object, int64_t offset, size_t length) {
  int64_t left = dw_size(object) - offset;
  if (left < 0) left = 0;
  if ((uint64_t)left < length) length = (size_t)left;
  dw_view view = {.allocation = length < SIZE_MAX - DW_PAGE_BYTES ? malloc(length + DW_PAGE_BYTES) : NULL};
  if (!view.allocation) dw_fail("memory_limit", "cannot map %zu bytes", length);
  view.bytes = (uint8_t *)view.allocation + -(uintptr_t)view.allocation % DW_PAGE_BYTES;
  view.length = dw_host_map(object.descriptor, offset, view.bytes, length);
  return view;
}

static inline void dw_unmap(dw_view view) { free(view.allocation); }

static inline bool dw_stat(const char *key, dw_info *info) { return dw_host_stat(key, strlen(key), info) == 0; }

/*
 * Lists objects whose names start with `prefix` ("BUCKET/..."), in order, from the first that is after
 * `after` (or NULL). Returns how many: fewer than `limit`, which is at most DW_MAX_LIST, only at the end.
 */
static inline size_t dw_list(const char *prefix, const char *after, dw_entry *entries, size_t limit) {
  return dw_host_list(prefix, strlen(prefix), after, after ? strlen(after) : 0, entries, limit);
}

/*
 * ---- Writing. The function sees its own writes at once. Others see them all together once it has succeeded, and never
 * if it fails. A version or a size that a call returns is true: if another writer comes first, the function is run again. ----
 */

/* Writes only if the condition holds. `written` may be NULL. */
static inline bool dw_write_if(const char *key, const void *bytes, size_t length, int64_t condition, dw_info *written) {
  dw_info ignored;
  return dw_host_write(key, strlen(key), bytes, length, condition, written ? written : &ignored) == 0;
}

static inline dw_info dw_write(const char *key, const void *bytes, size_t length) {
  dw_info written;
  dw_write_if(key, bytes, length, DW_ALWAYS, &written);
  return written;
}

/*
 * The same, with the content type that readers are told, such as "image/png" or "text/plain; charset=utf-8".
 * The two calls above leave that to the extension of the object's name.
 */
static inline bool dw_write_typed_if(const char *key, const void *bytes, size_t length, const char *content_type,
                                     int64_t condition, dw_info *written) {
  dw_info ignored;
  return dw_host_write_typed(key, strlen(key), bytes, length, condition, written ? written : &ignored, content_type,
                             strlen(content_type)) == 0;
}

static inline dw_info dw_write_typed(const char *key, const void *bytes, size_t length, const char *content_type) {
  dw_info written;
  dw_write_typed_if(key, bytes, length, content_type, DW_ALWAYS, &written);
  return written;
}

/*
 * The cheapest way to write a result. It tells the function nothing, so it needs no look-up and
 * returns at once. The new version is in the invocation's record. `content_type` may be NULL.
 */
static inline void dw_put(const char *key, const void *bytes, size_t length, const char *content_type) {
  if (content_type == NULL) {
    dw_host_write(key, strlen(key), bytes, length, DW_ALWAYS, NULL);
  } else {
    dw_host_write_typed(key, strlen(key), bytes, length, DW_ALWAYS, NULL, content_type, strlen(content_type));
  }
}

/* The same for an append, which creates the object if it is missing. Use it for a log that many write at once. */
static inline void dw_append_blind(const char *key, const void *bytes, size_t length) {
  dw_host_append(key, strlen(key), bytes, length, NULL);
}

/* Returns the new version and size, so the callers that append to one object take turns from here to their ends. */
static inline dw_info dw_append(const char *key, const void *bytes, size_t length) {
  dw_info written;
  dw_host_append(key, strlen(key), bytes, length, &written);
  return written;
}

/* False if the condition failed. Deleting what is missing succeeds. */
static inline bool dw_delete_if(const char *key, int64_t condition) {
  return dw_host_delete(key, strlen(key), condition) != DW_HOST_CONDITION_FAILED;
}

static inline void dw_delete(const char *key) { dw_delete_if(key, DW_ALWAYS); }

/* ---- Forking ---- */

enum { DW_MAX_TASKS = 256 };

typedef struct {
  uint8_t *bytes;
  size_t length;
} dw_bytes;

typedef dw_bytes dw_task(size_t index, void *context);

/*
 * Runs task(0, context) to task(count - 1, context), and returns their results in order. One free() frees them all.
 *
 * Each task starts from a copy of the function as it is now, so it may use anything in memory and any open object, and
 * what it changes is seen by nobody. Tasks run at the same time, each near its own data. They may only read, and return
 * at most 4 MiB each. They share the function's limits, and if one fails, the function fails.
 */
static inline dw_bytes *dw_fork(size_t count, dw_task *task, void *context) {
  if (count == 0) return dw_alloc(0);
  uint32_t lengths[DW_MAX_TASKS];
#ifdef __wasm__
  fflush(stdout);  // Or each task would print again what is still buffered.
  int index = dw_host_fork(count, lengths);
  if (index >= 0) {
    dw_bytes result = task(index, context);
    fflush(stdout);
    dw_host_return_from_task(result.bytes, result.length);
  }
#else
  // A native build, which is only ever a yardstick, calls the tasks in turn, without copying itself.
  dw_bytes returned[DW_MAX_TASKS];
  if (count > DW_MAX_TASKS) dw_fail("rejected", "a fork has at most %d tasks", DW_MAX_TASKS);
  for (size_t i = 0; i < count; i++) lengths[i] = (returned[i] = task(i, context)).length;
#endif
  size_t total = 0;
  for (size_t i = 0; i < count; i++) total += lengths[i];
  dw_bytes *results = dw_alloc(count * sizeof *results + total);
  uint8_t *next = (uint8_t *)(results + count);
  for (size_t i = 0; i < count; next += lengths[i++]) results[i] = (dw_bytes){next, lengths[i]};
#ifdef __wasm__
  dw_host_take_results(results + count);
#else
  for (size_t i = 0; i < count; i++) memcpy(results[i].bytes, returned[i].bytes, lengths[i]);
#endif
  return results;
}

/* ---- Workflows. See docs/workflows.md. Each call here commits the writes so far, and goes on under fresh limits. ---- */

/* Returns false if the workflow has been cancelled. This step is then its last, and ends at its next checkpoint. */
static inline bool dw_try_sleep(int64_t milliseconds) {
  fflush(NULL);
  return dw_host_checkpoint(milliseconds, NULL, 0, NULL) >= 0;
}

static inline void dw_sleep(int64_t milliseconds) {
  if (!dw_try_sleep(milliseconds)) dw_fail("cancelled", "the workflow was cancelled");
}

static inline void dw_checkpoint(void) { dw_sleep(0); }

typedef struct {
  const char *code; /* NULL if the child succeeded */
  const char *text; /* what it printed, or its failure's message. It ends with a NUL */
  size_t length;
} dw_result;

/*
 * Runs the function, which may be DW_SELF, once for each JSON text, side by side, and waits until all have ended. One free() frees
 * their results. It returns NULL if the workflow has been cancelled.
 */
static inline dw_result *dw_try_call_all(const char *function, const char *const *arguments, size_t count) {
  size_t size = strlen(function) + 1;
  for (size_t i = 0; i < count; i++) size += strlen(arguments[i]) + 1;
  char *calls = dw_alloc(size), *next = calls;
  for (size_t i = 0; i <= count; i++) {
    const char *text = i == 0 ? function : arguments[i - 1];
    size_t length = strlen(text) + 1;
    memcpy(next, text, length);
    next += length;
  }
  uint32_t *lengths = dw_alloc(count * sizeof *lengths);
  fflush(NULL);
  int total = dw_host_checkpoint(0, calls, size, lengths);
  dw_result *results = total < 0 ? NULL : dw_alloc(count * sizeof *results + total);
  if (results) dw_host_take_results(next = (char *)(results + count));
  for (size_t i = 0; results && i < count; i++) {
    char *text = next + strlen(next) + 1;
    results[i] = (dw_result){*next ? next : NULL, text, lengths[i]};
    next = text + lengths[i] + 1;
  }
  free(lengths);
  free(calls);
  return results;
}

/* The same, but it fails after a cancel, or as the first child did that failed. */
static inline dw_result *dw_call_all(const char *function, const char *const *arguments, size_t count) {
  dw_result *results = dw_try_call_all(function, arguments, count);
  if (!results) dw_fail("cancelled", "the workflow was cancelled");
  for (size_t i = 0; i < count; i++) {
    if (results[i].code) dw_fail(results[i].code, "%s", results[i].text);
  }
  return results;
}

/* Returns what one child printed. Give it back with free(). */
static inline char *dw_call(const char *function, const char *arguments) {
  dw_result *only = dw_call_all(function, &arguments, 1);
  return memmove(only, only->text, only->length + 1);
}

/* ---- JSON ---- */

typedef enum { DW_NULL, DW_BOOL, DW_NUMBER, DW_STRING, DW_ARRAY, DW_OBJECT } dw_json_type;

/* Walk an array or an object with: for (const dw_json *item = list->first; item; item = item->next). */
typedef struct dw_json {
  dw_json_type type;
  bool boolean;
  bool is_integer; /* a whole number that fits in 64 bits, and is known exactly */
  int64_t integer;
  double number; /* rounded to 53 bits */
  char *string;
  char *name;   /* if this is a member of an object */
  size_t count; /* of items or members */
  struct dw_json *first, *next, *parent;
  bool is_outline;      /* see dw_outline() */
  struct dw_json *seen; /* the value of a part of the outline, once it has been looked at */
} dw_json;

static inline void dw_json_free(dw_json *value) {
  for (dw_json *next; value; value = next) {
    next = value->next;
    dw_json_free(value->first);
    free(value->string);
    free(value->name);
    free(value);
  }
}

enum { DW_JSON_MAX_DEPTH = 64 };

typedef struct {
  const char *at, *end;
} dw_json_cursor;

/* Skips white space, then takes `token` if it comes next. */
static inline bool dw_json_take_(dw_json_cursor *in, const char *token) {
  while (in->at < in->end && *in->at && strchr(" \t\r\n", *in->at)) in->at++;
  size_t length = strlen(token);
  if ((size_t)(in->end - in->at) < length || memcmp(in->at, token, length) != 0) return false;
  in->at += length;
  return true;
}

/* The code point of the \u escape whose digits come next, joining a surrogate pair. Zero if it is bad. */
static inline uint32_t dw_json_code_point_(dw_json_cursor *in) {
  uint32_t units[2];
  for (int i = 0; i < 2; i++) {
    char digits[5] = {0};
    if (in->end - in->at < 4) return 0;
    memcpy(digits, in->at, 4);
    if (strspn(digits, "0123456789abcdefABCDEF") != 4) return 0;
    units[i] = (uint32_t)strtoul(digits, NULL, 16);
    in->at += 4;
    if (i == 1) break;
    if (units[0] >> 11 != 0xD800 >> 11) return units[0];
    if (units[0] >= 0xDC00 || in->end - in->at < 2 || memcmp(in->at, "\\u", 2) != 0) return 0;
    in->at += 2;
  }
  return units[1] >> 10 == 0xDC00 >> 10 ? 0x10000 + ((units[0] & 0x3FF) << 10 | (units[1] & 0x3FF)) : 0;
}

static inline char *dw_json_put_utf8_(char *out, uint32_t point) {
  int more = (point >= 0x80) + (point >= 0x800) + (point >= 0x10000);
  *out++ = (char)(more ? 0xFF80 >> more | point >> 6 * more : point);
  while (more--) *out++ = (char)(0x80 | (point >> 6 * more & 0x3F));
  return out;
}

/* Reads a string whose opening quote has been taken. The caller frees `*text` even on failure. */
static inline bool dw_json_string_(dw_json_cursor *in, char **text) {
  size_t length = 0, left = (size_t)(in->end - in->at);
  while (length < left && in->at[length] != '"') length += in->at[length] == '\\' ? 2 : 1;
  if (length >= left) return false;
  dw_json_cursor body = {in->at, in->at + length};
  in->at += length + 1;
  char *out = *text = (char *)dw_alloc(length + 1);
  while (body.at < body.end) {
    static const char escapes[] = "\"\\/bfnrt", meanings[] = "\"\\/\b\f\n\r\t";
    char c = *body.at++;
    if ((unsigned char)c < ' ') return false;
    if (c != '\\') {
      *out++ = c;
    } else if ((c = *body.at++) == 'u') {
      uint32_t point = dw_json_code_point_(&body);
      if (!point) return false;
      out = dw_json_put_utf8_(out, point);
    } else {
      if (!c || !strchr(escapes, c)) return false;
      *out++ = meanings[strchr(escapes, c) - escapes];
    }
  }
  return true;
}

static inline bool dw_json_number_(dw_json_cursor *in, dw_json *value) {
  char digits[64], *stop;
  size_t length = 0;
  while (length < sizeof digits - 1 && in->at < in->end && *in->at && strchr("+-.0123456789eE", *in->at))
    digits[length++] = *in->at++;
  digits[length] = 0;
  int saved_errno = errno;
  errno = 0;
  value->integer = strtoll(digits, &stop, 10);
  value->is_integer = errno == 0 && (!*stop || (*stop == '.' && !stop[1 + strspn(stop + 1, "0")]));
  double number = value->number = strtod(digits, &stop);
  if (strpbrk(digits, "eE") && errno == 0 && number > -0x1p53 && number < 0x1p53)
    value->is_integer = number == (double)(value->integer = (int64_t)number);
  errno = saved_errno;
  return length > 0 && digits[0] != '+' && digits[0] != '.' && !*stop;
}

static inline bool dw_json_value_(dw_json_cursor *in, dw_json *value, int depth) {
  if (dw_json_take_(in, "null")) return true;
  if ((value->boolean = dw_json_take_(in, "true")) || dw_json_take_(in, "false")) return value->type = DW_BOOL, true;
  if (dw_json_take_(in, "\"")) return value->type = DW_STRING, dw_json_string_(in, &value->string);
  bool object = dw_json_take_(in, "{");
  if (!object && !dw_json_take_(in, "[")) return value->type = DW_NUMBER, dw_json_number_(in, value);

  value->type = object ? DW_OBJECT : DW_ARRAY;
  const char *close = object ? "}" : "]";
  if (depth == DW_JSON_MAX_DEPTH) return false;
  if (dw_json_take_(in, close)) return true;
  dw_json **link = &value->first;
  do {
    dw_json *item = *link = (dw_json *)dw_alloc(sizeof *item);
    link = &item->next;
    item->parent = value;
    item->is_outline = value->is_outline;
    value->count++;
    if (object && !(dw_json_take_(in, "\"") && dw_json_string_(in, &item->name) && dw_json_take_(in, ":"))) return false;
    if (!dw_json_value_(in, item, depth + 1)) return false;
  } while (dw_json_take_(in, ","));
  return dw_json_take_(in, close);
}

/* Editors on Windows put these three bytes before UTF-8. It is 0 if the text does not start with them. */
static inline size_t dw_byte_order_mark_length(const void *text, size_t length) {
  return length >= 3 && memcmp(text, "\xEF\xBB\xBF", 3) == 0 ? 3 : 0;
}

static inline dw_json *dw_json_parse_(const void *text, size_t length, bool is_outline, size_t *stop) {
  dw_json_cursor in = {(const char *)text + dw_byte_order_mark_length(text, length), (const char *)text + length};
  dw_json *value = (dw_json *)dw_alloc(sizeof *value);
  value->is_outline = is_outline;
  if (dw_json_value_(&in, value, 0) && dw_json_take_(&in, "") && in.at == in.end) return value;
  if (stop) *stop = (size_t)(in.at - (const char *)text);
  dw_json_free(value);
  return NULL;
}

/* NULL if the text, which need not end with a NUL, is not JSON. Give the result to dw_json_free(). */
static inline dw_json *dw_json_parse(const void *text, size_t length) { return dw_json_parse_(text, length, false, NULL); }

/* The same. If the text is not JSON, `stop` is set to the offset at which that became clear. */
static inline dw_json *dw_json_parse_or_locate(const void *text, size_t length, size_t *stop) {
  return dw_json_parse_(text, length, false, stop);
}

/* An object's member. NULL if it is absent or null. */
static inline const dw_json *dw_json_member(const dw_json *object, const char *name) {
  for (const dw_json *member = object->first; member; member = member->next)
    if (member->name && strcmp(member->name, name) == 0) return member->type == DW_NULL ? NULL : member;
  return NULL;
}

/*
 * ---- Arguments. One that is missing, of the wrong type or out of range fails with "bad_arguments". ----
 *
 * Invocations share their computing for as long as they have looked at the same things. So read an argument only when it
 * is needed, and above all read the name of the output just before writing it.
 */

/* All the arguments at once. From here on, the function shares its computing only with calls that have the same ones. */
static inline const dw_json *dw_arguments(void) {
  static dw_json *arguments;
  if (arguments) return arguments;
  size_t length = dw_host_arguments(NULL, 0);
  char *text = (char *)dw_alloc(length);
  dw_host_arguments(text, length);
  arguments = dw_json_parse(text, length);
  free(text);
  if (!arguments || arguments->type != DW_OBJECT) dw_fail("bad_arguments", "the arguments must be a JSON object");
  return arguments;
}

#ifdef __wasm__
/* Writes the JSON Pointer of a part of the outline, and returns its length. */
static inline size_t dw_pointer_(const dw_json *part, char pointer[DW_MAX_KEY_BYTES]) {
  if (!part->parent) return 0;
  size_t length = dw_pointer_(part->parent, pointer), index = 0;
  char digits[24];
  if (!part->name) {
    for (const dw_json *item = part->parent->first; item != part; item = item->next) index++;
    snprintf(digits, sizeof digits, "%zu", index);
  }
  const char *name = part->name ? part->name : digits;
  if (length + 1 + 2 * strlen(name) > DW_MAX_KEY_BYTES) dw_fail("bad_arguments", "the name \"%.200s\" is too long", name);
  for (pointer[length++] = '/'; *name; name++) {
    if (*name == '/' || *name == '~') pointer[length++] = '~';
    pointer[length++] = *name == '/' ? '1' : *name == '~' ? '0' : *name;
  }
  return length;
}

/* Asks the host about a part of the outline, or about the whole if that is NULL. The caller frees the answer. */
static inline char *dw_ask_(dw_look_kind kind, const dw_json *part) {
  // What is left on the stack would travel, and what is freed does not.
  char *pointer = (char *)dw_alloc(DW_MAX_KEY_BYTES), *answer = NULL;
  size_t pointer_length = part ? dw_pointer_(part, pointer) : 0;
  int length = dw_host_argument(kind, pointer, pointer_length, NULL, 0);
  if (length >= 0) answer = (char *)dw_alloc((size_t)length + 1);
  if (length > 0) dw_host_argument(kind, pointer, pointer_length, answer, (size_t)length);
  free(pointer);
  return answer;
}

static inline dw_json *dw_ask_json_(dw_look_kind kind, const dw_json *part) {
  char *text = dw_ask_(kind, part);
  dw_json *value = text ? dw_json_parse_(text, strlen(text), kind == DW_LOOK_OUTLINE, NULL) : NULL;
  free(text);
  if (!value || (!part && value->type != DW_OBJECT)) dw_fail("bad_arguments", "the arguments must be a JSON object");
  return value;
}
#endif

/*
 * The names and types of the arguments, and the lengths of their lists, without their values: every string in it is empty
 * and every number is 0. Pass it, or an object within it, to the calls whose names end in _in, which fetch one value each.
 */
static inline const dw_json *dw_outline(void) {
#ifdef __wasm__
  static dw_json *outline;
  return outline ? outline : (outline = dw_ask_json_(DW_LOOK_OUTLINE, NULL));
#else
  return dw_arguments();
#endif
}

/* The value of a part of the outline, with all that is nested in it. */
static inline const dw_json *dw_look(const dw_json *part) {
#ifdef __wasm__
  if (part->is_outline && !part->seen) ((dw_json *)part)->seen = dw_ask_json_(DW_LOOK_VALUE, part);
#endif
  return part->seen ? part->seen : part;
}

/*
 * Fails, naming the member, if `object` has one that is not among `names`, which end with NULL. A misspelt
 * option would otherwise be ignored, and the caller would get an answer to another question.
 */
static inline void dw_allow_members(const dw_json *object, const char *const names[]) {
  for (const dw_json *member = object->first; member; member = member->next) {
    const char *const *name = names;
    while (*name && strcmp(*name, member->name) != 0) name++;
    if (*name) continue;
    char known[1024] = "";
    for (name = names; *name; name++) {
      size_t used = strlen(known);
      snprintf(known + used, sizeof known - used, "%s%s", used ? ", " : "", *name);
    }
    dw_fail("bad_arguments", "the argument \"%.200s\" is unknown. These are known here: %s", member->name, known);
  }
}

/* DW_ALLOW_ARGS("source", "output") refuses every other argument. The second form is for a nested object. */
#define DW_ALLOW_ARGS(...) DW_ALLOW_ARGS_IN(dw_outline(), __VA_ARGS__)
#define DW_ALLOW_ARGS_IN(object, ...)                           \
  do {                                                          \
    static const char *const dw_names_[] = {__VA_ARGS__, NULL}; \
    dw_allow_members(object, dw_names_);                        \
  } while (0)

/*
 * The calls whose names end in _in read an object that is nested in the arguments, such as an item of a list. This one
 * checks that a member is there and has the type, and does not look at its value.
 */
static inline const dw_json *dw_arg_outline_in(const dw_json *object, const char *name, dw_json_type type) {
  static const char *const types[] = {"null", "true or false", "a number", "a string", "a list", "an object"};
  const dw_json *value = dw_json_member(object, name);
  if (!value) dw_fail("bad_arguments", "the argument \"%s\" is missing", name);
  if (value->type != type) dw_fail("bad_arguments", "the argument \"%s\" must be %s", name, types[type]);
  return value;
}

static inline const dw_json *dw_arg_in(const dw_json *object, const char *name, dw_json_type type) {
  return dw_look(dw_arg_outline_in(object, name, type));
}

/* Whether this has the form BUCKET/KEY, and is not too long for an object's name. */
static inline bool dw_is_object_name(const char *name) {
  enum { MAX_BYTES_AFTER_BUCKET = 1024 };
  const char *slash = strchr(name, '/');
  return slash && slash != name && slash[1] && strlen(name) <= DW_MAX_KEY_BYTES && strlen(slash + 1) <= MAX_BYTES_AFTER_BUCKET;
}

/* Fails unless the argument names an object, as BUCKET/KEY. It does not look at which one. */
static inline void dw_arg_check_key_in(const dw_json *object, const char *name) {
  const dw_json *value = dw_arg_outline_in(object, name, DW_STRING);
  if (value->seen) value = value->seen;
  bool is_key = dw_is_object_name(value->string);
#ifdef __wasm__
  char *answer = value->is_outline ? dw_ask_(DW_LOOK_IS_OBJECT_NAME, value) : NULL;
  is_key |= answer != NULL;
  free(answer);
#endif
  if (!is_key) dw_fail("bad_arguments", "the argument \"%s\" must name an object, as BUCKET/KEY with a key of 1 to 1024 bytes", name);
}

/* Whether two objects have the same string under this name. It does not look at what that is. */
static inline bool dw_arg_equal_in(const dw_json *one, const dw_json *other, const char *name) {
  one = dw_arg_outline_in(one, name, DW_STRING), other = dw_arg_outline_in(other, name, DW_STRING);
#ifdef __wasm__
  if (one->is_outline && other->is_outline) {
    char *first = dw_ask_(DW_LOOK_IDENTITY, one), *second = dw_ask_(DW_LOOK_IDENTITY, other);
    bool are_equal = strcmp(first, second) == 0;
    free(first), free(second);
    return are_equal;
  }
#endif
  return strcmp(dw_look(one)->string, dw_look(other)->string) == 0;
}

/* What follows the last dot in the last part of a name, or "". */
static inline const char *dw_extension(const char *key) {
  const char *dot = strrchr(key, '.');
  return dot && !strchr(dot, '/') ? dot + 1 : "";
}

/* The extension of the name in an argument. It does not look at the rest of that name. */
static inline const char *dw_arg_extension_in(const dw_json *object, const char *name) {
  const dw_json *value = dw_arg_outline_in(object, name, DW_STRING);
#ifdef __wasm__
  if (value->is_outline) return dw_ask_(DW_LOOK_EXTENSION, value);
#endif
  return dw_extension(value->string);
}

static inline int64_t dw_arg_integer_in(const dw_json *object, const char *name, int64_t least, int64_t most) {
  const dw_json *value = dw_arg_in(object, name, DW_NUMBER);
  if (!value->is_integer || value->integer < least || value->integer > most)
    dw_fail("bad_arguments", "the argument \"%s\" must be a whole number from %lld to %lld", name, (long long)least,
            (long long)most);
  return value->integer;
}

static inline bool dw_has_arg(const char *name) { return dw_json_member(dw_outline(), name) != NULL; }

static inline const dw_json *dw_arg(const char *name, dw_json_type type) {
  return dw_arg_in(dw_outline(), name, type);
}

static inline const char *dw_arg_string(const char *name) { return dw_arg(name, DW_STRING)->string; }

static inline const char *dw_arg_string_or(const char *name, const char *otherwise) {
  return dw_has_arg(name) ? dw_arg_string(name) : otherwise;
}

static inline int64_t dw_arg_integer(const char *name, int64_t least, int64_t most) {
  return dw_arg_integer_in(dw_outline(), name, least, most);
}

static inline int64_t dw_arg_integer_or(const char *name, int64_t least, int64_t most, int64_t otherwise) {
  return dw_has_arg(name) ? dw_arg_integer(name, least, most) : otherwise;
}

static inline bool dw_arg_boolean_or(const char *name, bool otherwise) {
  return dw_has_arg(name) ? dw_arg(name, DW_BOOL)->boolean : otherwise;
}

/* ---- Live state: a heap of a chosen size, to see what carrying it costs and that it arrives whole. ---- */

typedef struct {
  volatile uint64_t *words;
  size_t count;
} dw_live_state;

/* Incompressible, and made without the host's randomness so that identical runs stay identical. */
static inline uint64_t dw_live_word_(size_t index) {
  uint64_t word = ((uint64_t)index + 1) * UINT64_C(0x9E3779B97F4A7C15);
  word = (word ^ word >> 31) * UINT64_C(0xBF58476D1CE4E5B9);
  return word ^ word >> 29;
}

/* Fills as much memory as the argument "live_state_kib" asks for. Call it before the first effect. */
static inline dw_live_state dw_live_state_fill(void) {
  size_t bytes = (size_t)dw_arg_integer_or("live_state_kib", 0, 512 * 1024, 0) * 1024;
  dw_live_state state = {(volatile uint64_t *)malloc(bytes ? bytes : 1), bytes / sizeof(uint64_t)};
  if (!state.words) dw_fail("memory_limit", "cannot allocate %zu bytes of live state", bytes);
  for (size_t i = 0; i < state.count; i++) state.words[i] = dw_live_word_(i);
  return state;
}

/* Fails with "live_state_changed" unless every byte is as it was filled. */
static inline void dw_live_state_check(dw_live_state state) {
  for (size_t i = 0; i < state.count; i++)
    if (state.words[i] != dw_live_word_(i)) dw_fail("live_state_changed", "live state changed at byte %zu", i * 8);
}

#include "driftwood_outside.h"

#endif
