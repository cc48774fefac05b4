#include "io/json_file.h"

#include <locale.h>

#include "io/reader.h"

// How many bytes at the start are UTF-8 without a NUL. UTF-16 has one beside each plain letter.
static size_t utf8_length(const uint8_t *text, size_t length) {
  setlocale(LC_CTYPE, "C.UTF-8");
  size_t at = 0;
  for (int step; at < length && (step = mblen((const char *)text + at, length - at)) > 0;) at += step;
  return at;
}

// Lines and columns count from 1, and columns count characters, as an editor shows them.
static _Noreturn void fail_at(const char *key, const char *expected, const char *cause, const uint8_t *text, size_t offset) {
  int line = 1, column = 1;
  for (size_t at = dw_byte_order_mark_length(text, offset); at < offset; at++) {
    column += (text[at] & 0xC0) != 0x80;
    if (text[at] == '\n') line++, column = 1;
  }
  dw_fail("bad_media", "%s is not %s: at line %d, column %d, %s", key, expected, line, column, cause);
}

dw_json *json_file_read(const char *key, size_t max_bytes, const char *expected) {
  reader source = reader_open(key, max_bytes);
  if (source.size > (int64_t)max_bytes) dw_fail("bad_media", "%s is not %s: it has over %zu bytes", key, expected, max_bytes);
  const uint8_t *text = NULL;
  size_t length = reader_borrow(&source, &text, max_bytes), stop = utf8_length(text, length);
  if (length == 0) dw_fail("bad_media", "%s is not %s: it is empty", key, expected);
  if (stop < length) fail_at(key, expected, "its text is not UTF-8. Save it in that encoding", text, stop);
  dw_json *value = dw_json_parse_or_locate(text, length, &stop);
  if (value == NULL) fail_at(key, expected, stop < length ? "it stops being JSON" : "it ends too soon", text, stop);
  reader_close(&source);
  return value;
}
