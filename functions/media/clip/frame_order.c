#include "clip/frame_order.h"

#include "clip/frame_header.h"

bool is_shown_before(frame_rank first, frame_rank second) {
  return first.group != second.group ? first.group < second.group : first.number < second.number;
}

static const AVCodecParserContext *parse(frame_order *self, const container *file, const AVPacket *packet) {
  if (self->parser == NULL) {
    self->parser = av_parser_init(file->track->codecpar->codec_id);
    self->parsed = avcodec_alloc_context3(NULL);
    if (self->parser == NULL || self->parsed == NULL) container_check(file, AVERROR(ENOMEM));
    container_check(file, avcodec_parameters_to_context(self->parsed, file->track->codecpar));
    self->parser->flags |= PARSER_FLAG_COMPLETE_FRAMES;
  }
  uint8_t *frame;
  int size;
  av_parser_parse2(self->parser, self->parsed, &frame, &size, packet->data, packet->size, packet->pts, packet->dts, packet->pos);
  return self->parser;
}

frame_rank frame_order_next(frame_order *self, const container *file, const AVPacket *packet) {
  enum AVCodecID codec = file->track->codecpar->codec_id;
  frame_header header = read_frame_header(file->track->codecpar, packet);
  // After a packet with two frames, each one makes the decoder work on the frame before its own, up to one that only stands in.
  bool begins_group = header.is_packed || (!header.is_bidirectional && !self->has_packed_frame);
  self->has_packed_frame = header.is_packed || (self->has_packed_frame && header.is_bidirectional);
  self->has_keyframe |= packet->flags & AV_PKT_FLAG_KEY;
  self->latest.number = begins_group;
  if (self->has_keyframe && numbers_its_frames(file->track)) {
    const AVCodecParserContext *parser = parse(self, file, packet);
    self->latest.number = parser->output_picture_number;
    if (codec == AV_CODEC_ID_HEVC) begins_group = parser->key_frame == 1;
  }
  self->latest.group += begins_group || !self->has_keyframe;
  return self->latest;
}

void frame_order_reset(frame_order *self) {
  av_parser_close(self->parser);
  avcodec_free_context(&self->parsed);
  *self = (frame_order){0};
}

bool have_decoding_times(const container *file, AVPacket *const *packets, int count) {
  bool has_b_frame = false, is_reordered = false;
  for (int i = 1; i < count; i++) {
    if (packets[i]->pts < packets[i - 1]->pts) return false;
    has_b_frame = has_b_frame || read_frame_header(file->track->codecpar, packets[i]).is_bidirectional;
  }
  frame_order order = {0};
  for (int i = 0; i < count && has_b_frame && !is_reordered; i++) {
    frame_rank earlier = order.latest;
    is_reordered = is_shown_before(frame_order_next(&order, file, packets[i]), earlier) && i > 0 && packets[i]->pts > packets[i - 1]->pts;
  }
  frame_order_reset(&order);
  return is_reordered;
}
