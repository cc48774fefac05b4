#include "clip/frame_header.h"

#include <libavcodec/defs.h>
#include <string.h>

#include "io/bytes.h"

// The track's parameters say, in the two low bits of this byte, how long the length before each NAL unit is.
enum { H264_LENGTH_SIZE_AT = 4, HEVC_LENGTH_SIZE_AT = 21 };

enum { H264_ORDINARY_SLICE = 1, H264_IDR_SLICE = 5, H264_B_SLICE = 1, H264_I_SLICE = 2, H264_SLICE_KINDS = 5 };
enum { HEVC_RADL_N = 6, HEVC_RADL_R = 7, HEVC_FIRST_KEYFRAME_SLICE = 16, HEVC_LAST_SLICE = 31, HEVC_PREFIX_SEI = 39 };
enum { H264_SEI = 6, RECOVERY_POINT = 6, END_OF_MESSAGES = 0x80 };
enum { ALPHA_CHANNEL_INFO = 165, MOST_ALPHA_INFO_BYTES = 6 };
enum { MPEG2_PICTURE = 0, MPEG2_SEQUENCE = 0xB3, MPEG2_GROUP = 0xB8, MPEG4_PICTURE = 0xB6 };
enum { MPEG2_B_PICTURE = 3, MPEG4_B_PICTURE = 2 };

static bool is_h264_slice(const uint8_t *unit) {
  return (unit[0] & 31) == H264_ORDINARY_SLICE || (unit[0] & 31) == H264_IDR_SLICE;
}

static bool is_hevc_slice(const uint8_t *unit) { return (unit[0] >> 1 & 63) <= HEVC_LAST_SLICE; }

// What follows the next start code, which is the bytes 0, 0 and 1. At least two bytes of it can be read.
static const uint8_t *next_unit(const AVPacket *packet, const uint8_t *from) {
  for (; packet->data + packet->size - from >= 5; from++) {
    if (from[0] == 0 && from[1] == 0 && from[2] == 1) return from + 3;
  }
  return NULL;
}

const uint8_t *first_unit(const AVPacket *packet, bool is_wanted(const uint8_t *)) {
  const uint8_t *unit = packet->data;
  while ((unit = next_unit(packet, unit)) != NULL && !is_wanted(unit)) continue;
  return unit;
}

int bytes_of_unit_length(const AVCodecParameters *track) {
  int at = track->codec_id == AV_CODEC_ID_H264 ? H264_LENGTH_SIZE_AT : HEVC_LENGTH_SIZE_AT;
  return track->extradata_size <= at || track->extradata[0] != 1 ? 0 : (track->extradata[at] & 3) + 1;
}

// It looks no further than the unit's header. At least two bytes of the result can be read.
static const uint8_t *first_slice(const AVCodecParameters *track, const AVPacket *packet, bool is_slice(const uint8_t *)) {
  int length_bytes = bytes_of_unit_length(track);
  if (length_bytes == 0) return first_unit(packet, is_slice);
  for (int64_t at = 0, length; at + length_bytes + 2 <= packet->size; at += length) {
    length = 0;
    for (int i = 0; i < length_bytes; i++) length = length << 8 | packet->data[at++];
    if (is_slice(packet->data + at)) return packet->data + at;
  }
  return NULL;
}

// A slice starts with two Exp-Golomb numbers: its first macroblock, which for the first slice is a single set bit, and
// its type, which fits in the rest of that byte.
static frame_header h264_header(const uint8_t *slice) {
  if (slice == NULL || slice[1] <= 0x87) return (frame_header){0};
  int code = slice[1] & 0x7F, zeros = __builtin_clz(code) - 25, type = (code >> (6 - 2 * zeros)) - 1;
  bool is_idr = (slice[0] & 31) == H264_IDR_SLICE;
  return (frame_header){.is_predicted = !is_idr && type % H264_SLICE_KINDS != H264_I_SLICE, .is_idr = is_idr,
                        .is_bidirectional = type % H264_SLICE_KINDS == H264_B_SLICE, .is_reference = slice[0] >> 5 != 0};
}

// After two bytes, a predicted frame's first slice has a set bit and two Exp-Golomb numbers: those of its parameters and of its
// type, which for B is a single set bit. FFmpeg pads every packet, so those bytes can be read.
static frame_header hevc_header(const uint8_t *slice) {
  if (slice == NULL) return (frame_header){0};
  int type = slice[0] >> 1 & 63;
  bool is_predicted = type < HEVC_FIRST_KEYFRAME_SLICE;
  uint32_t bits = (uint32_t)(slice[2] << 8 | slice[3]) << 17;
  bool is_b = bits != 0 && bits << (2 * __builtin_clz(bits) + 1) >> 31;
  return (frame_header){.is_predicted = is_predicted, .is_bidirectional = is_predicted && is_b, .temporal_layer = slice[1] & 7,
                        .is_reference = !is_predicted || type % 2 == 1,
                        .is_decodable_leader = type == HEVC_RADL_N || type == HEVC_RADL_R};
}

// From the top bit: marker (2) | profile (2) | one more bit in profile 3 | repeats an earlier frame | is predicted.
static frame_header vp9_header(uint8_t first) {
  bool is_profile_3 = (first & 0x30) == 0x30;
  return (frame_header){.is_predicted = (first << is_profile_3 & 0x0C) != 0};
}

// From the bottom bit: is predicted | version (3) | is shown.
static frame_header vp8_header(uint8_t first) {
  return (frame_header){.is_predicted = first & 1, .is_hidden = !(first & 0x10)};
}

static bool is_mpeg2_picture_or_sequence(const uint8_t *unit) { return unit[0] == MPEG2_PICTURE || unit[0] == MPEG2_SEQUENCE; }

static bool is_mpeg2_picture_or_group(const uint8_t *unit) { return unit[0] == MPEG2_PICTURE || unit[0] == MPEG2_GROUP; }

// A group's header is  time code (25 bits) | is closed | has lost what it refers to.
static bool begins_closed_group(const AVPacket *packet) {
  const uint8_t *unit = first_unit(packet, is_mpeg2_picture_or_group);
  return unit != NULL && unit[0] == MPEG2_GROUP && (unit[4] & 0x60) == 0x40;
}

// Decoding needs the header of a sequence, unless the track's parameters hold that.
static frame_header mpeg2_header(const AVCodecParameters *track, const AVPacket *packet) {
  const uint8_t *unit = first_unit(packet, is_mpeg2_picture_or_sequence);
  return (frame_header){.is_predicted = unit == NULL || (unit[0] != MPEG2_SEQUENCE && track->extradata_size == 0),
                        .is_closed = begins_closed_group(packet),
                        .is_bidirectional = unit != NULL && unit[0] == MPEG2_PICTURE && (unit[2] >> 3 & 7) == MPEG2_B_PICTURE};
}

static bool is_mpeg4_picture(const uint8_t *unit) { return unit[0] == MPEG4_PICTURE; }

static bool is_mpeg4_b(const uint8_t *unit) { return unit != NULL && is_mpeg4_picture(unit) && unit[1] >> 6 == MPEG4_B_PICTURE; }

// The first two bits of a picture are its type. DivX and Xvid put two pictures in one packet, and then a copy of the first one's header.
static frame_header mpeg4_header(const AVPacket *packet) {
  enum { MOST_HEADER_BYTES = 19 };
  const uint8_t *picture = first_unit(packet, is_mpeg4_picture);
  bool is_packed = picture != NULL && !is_mpeg4_b(picture) && is_mpeg4_b(next_unit(packet, picture));
  return (frame_header){.is_predicted = picture == NULL || picture[1] >> 6 != 0 || packet->size <= MOST_HEADER_BYTES,
                        .is_bidirectional = is_mpeg4_b(picture) || is_packed, .is_packed = is_packed};
}

// Encoders give the message alpha_channel_info a unit of its own:  header (2) | its type | its length | whether it cancels (1 bit)
static bool is_alpha_message(const uint8_t *unit) {
  return unit[0] == HEVC_PREFIX_SEI << 1 && unit[2] == ALPHA_CHANNEL_INFO && unit[3] <= MOST_ALPHA_INFO_BYTES && unit[4] < 0x80;
}

// After their first bytes, the track's parameters are  count (1) | lists of  type (1) | count (2) | units, each after its length (2)
static bool lists_alpha_message(const AVCodecParameters *track) {
  if (track->extradata_size <= HEVC_LENGTH_SIZE_AT || track->extradata[0] != 1) return false;
  for (int at = HEVC_LENGTH_SIZE_AT + 2; at + 3 <= track->extradata_size;) {
    int units = big16(track->extradata + at + 1);
    for (at += 3; units > 0 && at + 2 < track->extradata_size; units--, at += 2 + big16(track->extradata + at)) {
      if (is_alpha_message(track->extradata + at + 2)) return true;
    }
  }
  return false;
}

bool announces_alpha_layer(const AVCodecParameters *track, const AVPacket *keyframe) {
  return track->codec_id == AV_CODEC_ID_HEVC &&
         (lists_alpha_message(track) || first_slice(track, keyframe, is_alpha_message) != NULL);
}

frame_header read_frame_header(const AVCodecParameters *track, const AVPacket *packet) {
  switch (track->codec_id) {
    case AV_CODEC_ID_H264: return h264_header(first_slice(track, packet, is_h264_slice));
    case AV_CODEC_ID_HEVC: return hevc_header(first_slice(track, packet, is_hevc_slice));
    case AV_CODEC_ID_VP8: return vp8_header(packet->data[0]);
    case AV_CODEC_ID_VP9: return vp9_header(packet->data[0]);
    case AV_CODEC_ID_MPEG1VIDEO:
    case AV_CODEC_ID_MPEG2VIDEO: return mpeg2_header(track, packet);
    case AV_CODEC_ID_MPEG4: return mpeg4_header(packet);
    default: return (frame_header){0};
  }
}

bool is_decodable_from(const AVCodecParameters *track, const AVPacket *keyframe, const AVPacket *leading) {
  frame_header first = read_frame_header(track, keyframe);
  return first.is_idr || first.is_closed || read_frame_header(track, leading).is_decodable_leader;
}

// Each message is  type | length | contents, and a recovery point's begin with the count, as an Exp-Golomb number. Only short
// messages come before it, so this reads no further than FFmpeg pads a packet. A 3 after two zeros is no part of them.
static int recovery_count_in(const uint8_t *unit) {
  if ((unit[0] & 31) != H264_SEI) return -1;
  uint8_t messages[AV_INPUT_BUFFER_PADDING_SIZE] = {0};
  int length = 0;
  for (int i = 1; i < AV_INPUT_BUFFER_PADDING_SIZE; i++) {
    if (i < 3 || memcmp(unit + i - 2, "\0\0\3", 3) != 0) messages[length++] = unit[i];
  }
  for (int at = 0; at + 6 <= length && messages[at] != END_OF_MESSAGES; at += 2 + messages[at + 1]) {
    uint32_t bits = big32(messages + at + 2);
    if (messages[at] == RECOVERY_POINT && bits > UINT16_MAX) return (bits >> (31 - 2 * __builtin_clz(bits))) - 1;
  }
  return -1;
}

static bool is_recovery_point(const uint8_t *unit) { return recovery_count_in(unit) >= 0; }

int frames_to_recover(const AVCodecParameters *track, const AVPacket *packet) {
  const uint8_t *unit = track->codec_id == AV_CODEC_ID_H264 ? first_slice(track, packet, is_recovery_point) : NULL;
  return unit == NULL ? -1 : recovery_count_in(unit);
}
