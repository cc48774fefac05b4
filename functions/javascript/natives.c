// Conversions between C and JavaScript, and the natives that touch no object.

#include "natives.h"

#include <time.h>
#include <unistd.h>

[[noreturn]] static void fail_to_convert(JSContext *js) {
  dw_fail("exception", "%s", JS_ToCString(js, JS_GetException(js)) ?: "a value cannot be converted");
}

dw_bytes bytes_of(JSContext *js, JSValueConst array) {
  size_t offset, length, capacity;
  JSValue buffer = JS_GetTypedArrayBuffer(js, array, &offset, &length, NULL);
  uint8_t *bytes = JS_IsException(buffer) ? NULL : JS_GetArrayBuffer(js, &capacity, buffer);
  if (!bytes) fail_to_convert(js);
  JS_FreeValue(js, buffer);
  return (dw_bytes){bytes + offset, length};
}

double number_of(JSContext *js, JSValueConst value) {
  double number;
  if (JS_ToFloat64(js, &number, value) < 0) fail_to_convert(js);
  return number;
}

const char *text_of(JSContext *js, JSValueConst value) {
  const char *text = JS_ToCString(js, value);
  if (!text) fail_to_convert(js);
  return text;
}

static void free_block(JSRuntime *, void *, void *block) { free(block); }

JSValue new_bytes(JSContext *js, uint8_t *block, size_t length) {
  JSValue arguments[] = {JS_NewArrayBuffer(js, block, length, free_block, NULL, false), JS_UNDEFINED, JS_UNDEFINED};
  JSValue array = JS_NewTypedArray(js, 3, arguments, JS_TYPED_ARRAY_UINT8);
  JS_FreeValue(js, arguments[0]);
  return array;
}

dw_bytes load_resource(const char *name) {
  int length = dw_host_resource(name, strlen(name), NULL, 0);
  if (length == DW_HOST_MISSING) return (dw_bytes){0};
  uint8_t *bytes = dw_alloc(length + 1);
  dw_host_resource(name, strlen(name), bytes, length);
  return (dw_bytes){bytes, length};
}

NATIVE(resource) {
  const char *name = text_of(js, given[0]);
  dw_bytes found = load_resource(name);
  JS_FreeCString(js, name);
  return found.bytes ? new_bytes(js, found.bytes, found.length) : JS_NULL;
}

// argument(pointer, onlyItsOutline) gives that part of the arguments, or undefined.
NATIVE(argument) {
  prepare_for_first_look(js, NULL);
  const char *pointer = text_of(js, given[0]);
  dw_look_kind kind = JS_ToBool(js, given[1]) ? DW_LOOK_OUTLINE : DW_LOOK_VALUE;
  char usual[512], *text = usual;
  int length = dw_host_argument(kind, pointer, strlen(pointer), usual, sizeof usual);
  if (length >= (int)sizeof usual) dw_host_argument(kind, pointer, strlen(pointer), text = dw_alloc(length + 1), length);
  JS_FreeCString(js, pointer);
  if (length == DW_HOST_MISSING) return JS_UNDEFINED;
  text[length] = '\0';
  JSValue parsed = JS_ParseJSON(js, text, length, "arguments");
  if (text != usual) free(text);
  return parsed;
}

// print(descriptor, text)
NATIVE(print) {
  size_t length;
  const char *text = JS_ToCStringLen(js, &length, given[1]);
  if (!text) return JS_EXCEPTION;
  write(number_of(js, given[0]), text, length);
  JS_FreeCString(js, text);
  return JS_UNDEFINED;
}

// fail(code, message)
NATIVE(fail) { dw_fail(text_of(js, given[0]), "%s", text_of(js, given[1])); }

// The string must be well formed.
NATIVE(encode_utf8) {
  size_t length;
  const char *text = JS_ToCStringLen(js, &length, given[0]);
  if (!text) return JS_EXCEPTION;
  uint8_t *bytes = memcpy(dw_alloc(length), text, length);
  JS_FreeCString(js, text);
  return new_bytes(js, bytes, length);
}

// How many bytes at `at` belong to one character, or minus how many a single U+FFFD stands for, as the Encoding
// Standard counts them.
static int sequence_length(const uint8_t *at, size_t left) {
  if (at[0] < 0x80) return 1;
  if (at[0] < 0xC2 || at[0] > 0xF4) return -1;
  int length = at[0] < 0xE0 ? 2 : at[0] < 0xF0 ? 3 : 4;
  uint8_t least = at[0] == 0xE0 ? 0xA0 : at[0] == 0xF0 ? 0x90 : 0x80;
  uint8_t most = at[0] == 0xED ? 0x9F : at[0] == 0xF4 ? 0x8F : 0xBF;
  for (int i = 1; i < length; i++, least = 0x80, most = 0xBF) {
    if ((size_t)i == left || at[i] < least || at[i] > most) return -i;
  }
  return length;
}

// decodeUtf8(bytes, fatal) gives null for bytes that are not UTF-8, if that is fatal.
NATIVE(decode_utf8) {
  dw_bytes in = bytes_of(js, given[0]);
  size_t faults = 0;
  for (size_t at = 0; at < in.length;) {
    int length = sequence_length(in.bytes + at, in.length - at);
    faults += length < 0;
    at += abs(length);
  }
  if (faults == 0) return JS_NewStringLen(js, (char *)in.bytes, in.length);
  if (JS_ToBool(js, given[1])) return JS_NULL;

  char *repaired = dw_alloc(in.length + 2 * faults), *out = repaired;
  for (size_t at = 0; at < in.length;) {
    int length = sequence_length(in.bytes + at, in.length - at);
    memcpy(out, length < 0 ? "\uFFFD" : (char *)in.bytes + at, length < 0 ? 3 : length);
    out += length < 0 ? 3 : length;
    at += abs(length);
  }
  JSValue text = JS_NewStringLen(js, repaired, out - repaired);
  free(repaired);
  return text;
}

static bool random_is_seeded;
static uint64_t random_state;

void forget_random_state(void) { random_is_seeded = false; }

// SplitMix64. It is seeded at its first use, which ends the start-up, so no two invocations share their numbers.
NATIVE(random_fraction) {
  prepare_for_first_look(js, "randomness");
  if (!random_is_seeded) getentropy(&random_state, sizeof random_state);
  random_is_seeded = true;
  uint64_t word = random_state += UINT64_C(0x9E3779B97F4A7C15);
  word = (word ^ word >> 30) * UINT64_C(0xBF58476D1CE4E5B9);
  word = (word ^ word >> 27) * UINT64_C(0x94D049BB133111EB);
  return JS_NewFloat64(js, ((word ^ word >> 31) >> 11) * 0x1p-53);
}

// fillRandomly(bytes)
NATIVE(fill_randomly) {
  enum { MOST_BYTES_AT_ONCE = 256 };
  prepare_for_first_look(js, "randomness");
  dw_bytes target = bytes_of(js, given[0]);
  for (size_t at = 0; at < target.length; at += MOST_BYTES_AT_ONCE) {
    size_t left = target.length - at;
    getentropy(target.bytes + at, left < MOST_BYTES_AT_ONCE ? left : MOST_BYTES_AT_ONCE);
  }
  return JS_UNDEFINED;
}

// sleep(milliseconds) only moves the invocation's clock.
NATIVE(sleep_for) {
  int64_t nanos = number_of(js, given[0]) * 1e6;
  nanosleep(&(struct timespec){nanos / 1000000000, nanos % 1000000000}, NULL);
  return JS_UNDEFINED;
}

NATIVE(serialize) {
  size_t length;
  uint8_t *written = JS_WriteObject(js, &length, given[0], JS_WRITE_OBJ_REFERENCE);
  if (!written) return JS_EXCEPTION;
  uint8_t *bytes = memcpy(dw_alloc(length), written, length);
  js_free(js, written);
  return new_bytes(js, bytes, length);
}

NATIVE(deserialize) {
  dw_bytes in = bytes_of(js, given[0]);
  return JS_ReadObject(js, in.bytes, in.length, JS_READ_OBJ_REFERENCE);
}

const native PROCESS_NATIVES[] = {
    {"argument", argument, 2},
    {"resource", resource, 1},
    {"print", print, 2},
    {"fail", fail, 2},
    {"encodeUtf8", encode_utf8, 1},
    {"decodeUtf8", decode_utf8, 2},
    {"random", random_fraction, 0},
    {"fillRandomly", fill_randomly, 1},
    {"sleep", sleep_for, 1},
    {"serialize", serialize, 1},
    {"deserialize", deserialize, 1},
    {0},
};
