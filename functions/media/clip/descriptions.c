//   stsd  version and flags (4) | count (4) | the first description's header (32) | width (2) | height (2) | ...

#include "clip/descriptions.h"

#include "clip/boxes.h"

enum { COUNT_AT = 4, SIZE_AT = 40 };

// 0 if the track has no such box.
static uint32_t four_bytes_at(container *file, unsigned track, int offset) {
  static const char *const PATH[] = {"mdia", "minf", "stbl", "stsd"};
  reader *source = &file->source;
  int64_t demuxers_position = source->position;
  byte_range movie = box_find(source, file->stream, "moov"), box = movie;
  for (unsigned passed = 0; passed <= track; passed++, movie.start = box.end) box = box_find(source, movie, "trak");
  for (size_t depth = 0; depth < FF_ARRAY_ELEMS(PATH); depth++) box = box_find(source, box, PATH[depth]);
  source->position = box.start + offset;
  uint32_t bytes = box_is_empty(box) ? 0 : box_take(source, sizeof bytes);
  source->position = demuxers_position;
  return bytes;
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
