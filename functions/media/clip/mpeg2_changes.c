//   sequence header  0xB3 | width (12 bits) | height (12) | the code of its shape (4) | that of its rate (4)

#include "clip/mpeg2_changes.h"

#include "clip/frame_header.h"
#include "clip/sequence_header.h"

enum { SEQUENCE_HEADER = 0xB3, SHAPE_AT = 4, SHAPE_BITS = 0xF0 };

static bool is_sequence_header(const uint8_t *unit) { return unit[0] == SEQUENCE_HEADER; }

// Where the packet has the code of its shape, or -1.
static int find_shape(enum AVCodecID codec, const AVPacket *packet) {
  if ((codec != AV_CODEC_ID_MPEG1VIDEO && codec != AV_CODEC_ID_MPEG2VIDEO) || !(packet->flags & AV_PKT_FLAG_KEY)) return -1;
  const uint8_t *header = first_unit(packet, is_sequence_header);
  return header == NULL || header + SHAPE_AT >= packet->data + packet->size ? -1 : header + SHAPE_AT - packet->data;
}

bool may_start_anew(enum AVCodecID codec, const excerpt *excerpt, int index) {
  if (index >= excerpt->packet_count || find_shape(codec, excerpt->packets[index]) < 0) return false;
  AVCodecParameters track = {.codec_id = codec};
  return index + 1 == excerpt->packet_count || !read_frame_header(&track, excerpt->packets[index + 1]).is_bidirectional ||
         read_frame_header(&track, excerpt->packets[index]).is_closed;
}

void hide_changes_of_shape(const container *file, excerpt *excerpt) {
  enum AVCodecID codec = file->track->codecpar->codec_id;
  frame_shape hidden = {0};
  for (int i = 0, code = -1; i < excerpt->packet_count; i++) {
    AVPacket *packet = excerpt->packets[i];
    int at = find_shape(codec, packet);
    if (at >= 0 && (code < 0 || may_start_anew(codec, excerpt, i))) code = packet->data[at] & SHAPE_BITS;
    if (at >= 0) hidden = (frame_shape){0};
    if (at >= 0 && (packet->data[at] & SHAPE_BITS) != code) {
      hidden.pixel = (AVRational){1, 1};
      read_mpeg2_shape(packet, &hidden);
      container_check(file, av_packet_make_writable(packet));
      packet->data[at] = (packet->data[at] & ~SHAPE_BITS) | code;
    }
    for (int j = 0; hidden.pixel.num > 0 && j < excerpt->wanted_count; j++) {
      if (excerpt->wanted[j].pts == packet->pts) excerpt->wanted[j].pixel = hidden.pixel;
    }
  }
}
