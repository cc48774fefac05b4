#include "clip/nal_units.h"

#include "clip/frame_header.h"

enum { START_CODE_BYTES = 3 };

static unit_kind kind_of(const AVCodecParameters *track, uint8_t header) {
  enum { H264_LAST_SLICE = 5, H264_SPS = 7, H264_PPS, HEVC_VPS = 32, HEVC_SPS, HEVC_PPS };
  if (track->codec_id == AV_CODEC_ID_H264) {
    int type = header & 31;
    return type == H264_SPS ? SEQUENCE_SET : type == H264_PPS ? OTHER_SET : type > 0 && type <= H264_LAST_SLICE ? SLICE : OTHER_UNIT;
  }
  int type = header >> 1 & 63;
  return type == HEVC_SPS ? SEQUENCE_SET : type == HEVC_VPS || type == HEVC_PPS ? OTHER_SET : type < HEVC_VPS ? SLICE : OTHER_UNIT;
}

// The first two zeros that this byte follows, or else `end`.
static const uint8_t *find_zeros_before(uint8_t last, const uint8_t *from, const uint8_t *end) {
  while (end - from >= 3 && !(from[2] == last && from[1] == 0 && from[0] == 0)) from += from[2] == 0 ? 1 : 3;
  return end - from >= 3 ? from : end;
}

bool next_nal_unit(const AVCodecParameters *track, const AVPacket *packet, nal_unit *unit) {
  if (track->codec_id != AV_CODEC_ID_H264 && track->codec_id != AV_CODEC_ID_HEVC) return false;
  const uint8_t *end = packet->data + packet->size, *at = unit->end ?: packet->data;
  int length_bytes = bytes_of_unit_length(track);
  if (length_bytes == 0) at = find_zeros_before(1, at, end);
  if (end - at <= (length_bytes ?: START_CODE_BYTES)) return false;
  const uint8_t *header = at + (length_bytes ?: START_CODE_BYTES);
  int64_t length = 0;
  for (int i = 0; i < length_bytes; i++) length = length << 8 | at[i];
  end = length_bytes == 0 ? find_zeros_before(1, header, end) : header + FFMIN(length, end - header);
  *unit = (nal_unit){at, header, end, end > header ? kind_of(track, *header) : OTHER_UNIT};
  return true;
}

void refuse_zeros_in_slices(const container *file, const AVPacket *packet) {
  for (nal_unit unit = {0}; next_nal_unit(file->track->codecpar, packet, &unit);) {
    const uint8_t *at = unit.kind == SLICE ? find_zeros_before(0, unit.header, unit.end) : unit.end;
    while (at < unit.end && *at == 0) at++;
    if (at < unit.end && *at != 1) container_fail_corrupt(file, "a frame is damaged");
  }
}
