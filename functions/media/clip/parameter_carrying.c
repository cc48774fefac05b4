#include "clip/parameter_carrying.h"

#include "clip/frame_order.h"
#include "clip/nal_units.h"

// The sets come first in a frame, or after an encoder's note about itself.
enum { SEARCHED_BYTES = 4096 };

// A camera may repeat a set for pictures with each keyframe, and its sequence's set never.
enum { MOST_CARRIED_BYTES = 64 << 10 };

bool has_sequence_set(const AVCodecParameters *track, const AVPacket *packet) {
  for (nal_unit unit = {0}; next_nal_unit(track, packet, &unit) && unit.kind != SLICE;) {
    if (unit.kind == SEQUENCE_SET) return true;
  }
  return false;
}

bool first_frame_has_sequence_set(container *file) {
  const AVIndexEntry *first = avformat_index_get_entry(file->track, 0);
  if (!numbers_its_frames(file->track) || first == NULL || first->pos < 0 || first->pos >= file->stream.end) return false;
  uint8_t head[SEARCHED_BYTES];
  reader heads = reader_share(&file->source);
  heads.window_capacity = FFMIN(heads.window_capacity, sizeof head);
  heads.position = file->stream.start + first->pos;
  int size = reader_read(&heads, head, av_clip(first->size, 0, sizeof head));
  reader_close(&heads);
  return has_sequence_set(file->track->codecpar, &(AVPacket){.data = head, .size = size});
}

// A set that is repeated moves to the end, where it overrides any other of its id again.
static void note_set(buffer *sets, const uint8_t *set, size_t length) {
  for (size_t at = 0; at + length <= sets->length; at++) {
    if (memcmp(sets->bytes + at, set, length) != 0) continue;
    sets->length -= length;
    memmove(sets->bytes + at, sets->bytes + at + length, sets->length - at);
    break;
  }
  buffer_append(sets, set, length);
}

static void note_sets(buffer *sets, const container *file, const AVPacket *packet) {
  if (has_sequence_set(file->track->codecpar, packet)) sets->length = 0;
  for (nal_unit unit = {0}; next_nal_unit(file->track->codecpar, packet, &unit) && unit.kind != SLICE;) {
    if (unit.kind != OTHER_UNIT) note_set(sets, unit.start, unit.end - unit.start);
  }
  if (sets->length > MOST_CARRIED_BYTES) container_fail_corrupt(file, "it has too many parameter sets");
}

static void note_sets_before(buffer *sets, const container *whole, const AVPacket *keyframe) {
  container own, *file = &own;
  container_open_again(file, whole);
  // With an index, the demuxer need not read the other frames.
  if (container_is(file, "mov")) file->track->discard = AVDISCARD_NONKEY;
  AVPacket *packet = av_packet_alloc();
  while (container_read(file, packet) && (keyframe->pos >= 0 ? packet->pos < keyframe->pos : packet->pts != keyframe->pts)) {
    note_sets(sets, file, packet);
  }
  av_packet_free(&packet);
  container_close(file);
}

static void prepend(const container *file, AVPacket *packet, const buffer *sets) {
  int size = packet->size;
  container_check(file, av_packet_make_writable(packet));
  container_check(file, av_grow_packet(packet, sets->length));
  memmove(packet->data + sets->length, packet->data, size);
  memcpy(packet->data, sets->bytes, sets->length);
}

void carry_parameter_sets(container *file, AVPacket **packets, int count) {
  buffer sets = {0};
  if (!has_sequence_set(file->track->codecpar, packets[0])) note_sets_before(&sets, file, packets[0]);
  for (int i = 0; i < count; i++) {
    bool lacks_sets = (packets[i]->flags & AV_PKT_FLAG_KEY) && !has_sequence_set(file->track->codecpar, packets[i]);
    if (lacks_sets && sets.length > 0) prepend(file, packets[i], &sets);
    note_sets(&sets, file, packets[i]);
  }
  buffer_free(&sets);
}
