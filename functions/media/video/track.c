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

static AVFormatContext *new_muxer(const AVOutputFormat *format) {
  AVFormatContext *muxer;
  check_encoding(avformat_alloc_output_context2(&muxer, format, NULL, NULL));
  muxer->flags |= AVFMT_FLAG_BITEXACT;
  muxer->max_interleave_delta = 0;  // It gets one track after the other, and must wait for the second.
  return muxer;
}

static buffer write_tracks(AVFormatContext *muxer, coded_track *video, coded_track *sound) {
  coded_track *tracks[TRACKS] = {video, sound};
  int count = sound->codec == NULL ? 1 : TRACKS;
  memory_file file = {0};
  // Releases of FFmpeg differ in whether the bytes are const.
  muxer->pb = allocated(avio_alloc_context(allocated(av_malloc(MUXER_BUFFER_BYTES)), MUXER_BUFFER_BYTES, true, &file, NULL,
                                           (void *)on_write, on_seek));
  for (int i = 0; i < count; i++) {
    AVStream *stream = allocated(avformat_new_stream(muxer, NULL));
    check_encoding(avcodec_parameters_copy(stream->codecpar, tracks[i]->codec));
    stream->time_base = (AVRational){1, tracks[i]->units_per_second};
  }
  check_encoding(avformat_write_header(muxer, NULL));
  for (int i = 0; i < count; i++) {
    AVPacket **packets = track_packets(tracks[i]);
    for (int j = 0; j < track_count(tracks[i]); j++) {
      packets[j]->stream_index = i;
      av_packet_rescale_ts(packets[j], (AVRational){1, tracks[i]->units_per_second}, muxer->streams[i]->time_base);
      check_encoding(av_interleaved_write_frame(muxer, packets[j]));
    }
    track_free(tracks[i]);
  }
  check_encoding(av_write_trailer(muxer));
  av_free(muxer->pb->buffer);
  avio_context_free(&muxer->pb);
  avformat_free_context(muxer);
  return file.written;
}

buffer write_mp4(coded_track *video, coded_track *sound) {
  // Room for the index is kept free, since FFmpeg would need a second handle on the file to move it forward afterwards.
  enum { INDEX_HEADER_BYTES = 2048, MOST_INDEX_BYTES_PER_PACKET = 32 };
  AVFormatContext *muxer = new_muxer(FFMPEG_MUXER(mp4));
  int index_bytes = INDEX_HEADER_BYTES + MOST_INDEX_BYTES_PER_PACKET * (track_count(video) + track_count(sound));
  check_encoding(av_opt_set_int(muxer->priv_data, "moov_size", index_bytes, 0));
  return write_tracks(muxer, video, sound);
}

buffer write_transport_stream(coded_track *video, coded_track *sound) {
  AVFormatContext *muxer = new_muxer(FFMPEG_MUXER(mpegts));
  // Every segment's times are moved alike, by enough to make those before the first frame positive.
  muxer->output_ts_offset = 10 * AV_TIME_BASE;
  muxer->max_delay = AV_TIME_BASE / 10;
  // Its packets' counters cannot go on from those of the segment before.
  check_encoding(av_opt_set(muxer->priv_data, "mpegts_flags", "initial_discontinuity", 0));
  check_encoding(av_opt_set_int(muxer->priv_data, "pat_period", INT32_MAX, 0));
  check_encoding(av_opt_set_int(muxer->priv_data, "sdt_period", INT32_MAX, 0));
  return write_tracks(muxer, video, sound);
}
