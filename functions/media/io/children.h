// For workflows that have more children than one call may start.
#pragma once

#include <stddef.h>

// How many fit in one call, if each has arguments of about this length.
static inline int children_of_call(size_t bytes_of_arguments) {
  enum { MOST_CHILDREN = 256, MOST_BYTES = 256 << 10, SLACK_BYTES = 128 };
  int fitting = (int)(MOST_BYTES / (bytes_of_arguments + SLACK_BYTES));
  return fitting < MOST_CHILDREN ? fitting : MOST_CHILDREN;
}
