//   stsd  version and flags (4) | count (4) | the first description's header (32) | width (2) | height (2) | (50) | boxes
//   clap  width | height | how far its middle is to the right of the frame's | and below it. Each is a fraction (4 + 4)

#include "clip/descriptions.h"

#include "clip/boxes.h"

enum { COUNT_AT = 4, FIRST_AT = 8, SIZE_AT = 40, BOXES_AT = 94, APERTURE_BYTES = 32 };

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

static double take_fraction(reader *source) {
  double numerator = (int32_t)box_take(source, 4);
  return numerator / (uint32_t)box_take(source, 4);
}

static void take_margins(container *file) {
  const int stored[AXES] = {file->track->codecpar->width, file->track->codecpar->height};
  double sides[AXES], margins[SIDES];
  for (int axis = 0; axis < AXES; axis++) sides[axis] = take_fraction(&file->source);
  for (int axis = 0; axis < AXES; axis++) {
    double before = round((stored[axis] - sides[axis]) / 2 + take_fraction(&file->source));
    double after = stored[axis] - before - round(sides[axis]);
    // This is false for what is no number, too.
    bool fits = sides[axis] >= 1 && before >= 0 && after >= 0;
    if (!fits) return;
    margins[axis] = before / stored[axis];
    margins[axis + AXES] = after / stored[axis];
  }
  memcpy(file->margins, margins, sizeof margins);
}

void read_clean_aperture(container *file) {
  if (!container_is(file, "mov")) return;
  reader *source = &file->source;
  int64_t demuxers_position = source->position;
  byte_range all = find_descriptions(file, file->track->index);
  if (all.end - all.start > BOXES_AT) {
    source->position = all.start + FIRST_AT;
    int64_t end = all.start + FIRST_AT + (int64_t)box_take(source, 4);
    byte_range box = box_find(source, (byte_range){all.start + BOXES_AT, FFMIN(end, all.end)}, "clap");
    source->position = box.start;
    if (box.end - box.start >= APERTURE_BYTES) take_margins(file);
  }
  source->position = demuxers_position;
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
