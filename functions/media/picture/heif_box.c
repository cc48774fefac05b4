#include "picture/heif_box.h"

#include "io/bytes.h"

enum { MAX_TOP_BOXES = 64, MAX_INDEX_BYTES = 8 << 20 };

void heif_fail(const reader *source, const char *cause) {
  dw_fail("bad_media", "%s is a corrupt or unsupported HEIC or AVIF picture: %s", source->key, cause);
}

heif_bytes heif_take_bytes(heif_bytes *self, uint64_t count) {
  if (count > (uint64_t)(self->end - self->at)) heif_fail(self->source, "a box is shorter than its contents");
  self->at += count;
  return (heif_bytes){self->at - count, self->at, self->source};
}

uint64_t heif_take(heif_bytes *self, int bytes) {
  uint64_t value = 0;
  for (heif_bytes digits = heif_take_bytes(self, bytes); digits.at < digits.end;) value = value << 8 | *digits.at++;
  return value;
}

void heif_take_type(heif_bytes *from, char type[5]) {
  const uint8_t *letters = heif_take_bytes(from, 4).at;
  for (int i = 0; i < 4; i++) type[i] = letters[i] >= ' ' && letters[i] <= '~' ? letters[i] : '?';
  type[4] = '\0';
}

bool heif_next_box(heif_bytes *from, heif_box *found) {
  if (from->end - from->at < HEIF_BOX_HEADER_BYTES) return false;
  const uint8_t *start = from->at;
  uint64_t size = heif_take(from, 4);
  heif_take_type(from, found->type);
  size = size == 1 ? heif_take(from, 8) : size == 0 ? (uint64_t)(from->end - start) : size;
  found->contents = heif_take_bytes(from, size - (from->at - start));
  return true;
}

heif_bytes heif_child(heif_bytes parent, const char *type) {
  for (heif_box found; heif_next_box(&parent, &found);) {
    if (heif_is(&found, type)) return found.contents;
  }
  return (heif_bytes){NULL, NULL, parent.source};
}

heif_bytes heif_read_box(reader *source, const char *type, buffer *memory) {
  source->position = 0;
  for (int i = 0; i < MAX_TOP_BOXES && source->position < source->size; i++) {
    int64_t start = source->position;
    uint8_t header[2 * HEIF_BOX_HEADER_BYTES];
    reader_read_exactly(source, header, HEIF_BOX_HEADER_BYTES);
    uint64_t size = big32(header) == 0 ? source->size - start : big32(header);
    if (size == 1) {
      reader_read_exactly(source, header + HEIF_BOX_HEADER_BYTES, 8);
      size = (uint64_t)big32(header + 8) << 32 | big32(header + 12);
    }
    if (size > (uint64_t)(source->size - start) || start + (int64_t)size < source->position) {
      reader_fail_truncated(source);
    }
    if (memcmp(header + 4, type, 4) == 0 && size <= MAX_INDEX_BYTES) {
      size_t length = start + size - source->position;
      reader_read_exactly(source, buffer_reserve(memory, length), length);
      return (heif_bytes){memory->bytes, memory->bytes + length, source};
    }
    source->position = start + size;
  }
  return (heif_bytes){NULL, NULL, source};
}
