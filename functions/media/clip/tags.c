//   ID3v2    "ID3" | version (2) | flags (1) | size, 7 bits to a byte (4) | ... | perhaps the same again after "3DI"
//   ID3v1    "TAG" | 125 bytes, perhaps after "TAG+" | 223 bytes
//   APE      perhaps a header (32) | ... | "APETAGEX" | version (4) | size without header (4) | count (4) | flags (4) | zeros (8)
//   Lyrics3  "LYRICSBEGIN" | ... | size up to here, in six digits | "LYRICS200"
//   Matroska a header and a segment, each: name (4) | size, whose first set bit says how many bytes it has | contents

#include "clip/tags.h"

#include "io/bytes.h"

enum { ID3V2_HAS_FOOTER = 0x10, ID3V1_EXTENSION_BYTES = 227 };
enum { APE_FOOTER_BYTES = 32, APE_HAS_HEADER = 0x80, LYRICS_DIGITS = 6, LYRICS_FOOTER_BYTES = 15 };
enum { TAIL_BYTES = ID3V1_BYTES + ID3V1_EXTENSION_BYTES, MAX_TAGS = 16, ELEMENT_NAME_BYTES = 4 };

static const char MATROSKA[] = "\x1A\x45\xDF\xA3", SEGMENT[] = "\x18\x53\x80\x67";

static bool starts_with(const uint8_t *bytes, const char *signature) { return memcmp(bytes, signature, strlen(signature)) == 0; }

int64_t id3v2_bytes(const uint8_t *header) {
  int64_t size = 0;
  for (int i = 6; i < ID3V2_HEADER_BYTES; i++) size = size << 7 | (header[i] & 0x7F);
  return size + ID3V2_HEADER_BYTES * (header[3] >= 4 && header[5] & ID3V2_HAS_FOOTER ? 2 : 1);
}

// The length of the tag that ends at `end`, or 0. It reads past the window, which is wanted at the start.
static int64_t last_tag_bytes(const reader *source, int64_t end) {
  uint8_t tail[TAIL_BYTES] = {0}, *after = tail + TAIL_BYTES;
  size_t count = end < TAIL_BYTES ? end : TAIL_BYTES;
  dw_read(source->object, end - count, after - count, count);
  const uint8_t *ape = after - APE_FOOTER_BYTES;
  if (starts_with(ape, "APETAGEX")) return (int64_t)little32(ape + 12) + (ape[23] & APE_HAS_HEADER ? APE_FOOTER_BYTES : 0);
  if (starts_with(after - ID3V2_HEADER_BYTES, "3DI\4")) return id3v2_bytes(after - ID3V2_HEADER_BYTES);
  if (starts_with(after - LYRICS_FOOTER_BYTES + LYRICS_DIGITS, "LYRICS200")) {
    return atoi((const char *)after - LYRICS_FOOTER_BYTES) + LYRICS_FOOTER_BYTES;
  }
  if (starts_with(after - ID3V1_BYTES, "TAG")) return starts_with(tail, "TAG+") ? TAIL_BYTES : ID3V1_BYTES;
  return 0;
}

// Goes past the element's name and size, and returns where it ends, or else the end of the object.
static int64_t enter_element(reader *source, const char *name) {
  uint8_t header[ELEMENT_NAME_BYTES + sizeof(uint64_t)];
  int64_t start = source->position;
  if (reader_read(source, header, sizeof header) < sizeof header || !starts_with(header, name)) return source->size;
  const uint8_t *digits = header + ELEMENT_NAME_BYTES;
  if (digits[0] == 0) return source->size;
  int count = __builtin_clz(digits[0]) - 23;
  int64_t size = digits[0] & 0xFF >> count;
  for (int i = 1; i < count; i++) size = size << 8 | digits[i];
  source->position = start + ELEMENT_NAME_BYTES + count;
  bool is_unknown = size == (INT64_C(1) << 7 * count) - 1;
  return is_unknown || size > source->size - source->position ? source->size : source->position + size;
}

// The demuxer would take padding or text after the segment for damage. What may be an element is left to it.
static int64_t end_of_matroska(reader *source) {
  source->position = 0;
  source->position = enter_element(source, MATROSKA);
  int64_t end = enter_element(source, SEGMENT);
  uint8_t next;
  if (end == source->size || dw_read(source->object, end, &next, 1) == 0) return source->size;
  return next < 0x80 && next >> 4 != 1 ? end : source->size;
}

byte_range without_tags(reader *source) {
  byte_range stream = {0, source->size};
  uint8_t head[ID3V2_HEADER_BYTES];
  for (int i = 0; i < MAX_TAGS; i++) {
    source->position = stream.start;
    if (reader_read(source, head, sizeof head) < sizeof head) return stream;
    if (!starts_with(head, "ID3")) break;
    stream.start += id3v2_bytes(head);
    if (stream.start > stream.end) reader_fail_truncated(source);
  }
  if (stream.start == 0 && starts_with(head, MATROSKA)) return (byte_range){0, end_of_matroska(source)};
  // The other formats say where their own parts end. A frame of MP3 or ADTS begins with a byte of ones.
  if (stream.start == 0 && head[0] != 0xFF && !starts_with(head, "fLaC")) return stream;
  for (int i = 0; i < MAX_TAGS; i++) {
    int64_t bytes = last_tag_bytes(source, stream.end);
    if (bytes <= 0 || bytes > stream.end - stream.start) break;
    stream.end -= bytes;
  }
  return stream;
}
