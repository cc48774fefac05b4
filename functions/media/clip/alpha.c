#include "clip/alpha.h"

#include <libavutil/intreadwrite.h>

// FFmpeg gives what is attached to a block as  id (8) | data.
enum { ID_BYTES = 8, ALPHA_ID = 1 };

bool track_has_alpha(const AVStream *track) { return av_dict_get(track->metadata, "alpha_mode", NULL, 0) != NULL; }

AVPacket alpha_packet_of(const AVStream *track, const AVPacket *packet) {
  size_t size;
  uint8_t *attached = av_packet_get_side_data(packet, AV_PKT_DATA_MATROSKA_BLOCKADDITIONAL, &size);
  if (attached == NULL || size <= ID_BYTES || AV_RB64(attached) != ALPHA_ID || !track_has_alpha(track)) {
    return (AVPacket){0};
  }
  return (AVPacket){.data = attached + ID_BYTES, .size = size - ID_BYTES, .pts = packet->pts, .dts = packet->dts};
}
