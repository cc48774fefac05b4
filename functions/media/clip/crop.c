//   clap     width | height | how far its middle is to the right of the frame's | and below it. Each is a fraction (4 + 4)
//   element  id | size | contents. In Matroska, the first two have as many bytes after their first as that has leading zeros

#include "clip/crop.h"

#include "clip/boxes.h"
#include "clip/descriptions.h"

enum { APERTURE_BYTES = 32 };
enum { SEGMENT = 0x18538067, TRACKS = 0x1654AE6B, CLUSTER = 0x1F43B675, TRACK = 0xAE, VIDEO = 0xE0, DISPLAY_UNIT = 0x54B2, UNKNOWN_UNIT = 4 };

static const uint32_t CROP_IDS[SIDES] = {[LEFT] = 0x54CC, [TOP] = 0x54BB, [RIGHT] = 0x54DD, [BOTTOM] = 0x54AA};
static const uint32_t DISPLAY_IDS[AXES] = {0x54B0, 0x54BA};

// In stored pixels. Returns whether it leaves something out.
static bool set_margins(container *file, const double cut[SIDES]) {
  const int stored[AXES] = {file->track->codecpar->width, file->track->codecpar->height};
  for (int axis = 0; axis < AXES; axis++) {
    // This is false for what is no number, too.
    bool fits = cut[axis] >= 0 && cut[axis + AXES] >= 0 && cut[axis] + cut[axis + AXES] < stored[axis];
    if (!fits) return false;
  }
  for (int side = 0; side < SIDES; side++) file->margins[side] = cut[side] / stored[side % AXES];
  return cut[LEFT] + cut[TOP] + cut[RIGHT] + cut[BOTTOM] > 0;
}

// For a demuxer that has divided the size for showing by the whole frame's.
static void correct_pixel(container *file) {
  const double *margins = file->margins;
  double kept_width = 1 - margins[LEFT] - margins[RIGHT], kept_height = 1 - margins[TOP] - margins[BOTTOM];
  file->cropped_pixel = av_d2q(av_q2d(file->track->sample_aspect_ratio) * kept_height / kept_width, UINT16_MAX);
}

static double take_fraction(reader *source) {
  double numerator = (int32_t)box_take(source, 4);
  return numerator / (uint32_t)box_take(source, 4);
}

static void read_clean_aperture(container *file) {
  byte_range box = find_in_description(file, "clap");
  if (box.end - box.start < APERTURE_BYTES) return;
  file->source.position = box.start;
  const int stored[AXES] = {file->track->codecpar->width, file->track->codecpar->height};
  double sides[AXES], cut[SIDES];
  for (int axis = 0; axis < AXES; axis++) sides[axis] = take_fraction(&file->source);
  for (int axis = 0; axis < AXES; axis++) {
    cut[axis] = round((stored[axis] - sides[axis]) / 2 + take_fraction(&file->source));
    cut[axis + AXES] = stored[axis] - cut[axis] - round(sides[axis]);
  }
  // Without `pasp`, the demuxer derives a shape if the track's header has another size than the frames.
  if (set_margins(file, cut) && file->track->sample_aspect_ratio.num > 0 && box_is_empty(find_in_description(file, "pasp"))) correct_pixel(file);
}

// Its marker bit is kept in an id, and dropped from a size.
static uint64_t take_varying(container *file, int64_t *at, bool is_id) {
  uint8_t bytes[8];
  container_peek(file, *at, bytes, sizeof bytes);
  int count = 8 - av_log2(bytes[0]);
  uint64_t value = is_id ? bytes[0] : bytes[0] & (0xFF >> count);
  for (int i = 1; i < count; i++) value = value << 8 | bytes[i];
  *at += count;
  return value;
}

// The contents of the first such element before any cluster. They are empty if there is none.
static byte_range find_element(container *file, byte_range within, uint32_t wanted) {
  for (int64_t at = within.start; at < within.end;) {
    uint64_t id = take_varying(file, &at, true), size = take_varying(file, &at, false);
    if (id == 0 || id == CLUSTER) break;
    // One whose size was unknown has all ones, and goes on to the end.
    int64_t end = id == SEGMENT ? within.end : FFMIN(within.end, at + (int64_t)size);
    if (id == wanted) return (byte_range){at, end};
    at = FFMAX(at, end);
  }
  return (byte_range){0};
}

// It is 0 if there is none.
static double number_in(container *file, byte_range within, uint32_t id) {
  byte_range element = find_element(file, within, id);
  file->source.position = element.start;
  return box_is_empty(element) || element.end - element.start > 8 ? 0 : box_take(&file->source, element.end - element.start);
}

// The demuxer lists the tracks in the file's order.
static byte_range find_video_element(container *file) {
  int earlier = 0;
  for (int i = 0; i < file->track->index; i++) earlier += track_is_playable(file->demuxer->streams[i], AVMEDIA_TYPE_VIDEO);
  byte_range tracks = find_element(file, find_element(file, file->stream, SEGMENT), TRACKS), track;
  for (; !box_is_empty(track = find_element(file, tracks, TRACK)); tracks.start = track.end) {
    byte_range video = find_element(file, track, VIDEO);
    if (!box_is_empty(video) && earlier-- == 0) return video;
  }
  return (byte_range){0};
}

static void read_pixel_crop(container *file) {
  const AVCodecParameters *codec = file->track->codecpar;
  byte_range video = find_video_element(file);
  double cut[SIDES];
  for (int side = 0; side < SIDES; side++) cut[side] = number_in(file, video, CROP_IDS[side]);
  if (!set_margins(file, cut) || number_in(file, video, DISPLAY_UNIT) == UNKNOWN_UNIT) return;
  const double kept[AXES] = {codec->width - cut[LEFT] - cut[RIGHT], codec->height - cut[TOP] - cut[BOTTOM]};
  double scales[AXES];
  for (int axis = 0; axis < AXES; axis++) scales[axis] = (number_in(file, video, DISPLAY_IDS[axis]) ?: kept[axis]) / kept[axis];
  file->cropped_pixel = av_d2q(scales[X_AXIS] / scales[Y_AXIS], UINT16_MAX);
}

void read_crop(container *file) {
  int64_t demuxers_position = file->source.position;
  if (container_is(file, "mov")) read_clean_aperture(file);
  if (container_is(file, "matroska")) read_pixel_crop(file);
  file->source.position = demuxers_position;
}
