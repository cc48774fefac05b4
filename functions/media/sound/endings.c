#include "sound/endings.h"

#include "io/bytes.h"
#include "io/memory.h"

// A program that writes a WAV file to a pipe leaves about the largest size that fits, with or without a sign.
static bool is_unknown_size(int64_t size) {
  const int64_t gib = 1 << 30, slack = 1 << 20;
  return size < 0 || size >= gib * gib || llabs(size - 2 * gib) <= slack || llabs(size - 4 * gib) <= slack;
}

//   WAV    "RIFF", "RIFX" if big-endian, or "RF64" | size (4) | "WAVE" | chunks
//   chunk  name (4) | size (4) | contents, padded to an even size
//   ds64   comes first in RF64: the file's size (8) | that of the sound (8)
enum { WAV_HEADER_BYTES = 12, CHUNK_HEADER_BYTES = 8, WIDE_SIZES_AT = 20, MAX_CHUNKS = 1024 };

static int64_t little64(const uint8_t *at) { return (uint64_t)little32(at + 4) << 32 | little32(at); }

// Some programs get one of the two sizes wrong, so both must say that there is more.
static bool is_cut_wav(container *file) {
  uint8_t header[WIDE_SIZES_AT + 16], chunk[CHUNK_HEADER_BYTES];
  container_peek(file, file->stream.start, header, sizeof header);
  uint32_t (*number)(const uint8_t *) = header[3] == 'X' ? big32 : little32;
  bool is_wide = memcmp(header + WAV_HEADER_BYTES, "ds64", 4) == 0;
  int64_t size = is_wide ? little64(header + WIDE_SIZES_AT) : number(header + 4);
  if (is_unknown_size(size) || size <= file->stream.end - file->stream.start) return false;
  for (int64_t i = 0, at = file->stream.start + WAV_HEADER_BYTES; i < MAX_CHUNKS && at < file->stream.end; i++) {
    container_peek(file, at, chunk, sizeof chunk);
    at += sizeof chunk;
    size = number(chunk + 4);
    if (memcmp(chunk, "data", 4) == 0) return (is_wide ? little64(header + WIDE_SIZES_AT + 8) : size) > file->stream.end - at;
    at += size + size % 2;
  }
  return file->track->duration <= 0;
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

//   AIFF  "FORM" | size of the rest (4) | ...
static bool is_cut_aiff(container *file) {
  uint8_t header[CHUNK_HEADER_BYTES];
  container_peek(file, file->stream.start, header, sizeof header);
  return !is_unknown_size(big32(header + 4)) && big32(header + 4) > file->stream.end - file->stream.start;
}

//   CAF    "caff" | version and flags (4) | chunks
//   chunk  name (4) | size (8), or -1 if it is the last and was not known | contents
static bool is_cut_caf(container *file) {
  uint8_t chunk[12];
  for (int64_t i = 0, at = file->stream.start + 8, size; i < MAX_CHUNKS && at < file->stream.end; i++, at += size) {
    container_peek(file, at, chunk, sizeof chunk);
    at += sizeof chunk;
    size = (uint64_t)big32(chunk + 4) << 32 | big32(chunk + 8);
    if (size > file->stream.end - at) return memcmp(chunk, "data", 4) == 0;
    if (size < 0) break;
  }
  return false;
}

bool is_cut_short(container *file) {
  if (container_is(file, "aiff")) return is_cut_aiff(file);
  if (container_is(file, "caf")) return is_cut_caf(file);
  return container_is(file, "wav") ? is_cut_wav(file) : container_is(file, "ogg") && is_cut_ogg(file);
}

// A packet of true silence is shorter than this, unless it is padded to a constant bit rate. Then it seldom begins with a zero.
enum { SUSPICIOUS_ZERO_BYTES = 8 };

static bool begins_with_zeros(const uint8_t *packet, int size) {
  return size >= SUSPICIOUS_ZERO_BYTES && memcmp(packet, (uint8_t[SUSPICIOUS_ZERO_BYTES]){0}, SUSPICIOUS_ZERO_BYTES) == 0;
}

//   Vorbis's first header  1 | "vorbis" | version (4) | channels (1) | rate (4) | most, usual and least bit rate (4 each) | blocks
//   blocks                 in bits: the logarithm of a long block's size (4) | that of a short one's (4)
enum { LEAST_BIT_RATE_AT = 24, BLOCKS_AT = 28 };

// An encoder of Vorbis pads with zeros only to reach the least bit rate that it states, and a packet of zeros is a short block.
static bool may_be_padded_silence(const AVStream *track, const AVPacket *packet) {
  const AVCodecParameters *codec = track->codecpar;
  if (codec->codec_id != AV_CODEC_ID_VORBIS) return false;
  // The lengths of the headers come before them.
  int at = 0;
  while (at + BLOCKS_AT < codec->extradata_size && memcmp(codec->extradata + at, "\1vorbis", strlen("\1vorbis")) != 0) at++;
  if (at + BLOCKS_AT >= codec->extradata_size) return true;
  const uint8_t *header = codec->extradata + at;
  int long_block = 1 << (header[BLOCKS_AT] >> 4), short_block = 1 << (header[BLOCKS_AT] & 0xF);
  int64_t frames = av_rescale_q(packet->duration, track->time_base, (AVRational){1, codec->sample_rate});
  bool was_long = long_block > short_block && packet->pts > 0 && frames == long_block / 2;
  return (int32_t)little32(header + LEAST_BIT_RATE_AT) > 0 && !was_long;
}

bool is_lost_to_zeros(container *file, const AVPacket *packet) {
  enum AVCodecID codec = file->track->codecpar->codec_id;
  if (codec != AV_CODEC_ID_VORBIS && codec != AV_CODEC_ID_OPUS) return false;
  if (!begins_with_zeros(packet->data, packet->size) || !container_is(file, "mov")) return false;
  if (!may_be_padded_silence(file->track, packet)) return true;
  const AVIndexEntry *last = avformat_index_get_entry(file->track, avformat_index_get_entries_count(file->track) - 1);
  if (last == NULL || last->pos < 0) return false;
  uint8_t start[SUSPICIOUS_ZERO_BYTES];
  int64_t demuxers_position = file->source.position;
  container_peek(file, av_sat_add64(file->stream.start, last->pos), start, sizeof start);
  file->source.position = demuxers_position;
  return begins_with_zeros(start, sizeof start);
}
