// Reads one version of an object through a window of fixed size, so that a large object needs
// little memory and a codec's many small reads cost few effects.
#pragma once

#include <driftwood.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

// For an object that is read from end to end, and for one of which only parts are wanted.
enum { STREAMING_WINDOW_BYTES = 1 << 20, SEEKING_WINDOW_BYTES = 256 << 10 };

typedef struct {
  const char *key;
  int64_t size;
  int64_t position;  // Set it to seek. Past the end, reads give nothing.

  dw_object object;
  bool is_shared;  // Another reader will close the object.
  int64_t origin;  // Where in the object position 0 is.
  uint8_t *window;
  size_t window_capacity;
  int64_t window_start, window_end;
} reader;

// Fails the function if there is no such object.
reader reader_open(const char *key, size_t window_bytes);

// Takes the object over. The key is for messages.
reader reader_of(dw_object object, const char *key, size_t window_bytes);
void reader_close(reader *self);

// A second reader of the same version, with a position of its own. It must be closed before the first.
reader reader_share(const reader *self);

// From now on, each effect reads at least so many bytes.
void reader_grow_window(reader *self, size_t window_bytes);

// For a format that jumps to and fro: reads the whole object at once, if it has at most so many bytes.
void reader_widen(reader *self, size_t window_bytes);

// For a file that is embedded in another: from now on these bytes are all that there is, and the position is their start.
void reader_narrow(reader *self, int64_t start, int64_t size);

// Lends the next bytes, `at_most` of them, until the next call. Returns how many: 0 at the end.
size_t reader_borrow(reader *self, const uint8_t **bytes, size_t at_most);

// Copies the next bytes. Returns how many: fewer than `count` only at the end.
size_t reader_read(reader *self, void *to, size_t count);
void reader_read_exactly(reader *self, void *to, size_t count);

// Whether the object has a format's signature at `offset`. The position stays.
bool reader_sees(reader *self, int64_t offset, const char *signature);

_Noreturn void reader_fail_truncated(const reader *self);
