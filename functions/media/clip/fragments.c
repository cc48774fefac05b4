//   moov  holds mvex, if fragments follow. Each of those is a moof and an mdat, mostly in that order
//   sidx  version (1) | flags (3) | track and unit (8) | a time | bytes to skip, as long as a time | zeros (2) | count (2) | entries
//   entry a flag (1 bit) | the bytes of a fragment (31 bits) | 8 more bytes

#include "clip/fragments.h"

#include "clip/boxes.h"
#include "io/bytes.h"

enum { ENTRY_BYTES = 12, SUSPICIOUS_ZERO_BYTES = 8 };

static const double BLURRED_SECONDS = 0.5;

bool has_fragments(container *file) {
  reader *source = &file->source;
  int64_t demuxers_position = source->position;
  bool has_some = !box_is_empty(box_find(source, file->movie, "mvex"));
  source->position = demuxers_position;
  return has_some;
}

// Where the last packet ends that the demuxer knows of, in any track.
static int64_t end_of_packets(const container *file) {
  int64_t end = 0;
  for (unsigned i = 0; i < file->demuxer->nb_streams; i++) {
    AVStream *track = file->demuxer->streams[i];
    const AVIndexEntry *last = avformat_index_get_entry(track, avformat_index_get_entries_count(track) - 1);
    if (last != NULL) end = FFMAX(end, av_sat_add64(last->pos, last->size));
  }
  return av_sat_add64(file->stream.start, end);
}

// How far after this sidx its last fragment begins, or -1 if it has none.
static int64_t find_last_listed(reader *source, byte_range list) {
  int time_bytes = box_enter(source, list);
  source->position += 8 + time_bytes;
  uint64_t before_last = box_take(source, time_bytes), last_bytes = 0;
  for (int left = box_take(source, 4) & 0xFFFF; left > 0 && source->position + ENTRY_BYTES <= list.end; left--) {
    before_last += last_bytes;
    last_bytes = box_take(source, 4) & INT32_MAX;
    source->position += ENTRY_BYTES - 4;
  }
  return last_bytes > 0 ? (int64_t)FFMIN(before_last, INT64_MAX) : -1;
}

static bool is_part_of_a_fragment(const uint8_t header[BOX_HEADER_BYTES]) {
  static const char NAMES[][4] = {{"styp"}, {"sidx"}, {"emsg"}, {"prft"}, {"moof"}, {"mdat"}};
  bool is_part = false;
  for (size_t i = 0; i < FF_ARRAY_ELEMS(NAMES); i++) is_part |= memcmp(header + 4, NAMES[i], 4) == 0;
  return is_part;
}

// FFmpeg writes such a list for a track that is missing from a fragment. Every place after that fragment is then wrong.
bool has_false_list_of_fragments(container *file) {
  reader *source = &file->source;
  int64_t demuxers_position = source->position;
  byte_range rest = {file->stream.start, box_find(source, file->stream, "moof").start - BOX_HEADER_BYTES};
  bool is_false = false;
  for (byte_range list; !is_false && !box_is_empty(list = box_find(source, rest, "sidx")); rest.start = list.end) {
    int64_t last = find_last_listed(source, list);
    if (last < 0 || last > file->stream.end - list.end - BOX_HEADER_BYTES) continue;
    uint8_t header[BOX_HEADER_BYTES];
    container_peek(file, list.end + last, header, sizeof header);
    is_false = !is_part_of_a_fragment(header);
  }
  source->position = demuxers_position;
  return is_false;
}

static bool lists_later_fragment(container *file, int64_t end) {
  reader *source = &file->source;
  const AVIndexEntry *first = avformat_index_get_entry(file->track, 0);
  if (first == NULL) return false;
  byte_range head = {file->stream.start, FFMIN(file->stream.end, av_sat_add64(file->stream.start, first->pos))};
  byte_range list = box_find(source, head, "sidx");
  return !box_is_empty(list) && find_last_listed(source, list) >= FFMAX(0, end - list.end);
}

// Zeros that the last packet runs into are the sign of a copy that was interrupted.
static bool runs_into_zeros(container *file, int64_t at) {
  uint8_t around[2 * SUSPICIOUS_ZERO_BYTES];
  if (at < SUSPICIOUS_ZERO_BYTES || at + SUSPICIOUS_ZERO_BYTES > file->stream.end) return false;
  container_peek(file, at - SUSPICIOUS_ZERO_BYTES, around, sizeof around);
  return memcmp(around, (uint8_t[sizeof around]){0}, sizeof around) == 0;
}

// Anything else may follow the last fragment. So may a whole moof, which may be empty or come after its data. But one that
// zeros follow may have lost its list of packets to them.
static bool has_part_of_a_fragment(container *file, int64_t at) {
  for (bool awaits_data = false;;) {
    uint8_t header[BOX_HEADER_BYTES];
    container_peek(file, at, header, sizeof header);
    int64_t size = big32(header), left = file->stream.end - at;
    if (left < BOX_HEADER_BYTES && big16(header) == 0 && size > 0) return true;
    if (!is_part_of_a_fragment(header)) return awaits_data && left > 0 && size == 0;
    if (size > left) return true;
    if (size < BOX_HEADER_BYTES) return false;
    awaits_data = memcmp(header + 4, "moof", 4) == 0;
    at += size;
  }
}

// mehd has the length of the longest track, in the unit that follows the two dates of mvhd. Edit lists blur it a little.
static bool states_later_end(container *file) {
  reader *source = &file->source;
  byte_range movie = file->movie, header = box_find(source, movie, "mvhd");
  byte_range length = box_find(source, box_find(source, movie, "mvex"), "mehd");
  if (box_is_empty(header) || box_is_empty(length)) return false;
  int date_bytes = box_enter(source, header);
  source->position += 2 * date_bytes;
  double ticks_in_a_second = box_take(source, 4), stated = box_take(source, box_enter(source, length)), seconds = 0;
  for (unsigned i = 0; i < file->demuxer->nb_streams; i++) {
    const AVStream *track = file->demuxer->streams[i];
    seconds = FFMAX(seconds, track->duration * av_q2d(track->time_base));
  }
  bool is_known = ticks_in_a_second > 0 && stated != UINT32_MAX && stated < 0x1p62;
  return is_known && stated / ticks_in_a_second > seconds + BLURRED_SECONDS;
}

// mfra is written after the last fragment. It outweighs mehd, in which GStreamer counts a late start that no track shows.
static bool has_closing_index(container *file, int64_t at) {
  return !box_is_empty(box_find(&file->source, (byte_range){at, file->stream.end}, "mfra"));
}

bool lacks_fragments(container *file) {
  int64_t demuxers_position = file->source.position, end = end_of_packets(file);
  bool lacks = end > file->stream.end || runs_into_zeros(file, end) || has_part_of_a_fragment(file, end) ||
               lists_later_fragment(file, end) || (states_later_end(file) && !has_closing_index(file, end));
  file->source.position = demuxers_position;
  return lacks;
}
