#include "io/text.h"

#include <stdarg.h>
#include <stdio.h>
#include <string.h>

void buffer_print(buffer *self, const char *format, ...) {
  va_list values;
  va_start(values, format);
  size_t length = vsnprintf(NULL, 0, format, values);
  va_end(values);
  va_start(values, format);
  vsnprintf((char *)buffer_reserve(self, length + 1), length + 1, format, values);
  va_end(values);
  self->length += length;
}

void buffer_print_member(buffer *self, const char *name, const char *value) {
  static const char SPELT_NUL[] = "\xC0\x80";
  buffer_print(self, ", \"%s\": \"", name);
  for (const char *at = value; *at != 0; at++) {
    if (strncmp(at, SPELT_NUL, strlen(SPELT_NUL)) == 0) {
      buffer_print(self, "\\u0000");
      at++;
    } else if ((unsigned char)*at < ' ' || *at == '"' || *at == '\\') {
      buffer_print(self, "\\u%04x", *at);
    } else {
      buffer_append(self, at, 1);
    }
  }
  buffer_print(self, "\"");
}

char *buffer_text(buffer *self) {
  buffer_append(self, "", 1);
  return (char *)self->bytes;
}
