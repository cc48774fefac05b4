// Text that a function writes as its output.
#pragma once

#include "io/memory.h"

__attribute__((format(printf, 2, 3))) void buffer_print(buffer *self, const char *format, ...);
