//   stsd  version and flags (4) | count (4) | the first description's header (32) | width (2) | height (2) | (50) | boxes

#include "clip/descriptions.h"

#include "clip/boxes.h"

enum { COUNT_AT = 4, FIRST_AT = 8, SIZE_AT = 40, BOXES_AT = 94 };

// It moves the reader.
static byte_range find_descriptions(container *file, unsigned track) {
  static const char *const PATH[] = {"mdia", "minf", "stbl", "stsd"};
  reader *source = &file->source;
  byte_range movie = file->movie, box = movie;
  for (unsigned passed = 0; passed <= track; passed++, movie.start = box.end) box = box_find(source, movie, "trak");
  for (size_t depth = 0; depth < FF_ARRAY_ELEMS(PATH); depth++) box = box_find(source, box, PATH[depth]);
  return box;
}

// 0 if the track has no such box.
static uint32_t four_bytes_at(container *file, unsigned track, int offset) {
  reader *source = &file->source;
  int64_t demuxers_position = source->position;
  byte_range box = find_descriptions(file, track);
  source->position = box.start + offset;
  uint32_t bytes = box_is_empty(box) ? 0 : box_take(source, sizeof bytes);
  source->position = demuxers_position;
  return bytes;
}

byte_range find_in_description(container *file, const char *name) {
  reader *source = &file->source;
  byte_range all = find_descriptions(file, file->track->index);
  if (all.end - all.start <= BOXES_AT) return (byte_range){0};
  source->position = all.start + FIRST_AT;
  int64_t end = all.start + FIRST_AT + (int64_t)box_take(source, 4);
  return box_find(source, (byte_range){all.start + BOXES_AT, FFMIN(end, all.end)}, name);
}

void restore_frame_sizes(container *file) {
  for (unsigned i = 0; i < file->demuxer->nb_streams; i++) {
    AVCodecParameters *codec = file->demuxer->streams[i]->codecpar;
    if (codec->codec_id != AV_CODEC_ID_MPEG4 && codec->codec_id != AV_CODEC_ID_H263) continue;
    uint32_t size = four_bytes_at(file, i, SIZE_AT);
    codec->width = size >> 16;
    codec->height = size & UINT16_MAX;
  }
}

int count_descriptions(container *file) { return four_bytes_at(file, file->track->index, COUNT_AT); }
