// Only the module that packed a part reads it, so the layout has no version:
//
//   part    = track (video), track (sound)
//   track   = track_header, the codec's parameters, packet...
//   packet  = packet_header, its bytes

#include "video/parts.h"

// All of it is 0 for a track that does not exist.
typedef struct {
  int32_t codec, units_per_second, packets, parameter_bytes;
  int32_t width, height;
  int32_t channels, bit_rate, frame_size, initial_padding;
} track_header;

typedef struct {
  int64_t time, duration;
  int32_t flags, bytes;
} packet_header;

static void pack_track(buffer *packed, coded_track *track) {
  const AVCodecParameters *codec = track->codec;
  if (codec == NULL) return buffer_append(packed, &(track_header){0}, sizeof(track_header));
  track_header header = {codec->codec_id, track->units_per_second, track_count(track), codec->extradata_size, codec->width, codec->height,
                         codec->ch_layout.nb_channels, codec->bit_rate, codec->frame_size, codec->initial_padding};
  buffer_append(packed, &header, sizeof header);
  buffer_append(packed, codec->extradata, codec->extradata_size);
  for (int i = 0; i < header.packets; i++) {
    const AVPacket *packet = track_packets(track)[i];
    buffer_append(packed, &(packet_header){packet->pts, packet->duration, packet->flags, packet->size}, sizeof(packet_header));
    buffer_append(packed, packet->data, packet->size);
  }
  track_free(track);
}

buffer part_pack(movie_part *self) {
  buffer packed = {0};
  pack_track(&packed, &self->video);
  pack_track(&packed, &self->sound);
  return packed;
}

static AVPacket *unpack_packet(reader *packed) {
  packet_header header;
  reader_read_exactly(packed, &header, sizeof header);
  AVPacket *packet = av_packet_alloc();
  check_encoding(av_new_packet(packet, header.bytes));
  reader_read_exactly(packed, packet->data, header.bytes);
  packet->pts = packet->dts = header.time;
  packet->duration = header.duration;
  packet->flags = header.flags;
  return packet;
}

static coded_track unpack_track(reader *packed) {
  track_header header;
  reader_read_exactly(packed, &header, sizeof header);
  if (header.codec == AV_CODEC_ID_NONE) return (coded_track){0};
  coded_track track = track_new(header.units_per_second);
  AVCodecParameters *codec = track.codec;
  codec->codec_id = header.codec;
  codec->codec_type = avcodec_get_type(codec->codec_id);
  codec->width = header.width;
  codec->height = header.height;
  if (codec->codec_type == AVMEDIA_TYPE_AUDIO) {
    av_channel_layout_default(&codec->ch_layout, header.channels);
    codec->sample_rate = header.units_per_second;
    codec->bit_rate = header.bit_rate;
    codec->frame_size = header.frame_size;
    codec->initial_padding = header.initial_padding;
  }
  reader_read_exactly(packed, track_new_parameters(&track, header.parameter_bytes), header.parameter_bytes);
  for (int i = 0; i < header.packets; i++) track_add(&track, unpack_packet(packed));
  return track;
}

movie_part part_unpack(reader *packed) {
  coded_track video = unpack_track(packed);
  return (movie_part){video, unpack_track(packed)};
}
