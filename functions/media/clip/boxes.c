//   box  size (4) | name (4) | size (8), if the first is 1 | contents

#include "clip/boxes.h"

uint64_t box_take(reader *source, int bytes) {
  uint8_t digits[sizeof(uint64_t)];
  reader_read_exactly(source, digits, bytes);
  uint64_t number = 0;
  for (int i = 0; i < bytes; i++) number = number << 8 | digits[i];
  return number;
}

byte_range box_find(reader *source, byte_range within, const char *name) {
  for (int64_t at = within.start; within.end - at >= BOX_HEADER_BYTES;) {
    source->position = at;
    uint64_t size = box_take(source, 4), left = within.end - at;
    bool matches = reader_sees(source, at + 4, name);
    source->position += 4;
    if (size == 1 && left >= 2 * BOX_HEADER_BYTES) size = box_take(source, 8);
    if (size == 0 || size > left) size = left;
    if (size < BOX_HEADER_BYTES) break;
    at += size;
    if (matches) return (byte_range){source->position, at};
  }
  return (byte_range){within.end, within.end};
}

int box_enter(reader *source, byte_range box) {
  source->position = box.start;
  return box_take(source, 4) >> 24 == 1 ? 8 : 4;
}
