// A track that is ready to be written, and the files that hold such tracks.
#pragma once

#include <libavcodec/avcodec.h>

#include "io/memory.h"

// {0} is a track that does not exist.
typedef struct {
  AVCodecParameters *codec;
  int units_per_second;
  buffer packets;  // Pointers to them, in the order of decoding.
} coded_track;

coded_track track_new(int units_per_second);

// Returns where the caller puts the parameters of the codec.
uint8_t *track_new_parameters(coded_track *self, int bytes);

// Takes over the packet.
void track_add(coded_track *self, AVPacket *packet);

static inline int track_count(const coded_track *self) { return self->packets.length / sizeof(AVPacket *); }

static inline AVPacket **track_packets(const coded_track *self) { return (AVPacket **)self->packets.bytes; }

void track_free(coded_track *self);

// These free the tracks. The MP4 has its index first.
buffer write_mp4(coded_track *video, coded_track *sound);
buffer write_transport_stream(coded_track *video, coded_track *sound);

// Writes an MP4 from tracks that come a part at a time. The numbers are those of all the parts together.
typedef struct muxer muxer;
muxer *muxer_of_mp4(int packets, size_t bytes_of_packets);

// Frees the tracks. Each part must go on from the one before, with the same parameters.
void muxer_add(muxer *self, coded_track *video, coded_track *sound);
buffer muxer_finish(muxer *self);

// Fails the function if `status` is one of FFmpeg's errors.
void check_encoding(int status);
