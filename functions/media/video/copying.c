#include "video/copying.h"

#include "clip/boxes.h"
#include "clip/descriptions.h"
#include "clip/frame_order.h"
#include "clip/sequence_header.h"
#include "picture/tone_mapping.h"

enum { LONGEST_COPIED_MS = 12000, MOST_COPIED_BYTES = 24 << 20 };

// Each costs a read, for which a playlist waits.
enum { MOST_CHECKED_CUTS = 512, KEYFRAME_HEAD_BYTES = 4096 };

// The start of an MP4's parameters for H.264.
enum { VERSION_AT, PROFILE_AT, LENGTH_SIZE_AT = 4, SEQUENCE_COUNT_AT };

static bool is_hidden(AVStream *track, int frame) { return avformat_index_get_entry(track, frame)->flags & AVINDEX_DISCARD_FRAME; }

// A transport stream cannot say that its frames are to be turned, or that some are hidden. Only the last ones can be left out.
static bool is_playable(AVStream *track) {
  enum { BASELINE = 66, MAIN = 77, HIGH = 100 };
  const AVCodecParameters *codec = track->codecpar;
  if (codec->codec_id != AV_CODEC_ID_H264 || codec->extradata_size <= SEQUENCE_COUNT_AT) return false;
  if (codec->extradata[VERSION_AT] != 1 || (codec->extradata[SEQUENCE_COUNT_AT] & 31) != 1) return false;
  for (int i = 1; i < avformat_index_get_entries_count(track); i++) {
    if (is_hidden(track, i - 1) && !is_hidden(track, i)) return false;
  }
  int profile = codec->extradata[PROFILE_AT];
  orientation turn = track_orientation(track);
  return (profile == BASELINE || profile == MAIN || profile == HIGH) && !turn.mirror_x && !turn.mirror_y && !turn.transpose;
}

// Primaries, transfer functions and matrices have the same codes for these two. Players take BT.709 for HD that states nothing.
static bool adds_nothing(int stated, int coded, int height) {
  enum { BT709 = 1, UNSPECIFIED = 2, LEAST_HD_LINES = 720 };
  return stated == UNSPECIFIED || stated == coded || (stated == BT709 && coded == UNSPECIFIED && height >= LEAST_HD_LINES);
}

// What only the container says of size, pixels or colours would be lost.
static bool shows_alike_without_container(container *file) {
  frame_shape shown = read_frame_shape(file), coded = {.pixel = {1, 1}};
  const AVCodecParameters *codec = file->track->codecpar;
  for (int side = 0; side < SIDES; side++) {
    if (file->margins[side] > 0) return false;
  }
  colour_description colours;
  if (!read_h264_display(&(AVPacket){.data = codec->extradata, .size = codec->extradata_size}, &coded, &colours)) return false;
  return shown.width == coded.width && shown.height == coded.height && shown.pixel.num == shown.pixel.den &&
         (coded.pixel.num == 0 || coded.pixel.num == coded.pixel.den) && !needs_tone_mapping(colours.primaries, colours.transfer) &&
         adds_nothing(codec->color_primaries, colours.primaries, coded.height) &&
         adds_nothing(codec->color_trc, colours.transfer, coded.height) &&
         adds_nothing(codec->color_space, colours.matrix, coded.height) && (codec->color_range != AVCOL_RANGE_JPEG || colours.is_full_range);
}

// In ticks. The last frame counts only if the clip goes on for long after it.
static int64_t longest_frame(const timeline *clip) {
  AVStream *track = clip->file->track;
  int64_t last_appears = 0, longest = 0;
  for (int i = 1; i < avformat_index_get_entries_count(track) && !is_hidden(track, i); i++) {
    int64_t since_first = av_sat_sub64(avformat_index_get_entry(track, i)->timestamp, avformat_index_get_entry(track, 0)->timestamp);
    int64_t appears = av_rescale_q(since_first, track->time_base, (AVRational){1, TICKS_PER_SECOND});
    longest = FFMAX(longest, av_sat_sub64(appears, last_appears));
    last_appears = appears;
  }
  return last_appears > 0 && last_appears / TICKS_PER_MS > clip->declared_ms - SHORTEST_LAST_MS ? longest : INT64_MAX;
}

static bool is_small_enough(AVStream *track, const cut cuts[2]) {
  int64_t bytes = 0;
  for (int i = cuts[0].frame; i < cuts[1].frame; i++) bytes += avformat_index_get_entry(track, i)->size;
  return bytes <= MOST_COPIED_BYTES && cuts[1].at_ms - cuts[0].at_ms <= LONGEST_COPIED_MS;
}

// A player goes by the times, and not by the decoder's order. The index tells if they ever go back. If not, the first frames are a sample.
static bool begins_with_decoding_times(container *file, cut first) {
  enum { SAMPLED_FRAMES = 8 };
  if (file->track->codecpar->video_delay > 0) return false;
  AVPacket *packets[SAMPLED_FRAMES] = {read_keyframe_of_cut(file, first)};
  int count = 1;
  while (count < SAMPLED_FRAMES && container_read(file, packets[count] = av_packet_alloc())) count++;
  bool does = have_decoding_times(file, packets, count);
  for (int i = 0; i < SAMPLED_FRAMES; i++) av_packet_free(&packets[i]);
  return does;
}

segments segments_to_copy(timeline *clip, segments keyframes) {
  container *file = clip->file;
  if (keyframes.cuts->position == NO_KEYFRAME || !is_playable(file->track) || count_descriptions(file) > 1) return (segments){0};
  // Only an encoder can repeat a frame that stays.
  int64_t longest = longest_frame(clip);
  if (longest > LONGEST_USUAL_FRAME + TICKS_PER_MS) return (segments){0};
  segments copied = segments_at_keyframes(keyframes);
  copied.decoding_delay = file->track->codecpar->video_delay * longest;
  bool fits = true;
  for (int i = 0; i < copied.count; i++) fits &= is_small_enough(file->track, copied.cuts + i);
  if (fits && shows_alike_without_container(file) && !begins_with_decoding_times(file, copied.cuts[0])) return copied;
  free(copied.cuts);
  return (segments){0};
}

static bool is_in_header(const AVCodecParameters *codec, reader *source, int64_t length) {
  if (length > codec->extradata_size) return false;
  uint8_t *unit = allocate(length, 1);
  reader_read_exactly(source, unit, length);
  bool is_found = false;
  for (int at = 0; !is_found && at + length <= codec->extradata_size; at++) is_found = memcmp(codec->extradata + at, unit, length) == 0;
  free(unit);
  return is_found;
}

// A frame is a series of NAL units, each after its length. Its parameter sets, if it has any, come before its slices.
static bool can_start_at(container *file, reader *source, const AVIndexEntry *frame) {
  enum { ORDINARY_SLICE = 1, IDR_SLICE = 5, SEQUENCE_SET = 7, PICTURE_SET = 8 };
  const AVCodecParameters *codec = file->track->codecpar;
  int length_bytes = (codec->extradata[LENGTH_SIZE_AT] & 3) + 1;
  for (int64_t at = 0, length; at + length_bytes < frame->size; at += length_bytes + length) {
    source->position = file->stream.start + frame->pos + at;
    length = box_take(source, length_bytes);
    int type = box_take(source, 1) & 31;
    source->position--;
    if (type == ORDINARY_SLICE || type == IDR_SLICE) return type == IDR_SLICE;
    if ((type == SEQUENCE_SET || type == PICTURE_SET) && !is_in_header(codec, source, length)) return false;
  }
  return false;
}

bool can_start_at_cuts(container *file, const cut *cuts, int count) {
  reader heads = reader_share(&file->source);
  heads.window_capacity = FFMIN(heads.window_capacity, KEYFRAME_HEAD_BYTES);
  bool can = true;
  for (int i = 0; can && i < count; i += (count + MOST_CHECKED_CUTS - 1) / MOST_CHECKED_CUTS) {
    can = cuts[i].position == NO_KEYFRAME || can_start_at(file, &heads, avformat_index_get_entry(file->track, cuts[i].frame));
  }
  reader_close(&heads);
  return can;
}
