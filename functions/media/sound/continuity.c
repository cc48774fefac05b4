//   Ogg   "OggS" | 0 | flags (1) | time (8) | stream (4) | number (4) | checksum (4) | count (1) | so many lengths | data

#include "sound/continuity.h"

#include <libavutil/intreadwrite.h>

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

static bool is_opus_header(const AVPacket *packet, const char *name) {
  return packet->size >= (int)strlen(name) && memcmp(packet->data, name, strlen(name)) == 0;
}

// As the demuxer does for a later stream that has a serial number of its own.
static void keep_header(container *file, const AVPacket *packet) {
  AVCodecParameters *codec = file->track->codecpar;
  av_free(codec->extradata);
  codec->extradata = av_mallocz(packet->size + AV_INPUT_BUFFER_PADDING_SIZE);
  container_check(file, codec->extradata == NULL ? AVERROR(ENOMEM) : 0);
  codec->extradata_size = packet->size;
  memcpy(codec->extradata, packet->data, packet->size);
}

//   Opus's first header  "OpusHead" | version (1) | channels (1) | samples to drop at the start (2) | ...
// If a later stream has the serial number of the first, the demuxer takes its headers for sound. No packet of sound begins as they do.
static bool read_sound(container *file, AVPacket *packet) {
  enum { DROPPED_AT = 10, SKIP_SAMPLES_BYTES = 10 };
  if (!container_read(file, packet)) return false;
  bool is_opus = file->track->codecpar->codec_id == AV_CODEC_ID_OPUS;
  if (!is_opus || !is_opus_header(packet, "OpusHead") || packet->size < DROPPED_AT + 2) return true;
  uint32_t dropped = little16(packet->data + DROPPED_AT);
  keep_header(file, packet);
  do {
    if (!container_read(file, packet)) return false;
  } while (is_opus_header(packet, "OpusTags"));
  uint8_t *skip = av_packet_get_side_data(packet, AV_PKT_DATA_SKIP_SAMPLES, NULL)
                      ?: av_packet_new_side_data(packet, AV_PKT_DATA_SKIP_SAMPLES, SKIP_SAMPLES_BYTES);
  container_check(file, skip == NULL ? AVERROR(ENOMEM) : 0);
  AV_WL32(skip, dropped);
  return true;
}

bool continuity_read(continuity *self, container *file, AVPacket *packet) {
  bool has_packet = read_sound(file, packet);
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
