#include "clip/joins.h"

#include <libavutil/crc.h>
#include <libavutil/intreadwrite.h>

#include "io/bytes.h"
#include "io/memory.h"

// As long as a page of Ogg can be.
enum { SAMPLE_BYTES = 64 << 10 };

// No more is read to make sure of a file whose samples are in order, so that a long recording does not run out of time.
enum { MAX_SEARCHED_BYTES = 64 << 20 };

// Looks at what may be a header, and returns true to stop. So many bytes can be read there, though they may be padding.
enum { HEADER_BYTES = 27 };
typedef bool inspector(void *state, const uint8_t *at);

// Shows the inspector each place in the range that has this byte. Returns where it stopped, or -1.
static int64_t inspect(container *file, byte_range range, uint8_t first, inspector *stops, void *state) {
  uint8_t *block = allocate(SAMPLE_BYTES + HEADER_BYTES, 1);
  int64_t found = -1;
  for (int64_t from = range.start; from < range.end && found < 0; from += SAMPLE_BYTES) {
    size_t count = FFMIN(SAMPLE_BYTES, range.end - from);
    size_t held = dw_read(file->source.object, from, block, FFMIN((int64_t)count + HEADER_BYTES, file->stream.end - from));
    memset(block + held, 0, count + HEADER_BYTES - held);
    for (uint8_t *at = block; found < 0 && (at = memchr(at, first, block + count - at)) != NULL; at++) {
      if (stops(state, at)) found = from + (at - block);
    }
  }
  free(block);
  return found;
}

// No gap between samples is more than half as long as what is before or after its start. Returns whether the inspector stopped.
static bool inspect_samples(container *file, uint8_t first, inspector *stops, void *state) {
  int64_t start = file->stream.start, last = FFMAX(start, file->stream.end - SAMPLE_BYTES);
  for (int64_t at = start; at < last; at += FFMAX(SAMPLE_BYTES, FFMIN(at - start, last - at) / 2)) {
    if (inspect(file, (byte_range){at, FFMIN(at + SAMPLE_BYTES, last)}, first, stops, state) >= 0) return true;
  }
  return inspect(file, (byte_range){last, file->stream.end}, first, stops, state) >= 0;
}

//   FLAC   "fLaC" | 0, or 0x80 if no other block follows | 34 (3) | least and most samples in a frame (2 each) |
//          least and most bytes (3 each) | ...
//   frame  0xFF | 0xF8, or 0xF9 if samples are numbered | codes of size and rate | of channels and depth | number, as in UTF-8 |
//          size (0 to 2) | rate (0 to 2) | CRC-8
typedef struct {
  int64_t frame_samples, first_sample;  // The latter is of the latest frame, or -1.
} flac_order;

static bool is_earlier_frame(void *state, const uint8_t *at) {
  flac_order *order = state;
  int size = at[2] >> 4, rate = at[2] & 15, ones = 0;
  while (ones < 8 && at[4] << ones & 0x80) ones++;
  if ((at[1] & 0xFE) != 0xF8 || size == 0 || rate == 15 || at[3] >> 4 > 10 || at[3] & 1 || ones == 1 || ones == 8) return false;
  int64_t number = at[4] & 0x7F >> ones;
  int length = 5;
  for (; length < 4 + ones; length++) {
    if (at[length] >> 6 != 2) return false;
    number = number << 6 | (at[length] & 0x3F);
  }
  length += (size == 6) + 2 * (size == 7) + (rate == 12) + 2 * (rate > 12);
  if (av_crc(av_crc_get_table(AV_CRC_8_ATM), 0, at, length + 1) != 0) return false;
  int64_t before = order->first_sample;
  order->first_sample = at[1] & 1 ? number : number * order->frame_samples;
  return order->first_sample <= before;
}

static bool is_flac_header(void *, const uint8_t *at) {
  return memcmp(at, "fLaC", 4) == 0 && (big32(at + 4) & INT32_MAX) == 34;
}

// The file cannot end before the frames that it still owes, and its header says how short they can be. So only the rest is searched.
static int64_t find_second_flac(container *file, int64_t frame_samples) {
  const AVCodecParameters *codec = file->track->codecpar;
  int64_t least_frame_bytes = codec->extradata_size >= 8 ? big32(codec->extradata + 4) >> 8 : 0;
  int64_t at = file->stream.start + 1;
  for (int searched = 0; at < file->stream.end && searched < MAX_SEARCHED_BYTES; searched += SAMPLE_BYTES) {
    byte_range sample = {at, FFMIN(at + SAMPLE_BYTES, file->stream.end)};
    int64_t second = inspect(file, sample, 'f', is_flac_header, NULL);
    if (second >= 0) return second;
    at = sample.end;
    // With frames of silence, there is too little to jump over.
    if (file->track->duration / frame_samples * least_frame_bytes <= 2 * SAMPLE_BYTES) continue;
    flac_order order = {frame_samples, -1};
    if (inspect(file, sample, 0xFF, is_earlier_frame, &order) >= 0 || order.first_sample < 0) continue;
    int64_t owed_frames = (file->track->duration - order.first_sample) / frame_samples - 1;
    at = FFMAX(at, sample.start + owed_frames * least_frame_bytes);
  }
  return file->stream.end;
}

static int64_t flac_first_end(container *file) {
  const AVCodecParameters *codec = file->track->codecpar;
  flac_order order = {codec->extradata_size >= 4 ? big16(codec->extradata + 2) : 0, -1};
  bool is_in_order = !inspect_samples(file, 0xFF, is_earlier_frame, &order);
  int64_t in_last_frame = file->track->duration - order.first_sample;
  if (is_in_order && in_last_frame > 0 && in_last_frame <= order.frame_samples) return find_second_flac(file, order.frame_samples);
  int64_t second = inspect(file, (byte_range){file->stream.start + 1, file->stream.end}, 'f', is_flac_header, NULL);
  return second < 0 ? file->stream.end : second;
}

//   page  "OggS" | 0 | flags (1) | time (8) | stream (4) | number (4) | checksum (4) | count (1) | so many lengths | data
// The first pages of streams that play together come before all others.
enum { FLAGS_AT = 5, TIME_AT = 6, STREAM_AT = 14, NUMBER_AT = 18, IS_FIRST_PAGE = 2, MAX_STREAMS = 64 };

typedef struct {
  bool is_past_first_pages;
  int count;
  uint32_t streams[MAX_STREAMS], numbers[MAX_STREAMS];
} ogg_order;

static bool is_page(const uint8_t *at) { return memcmp(at, "OggS", sizeof "OggS") == 0; }

static bool is_of_later_stream(void *state, const uint8_t *at) {
  ogg_order *order = state;
  if (!is_page(at)) return false;
  if (at[FLAGS_AT] & IS_FIRST_PAGE) {
    if (order->count < MAX_STREAMS) order->streams[order->count++] = little32(at + STREAM_AT);
    return order->is_past_first_pages;
  }
  order->is_past_first_pages = true;
  for (int i = 0; i < order->count; i++) {
    if (order->streams[i] != little32(at + STREAM_AT)) continue;
    uint32_t before = order->numbers[i];
    order->numbers[i] = little32(at + NUMBER_AT);
    return order->numbers[i] <= before;
  }
  return true;
}

// Among many bytes, some may spell "OggS" by chance, so this asks for more.
static bool begins_later_stream(void *is_past_first_pages, const uint8_t *at) {
  if (!is_page(at)) return false;
  *(bool *)is_past_first_pages |= !(at[FLAGS_AT] & IS_FIRST_PAGE);
  return *(bool *)is_past_first_pages && at[FLAGS_AT] & IS_FIRST_PAGE && little32(at + NUMBER_AT) == 0;
}

bool ogg_is_chain(container *file) {
  byte_range searched = {file->stream.start, FFMIN(file->stream.end, file->stream.start + MAX_SEARCHED_BYTES)};
  return inspect_samples(file, 'O', is_of_later_stream, &(ogg_order){0}) ||
         inspect(file, searched, 'O', begins_later_stream, &(bool){false}) >= 0;
}

int64_t first_stream_end(container *file) {
  if (container_is(file, "flac")) return flac_first_end(file);
  if (!container_is(file, "ogg") || !ogg_is_chain(file)) return file->stream.end;
  int64_t second = inspect(file, file->stream, 'O', is_of_later_stream, &(ogg_order){0});
  return second < 0 ? file->stream.end : second;
}

// In what a stream of sound counts its time, by its first packet. It is 0 for anything else.
static uint32_t rate_of_stream(container *file, int64_t packet) {
  uint8_t header[40];
  container_peek(file, packet, header, sizeof header);
  if (memcmp(header, "\1vorbis", 7) == 0) return little32(header + 12);
  if (memcmp(header, "\177FLAC", 5) == 0) return big32(header + 27) >> 12;
  if (memcmp(header, "Speex   ", 8) == 0) return little32(header + 36);
  return memcmp(header, "OpusHead", 8) == 0 ? OPUS_RATE : 0;
}

// A recording of a broadcast begins at any time. A stream whose first page of sound ends later than this is taken for one.
enum { LONGEST_FIRST_PAGE_MS = 10000 };

int64_t ogg_chain_ms(container *file) {
  int64_t total_ms = 0, reached_ms = 0;
  uint32_t stream = 0, rate = 0;
  bool is_past_first_pages = false;
  for (int64_t at = file->stream.start; at < file->stream.end;) {
    uint8_t page[HEADER_BYTES + UINT8_MAX];
    container_peek(file, at, page, HEADER_BYTES);
    if (!is_page(page)) {
      at++;
      continue;
    }
    int count = page[HEADER_BYTES - 1];
    container_peek(file, at + HEADER_BYTES, page + HEADER_BYTES, count);
    at += HEADER_BYTES + count;
    int64_t time = AV_RL64(page + TIME_AT);
    if (page[FLAGS_AT] & IS_FIRST_PAGE && (is_past_first_pages || rate == 0)) {
      stream = little32(page + STREAM_AT);
      rate = rate_of_stream(file, at);
      reached_ms = 0;
    } else if (little32(page + STREAM_AT) == stream && rate > 0 && time > 0) {
      int64_t ms = av_rescale(time, 1000, rate);
      if (ms > reached_ms && (reached_ms > 0 || ms <= LONGEST_FIRST_PAGE_MS)) total_ms = av_sat_add64(total_ms, ms - reached_ms);
      reached_ms = FFMAX(reached_ms, ms);
    }
    is_past_first_pages = !(page[FLAGS_AT] & IS_FIRST_PAGE);
    for (int i = 0; i < count; i++) at += page[HEADER_BYTES + i];
  }
  return total_ms;
}
