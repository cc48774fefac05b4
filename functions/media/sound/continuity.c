//   Ogg   "OggS" | 0 | flags (1) | time (8) | stream (4) | number (4) | checksum (4) | count (1) | so many lengths | data

#include "sound/continuity.h"

#include "io/bytes.h"

enum { PAGE_HEADER_BYTES = 27, IS_FIRST_PAGE = 2, IS_LAST_PAGE = 4 };

static void check_page(continuity *self, container *file) {
  uint8_t page[PAGE_HEADER_BYTES], lengths[UINT8_MAX];
  container_peek(file, self->position, page, sizeof page);
  if (memcmp(page, "OggS", sizeof "OggS") != 0) {
    self->position++;
    return;
  }
  int count = page[PAGE_HEADER_BYTES - 1];
  container_peek(file, self->position + PAGE_HEADER_BYTES, lengths, count);
  self->position += PAGE_HEADER_BYTES + count;
  for (int i = 0; i < count; i++) self->position += lengths[i];

  uint32_t stream = little32(page + 14), number = little32(page + 18);
  // The next stream of a chain begins where one has ended.
  if (!self->has_started || (self->page == 0 && page[5] & IS_FIRST_PAGE)) self->stream = stream;
  self->has_met_another_stream |= self->has_started && page[5] & IS_FIRST_PAGE;
  self->has_started = true;
  if (stream != self->stream) return;
  if (self->page != 0 && number > self->page) container_fail_corrupt(file, "a part of its sound is missing");
  // A recording of a broadcast has the headers, whose time is zero, and then the pages since its listener joined.
  bool is_header = little32(page + 6) == 0 && little32(page + 10) == 0;
  bool is_within_header = self->page == 0 && little32(page + 6) == UINT32_MAX && little32(page + 10) == UINT32_MAX;
  self->page = is_header || is_within_header || page[5] & IS_LAST_PAGE ? 0 : number + 1;
}

bool continuity_read(continuity *self, container *file, AVPacket *packet) {
  bool has_packet = container_read(file, packet);
  if (!self->has_started) {
    if (!has_packet || packet->pos < 0) return has_packet;
    self->position = file->stream.start + packet->pos;
  }
  int64_t demuxers_position = file->source.position;
  int64_t reached = FFMIN(file->stream.start + avio_tell(file->input), file->stream.end);
  while (self->position < reached) check_page(self, file);
  file->source.position = demuxers_position;
  return has_packet;
}
