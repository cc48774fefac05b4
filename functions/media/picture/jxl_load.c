// Reads JPEG XL with libjxl, which hands over pieces of rows in squares of 256 pixels. A row is held until it is whole.

#include <jxl/decode.h>

#include "picture/decoding.h"

// The native build links Debian's own libjxl, in whose older releases these calls have one more parameter.
#if JPEGXL_NUMERIC_VERSION < JPEGXL_COMPUTE_NUMERIC_VERSION(0, 9, 0)
#define OF_THE_PIXELS NULL, JXL_COLOR_PROFILE_TARGET_DATA
#else
#define OF_THE_PIXELS JXL_COLOR_PROFILE_TARGET_DATA
#endif

typedef struct {
  uint8_t *pixels;
  uint32_t filled;
} partial_row;

typedef struct {
  reader *source;
  JxlDecoder *decoder;
  buffer input;
  JxlBasicInfo info;

  decoding *decoding;
  layout layout;
  colour_transform *early;  // If it is set, the pixels come in 16 bits, and it is applied before they are shrunk.
  partial_row *rows;
  uint32_t rows_pushed;
} jxl;

static _Noreturn void refuse(const jxl *self, const char *cause) {
  dw_fail("bad_media", "%s is a corrupt or unsupported JPEG XL: %s", self->source->key, cause);
}

static void check(const jxl *self, JxlDecoderStatus status) {
  if (status == JXL_DEC_ERROR) refuse(self, "it cannot be decoded");
}

// libjxl would report a lack of memory as it does damage.
static void *take_memory(void *unused, size_t bytes) { return (void)unused, allocate(bytes, 1); }
static void give_memory_back(void *unused, void *block) { (void)unused, free(block); }

// The decoder must be given again whatever it has left of its last input.
static void feed(jxl *self) {
  size_t left = JxlDecoderReleaseInput(self->decoder);
  if (left > 0) memmove(self->input.bytes, self->input.bytes + self->input.length - left, left);
  self->input.length = left;
  const uint8_t *bytes;
  size_t count = reader_borrow(self->source, &bytes, SIZE_MAX);
  if (count == 0) reader_fail_truncated(self->source);
  buffer_append(&self->input, bytes, count);
  check(self, JxlDecoderSetInput(self->decoder, self->input.bytes, self->input.length));
}

static JxlDecoderStatus next_event(jxl *self) {
  JxlDecoderStatus status;
  while ((status = JxlDecoderProcessInput(self->decoder)) == JXL_DEC_NEED_MORE_INPUT) feed(self);
  check(self, status);
  return status;
}

static void await(jxl *self, JxlDecoderStatus event) {
  if (next_event(self) != event) refuse(self, "it lacks a header or a frame");
}

static jxl jxl_open(reader *source, int events) {
  jxl self = {.source = source, .decoder = JxlDecoderCreate(&(JxlMemoryManager){NULL, take_memory, give_memory_back})};
  source->position = 0;
  check(&self, JxlDecoderSubscribeEvents(self.decoder, JXL_DEC_BASIC_INFO | events));
  check(&self, JxlDecoderSetKeepOrientation(self.decoder, true));
  check(&self, JxlDecoderSetUnpremultiplyAlpha(self.decoder, true));
  await(&self, JXL_DEC_BASIC_INFO);
  check(&self, JxlDecoderGetBasicInfo(self.decoder, &self.info));
  return self;
}

static void jxl_close(jxl *self) {
  JxlDecoderDestroy(self->decoder);
  buffer_free(&self->input);
}

static int duration_ms(const jxl *self) {
  JxlFrameHeader frame;
  check(self, JxlDecoderGetFrameHeader(self->decoder, &frame));
  const JxlAnimationHeader *ticks = &self->info.animation;
  double ms = self->info.have_animation ? 1000.0 * frame.duration * ticks->tps_denominator / ticks->tps_numerator : 0;
  return ms < UINT16_MAX ? ms + 0.5 : UINT16_MAX;
}

picture_header jxl_probe(reader *source) {
  jxl self = jxl_open(source, JXL_DEC_FRAME);
  picture_header header = {"jxl", self.info.xsize, self.info.ysize, orientation_from_tag(self.info.orientation),
                           .has_alpha = self.info.alpha_bits > 0};
  while (self.info.have_animation && next_event(&self) == JXL_DEC_FRAME) {
    header.frames++;
    header.duration_ms += duration_ms(&self);
    header.plays = self.info.animation.num_loops;
  }
  jxl_close(&self);
  return header;
}

// Every file has this field. If nobody stated it, it holds the format's default, or all that PQ can express.
static peak_light stated_peak(const jxl *self) {
  enum { DEFAULT_NITS = 255, DEFAULT_PQ_NITS = 10000 };
  double nits = self->info.intensity_target;
  return (peak_light){.content = nits == DEFAULT_NITS || nits == DEFAULT_PQ_NITS ? 0 : nits};
}

// A lossy picture is stored in a colour space of the format's own, from which libjxl goes straight to sRGB.
static colour_transform *transform_of(const jxl *self) {
  bool is_grey = self->info.num_color_channels == GREY;
  JxlColorEncoding stated;
  if (JxlDecoderGetColorAsEncodedProfile(self->decoder, OF_THE_PIXELS, &stated) == JXL_DEC_SUCCESS &&
      is_hdr(stated.transfer_function)) {
    return colour_transform_from_code_points(
        stated.primaries == JXL_PRIMARIES_P3 ? DISPLAY_P3_PRIMARIES : (int)stated.primaries, stated.transfer_function,
        true, stated_peak(self));
  }
  if (!self->info.uses_original_profile) {
    JxlColorEncoding srgb = {.color_space = is_grey ? JXL_COLOR_SPACE_GRAY : JXL_COLOR_SPACE_RGB,
                             .white_point = JXL_WHITE_POINT_D65,
                             .primaries = JXL_PRIMARIES_SRGB,
                             .transfer_function = JXL_TRANSFER_FUNCTION_SRGB};
    check(self, JxlDecoderSetPreferredColorProfile(self->decoder, &srgb));
    return NULL;
  }
  size_t length = 0;
  if (JxlDecoderGetICCProfileSize(self->decoder, OF_THE_PIXELS, &length) != JXL_DEC_SUCCESS) return NULL;
  uint8_t *profile = allocate(length, 1);
  check(self, JxlDecoderGetColorAsICCProfile(self->decoder, OF_THE_PIXELS, profile, length));
  colour_transform *transform = colour_transform_from_profile(profile, length, is_grey ? GREY_MODEL : RGB_MODEL);
  free(profile);
  return transform;
}

// Black ink is a channel apart, without which the other three would pass for RGB.
static void require_no_inks(const jxl *self) {
  for (size_t i = 0; i < self->info.num_extra_channels; i++) {
    JxlExtraChannelInfo channel;
    check(self, JxlDecoderGetExtraChannelInfo(self->decoder, i, &channel));
    if (channel.type == JXL_CHANNEL_BLACK) refuse(self, "it is in CMYK");
  }
}

static void take_pixels(void *state, size_t x, size_t y, size_t count, const void *pixels) {
  jxl *self = state;
  partial_row *row = &self->rows[y];
  if (row->pixels == NULL) row->pixels = allocate(self->info.xsize, self->layout);
  uint8_t *to = row->pixels + x * self->layout;
  if (self->early != NULL) {
    narrow_pixels(self->early, pixels, to, count);
  } else {
    memcpy(to, pixels, count * self->layout);
    if (self->layout == RGBA) premultiply(to, count);
  }
  row->filled += count;
  for (row = &self->rows[self->rows_pushed]; row->filled == self->info.xsize; row++, self->rows_pushed++) {
    decoding_push(self->decoding, 0, row->pixels);
    free(row->pixels);
    *row = (partial_row){0};
  }
}

static void push_frame(jxl *self) {
  JxlPixelFormat format = {.num_channels = self->layout,
                           .data_type = self->early != NULL ? JXL_TYPE_UINT16 : JXL_TYPE_UINT8};
  decoding_expect_rows(self->decoding, self->layout, whole_grid(self->info.xsize, self->info.ysize));
  self->rows_pushed = 0;
  await(self, JXL_DEC_NEED_IMAGE_OUT_BUFFER);
  check(self, JxlDecoderSetImageOutCallback(self->decoder, &format, take_pixels, self));
  await(self, JXL_DEC_FULL_IMAGE);
  if (self->rows_pushed != self->info.ysize) refuse(self, "a frame lacks some of its pixels");
}

void jxl_load(reader *source, decoding *decoding) {
  picture_header header = jxl_probe(source);
  decoding_start(decoding, &header, MAX_HELD_PIXELS);
  jxl self = jxl_open(source, JXL_DEC_COLOR_ENCODING | JXL_DEC_FRAME | JXL_DEC_FULL_IMAGE);
  require_no_inks(&self);
  await(&self, JXL_DEC_COLOR_ENCODING);
  colour_transform *colours = transform_of(&self);
  if (self.info.bits_per_sample > 8 && colour_transform_needs_depth(colours)) {
    self.early = colours;
  } else {
    decoding_set_colours(decoding, colours);
  }
  self.decoding = decoding;
  self.layout = header.has_alpha || self.early != NULL ? RGBA : self.info.num_color_channels;
  self.rows = dw_alloc((header.height + 1) * sizeof *self.rows);
  for (bool wanted = true; wanted && next_event(&self) == JXL_DEC_FRAME;) {
    int shown_for = duration_ms(&self);
    push_frame(&self);
    wanted = decoding_end_frame(decoding, shown_for);
  }
  free(self.rows);
  colour_transform_free(self.early);
  jxl_close(&self);
}
