#include "picture/heif_tile.h"

#include <dav1d/dav1d.h>
#include <libavutil/pixdesc.h>
#include <zlib.h>

#include "hevc/still.h"
#include "io/bytes.h"
#include "io/ffmpeg.h"
#include "picture/frame_light.h"

// Encoders round a picture up to whole blocks. One that is larger still than its item claims is a bomb.
enum { MAX_PADDING = 128 };

// Several tiles may name the same bytes, so a small file could otherwise have gigabytes parsed.
enum { MAX_READS_OF_A_BYTE = 4, SPARE_BYTES = 1 << 20 };

// The decoder of AV1 looks so far beyond the codes that it needs.
enum { AV1_LOOKAHEAD_BYTES = 2 };

// Halving hides the edges of blocks that are quantised no more coarsely than this (journal 1642).
enum { QP_THAT_HALVING_HIDES = 30 };

struct tile_decoder {
  heif_file *file;
  tile_shrinking shrinking;
  buffer data;
  int next_sample;

  AVCodecContext *hevc;
  const uint8_t *hevc_configuration;
  AVFrame *frame;

  Dav1dContext *av1;
  Dav1dPicture av1_picture;
};

tile_decoder *tile_decoder_new(heif_file *file, tile_shrinking shrinking) {
  tile_decoder *self = dw_alloc(sizeof *self);
  self->file = file;
  self->shrinking = shrinking;
  return self;
}

void tile_decoder_free(tile_decoder *self) {
  if (self == NULL) return;
  hevc_still_release();
  av_frame_free(&self->frame);
  avcodec_free_context(&self->hevc);
  if (self->av1 != NULL) {
    dav1d_picture_unref(&self->av1_picture);
    dav1d_close(&self->av1);
  }
  buffer_free(&self->data);
  free(self);
}

static void check(const tile_decoder *self, int status) {
  if (status == -ENOMEM) dw_fail("memory_limit", "%s needs too much memory", self->file->source->key);
  if (status < 0) heif_fail(self->file->source, "a tile cannot be decoded, or is larger than it claims");
}

static int64_t most_pixels(const heif_item *item) {
  return (int64_t)(item->width + MAX_PADDING) * (item->height + MAX_PADDING);
}

static void read_next_data(tile_decoder *self, const heif_item *item) {
  const reader *source = self->file->source;
  self->data.length = 0;
  if (item->samples != NULL) {
    const heif_sample *sample = &item->samples[self->next_sample++];
    heif_read_range(self->file->source, sample->offset, sample->length, &self->data);
  } else {
    heif_read_item(self->file, item, &self->data);
  }
  self->file->bytes_decoded += self->data.length;
  if (self->data.length == 0) heif_fail(source, "a tile is empty");
  if (self->file->bytes_decoded > MAX_READS_OF_A_BYTE * source->size + SPARE_BYTES) {
    dw_fail("too_large", "%s is too large: its tiles name the same bytes again and again", source->key);
  }
}

static void open_hevc(tile_decoder *self, const heif_item *item) {
  const AVCodec *codec = hevc_decoder();
  av_log_set_level(AV_LOG_QUIET);
  avcodec_free_context(&self->hevc);
  if (self->frame == NULL) self->frame = av_frame_alloc();
  AVCodecContext *hevc = self->hevc = avcodec_alloc_context3(codec);
  size_t length = item->configuration.end - item->configuration.at;
  if (hevc == NULL || self->frame == NULL) check(self, -ENOMEM);
  hevc->extradata = av_mallocz(length + AV_INPUT_BUFFER_PADDING_SIZE);
  if (hevc->extradata == NULL) check(self, -ENOMEM);
  memcpy(hevc->extradata, item->configuration.at, hevc->extradata_size = length);
  hevc->thread_count = 1;
  hevc->flags |= AV_CODEC_FLAG_UNALIGNED;  // Otherwise it rounds a crop on the left down.
  hevc->max_pixels = most_pixels(item);
  hevc->err_recognition = AV_EF_EXPLODE;
  hevc->skip_loop_filter = self->shrinking == SHRINKS_MUCH ? AVDISCARD_ALL : AVDISCARD_DEFAULT;
  check(self, avcodec_open2(hevc, codec, NULL));
  self->hevc_configuration = item->configuration.at;
}

static void send_to_ffmpeg(tile_decoder *self) {
  AVPacket *packet = av_packet_alloc();
  check(self, packet == NULL ? -ENOMEM : av_new_packet(packet, self->data.length));
  memcpy(packet->data, self->data.bytes, self->data.length);
  int status = avcodec_send_packet(self->hevc, packet);
  // FFmpeg reports a picture over `max_pixels` as a lack of memory.
  check(self, (int64_t)self->hevc->width * self->hevc->height > self->hevc->max_pixels ? -EINVAL : status);
  av_packet_free(&packet);
}

static tile tile_of(const AVFrame *frame) {
  const AVPixFmtDescriptor *pixels = av_pix_fmt_desc_get(frame->format);
  return (tile){
      .format = {pixels->nb_components, pixels->log2_chroma_w, pixels->log2_chroma_h, pixels->comp[0].depth,
                 frame->color_primaries, frame->color_trc, frame->colorspace, frame->color_range == AVCOL_RANGE_JPEG,
                 frame_peak_light(frame)},
      .width = frame->width,
      .height = frame->height,
      .planes = {frame->data[0], frame->data[1], frame->data[2]},
      .strides = {frame->linesize[0], frame->linesize[1], frame->linesize[2]},
  };
}

static tile decode_with_ffmpeg(tile_decoder *self, const heif_item *item) {
  if (self->hevc_configuration != item->configuration.at) open_hevc(self, item);
  av_frame_unref(self->frame);
  avcodec_flush_buffers(self->hevc);
  send_to_ffmpeg(self);
  check(self, avcodec_send_packet(self->hevc, NULL));
  check(self, avcodec_receive_frame(self->hevc, self->frame));
  return tile_of(self->frame);
}

// HEVC stores frames out of order, so the next one may need any number of further samples.
static tile decode_next_hevc_frame(tile_decoder *self, const heif_item *item) {
  if (self->hevc == NULL) open_hevc(self, item);
  int status;
  while ((status = avcodec_receive_frame(self->hevc, self->frame)) == AVERROR(EAGAIN)) {
    if (self->next_sample < item->sample_count) {
      read_next_data(self, item);
      send_to_ffmpeg(self);
    } else {
      check(self, avcodec_send_packet(self->hevc, NULL));
    }
  }
  check(self, status);
  return tile_of(self->frame);
}

static tile decode_hevc(tile_decoder *self, const heif_item *item) {
  if (hevc_decoder() == NULL) heif_fail(self->file->source, "this build leaves out HEVC");
  if (item->configuration.at == NULL) heif_fail(self->file->source, "a tile has no configuration");
  if (item->samples != NULL) return decode_next_hevc_frame(self, item);
  read_next_data(self, item);
  coded_bytes configuration = {item->configuration.at, item->configuration.end - item->configuration.at};
  coded_bytes data = {self->data.bytes, self->data.length};
  int max_qp = self->shrinking == SHRINKS_MUCH ? HEVC_MAX_QP : QP_THAT_HALVING_HIDES;
  hevc_picture still;
  if (self->shrinking == SHRINKS_LITTLE || !hevc_still_decode(configuration, data, most_pixels(item), max_qp, &still)) {
    return decode_with_ffmpeg(self, item);
  }
  coded_appearance colours = still.colours;
  return (tile){
      .format = {RGB, 1, 1, 8, colours.primaries, colours.transfer, colours.matrix, .full_range = colours.full_range},
      .width = still.width,
      .height = still.height,
      .planes = {still.planes[0], still.planes[1], still.planes[2]},
      .strides = {still.strides[0], still.strides[1], still.strides[2]},
  };
}

static void open_av1(tile_decoder *self, const heif_item *item) {
  Dav1dSettings settings;
  dav1d_default_settings(&settings);
  settings.n_threads = settings.max_frame_delay = 1;
  settings.all_layers = false;
  settings.frame_size_limit = most_pixels(item);
  settings.logger.callback = NULL;
  settings.apply_grain = self->shrinking != SHRINKS_MUCH;
  settings.inloop_filters = self->shrinking == SHRINKS_MUCH ? DAV1D_INLOOPFILTER_NONE : DAV1D_INLOOPFILTER_ALL;
  check(self, dav1d_open(&self->av1, &settings));
}

// The display's light has 8 bits of fraction.
static peak_light av1_peak_light(const Dav1dPicture *picture) {
  return (peak_light){picture->content_light != NULL ? picture->content_light->max_content_light_level : 0,
                      picture->mastering_display != NULL ? picture->mastering_display->max_luminance / 256.0 : 0};
}

static tile decode_av1(tile_decoder *self, const heif_item *item) {
  if (self->av1 == NULL) open_av1(self, item);
  Dav1dPicture *picture = &self->av1_picture;
  dav1d_picture_unref(picture);
  if (item->samples == NULL) dav1d_flush(self->av1);
  Dav1dData data;
  uint8_t *bytes = dav1d_data_create(&data, self->data.length);
  if (bytes == NULL) check(self, -ENOMEM);
  memcpy(bytes, self->data.bytes, self->data.length);
  check(self, dav1d_send_data(self->av1, &data));
  check(self, dav1d_get_picture(self->av1, picture));

  const Dav1dSequenceHeader *sequence = picture->seq_hdr;
  enum Dav1dPixelLayout layout = picture->p.layout;
  return (tile){
      .format = {layout == DAV1D_PIXEL_LAYOUT_I400 ? 1 : RGB, layout != DAV1D_PIXEL_LAYOUT_I444,
                 layout == DAV1D_PIXEL_LAYOUT_I420, picture->p.bpc, sequence->pri, sequence->trc, sequence->mtrx,
                 sequence->color_range, av1_peak_light(picture)},
      .width = picture->p.w,
      .height = picture->p.h,
      .planes = {picture->data[0], picture->data[1], picture->data[2]},
      .strides = {picture->stride[0], picture->stride[1], picture->stride[1]},
  };
}

static uLong checksum_of(tile self) {
  uLong sum = 0;
  for (int plane = 0; plane < self.format.planes; plane++) {
    int x_shift = plane > 0 && self.format.chroma_x_shift, y_shift = plane > 0 && self.format.chroma_y_shift;
    for (int y = 0; y < self.height >> y_shift; y++) {
      sum = crc32(sum, self.planes[plane] + y * self.strides[plane], (self.width >> x_shift) * (self.format.bits > 8 ? 2 : 1));
    }
  }
  return sum;
}

// Zeros are valid codes, so a copy that was interrupted decodes without an error. But AV1 ends its codes with a set bit.
// Zeros after that are padding, which can be changed without changing the picture.
static tile decode_whole_av1(tile_decoder *self, const heif_item *item) {
  read_next_data(self, item);
  size_t zeros = 0;
  while (zeros < self->data.length && self->data.bytes[self->data.length - zeros - 1] == 0) zeros++;
  // A frame of a sequence cannot be decoded twice.
  if (zeros <= AV1_LOOKAHEAD_BYTES || item->samples != NULL) return decode_av1(self, item);
  uLong checksum = checksum_of(decode_av1(self, item));
  zeros -= AV1_LOOKAHEAD_BYTES;
  memset(self->data.bytes + self->data.length - zeros, 0xA5, zeros);
  tile result = decode_av1(self, item);
  if (checksum_of(result) != checksum) heif_fail(self->file->source, "a tile runs into zeros");
  return result;
}

tile tile_decode(tile_decoder *self, const heif_item *item) {
  const reader *source = self->file->source;
  bool is_av1 = strcmp(item->type, "av01") == 0;
  if (!is_av1 && strcmp(item->type, "hvc1") != 0) {
    dw_fail("bad_media", "%s is an unsupported HEIF picture: its item is of the type \"%s\"", source->key, item->type);
  }
  tile result = is_av1 ? decode_whole_av1(self, item) : decode_hevc(self, item);
  if (result.width < (int)item->width || result.height < (int)item->height) {
    heif_fail(source, "a tile is smaller than it claims");
  }
  return result;
}

void tile_narrow_row(const tile *self, int plane, int y, int count, uint8_t *to) {
  const uint8_t *from = self->planes[plane] + y * self->strides[plane];
  int extra_bits = self->format.bits - 8;
  if (extra_bits == 0) {
    memcpy(to, from, count);
    return;
  }
  for (int x = 0; x < count; x++) to[x] = clamp_to_byte((little16(from + 2 * x) + (1 << (extra_bits - 1))) >> extra_bits);
}
