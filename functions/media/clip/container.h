// FFmpeg's demuxers on ranged reads, for clips and recordings alike. A container reads its index, and then only the part
// of one track that it is asked for.
#pragma once

#include <libavcodec/avcodec.h>
#include <libavformat/avformat.h>

#include "clip/tags.h"
#include "io/memory.h"
#include "io/reader.h"
#include "picture/orientation.h"

// Opus is always decoded at this rate.
enum { OPUS_RATE = 48000 };

// A recording may begin between two keyframes.
enum { MAX_PACKETS_BEFORE_KEYFRAME = 1000 };

typedef struct {
  reader source;
  byte_range stream;  // The part of the object that the demuxer sees.
  byte_range movie;   // The contents of the `moov` box of an MP4 or MOV.
  bool ignores_edits;
  bool has_fragments;  // Known once a decodable track is selected.
  // Up to this place in the object, a FLAC or Ogg file is known to be one stream. That is far enough to seek to any time
  // up to `searched_time`. Both are 0 before the first seek.
  int64_t searched_end, searched_time;
  double margins[SIDES];  // The fractions of a stored frame that are not shown. They are 0 until read_crop.
  AVRational cropped_pixel;  // Its width to its height, if the size for showing is stated of what those leave. Otherwise zeros.
  AVIOContext *input;
  AVFormatContext *demuxer;
  AVStream *track;  // The one that is being read.
  // For clip/broadcast.h.
  bool is_searched_whole;
  int64_t frame_length;  // For packets that state none. It is that of the video's first keyframe, if there is video.
  int64_t latest_dts;
  int64_t sought_position;  // Unless it is 0, packets are dropped until one begins there or later.
  buffer seek_points;
  AVCodecParserContext *field_parser;
  AVCodecContext *parsed;
} container;

// The decoder that a function has for a codec, or NULL.
typedef const AVCodec *decoder_finder(enum AVCodecID codec);

// Takes over the reader. Fails the function if the object is in none of our formats; `expected` completes the
// message "it is not ...". The container must stay where it is in memory until it is closed.
void container_open(container *self, reader source, const char *expected);
void container_close(container *self);

// Opens a second container of the same object, at the start of the same track. It must be closed before the first.
void container_open_again(container *self, const container *first);

// Whether it is read by the FFmpeg demuxer of this name, such as "mov" or "matroska".
bool container_is(const container *self, const char *demuxer);

// Cover art does not count as video.
bool track_is_playable(const AVStream *track, enum AVMediaType type);

// The track of this type that a player would choose, or NULL. Tracks that can be decoded come first, unless `find_decoder` is NULL.
AVStream *container_find_track(const container *self, enum AVMediaType type, decoder_finder *find_decoder);

// From now on, only this track is read.
void container_select(container *self, AVStream *track);

// Selects the track that container_find_track chooses, and fails the function if there is none or it has no decoder.
void container_select_decodable(container *self, enum AVMediaType type, decoder_finder *find_decoder);

// A decoder for the selected track. The caller may change its settings, and then calls avcodec_open2.
AVCodecContext *container_new_decoder(const container *self, decoder_finder *find_decoder);

// Goes to the last keyframe at or before `time`, which is in the selected track's own unit. Demuxers can be wrong by a
// few frames in either direction, so look at the time of the packet that comes next. If the time cannot be found, this
// rewinds and returns false.
bool container_seek(container *self, int64_t time);

// Goes back to the first packet, by reading the header again. Pointers to tracks are no longer valid afterwards.
void container_rewind(container *self);

// Rewinds. From then on, the packets of an MP4 or MOV clip are those that it stores, with the times that it stores.
void container_ignore_edits(container *self);

// Reads the selected track's next packet. False at the end.
bool container_read(container *self, AVPacket *packet);

// The same for the selected track and another, which must not be discarded.
bool container_read_either(container *self, const AVStream *other, AVPacket *packet);

// Copies bytes of the object, and leaves the reader after them. What lies beyond the stream reads as zeros.
void container_peek(container *self, int64_t at, uint8_t *to, int count);

// A block of the track's side data, or NULL.
const uint8_t *track_side_data(const AVStream *track, enum AVPacketSideDataType type);

// How a player turns the frames: phones record sideways.
orientation track_orientation(const AVStream *track);

// Fails the function if `status` is one of FFmpeg's errors.
void container_check(const container *self, int status);
_Noreturn void container_fail_corrupt(const container *self, const char *cause);
