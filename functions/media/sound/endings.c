#include "sound/endings.h"

#include "io/bytes.h"
#include "io/memory.h"

// What a program that wrote a WAV file to a pipe leaves as its size. Some leave more.
static const uint32_t UNKNOWN_WAV_SIZE = 0x7FFF0000;

// The WAV demuxer forgets the length in the header if the file is too short for it.
static bool is_cut_wav(container *file) {
  if (file->track->duration > 0) return false;
  uint8_t header[8];
  file->source.position = file->stream.start;
  reader_read_exactly(&file->source, header, sizeof header);
  return little32(header + 4) < UNKNOWN_WAV_SIZE && little32(header + 4) > file->source.size;
}

//   page  "OggS" | 0 | flags (1) | time (8) | stream (4) | number (4) | checksum (4) | count (1) | so many lengths | data
enum { FLAGS_AT = 5, IS_LAST_PAGE = 4, PAGE_HEADER_BYTES = 27, MAX_PAGE_BYTES = PAGE_HEADER_BYTES + 255 + 255 * 255 };

// The length of the page that begins here, or 0 if no whole one does.
static size_t page_bytes(const uint8_t *page, size_t available) {
  if (available < PAGE_HEADER_BYTES || memcmp(page, "OggS", sizeof "OggS") != 0) return 0;
  size_t count = page[PAGE_HEADER_BYTES - 1], bytes = PAGE_HEADER_BYTES + count;
  for (size_t i = 0; i < count && bytes <= available; i++) bytes += page[PAGE_HEADER_BYTES + i];
  return bytes <= available ? bytes : 0;
}

// Anything may follow a page that says that it is the last. Many recorders never say so, but they do write whole pages.
static bool is_cut_ogg(container *file) {
  size_t count = FFMIN(file->stream.end - file->stream.start, 2 * MAX_PAGE_BYTES);
  uint8_t *tail = allocate(count, 1);
  file->source.position = file->stream.end - count;
  reader_read_exactly(&file->source, tail, count);
  bool is_cut = false;
  for (size_t at = 0, bytes; at < count; at += FFMAX(bytes, 1)) {
    if ((bytes = page_bytes(tail + at, count - at)) > 0) is_cut = !(tail[at + FLAGS_AT] & IS_LAST_PAGE) && at + bytes < count;
  }
  free(tail);
  return is_cut;
}

bool is_cut_short(container *file) {
  return container_is(file, "wav") ? is_cut_wav(file) : container_is(file, "ogg") && is_cut_ogg(file);
}
