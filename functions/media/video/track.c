#include "video/track.h"

#include <driftwood.h>
#include <libavformat/avformat.h>
#include <libavutil/opt.h>

#include "io/ffmpeg.h"

enum { TRACKS = 2, MUXER_BUFFER_BYTES = 32 << 10 };

void check_encoding(int status) {
  if (status == AVERROR(ENOMEM)) dw_fail("memory_limit", "encoding needs too much memory");
  if (status == AVERROR_INVALIDDATA) dw_fail("bad_media", "the clip is corrupt: a frame that was to be copied breaks the rules of its format");
  if (status < 0) dw_fail("encoder_failed", "encoding gave error %d", status);
}

static void *allocated(void *block) {
  if (block == NULL) check_encoding(AVERROR(ENOMEM));
  return block;
}

coded_track track_new(int units_per_second) {
  return (coded_track){.codec = allocated(avcodec_parameters_alloc()), .units_per_second = units_per_second};
}

uint8_t *track_new_parameters(coded_track *self, int bytes) {
  self->codec->extradata_size = bytes;
  return self->codec->extradata = allocated(av_mallocz(bytes + AV_INPUT_BUFFER_PADDING_SIZE));
}

void track_add(coded_track *self, AVPacket *packet) { buffer_append(&self->packets, (void *)&packet, sizeof(AVPacket *)); }

void track_free(coded_track *self) {
  for (int i = 0; i < track_count(self); i++) av_packet_free(&track_packets(self)[i]);
  buffer_free(&self->packets);
  avcodec_parameters_free(&self->codec);
}

typedef struct {
  buffer written;
  size_t position;
} memory_file;

static int on_write(void *context, const uint8_t *bytes, int count) {
  memory_file *file = context;
  size_t end = file->position + count;
  if (end > file->written.length) {
    size_t added = end - file->written.length;
    memset(buffer_reserve(&file->written, added), 0, added);
    file->written.length = end;
  }
  memcpy(file->written.bytes + file->position, bytes, count);
  file->position = end;
  return count;
}

static int64_t on_seek(void *context, int64_t offset, int whence) {
  if (whence != SEEK_SET) return AVERROR(EINVAL);
  ((memory_file *)context)->position = offset;
  return offset;
}

struct muxer {
  AVFormatContext *format;
  memory_file file;
};

static muxer *muxer_new(const AVOutputFormat *format) {
  muxer *self = dw_alloc(sizeof *self);
  check_encoding(avformat_alloc_output_context2(&self->format, format, NULL, NULL));
  self->format->flags |= AVFMT_FLAG_BITEXACT;
  self->format->max_interleave_delta = 0;  // It gets one track after the other, and must wait for the second.
  // Releases of FFmpeg differ in whether the bytes are const.
  self->format->pb = allocated(avio_alloc_context(allocated(av_malloc(MUXER_BUFFER_BYTES)), MUXER_BUFFER_BYTES, true, &self->file, NULL,
                                                  (void *)on_write, on_seek));
  return self;
}

muxer *muxer_of_mp4(int packets, size_t bytes_of_packets) {
  // Room for the index is kept free, since FFmpeg would need a second handle on the file to move it forward afterwards.
  enum { INDEX_HEADER_BYTES = 2048, MOST_INDEX_BYTES_PER_PACKET = 32 };
  muxer *self = muxer_new(FFMPEG_MUXER(mp4));
  int index_bytes = INDEX_HEADER_BYTES + MOST_INDEX_BYTES_PER_PACKET * packets;
  check_encoding(av_opt_set_int(self->format->priv_data, "moov_size", index_bytes, 0));
  buffer_reserve(&self->file.written, index_bytes + bytes_of_packets + MUXER_BUFFER_BYTES);
  return self;
}

static void write_header(AVFormatContext *format, coded_track *tracks[], int count) {
  for (int i = 0; i < count; i++) {
    AVStream *stream = allocated(avformat_new_stream(format, NULL));
    check_encoding(avcodec_parameters_copy(stream->codecpar, tracks[i]->codec));
    stream->time_base = (AVRational){1, tracks[i]->units_per_second};
  }
  check_encoding(avformat_write_header(format, NULL));
}

static bool have_same_parameters(const AVCodecParameters *one, const AVCodecParameters *other) {
  return one->extradata_size == other->extradata_size && memcmp(one->extradata, other->extradata, one->extradata_size) == 0;
}

void muxer_add(muxer *self, coded_track *video, coded_track *sound) {
  AVFormatContext *format = self->format;
  coded_track *tracks[TRACKS] = {video, sound};
  int count = sound->codec == NULL ? 1 : TRACKS;
  bool is_first = format->nb_streams == 0;
  if (is_first) write_header(format, tracks, count);
  for (int i = 0; i < count; i++) {
    if (!is_first && (count != (int)format->nb_streams || !have_same_parameters(tracks[i]->codec, format->streams[i]->codecpar))) {
      dw_fail("encoder_failed", "the parts of a file were encoded differently");
    }
    AVPacket **packets = track_packets(tracks[i]);
    for (int j = 0; j < track_count(tracks[i]); j++) {
      packets[j]->stream_index = i;
      av_packet_rescale_ts(packets[j], (AVRational){1, tracks[i]->units_per_second}, format->streams[i]->time_base);
      check_encoding(av_interleaved_write_frame(format, packets[j]));
    }
    track_free(tracks[i]);
  }
}

buffer muxer_finish(muxer *self) {
  check_encoding(av_write_trailer(self->format));
  av_free(self->format->pb->buffer);
  avio_context_free(&self->format->pb);
  avformat_free_context(self->format);
  buffer written = self->file.written;
  free(self);
  return written;
}

buffer write_mp4(coded_track *video, coded_track *sound) {
  muxer *self = muxer_of_mp4(track_count(video) + track_count(sound), 0);
  muxer_add(self, video, sound);
  return muxer_finish(self);
}

buffer write_transport_stream(coded_track *video, coded_track *sound) {
  muxer *self = muxer_new(FFMPEG_MUXER(mpegts));
  // Every segment's times are moved alike, by enough to make those before the first frame positive.
  self->format->output_ts_offset = 10 * AV_TIME_BASE;
  self->format->max_delay = AV_TIME_BASE / 10;
  // Its packets' counters cannot go on from those of the segment before.
  check_encoding(av_opt_set(self->format->priv_data, "mpegts_flags", "initial_discontinuity", 0));
  check_encoding(av_opt_set_int(self->format->priv_data, "pat_period", INT32_MAX, 0));
  check_encoding(av_opt_set_int(self->format->priv_data, "sdt_period", INT32_MAX, 0));
  muxer_add(self, video, sound);
  return muxer_finish(self);
}
