// The natives that read and write objects, fork and checkpoint. Each may pause the script, and carry on in another process.

#include "natives.h"

static JSValue info_of(JSContext *js, dw_info info) {
  JSValue object = JS_NewObject(js);
  JS_SetPropertyStr(js, object, "size", JS_NewInt64(js, info.size));
  JS_SetPropertyStr(js, object, "version", JS_NewInt64(js, info.version));
  return object;
}

static dw_object object_of(JSContext *js, JSValueConst descriptor) { return (dw_object){number_of(js, descriptor)}; }

// open(name) gives a descriptor, or null.
NATIVE(open_object) {
  prepare_for_first_look(js, NULL);
  const char *name = text_of(js, given[0]);
  dw_object object;
  bool found = dw_try_open(name, &object);
  JS_FreeCString(js, name);
  return found ? JS_NewInt32(js, object.descriptor) : JS_NULL;
}

// openRendition(function, source, options, isOptional) gives a descriptor, or null.
NATIVE(open_rendition) {
  prepare_for_first_look(js, NULL);
  const char *function = text_of(js, given[0]), *source = text_of(js, given[1]), *options = text_of(js, given[2]);
  int descriptor = dw_host_open_rendition(function, strlen(function), source, strlen(source), options, strlen(options),
                                          JS_ToBool(js, given[3]));
  JS_FreeCString(js, function);
  JS_FreeCString(js, source);
  JS_FreeCString(js, options);
  return descriptor >= 0 ? JS_NewInt32(js, descriptor) : JS_NULL;
}

NATIVE(describe) { return info_of(js, dw_describe(object_of(js, given[0]))); }

// read(descriptor, offset, length), where the length may be Infinity.
NATIVE(read_range) {
  dw_object object = object_of(js, given[0]);
  double offset = number_of(js, given[1]);
  double length = fmax(0, fmin(number_of(js, given[2]), dw_size(object) - offset));
  if (length > INT32_MAX) dw_fail("memory_limit", "cannot read %.0f bytes at once; read a range at a time", length);
  uint8_t *bytes = malloc(length + 1);
  if (!bytes) return JS_ThrowOutOfMemory(js);
  return new_bytes(js, bytes, dw_read(object, offset, bytes, length));
}

NATIVE(close_object) {
  dw_close(object_of(js, given[0]));
  return JS_UNDEFINED;
}

NATIVE(stat_object) {
  const char *name = text_of(js, given[0]);
  dw_info info;
  bool found = dw_stat(name, &info);
  JS_FreeCString(js, name);
  return found ? info_of(js, info) : JS_NULL;
}

// The host spells a NUL in a name as C0 80.
static JSValue name_of(JSContext *js, char *key) {
  char *out = key;
  for (const char *in = key; *in; in++) *out++ = *in == '\xC0' ? (in++, 0) : *in;
  return JS_NewStringLen(js, key, out - key);
}

// list(prefix, after, limit) gives one page.
NATIVE(list) {
  size_t after_length;
  const char *prefix = text_of(js, given[0]), *after = JS_ToCStringLen(js, &after_length, given[1]);
  if (!after) return JS_FreeCString(js, prefix), JS_EXCEPTION;
  size_t limit = fmin(number_of(js, given[2]), DW_MAX_LIST);
  dw_entry *entries = dw_alloc(limit * sizeof *entries);
  size_t found = dw_host_list(prefix, strlen(prefix), after, after_length, entries, limit);
  JSValue page = JS_NewArray(js);
  for (size_t i = 0; i < found; i++) {
    JSValue entry = info_of(js, entries[i].info);
    JS_SetPropertyStr(js, entry, "name", name_of(js, entries[i].key));
    JS_SetPropertyUint32(js, page, i, entry);
  }
  free(entries);
  JS_FreeCString(js, prefix);
  JS_FreeCString(js, after);
  return page;
}

// write(name, bytes, attributes, condition). Without a condition it gives nothing, so that it needs no look-up.
NATIVE(write_object) {
  const char *name = text_of(js, given[0]);
  dw_bytes data = bytes_of(js, given[1]), attributes = bytes_of(js, given[2]);
  bool is_blind = JS_IsUndefined(given[3]);
  dw_info info;
  int status = dw_host_write_described(name, strlen(name), data.bytes, data.length,
                                       is_blind ? DW_ALWAYS : (int64_t)number_of(js, given[3]), is_blind ? NULL : &info,
                                       (const char *)attributes.bytes, attributes.length);
  JS_FreeCString(js, name);
  return is_blind ? JS_UNDEFINED : status == 0 ? info_of(js, info) : JS_NULL;
}

NATIVE(append) {
  const char *name = text_of(js, given[0]);
  dw_bytes data = bytes_of(js, given[1]);
  dw_info written = dw_append(name, data.bytes, data.length);
  JS_FreeCString(js, name);
  return info_of(js, written);
}

NATIVE(append_blind) {
  const char *name = text_of(js, given[0]);
  dw_bytes data = bytes_of(js, given[1]);
  dw_append_blind(name, data.bytes, data.length);
  JS_FreeCString(js, name);
  return JS_UNDEFINED;
}

// delete(name, condition)
NATIVE(delete_object) {
  const char *name = text_of(js, given[0]);
  bool deleted = dw_delete_if(name, JS_IsUndefined(given[1]) ? DW_ALWAYS : (int64_t)number_of(js, given[1]));
  JS_FreeCString(js, name);
  return JS_NewBool(js, deleted);
}

typedef struct {
  JSContext *js;
  JSValueConst task;
} forked;

// The task's run ends with this call, so what it returns is never freed.
static dw_bytes run_task(size_t index, void *context) {
  const forked *fork = context;
  forget_random_state();
  JSValue argument = JS_NewInt32(fork->js, index);
  return bytes_of(fork->js, JS_Call(fork->js, fork->task, JS_UNDEFINED, 1, &argument));
}

// fork(count, task), where task(index) gives a Uint8Array and throws nothing.
NATIVE(fork_tasks) {
  size_t tasks = number_of(js, given[0]);
  dw_bytes *results = dw_fork(tasks, run_task, &(forked){js, given[1]});
  JSValue all = JS_NewArray(js);
  for (size_t i = 0; i < tasks; i++) {
    uint8_t *copy = memcpy(dw_alloc(results[i].length), results[i].bytes, results[i].length);
    JS_SetPropertyUint32(js, all, i, new_bytes(js, copy, results[i].length));
  }
  free(results);
  return all;
}

// checkpoint(milliseconds) gives false after a cancel.
NATIVE(checkpoint) {
  prepare_for_first_look(js, NULL);
  return JS_NewBool(js, dw_try_sleep(number_of(js, given[0])));
}

// callAll(function, count, jsonTexts) gives a code, or null, and a text for each child. It gives null after a cancel.
NATIVE(call_all) {
  prepare_for_first_look(js, NULL);
  const char *function = text_of(js, given[0]);
  size_t children = number_of(js, given[1]);
  const char **arguments = (const char **)dw_alloc(children * sizeof *arguments);
  for (size_t i = 0; i < children; i++) {
    JSValue text = JS_GetPropertyUint32(js, given[2], i);
    arguments[i] = text_of(js, text);
    JS_FreeValue(js, text);
  }
  dw_result *results = dw_try_call_all(function, arguments, children);
  JSValue all = results ? JS_NewArray(js) : JS_NULL;
  for (size_t i = 0; i < children; i++) {
    JS_FreeCString(js, arguments[i]);
    if (!results) continue;
    JS_SetPropertyUint32(js, all, 2 * i, results[i].code ? JS_NewString(js, results[i].code) : JS_NULL);
    JS_SetPropertyUint32(js, all, 2 * i + 1, JS_NewStringLen(js, results[i].text, results[i].length));
  }
  JS_FreeCString(js, function);
  free((void *)arguments);
  free(results);
  return all;
}

const native OBJECT_NATIVES[] = {
    {"open", open_object, 1},
    {"openRendition", open_rendition, 4},
    {"describe", describe, 1},
    {"read", read_range, 3},
    {"close", close_object, 1},
    {"stat", stat_object, 1},
    {"list", list, 3},
    {"write", write_object, 4},
    {"append", append, 2},
    {"appendBlind", append_blind, 2},
    {"delete", delete_object, 2},
    {"fork", fork_tasks, 2},
    {"checkpoint", checkpoint, 1},
    {"callAll", call_all, 3},
    {0},
};
