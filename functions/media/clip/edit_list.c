//   moov        mvhd, and a trak for each track, which holds tkhd and edts, which holds elst
//   mvhd, tkhd  version (1) | flags (3) | two times | the clip's units to a second, or the track's id (4)
//   elst        version (1) | flags (3) | count (4) | entries
//   entry       length in the clip's unit | start in the track's unit, or -1 for a pause | rate (4)
//
// A time has 8 bytes in version 1, and 4 otherwise. We ignore the rate, as FFmpeg and browsers do.

#include "clip/edit_list.h"

#include "clip/boxes.h"
#include "io/memory.h"

enum { MAX_EDITS = 100000, PAUSE = -1 };

// Sums of times that are no longer than this cannot overflow.
static const int64_t MAX_TIME = INT64_MAX / 4 / MAX_EDITS;

static uint32_t number_after_times(reader *source, byte_range header) {
  if (box_is_empty(header)) return 0;
  int time_bytes = box_enter(source, header);
  source->position += 2 * time_bytes;
  return box_take(source, 4);
}

static byte_range find_list(reader *source, byte_range movie, uint32_t id) {
  byte_range track;
  for (; !box_is_empty(track = box_find(source, movie, "trak")); movie.start = track.end) {
    if (number_after_times(source, box_find(source, track, "tkhd")) == id) break;
  }
  return box_find(source, box_find(source, track, "edts"), "elst");
}

static edit_list read_pieces(container *file, const AVStream *track) {
  reader *source = &file->source;
  byte_range movie = file->movie, list = find_list(source, movie, track->id);
  int units = number_after_times(source, box_find(source, movie, "mvhd"));
  if (box_is_empty(list) || units <= 0) return (edit_list){0};
  int time_bytes = box_enter(source, list);
  int64_t claimed = box_take(source, 4), count = FFMIN(claimed, (list.end - source->position) / (2 * time_bytes + 4));
  if (count > MAX_EDITS) dw_fail("too_large", "%s is too large: it has over %d edits", source->key, MAX_EDITS);
  edit_list self = {allocate(FFMAX(count, 0), sizeof(piece)), .count = 0};
  for (int64_t i = 0, elapsed = 0, shown_at = 0; i < count; i++) {
    uint64_t length = box_take(source, time_bytes), stored_start = box_take(source, time_bytes);
    int64_t start = time_bytes == 4 ? (int32_t)stored_start : (int64_t)stored_start;
    source->position += 4;
    if (start == PAUSE && self.count == 0) continue;
    elapsed += FFMIN(length, (uint64_t)MAX_TIME);
    int64_t until = av_clip64(av_rescale_q(elapsed, (AVRational){1, units}, track->time_base), shown_at, INT64_MAX / 4);
    self.is_cut_up |= self.count > 0 && until > shown_at;
    if (start >= 0 && start <= INT64_MAX / 4 && until > shown_at) {
      self.pieces[self.count++] = (piece){shown_at, start, start + until - shown_at};
    }
    shown_at = until;
  }
  return self;
}

edit_list edit_list_read(container *file, const AVStream *track) {
  int64_t demuxers_position = file->source.position;
  edit_list self = container_is(file, "mov") ? read_pieces(file, track) : (edit_list){0};
  file->source.position = demuxers_position;
  return self;
}
