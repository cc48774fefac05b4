#include "video/bit_rates.h"

#include "video/aac.h"
#include "video/h264.h"

enum { PACKET_BYTES = 188, PAYLOAD_BYTES = 184, PACKET_BITS = 8 * PACKET_BYTES };

// The clock, the header with both times, and H.264's delimiter.
enum { BYTES_BEFORE_FRAME = 8 + 19 + 6 };

// The tables of programs and of tracks precede each keyframe, and that of services each segment.
enum { TABLES_OF_KEYFRAME = 2, TABLES_OF_SEGMENT = 1 };

// The headers of AAC's packets, and the half-empty packet that ends each group of them.
enum { SOUND_FRAMING_BITS_PER_SECOND = 16000 };

// With less, ordinary segments would often be encoded twice (journal 3282).
enum { PEAK_PERCENT = 130 };

// The encoder of AAC overshoots where sound follows silence, as it does at the start.
enum { SOUND_PEAK_PERCENT = 112 };

int64_t bits_of_frame(int bytes) { return ((int64_t)bytes + BYTES_BEFORE_FRAME + PAYLOAD_BYTES - 1) / PAYLOAD_BYTES * PACKET_BITS; }

bit_rates bit_rates_of_copy(AVStream *track, segments copied) {
  int64_t peak = 0, total = 0;
  for (const cut *from = copied.cuts; from < copied.cuts + copied.count; from++) {
    int64_t bits = (int64_t)TABLES_OF_SEGMENT * PACKET_BITS;
    for (int i = from->frame; i < from[1].frame; i++) {
      const AVIndexEntry *frame = avformat_index_get_entry(track, i);
      if (frame->flags & AVINDEX_DISCARD_FRAME) break;
      bool is_key = frame->flags & AVINDEX_KEYFRAME;
      bits += bits_of_frame(frame->size + is_key * track->codecpar->extradata_size) + (int64_t)is_key * TABLES_OF_KEYFRAME * PACKET_BITS;
    }
    peak = FFMAX(peak, bits * 1000 / (from[1].at_ms - from->at_ms));
    total += bits;
  }
  return (bit_rates){peak, total * 1000 / copied.cuts[copied.count].at_ms};
}

// However small a frame is, it fills a packet.
bit_rates bit_rates_of_encoding(int width, int height) {
  int64_t average = h264_bits_per_second(width, height) + STREAM_FRAMES_PER_SECOND * PACKET_BITS;
  return (bit_rates){average * PEAK_PERCENT / 100, average};
}

int64_t bits_of_sound(int64_t bytes, int packets) {
  enum { HEADER_BYTES = 7, PACKETS_OF_GROUP = 8 };
  int groups = (packets + PACKETS_OF_GROUP - 1) / PACKETS_OF_GROUP;
  return (bytes + (int64_t)packets * HEADER_BYTES) * PACKET_BITS / PAYLOAD_BYTES + (int64_t)groups * PACKET_BITS * 2 / 3;
}

bit_rates bit_rates_of_sound(int channels) {
  if (channels == 0) return (bit_rates){0};
  int64_t average = (int64_t)channels * AAC_BITS_PER_CHANNEL_SECOND * PACKET_BYTES / PAYLOAD_BYTES + SOUND_FRAMING_BITS_PER_SECOND;
  return (bit_rates){average * SOUND_PEAK_PERCENT / 100, average};
}
