//   ADTS  in bits: ones (12) | any (1) | zeros (2) | any (15) | length (13)
//   MP3   in bits: ones (11) | version (2) | layer (2) | any (1) | bit rate (4) | sample rate (2) | padding (1)
//         | any (1) | mode (2) | any (6). Unless the first "any" is set, a checksum (16) follows. In layer 3, then: by how
//         many bytes the frame's data starts early (9 or 8) | any | for each granule and channel: its data's bits (12) | any
//   Xing  in place of a frame's data: "Xing" or "Info" | flags (4) | frames (4) | bytes (4) | index (100) | quality (4), each
//         if its flag is set | the encoder's name (21) | delay (12 bits) | padding (12 bits)

#include "sound/frames.h"

#include <libavutil/intreadwrite.h>

#include "clip/tags.h"
#include "io/bytes.h"

enum { FRAME_HEADER_BYTES = 6, LEAST_ADTS_BYTES = 7 };

// Zeros that a frame runs into are the sign of a copy that was interrupted. But an MP3's last frame may well end in
// zeros after its data, or after the encoder's name, and some programs add more.
enum { MAX_PADDING_BYTES = 2048, ENCODERS_NAME_BYTES = 10, SUSPICIOUS_ZERO_BYTES = 8 };

enum { MAX_FRAME_BYTES = 8191, MAX_SIDE_BYTES = 4 + 2 + 32, DECODERS_DELAY = 529 };

static int adts_bytes(const uint8_t *header) {
  int bytes = big32(header + 2) >> 5 & 0x1FFF;
  return (big16(header) & 0xFFF6) == 0xFFF0 && bytes >= LEAST_ADTS_BYTES ? bytes : 0;
}

typedef struct {
  int bytes;  // Zero if it is no header.
  int layer, rate, samples, channels;
  bool is_mpeg_1;
} mp3_header;

static mp3_header read_mp3_header(const uint8_t *header) {
  enum { MPEG_2_5, NO_VERSION, MPEG_2, MPEG_1, MONO = 3 };
  static const int RATES[] = {44100, 48000, 32000, 0};
  static const uint16_t KBIT_S[][3][16] = {
      {{0, 32, 48, 56, 64, 80, 96, 112, 128, 144, 160, 176, 192, 224, 256},
       {0, 8, 16, 24, 32, 40, 48, 56, 64, 80, 96, 112, 128, 144, 160},
       {0, 8, 16, 24, 32, 40, 48, 56, 64, 80, 96, 112, 128, 144, 160}},
      {{0, 32, 64, 96, 128, 160, 192, 224, 256, 288, 320, 352, 384, 416, 448},
       {0, 32, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320, 384},
       {0, 32, 40, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320}}};
  int version = header[1] >> 3 & 3, layer = 4 - (header[1] >> 1 & 3), padding = header[2] >> 1 & 1;
  int rate = RATES[header[2] >> 2 & 3] / (version == MPEG_1 ? 1 : version == MPEG_2 ? 2 : 4);
  if (big16(header) < 0xFFE0 || version == NO_VERSION || layer > 3 || rate == 0) return (mp3_header){0};
  int bit_s = 1000 * KBIT_S[version == MPEG_1][layer - 1][header[2] >> 4];
  if (bit_s == 0) return (mp3_header){0};
  int samples = layer == 1 ? 384 : layer == 3 && version != MPEG_1 ? 576 : 1152;
  int bytes = layer == 1 ? 4 * (12 * bit_s / rate + padding) : samples / 8 * bit_s / rate + padding;
  return (mp3_header){bytes, layer, rate, samples, header[3] >> 6 == MONO ? 1 : 2, version == MPEG_1};
}

static int side_bytes(mp3_header header) {
  return header.is_mpeg_1 ? (header.channels == 1 ? 17 : 32) : header.channels == 1 ? 9 : 17;
}

// The length that the frame which begins here claims, or 0 if none does.
static int frame_bytes(container *file, int64_t at) {
  uint8_t header[FRAME_HEADER_BYTES];
  container_peek(file, at, header, sizeof header);
  return header[0] != 0xFF ? 0 : container_is(file, "aac") ? adts_bytes(header) : read_mp3_header(header).bytes;
}

// Where the next frames begin, or else the end. Any bytes may look like a header or two, so it takes three in a row.
static int64_t find_frames(container *file, int64_t at) {
  enum { IN_A_ROW = 3 };
  for (; at < file->stream.end; at++) {
    int found = 0;
    for (int64_t next = at, bytes; (bytes = frame_bytes(file, next)) > 0;) {
      next += bytes;
      if (++found == IN_A_ROW || next == file->stream.end) return at;
    }
  }
  return at;
}

// Recordings that were joined keep their tags between them.
static bool is_tag(container *file, int64_t at) {
  reader *source = &file->source;
  return reader_sees(source, at, "ID3") || reader_sees(source, at, "TAG") || reader_sees(source, at, "APETAGEX") ||
         reader_sees(source, at, "LYRICSBEGIN");
}

// An ID3v2 tag may hold any file, even an MP3, so nothing in it is taken for a frame. An ID3v1 tag may come before it.
static int64_t pass_tags(container *file, int64_t at) {
  for (uint8_t header[ID3V2_HEADER_BYTES]; at < file->stream.end;) {
    container_peek(file, at, header, sizeof header);
    if (memcmp(header, "ID3", 3) == 0) at += id3v2_bytes(header);
    else if (memcmp(header, "TAG", 3) == 0 && reader_sees(&file->source, at + ID3V1_BYTES, "ID3")) at += ID3V1_BYTES;
    else break;
  }
  if (at > file->stream.end) reader_fail_truncated(&file->source);
  return at;
}

// Where the frame that begins here has an encoder's tag in place of sound, or 0.
static int64_t find_encoders_tag(container *file, int64_t at) {
  uint8_t header[FRAME_HEADER_BYTES];
  container_peek(file, at, header, sizeof header);
  mp3_header frame = read_mp3_header(header);
  at += 4 + side_bytes(frame);
  return frame.layer == 3 && (reader_sees(&file->source, at, "Xing") || reader_sees(&file->source, at, "Info")) ? at : 0;
}

// The demuxer has read the tag, and stands after it. It tells the delay, but keeps the padding to itself.
static void find_padding(frames *self, container *file) {
  enum { HAS_FRAMES = 1, HAS_BYTES = 2, HAS_INDEX = 4, HAS_QUALITY = 8, PADDING_AT = 22, MAX_TAG_BYTES = 144 };
  if (file->track->duration <= 0 || file->track->start_time <= 0) return;
  int64_t first = find_frames(file, file->stream.start), at = find_encoders_tag(file, first);
  if (at == 0) at = find_encoders_tag(file, first = file->stream.start);
  uint8_t header[FRAME_HEADER_BYTES], tag[MAX_TAG_BYTES];
  container_peek(file, first, header, sizeof header);
  container_peek(file, at, tag, sizeof tag);
  uint32_t flags = big32(tag + 4);
  if (at == 0 || !(flags & HAS_FRAMES)) return;
  const uint8_t *name = tag + 12 + (flags & HAS_BYTES ? 4 : 0) + (flags & HAS_INDEX ? 100 : 0) + (flags & HAS_QUALITY ? 4 : 0);
  self->padding_end = (int64_t)big32(tag + 8) * read_mp3_header(header).samples;
  self->padding_start = self->padding_end - (big16(name + PADDING_AT) & 0xFFF) + DECODERS_DELAY;
}

int64_t mp3_played_ms(container *file, int rate) {
  frames found = {0};
  find_padding(&found, file);
  int64_t delay = av_rescale_q(FFMAX(0, file->track->start_time), file->track->time_base, (AVRational){1, rate});
  return av_rescale(FFMAX(0, FFMIN(found.padding_start, found.padding_end) - delay), 1000, rate);
}

static int take_bits(const uint8_t *bytes, int first, int count) {
  return big32(bytes + first / 8) << first % 8 >> (32 - count);
}

// Whether zeros have taken the place of the end of this frame. In layer 3, what follows a frame's own data is either the
// data of later frames, or padding.
static bool runs_into_zeros(container *file, int64_t at, bool may_go_on) {
  uint8_t frame[MAX_FRAME_BYTES];
  int bytes = frame_bytes(file, at), zeros_at = bytes;
  container_peek(file, at, frame, FFMAX(bytes, MAX_SIDE_BYTES + 4));
  while (frame[zeros_at - 1] == 0) zeros_at--;
  if (container_is(file, "aac")) return may_go_on && zeros_at < bytes;
  mp3_header header = read_mp3_header(frame);
  if (header.layer != 3) return false;
  int side_at = frame[1] & 1 ? 4 : 6, side_end = side_at + side_bytes(header), bits = 0;
  int parts = header.channels * (header.is_mpeg_1 ? 2 : 1), part_bits = header.is_mpeg_1 ? 59 : 63;
  for (int i = 1; i <= parts; i++) bits += take_bits(frame, 8 * side_end - i * part_bits, 12);
  int early_by = take_bits(frame, 8 * side_at, header.is_mpeg_1 ? 9 : 8);
  int data_end = FFMIN(side_end + (bits + 7) / 8 - early_by, bytes);
  if (data_end > side_end && data_end - zeros_at >= SUSPICIOUS_ZERO_BYTES) return true;
  if (!may_go_on || zeros_at >= bytes - 1) return false;
  // If these zeros are padding, they begin where the data ends, which may be in an earlier frame.
  if (data_end + ENCODERS_NAME_BYTES >= side_end) return zeros_at > data_end + ENCODERS_NAME_BYTES;
  container_peek(file, at - 1, frame, 1);
  return frame[0] != 0 || zeros_at > side_end;
}

// Whether what follows the last whole frame shows that there were more frames, rather than being some other data.
static bool is_cut(const frames *self, container *file) {
  bool is_mp3 = container_is(file, "mp3");
  int64_t at = self->position, left = file->stream.end - at;
  // An MP3 that has all the frames that it declares may be followed by anything.
  bool may_go_on = left > 0 && !(is_mp3 && file->track->duration > 0 && self->time == file->track->duration);
  uint8_t rest[FRAME_HEADER_BYTES], last;
  container_peek(file, at - 1, &last, 1);
  container_peek(file, at, rest, sizeof rest);
  bool are_zeros = big32(rest + 2) == 0;
  if (runs_into_zeros(file, self->last_frame, may_go_on && are_zeros && rest[0] == 0)) return true;
  if (!may_go_on) return false;
  if (rest[0] != 0xFF) return are_zeros && rest[0] == 0 && last == 0 && left > MAX_PADDING_BYTES;
  // One that says how long it is may lack a frame or two.
  if (is_mp3 && file->track->duration > 0) return are_zeros && left > FRAME_HEADER_BYTES;
  return left < FRAME_HEADER_BYTES || frame_bytes(file, at) > 0 || are_zeros;
}

// Goes to the next whole frame, and returns its length, or 0 at the end.
static int find_frame(frames *self, container *file) {
  int64_t at = self->position;
  int bytes = frame_bytes(file, at);
  if (bytes > 0 && at + bytes <= file->stream.end) return bytes;
  int64_t next = find_frames(file, FFMAX(at + 1, pass_tags(file, at)));
  bool is_end = next >= file->stream.end, is_expected = !self->has_started || is_tag(file, at);
  if (!is_end && !is_expected) container_fail_corrupt(file, "a part of its sound is missing");
  if (is_end && !is_expected && is_cut(self, file)) reader_fail_truncated(&file->source);
  if (is_end) return 0;
  self->position = next + (self->has_started && find_encoders_tag(file, next) > 0 ? frame_bytes(file, next) : 0);
  return frame_bytes(file, self->position);
}

// Gives the packet its time, and has the decoder drop the encoder's delay and padding.
static void place_mp3(frames *self, container *file, AVPacket *packet) {
  mp3_header header = read_mp3_header(packet->data);
  AVRational sample = {1, header.rate}, unit = file->track->time_base;
  packet->pts = self->time;
  packet->duration = av_rescale_q(header.samples, sample, unit);
  self->time += packet->duration;
  int64_t first = av_rescale_q(packet->pts, unit, sample), end = first + header.samples;
  int64_t delay = av_rescale_q(FFMAX(0, file->track->start_time) - packet->pts, unit, sample);
  int64_t padding = first < self->padding_end ? end - self->padding_start : 0;
  if (delay <= 0 && padding <= 0) return;
  uint8_t *dropped = av_packet_new_side_data(packet, AV_PKT_DATA_SKIP_SAMPLES, 10);
  container_check(file, dropped == NULL ? AVERROR(ENOMEM) : 0);
  AV_WL32(dropped, FFMAX(0, delay));
  AV_WL32(dropped + 4, av_clip64(padding, 0, header.samples));
}

bool frames_read(frames *self, container *file, AVPacket *packet) {
  bool is_mp3 = container_is(file, "mp3");
  if (!self->has_started) {
    self->position = file->stream.start + avio_tell(file->input);
    if (is_mp3) find_padding(self, file);
  }
  av_packet_unref(packet);
  int bytes = find_frame(self, file);
  if (bytes == 0) return false;
  container_check(file, av_new_packet(packet, bytes));
  container_peek(file, self->position, packet->data, bytes);
  if (is_mp3) place_mp3(self, file, packet);
  self->has_started = true;
  self->last_frame = self->position;
  self->position += bytes;
  return true;
}
