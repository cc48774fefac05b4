//   ID3v2    "ID3" | version (2) | flags (1) | size, 7 bits to a byte (4) | ... | perhaps the same again after "3DI"
//   ID3v1    "TAG" | 125 bytes, perhaps after "TAG+" | 223 bytes
//   APE      perhaps a header (32) | ... | "APETAGEX" | version (4) | size without header (4) | count (4) | flags (4) | zeros (8)
//   Lyrics3  "LYRICSBEGIN" | ... | size up to here, in six digits | "LYRICS200"

#include "clip/tags.h"

#include "io/bytes.h"

enum { ID3V2_HAS_FOOTER = 0x10, ID3V1_EXTENSION_BYTES = 227 };
enum { APE_FOOTER_BYTES = 32, APE_HAS_HEADER = 0x80, LYRICS_DIGITS = 6, LYRICS_FOOTER_BYTES = 15 };
enum { TAIL_BYTES = ID3V1_BYTES + ID3V1_EXTENSION_BYTES, MAX_TAGS = 16 };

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
  // The other formats say where their own parts end. A frame of MP3 or ADTS begins with a byte of ones.
  if (stream.start == 0 && head[0] != 0xFF && !starts_with(head, "fLaC")) return stream;
  for (int i = 0; i < MAX_TAGS; i++) {
    int64_t bytes = last_tag_bytes(source, stream.end);
    if (bytes <= 0 || bytes > stream.end - stream.start) break;
    stream.end -= bytes;
  }
  return stream;
}
