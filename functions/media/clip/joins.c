#include "clip/joins.h"

#include <libavutil/intreadwrite.h>

#include "io/bytes.h"
#include "io/memory.h"

// Each block is one effect, so the largest object takes half of those that a function may have.
enum { BLOCK_BYTES = STREAMING_WINDOW_BYTES };

enum { MAGIC_BYTES = 4, STRIDE_BYTES = 512 };

// Looks at what may be a header, and returns true to stop. So many bytes can be read there, though they may be padding.
enum { HEADER_BYTES = 27 };
typedef bool inspector(void *state, const uint8_t *at);

// This loop has no early exit, so that compilers make vector instructions of it.
static bool may_begin_in_stride(const uint8_t *at, const char magic[MAGIC_BYTES]) {
  uint8_t a = magic[0], b = magic[1], c = magic[2], found = 0;
  for (int i = 0; i < STRIDE_BYTES; i++) found |= (at[i] == a) & (at[i + 1] == b) & (at[i + 2] == c);
  return found;
}

// Shows the inspector each place that has these bytes within the range. Returns where it stopped, or the range's end.
static int64_t search(container *file, byte_range range, const char magic[MAGIC_BYTES], inspector *stops, void *state) {
  int64_t start = range.start, end = range.end, found = end;
  size_t capacity = FFMIN(BLOCK_BYTES, end - start);
  uint8_t *block = allocate(capacity + STRIDE_BYTES + HEADER_BYTES, 1);
  for (int64_t from = start; from < found; from += capacity) {
    size_t held = dw_read(file->source.object, from, block, FFMIN((int64_t)capacity + HEADER_BYTES, end - from));
    memset(block + held, 0, capacity + STRIDE_BYTES + HEADER_BYTES - held);
    for (size_t stride = 0; stride < capacity && found == end; stride += STRIDE_BYTES) {
      if (!may_begin_in_stride(block + stride, magic)) continue;
      for (size_t at = stride; at < FFMIN(stride + STRIDE_BYTES, capacity) && found == end; at++) {
        if (memcmp(block + at, magic, MAGIC_BYTES) == 0 && stops(state, block + at)) found = from + at;
      }
    }
  }
  free(block);
  return found;
}

//   FLAC  "fLaC" | 0, or 0x80 if no other block follows | 34 (3) | ...
static bool is_flac_header(void *, const uint8_t *at) { return (big32(at + MAGIC_BYTES) & INT32_MAX) == 34; }

//   page  "OggS" | 0 | flags (1) | time (8) | stream (4) | number (4) | checksum (4) | count (1) | so many lengths | data
// The first pages of streams that play together come before all others.
enum { FLAGS_AT = 5, TIME_AT = 6, STREAM_AT = 14, NUMBER_AT = 18, IS_FIRST_PAGE = 2, ALL_FLAGS = 7, MAX_STREAMS = 64 };

typedef struct {
  bool is_past_first_pages;
  int count;
  uint32_t streams[MAX_STREAMS], numbers[MAX_STREAMS];
} ogg_order;

static bool is_page(const uint8_t *at) { return memcmp(at, "OggS", sizeof "OggS") == 0; }

static bool is_of_later_stream(void *state, const uint8_t *at) {
  ogg_order *order = state;
  if (!is_page(at) || at[FLAGS_AT] > ALL_FLAGS) return false;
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

int64_t first_stream_end(container *file, int64_t limit) {
  int64_t start = file->stream.start;
  if (container_is(file, "flac")) return search(file, (byte_range){start + 1, limit}, "fLaC", is_flac_header, NULL);
  return search(file, (byte_range){start, limit}, "OggS", is_of_later_stream, &(ogg_order){0});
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
