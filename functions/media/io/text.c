#include "io/text.h"

#include <stdarg.h>
#include <stdio.h>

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
