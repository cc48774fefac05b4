// What the checks of our decoders share.
#pragma once

#include <libavutil/log.h>
#include <stdio.h>
#include <stdlib.h>

#include "coding/bits.h"

typedef enum { SAME, DECLINED, DIFFERENT } verdict;
static const char *const VERDICTS[] = {"same", "declined", "DIFFERENT"};

// The decoder calls this only if memory runs out.
void dw_host_fail(void) { abort(); }

static void expect(bool condition, const char *what) {
  if (condition) return;
  fprintf(stderr, "FFmpeg cannot %s\n", what);
  exit(1);
}

// The copy has no spare bytes, so that the sanitizer sees any read past its end. Headers get a good share of the
// changes.
static coded_bytes copy_of(const uint8_t *bytes, size_t length, bool is_mutated) {
  enum { HEADER_BYTES = 24 };
  if (is_mutated && random() % 8 == 0) length = 1 + random() % length;
  uint8_t *copy = memcpy(malloc(length), bytes, length);
  for (int changes = is_mutated ? 1 + random() % 3 : 0; changes > 0; changes--) {
    size_t at = random() % (random() % 4 == 0 && length > HEADER_BYTES ? HEADER_BYTES : length);
    switch (random() % 8) {
      case 0: memset(copy + at, random() % 2 ? 0 : 0xFF, length - at); break;
      case 1: copy[at] = random(); break;
      default: copy[at] ^= 1 << random() % 8;
    }
  }
  return (coded_bytes){copy, length};
}

// The first argument is how many mutations each clip gets.
static int check_each(int count, char **arguments, verdict check_clip(const char *, int)) {
  av_log_set_level(AV_LOG_QUIET);
  bool differs = false;
  for (int i = 2; i < count; i++) differs |= check_clip(arguments[i], atoi(arguments[1])) == DIFFERENT;
  return differs;
}
