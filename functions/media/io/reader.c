#include "io/reader.h"

#include "io/memory.h"

reader reader_open(const char *key, size_t window_bytes) {
  dw_object object = dw_open(key);
  int64_t size = dw_size(object);
  size_t capacity = size < (int64_t)window_bytes ? (size_t)size : window_bytes;
  return (reader){key, size, .object = object, .window = allocate(capacity, 1), .window_capacity = capacity};
}

void reader_close(reader *self) {
  dw_close(self->object);
  free(self->window);
}

void reader_widen(reader *self, size_t window_bytes) {
  if (self->size <= (int64_t)self->window_capacity || self->size > (int64_t)window_bytes) return;
  free(self->window);
  self->window = allocate(self->size, 1);
  self->window_capacity = self->size;
  self->window_start = 0;
  self->window_end = dw_read(self->object, 0, self->window, self->size);
}

size_t reader_borrow(reader *self, const uint8_t **bytes, size_t at_most) {
  if (self->position >= self->size) return 0;
  if (self->position < self->window_start || self->position >= self->window_end) {
    self->window_start = self->position;
    self->window_end = self->position + dw_read(self->object, self->position, self->window, self->window_capacity);
  }
  size_t held = self->window_end - self->position, count = held < at_most ? held : at_most;
  *bytes = self->window + (self->position - self->window_start);
  self->position += count;
  return count;
}

size_t reader_read(reader *self, void *to, size_t count) {
  size_t done = 0, step;
  const uint8_t *bytes;
  while (done < count && (step = reader_borrow(self, &bytes, count - done)) > 0) {
    memcpy((uint8_t *)to + done, bytes, step);
    done += step;
  }
  return done;
}

void reader_read_exactly(reader *self, void *to, size_t count) {
  if (reader_read(self, to, count) < count) reader_fail_truncated(self);
}

bool reader_sees(reader *self, int64_t offset, const char *signature) {
  size_t length = strlen(signature);
  char seen[length];
  int64_t position = self->position;
  self->position = offset;
  bool matches = reader_read(self, seen, length) == length && memcmp(seen, signature, length) == 0;
  self->position = position;
  return matches;
}

void reader_fail_truncated(const reader *self) {
  dw_fail("bad_media", "%s is truncated or corrupt: it ends too soon, after %lld bytes", self->key,
          (long long)self->size);
}
