//   box         size (4) | name (4) | size (8), if the first is 1 | contents
//   moov        mvhd, and a trak for each track, which holds tkhd and edts, which holds elst
//   mvhd, tkhd  version (1) | flags (3) | two times | the clip's units to a second, or the track's id (4)
//   elst        version (1) | flags (3) | count (4) | entries
//   entry       length in the clip's unit | start in the track's unit, or -1 for a pause | rate (4)
//
// A time has 8 bytes in version 1, and 4 otherwise. We ignore the rate, as FFmpeg and browsers do.

#include "clip/edit_list.h"

#include "io/memory.h"

enum { MAX_EDITS = 100000, BOX_HEADER_BYTES = 8, PAUSE = -1 };

// Sums of times that are no longer than this cannot overflow.
static const int64_t MAX_TIME = INT64_MAX / 4 / MAX_EDITS;

static uint64_t take(reader *source, int bytes) {
  uint8_t digits[sizeof(uint64_t)];
  reader_read_exactly(source, digits, bytes);
  uint64_t number = 0;
  for (int i = 0; i < bytes; i++) number = number << 8 | digits[i];
  return number;
}

// The contents of the first such box within the range. They are empty if there is none.
static byte_range find_box(reader *source, byte_range within, const char *name) {
  for (int64_t at = within.start; within.end - at >= BOX_HEADER_BYTES;) {
    source->position = at;
    uint64_t size = take(source, 4), left = within.end - at;
    bool matches = reader_sees(source, at + 4, name);
    source->position += 4;
    if (size == 1 && left >= 2 * BOX_HEADER_BYTES) size = take(source, 8);
    if (size == 0 || size > left) size = left;
    if (size < BOX_HEADER_BYTES) break;
    at += size;
    if (matches) return (byte_range){source->position, at};
  }
  return (byte_range){within.end, within.end};
}

static bool is_empty(byte_range box) { return box.start >= box.end; }

// Goes past the box's version and flags, and returns how many bytes its times have.
static int enter(reader *source, byte_range box) {
  source->position = box.start;
  return take(source, 4) >> 24 == 1 ? 8 : 4;
}

static uint32_t number_after_times(reader *source, byte_range header) {
  if (is_empty(header)) return 0;
  int time_bytes = enter(source, header);
  source->position += 2 * time_bytes;
  return take(source, 4);
}

static byte_range find_list(reader *source, byte_range movie, uint32_t id) {
  byte_range track;
  for (; !is_empty(track = find_box(source, movie, "trak")); movie.start = track.end) {
    if (number_after_times(source, find_box(source, track, "tkhd")) == id) break;
  }
  return find_box(source, find_box(source, track, "edts"), "elst");
}

static edit_list read_pieces(container *file) {
  reader *source = &file->source;
  byte_range movie = find_box(source, file->stream, "moov"), list = find_list(source, movie, file->track->id);
  int units = number_after_times(source, find_box(source, movie, "mvhd"));
  if (is_empty(list) || units <= 0) return (edit_list){0};
  int time_bytes = enter(source, list);
  int64_t claimed = take(source, 4), count = FFMIN(claimed, (list.end - source->position) / (2 * time_bytes + 4));
  if (count > MAX_EDITS) dw_fail("too_large", "%s is too large: it has over %d edits", source->key, MAX_EDITS);
  edit_list self = {allocate(FFMAX(count, 0), sizeof(piece)), 0};
  for (int64_t i = 0, elapsed = 0, shown_at = 0; i < count; i++) {
    uint64_t length = take(source, time_bytes), stored_start = take(source, time_bytes);
    int64_t start = time_bytes == 4 ? (int32_t)stored_start : (int64_t)stored_start;
    source->position += 4;
    if (start == PAUSE && self.count == 0) continue;
    elapsed += FFMIN(length, (uint64_t)MAX_TIME);
    int64_t until = av_clip64(av_rescale_q(elapsed, (AVRational){1, units}, file->track->time_base), shown_at, INT64_MAX / 4);
    if (start >= 0 && start <= INT64_MAX / 4 && until > shown_at) {
      self.pieces[self.count++] = (piece){shown_at, start, start + until - shown_at};
    }
    shown_at = until;
  }
  return self;
}

edit_list edit_list_read(container *file) {
  int64_t demuxers_position = file->source.position;
  edit_list self = container_is(file, "mov") ? read_pieces(file) : (edit_list){0};
  file->source.position = demuxers_position;
  return self;
}
