#include "clip/intra_refresh.h"

void intra_refresh_mark(intra_refresh *self, const AVCodecParameters *track, AVPacket *packet) {
  if (packet->flags & AV_PKT_FLAG_KEY) {
    *self = (intra_refresh){.whole_from = self->frames_left > 0 ? packet->pts : INT64_MIN};
  } else if (self->is_at_start) {
    int count = frames_to_recover(track, packet);
    if (count < 0) return;
    *self = (intra_refresh){.frames_left = count, .whole_from = packet->pts};
    packet->flags |= AV_PKT_FLAG_KEY;
  } else if (self->frames_left > 0 && read_frame_header(track, packet).is_reference) {
    self->frames_left--;
    self->whole_from = FFMAX(self->whole_from, packet->pts);
  }
  // The frame that completes the picture may be shown before a hidden one, which must not leave a gap.
  if (self->frames_left > 0) self->whole_from = FFMAX(self->whole_from, av_sat_add64(packet->pts, 1));
  if (self->frames_left > 0 || (packet->pts != AV_NOPTS_VALUE && packet->pts < self->whole_from)) packet->flags |= AV_PKT_FLAG_DISCARD;
}
