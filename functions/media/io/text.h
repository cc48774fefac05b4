// Text that a function writes as its output.
#pragma once

#include "io/memory.h"

__attribute__((format(printf, 2, 3))) void buffer_print(buffer *self, const char *format, ...);

// Appends a comma and a member of a JSON object. The value is spelt as the SDK spells the names of objects.
void buffer_print_member(buffer *self, const char *name, const char *value);

// Ends it with a NUL.
char *buffer_text(buffer *self);
