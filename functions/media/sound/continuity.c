//   Ogg   "OggS" | 0 | flags (1) | time (8) | stream (4) | number (4) | checksum (4) | count (1) | so many lengths | data
//   ADTS  in bits: ones (12) | any (1) | zeros (2) | any (15) | length (13)
//   MP3   in bits: ones (11) | version (2) | layer (2) | any (1) | bit rate (4) | sample rate (2) | padding (1)

#include "sound/continuity.h"

#include "io/bytes.h"

enum { PAGE_HEADER_BYTES = 27, IS_FIRST_PAGE = 2, IS_LAST_PAGE = 4, FRAME_HEADER_BYTES = 6, LEAST_ADTS_BYTES = 7 };

// Zeros that a frame runs into are the sign of a copy that was interrupted. But an MP3's last frame may well end in
// zeros, and some programs add more.
enum { MAX_PADDING_BYTES = 2048 };

static _Noreturn void fail_missing(const container *file) { container_fail_corrupt(file, "a part of its sound is missing"); }

// What lies beyond the stream reads as zeros.
static void peek(container *file, int64_t at, uint8_t *to, int count) {
  memset(to, 0, count);
  file->source.position = at;
  reader_read(&file->source, to, av_clip64(file->stream.end - at, 0, count));
}

static void check_page(continuity *self, container *file) {
  uint8_t page[PAGE_HEADER_BYTES], lengths[UINT8_MAX];
  peek(file, self->position, page, sizeof page);
  if (memcmp(page, "OggS", sizeof "OggS") != 0) {
    self->position++;
    return;
  }
  int count = page[PAGE_HEADER_BYTES - 1];
  peek(file, self->position + PAGE_HEADER_BYTES, lengths, count);
  self->position += PAGE_HEADER_BYTES + count;
  for (int i = 0; i < count; i++) self->position += lengths[i];

  uint32_t stream = little32(page + 14), number = little32(page + 18);
  // The next stream of a chain begins where one has ended.
  if (!self->has_started || (self->page == 0 && page[5] & IS_FIRST_PAGE)) self->stream = stream;
  self->has_started = true;
  if (stream != self->stream) return;
  if (self->page != 0 && number > self->page) fail_missing(file);
  // A recording of a broadcast has the headers, whose time is zero, and then the pages since its listener joined.
  bool is_header = little32(page + 6) == 0 && little32(page + 10) == 0;
  bool is_within_header = self->page == 0 && little32(page + 6) == UINT32_MAX && little32(page + 10) == UINT32_MAX;
  self->page = is_header || is_within_header || page[5] & IS_LAST_PAGE ? 0 : number + 1;
}

static int adts_bytes(const uint8_t *header) {
  int bytes = big32(header + 2) >> 5 & 0x1FFF;
  return (big16(header) & 0xFFF6) == 0xFFF0 && bytes >= LEAST_ADTS_BYTES ? bytes : 0;
}

static int mp3_bytes(const uint8_t *header) {
  enum { MPEG_2_5, NO_VERSION, MPEG_2, MPEG_1 };
  static const int RATES[] = {44100, 48000, 32000, 0};
  static const uint16_t KBIT_S[][3][16] = {
      {{0, 32, 48, 56, 64, 80, 96, 112, 128, 144, 160, 176, 192, 224, 256},
       {0, 8, 16, 24, 32, 40, 48, 56, 64, 80, 96, 112, 128, 144, 160},
       {0, 8, 16, 24, 32, 40, 48, 56, 64, 80, 96, 112, 128, 144, 160}},
      {{0, 32, 64, 96, 128, 160, 192, 224, 256, 288, 320, 352, 384, 416, 448},
       {0, 32, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320, 384},
       {0, 32, 40, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320}}};
  int version = header[1] >> 3 & 3, layer = 4 - (header[1] >> 1 & 3), padding = header[2] >> 1 & 1;
  int rate = RATES[header[2] >> 2 & 3] / (version == MPEG_1 ? 1 : version == MPEG_2 ? 2 : 4);
  if (big16(header) < 0xFFE0 || version == NO_VERSION || layer > 3 || rate == 0) return 0;
  int bit_s = 1000 * KBIT_S[version == MPEG_1][layer - 1][header[2] >> 4];
  if (bit_s == 0) return 0;
  if (layer == 1) return 4 * (12 * bit_s / rate + padding);
  return (layer == 3 && version != MPEG_1 ? 72 : 144) * bit_s / rate + padding;
}

// The length that the frame which begins here claims, or 0 if none does.
static int frame_bytes(container *file, int64_t at) {
  uint8_t header[FRAME_HEADER_BYTES];
  peek(file, at, header, sizeof header);
  return header[0] != 0xFF ? 0 : container_is(file, "aac") ? adts_bytes(header) : mp3_bytes(header);
}

// Where the next frames begin, or else the end. Any bytes may look like a header or two, so it takes three in a row.
static int64_t find_frames(container *file, int64_t at) {
  enum { IN_A_ROW = 3 };
  for (; at < file->stream.end; at++) {
    int found = 0;
    for (int64_t next = at, bytes; (bytes = frame_bytes(file, next)) > 0;) {
      next += bytes;
      if (++found == IN_A_ROW || next == file->stream.end) return at;
    }
  }
  return at;
}

// Recordings that were joined keep their tags between them.
static bool is_tag(container *file, int64_t at) {
  reader *source = &file->source;
  return reader_sees(source, at, "ID3") || reader_sees(source, at, "TAG") || reader_sees(source, at, "APETAGEX");
}

// Whether what follows the last whole frame is the remains of more frames, rather than some other data.
static bool is_cut(container *file, int64_t at) {
  bool is_mp3 = container_is(file, "mp3");
  // An MP3 that says how long it is gets judged by that.
  if (is_mp3 && file->track->duration > 0) return false;
  uint8_t rest[FRAME_HEADER_BYTES], last;
  peek(file, at - 1, &last, 1);
  peek(file, at, rest, sizeof rest);
  int64_t left = file->stream.end - at;
  if (rest[0] == 0xFF && (left < FRAME_HEADER_BYTES || frame_bytes(file, at) > 0)) return true;
  bool begins_in_frame = rest[0] == 0xFF || (rest[0] == 0 && last == 0);
  return begins_in_frame && big32(rest + 2) == 0 && left > (is_mp3 ? MAX_PADDING_BYTES : 0);
}

static void check_frame(continuity *self, container *file) {
  int64_t at = self->position, bytes = frame_bytes(file, at);
  if (bytes > 0 && at + bytes <= file->stream.end) {
    self->position += bytes;
    self->has_started = true;
    return;
  }
  self->position = find_frames(file, at + 1);
  self->has_other_data = self->position == file->stream.end;
  if (!self->has_started || is_tag(file, at)) return;
  if (!self->has_other_data) fail_missing(file);
  if (is_cut(file, at)) reader_fail_truncated(&file->source);
}

bool continuity_read(continuity *self, container *file, AVPacket *packet) {
  bool is_ogg = container_is(file, "ogg"), has_frames = container_is(file, "mp3") || container_is(file, "aac");
  if (has_frames && !self->has_started) self->position = file->stream.start + avio_tell(file->input);
  bool has_packet = container_read(file, packet);
  if (is_ogg && !self->has_started) {
    if (!has_packet || packet->pos < 0) return has_packet;
    self->position = file->stream.start + packet->pos;
  }
  int64_t demuxers_position = file->source.position;
  int64_t reached = FFMIN(file->stream.start + avio_tell(file->input), file->stream.end);
  while ((is_ogg || has_frames) && self->position < reached) (is_ogg ? check_page : check_frame)(self, file);
  file->source.position = demuxers_position;
  return has_packet;
}

void continuity_expect_seek(continuity *self, const container *file) {
  if (container_is(file, "ogg")) *self = (continuity){0};
}
