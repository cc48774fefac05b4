// The few facts that we need from the header of a coded frame before it is decoded. Containers also claim to know
// which frames are keyframes, but some call every frame one, and a decoder that starts at the wrong frame may not notice.
#pragma once

#include <libavcodec/codec_par.h>
#include <libavcodec/packet.h>
#include <stdbool.h>

typedef struct {
  bool is_predicted;  // From other frames, so that decoding cannot start here.
  bool is_hidden;     // It is only there for other frames to refer to.
  bool is_idr;        // In H.264: no frame that follows it in the file refers to one before it.
  bool is_closed;     // The same in MPEG-1 and MPEG-2.
  bool is_decodable_leader;  // In HEVC: it is shown before its keyframe, but refers to nothing that is stored before that.
  bool is_reference;         // In H.264: others may refer to it. In HEVC: others of its temporal layer may.
  int temporal_layer;
  bool is_bidirectional;  // A B-frame, which may be shown before frames that were decoded earlier.
  bool is_packed;         // In MPEG-4: that B-frame follows another kind of frame in the same packet.
} frame_header;

// What cannot be read is left zero.
frame_header read_frame_header(const AVCodecParameters *track, const AVPacket *packet);

// For a frame that follows a keyframe and is shown before it: whether decoding from that keyframe gives it.
bool is_decodable_from(const AVCodecParameters *track, const AVPacket *keyframe, const AVPacket *leading);

// H.264 may refresh its picture a strip at a time. If that begins here, this many further reference frames complete it. Otherwise -1.
int frames_to_recover(const AVCodecParameters *track, const AVPacket *packet);

// Whether it is HEVC with a second layer that holds its transparency.
bool announces_alpha_layer(const AVCodecParameters *track, const AVPacket *keyframe);

// Of H.264 or HEVC. It is 0 if units follow start codes instead.
int bytes_of_unit_length(const AVCodecParameters *track);

// What follows the first start code that is wanted, or NULL. At least two bytes of it can be read.
const uint8_t *first_unit(const AVPacket *packet, bool is_wanted(const uint8_t *));
