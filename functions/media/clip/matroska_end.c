//   element = id | size | contents      Each number has as many bytes after its first as that has leading zeros.
//   block   = its track's number | its time from that of its cluster (2, signed) | ...

#include "clip/matroska_end.h"

#include "io/bytes.h"

enum { CLUSTER = 0x1F43B675, CUES = 0x1C53BB6B };
enum { CLUSTER_TIME = 0xE7, BLOCK_GROUP = 0xA0, BLOCK = 0xA1, SIMPLE_BLOCK = 0xA3, CHECKSUM = 0xBF };
enum { CUE_POINT = 0xBB, CUE_TIME = 0xB3 };

// An id, a size, and the first bytes of what follows them.
enum { HEAD_BYTES = 32 };

enum { FIRST_SEARCH_BYTES = 16 << 10, MOST_SEARCHED_BYTES = 32 << 20 };

typedef struct {
  uint32_t id;  // It is 0 if there is no element.
  int64_t start, end;  // Of its contents. A recorder may leave the end open, which then lies beyond the file.
  uint8_t first[HEAD_BYTES];
} element;

static int length_of_number(uint8_t first) { return 8 - av_log2(first); }

static uint64_t number_of(const uint8_t *bytes, int length) {
  uint64_t value = 0;
  for (int i = 0; i < length; i++) value = value << 8 | bytes[i];
  return value;
}

static element element_at(reader *source, int64_t at) {
  uint8_t head[HEAD_BYTES] = {0};
  source->position = at;
  reader_read(source, head, sizeof head);
  int id_bytes = length_of_number(head[0]), size_bytes = length_of_number(head[id_bytes]), used = id_bytes + size_bytes;
  if (id_bytes > 4 || head[id_bytes] == 0) return (element){0};
  uint64_t all_ones = (UINT64_C(1) << 7 * size_bytes) - 1, size = number_of(head + id_bytes, size_bytes) & all_ones;
  element found = {number_of(head, id_bytes), at + used, .end = size == all_ones ? INT64_MAX : at + used + (int64_t)size};
  memcpy(found.first, head + used, sizeof head - used);
  return found;
}

static int64_t value_of(element number) { return number_of(number.first, FFMIN(number.end - number.start, 8)) & INT64_MAX; }

static bool begins_with(element parent, uint8_t id) {
  enum { CHECKSUM_BYTES = 6 };
  return parent.first[parent.first[0] == CHECKSUM ? CHECKSUM_BYTES : 0] == id;
}

// For the cues, or else the last cluster.
static element search_backwards(reader *source, byte_range stream) {
  element found = {0};
  for (int64_t to = stream.end, bytes = FIRST_SEARCH_BYTES; found.id == 0 && to > stream.start && stream.end - to < MOST_SEARCHED_BYTES;) {
    int64_t from = FFMAX(stream.start, to - bytes);
    uint8_t *piece = allocate(to - from + 3, 1);
    reader_grow_window(source, to - from + 3);
    source->position = from;
    reader_read(source, piece, to - from + 3);
    for (int64_t at = to - 1; found.id == 0 && at >= from; at--) {
      uint32_t id = big32(piece + (at - from));
      if ((id == CLUSTER || id == CUES) && begins_with(element_at(source, at), id == CUES ? CUE_POINT : CLUSTER_TIME)) found = element_at(source, at);
    }
    free(piece);
    to = from;
    bytes = FFMIN(2 * bytes, STREAMING_WINDOW_BYTES);
  }
  return found;
}

static int64_t last_cued_time(reader *source, element cues) {
  int64_t last = 0;
  for (element each = element_at(source, cues.start); each.id != 0 && each.end <= cues.end;
       each = element_at(source, each.id == CUE_POINT ? each.start : each.end)) {
    if (each.id == CUE_TIME) last = FFMAX(last, value_of(each));
  }
  return last;
}

static int64_t last_block_time(reader *source, element cluster) {
  int64_t cluster_time = 0, last = 0;
  for (element each = element_at(source, cluster.start); each.id != 0; each = element_at(source, each.id == BLOCK_GROUP ? each.start : each.end)) {
    if (each.id == CLUSTER_TIME) cluster_time = value_of(each);
    if (each.id == BLOCK || each.id == SIMPLE_BLOCK) {
      last = FFMAX(last, av_sat_add64(cluster_time, (int16_t)big16(each.first + length_of_number(each.first[0]))));
    }
  }
  return last;
}

int64_t latest_time_at_end(const container *file) {
  reader tail = reader_share(&file->source);
  element last = search_backwards(&tail, file->stream);
  int64_t time = last.id == CUES ? last_cued_time(&tail, last) : last.id == CLUSTER ? last_block_time(&tail, last) : INT64_MAX;
  reader_close(&tail);
  return time;
}
