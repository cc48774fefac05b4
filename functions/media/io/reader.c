#include "io/reader.h"

#include "io/memory.h"

reader reader_open(const char *key, size_t window_bytes) { return reader_of(dw_open(key), key, window_bytes); }

reader reader_of(dw_object object, const char *key, size_t window_bytes) {
  int64_t size = dw_size(object);
  size_t capacity = size < (int64_t)window_bytes ? (size_t)size : window_bytes;
  return (reader){key, size, .object = object, .window = allocate(capacity, 1), .window_capacity = capacity};
}

reader reader_share(const reader *self) {
  reader second = *self;
  second.is_shared = true;
  second.window = allocate(self->window_capacity, 1);
  second.position = second.window_start = second.window_end = 0;
  return second;
}

void reader_close(reader *self) {
  if (!self->is_shared) dw_close(self->object);
  free(self->window);
}

void reader_grow_window(reader *self, size_t window_bytes) {
  if (window_bytes <= self->window_capacity) return;
  free(self->window);
  self->window = allocate(window_bytes, 1);
  self->window_capacity = window_bytes;
  self->window_start = self->window_end = 0;
}

void reader_widen(reader *self, size_t window_bytes) {
  if (self->size <= (int64_t)self->window_capacity || self->size > (int64_t)window_bytes) return;
  reader_grow_window(self, self->size);
  self->window_end = dw_read(self->object, self->origin, self->window, self->size);
}

void reader_narrow(reader *self, int64_t start, int64_t size) {
  if (start < 0 || size < 0 || size > self->size - start) reader_fail_truncated(self);
  self->origin += start;
  self->size = size;
  self->position = 0;
  self->window_start -= start;
  self->window_end = self->window_end - start < size ? self->window_end - start : size;
}

size_t reader_borrow(reader *self, const uint8_t **bytes, size_t at_most) {
  if (self->position >= self->size) return 0;
  if (self->position < self->window_start || self->position >= self->window_end) {
    self->window_start = self->position;
    int64_t left = self->size - self->position;
    size_t wanted = left < (int64_t)self->window_capacity ? (size_t)left : self->window_capacity;
    self->window_end = self->position + dw_read(self->object, self->origin + self->position, self->window, wanted);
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
