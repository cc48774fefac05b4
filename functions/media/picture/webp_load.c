#include <math.h>
#include <webp/decode.h>
#include <webp/demux.h>

#include "io/bytes.h"
#include "picture/decoding.h"
#include "picture/exif.h"
#include "picture/vectors.h"

// libwebp's own parser of chunks wants the whole file in memory, so we walk them here:
//
//   file   "RIFF" | size (4) | "WEBP" | chunks
//   chunk  name (4) | size (4) | data, padded to an even size
//   VP8X   flags (1) | ...           comes first, if there is more than pixels
//   ANIM   background (4) | plays (2)
//   ANMF   position and size (12) | duration in ms (3) | ...
enum { FILE_HEADER_BYTES = 12, CHUNK_HEADER_BYTES = 8, FRAME_HEADER_BYTES = 16, MAX_CHUNKS = 1 << 16 };
enum { MAX_EXIF_BYTES = 1 << 20, MAX_PROFILE_BYTES = 4 << 20, FEATURES_BYTES = 32 };

// libwebp shrinks by averaging, which aliases a little. So it stops short, and our filter finishes.
enum { OVERSAMPLING = 3 };

// Its arithmetic overflows on a plane that is one sample wide. A strip this narrow is cheap to hold as it is.
enum { LEAST_SHRUNK_SIDE = 8 };

// Planes are held whole, and these take 24 MiB.
enum { MAX_PIXELS_IN_PLANES = 1 << 24 };

// A decoder stops within so many bytes of where its encoder did.
enum { SLACK_BYTES = 8 };

// What only decoding needs.
typedef struct {
  buffer profile;
  bool is_lossy;
  int64_t last_picture;  // Where the chunks of an animation's last frame begin, or else 0.
} details;

static void check(const reader *source, VP8StatusCode status) {
  if (status == VP8_STATUS_OUT_OF_MEMORY) dw_fail("memory_limit", "%s needs too much memory", source->key);
  if (status == VP8_STATUS_NOT_ENOUGH_DATA) reader_fail_truncated(source);
  if (status != VP8_STATUS_OK) {
    dw_fail("bad_media", "%s is a corrupt WebP: the decoder gave status %d", source->key, status);
  }
}

static void read_chunk(reader *source, const uint8_t *name, uint32_t size, picture_header *header, details *details) {
  uint8_t data[FRAME_HEADER_BYTES];
  if (memcmp(name, "EXIF", 4) == 0) {
    size = fmin(size, MAX_EXIF_BYTES);
    uint8_t *exif = allocate(size, 1);
    header->orientation = exif_read(exif, reader_read(source, exif, size)).orientation;
    free(exif);
  } else if (memcmp(name, "ANIM", 4) == 0) {
    reader_read_exactly(source, data, 6);
    header->plays = little16(data + 4);
  } else if (memcmp(name, "ANMF", 4) == 0) {
    reader_read_exactly(source, data, FRAME_HEADER_BYTES);
    header->frames++;
    if (details != NULL) details->last_picture = source->position;
    header->duration_ms += little32(data + 12) & 0xFFFFFF;
  } else if (memcmp(name, "VP8 ", 4) == 0 && details != NULL) {
    details->is_lossy = true;
  } else if (memcmp(name, "ICCP", 4) == 0 && details != NULL && details->profile.length == 0 &&
             size <= MAX_PROFILE_BYTES) {
    details->profile.length = reader_read(source, buffer_reserve(&details->profile, size), size);
  }
}

// `details` may be NULL.
static picture_header read_header(reader *source, details *details) {
  uint8_t head[FEATURES_BYTES];
  WebPBitstreamFeatures features;
  check(source, WebPGetFeatures(head, reader_read(source, head, sizeof head), &features));
  picture_header header = {"webp", features.width, features.height, .has_alpha = features.has_alpha};
  uint8_t flags = reader_sees(source, FILE_HEADER_BYTES, "VP8X") ? head[FILE_HEADER_BYTES + CHUNK_HEADER_BYTES] : 0;
  if ((flags & (EXIF_FLAG | ICCP_FLAG | ANIMATION_FLAG)) == 0) return header;

  int64_t end = CHUNK_HEADER_BYTES + (int64_t)little32(head + 4);
  source->position = FILE_HEADER_BYTES;
  uint8_t chunk[CHUNK_HEADER_BYTES];
  bool has_exif = false;
  for (int i = 0; source->position < end && reader_read(source, chunk, sizeof chunk) == sizeof chunk; i++) {
    if (i == MAX_CHUNKS) dw_fail("too_large", "%s is too large: it has over %d frames", source->key, MAX_CHUNKS);
    // Frames, or the orientation, may have been where these zeros are.
    bool lacks_exif = flags & EXIF_FLAG && !has_exif;
    if (little32(chunk) == 0 && (features.has_animation || lacks_exif)) reader_fail_truncated(source);
    if (little32(chunk) == 0) break;
    has_exif |= memcmp(chunk, "EXIF", 4) == 0;
    uint32_t size = little32(chunk + 4);
    int64_t next = source->position + size + size % 2;
    read_chunk(source, chunk, size, &header, details);
    source->position = next;
  }
  if (features.has_animation && header.frames == 0) reader_fail_truncated(source);
  if (!features.has_animation) header.frames = 0;
  return header;
}

picture_header webp_probe(reader *source) { return read_header(source, NULL); }

// Has libwebp crop and shrink one axis.
static void shrink_axis(span wanted, double scale, int *crop_start, int *crop_size, int *scaled_size) {
  *crop_start = (int)wanted.start & ~1;  // Colour has half the resolution.
  *crop_size = fmax(1, ceil(wanted.end) - *crop_start);
  *scaled_size = fmin(*crop_size, round(OVERSAMPLING * scale * *crop_size) + 2);
}

static WebPIDecoder *decoder_new(const reader *source, WebPDecoderConfig *config) {
  WebPIDecoder *decoder = WebPIDecode(NULL, 0, config);
  if (decoder == NULL) check(source, VP8_STATUS_OUT_OF_MEMORY);
  return decoder;
}

// Gives the decoder what comes before `end`, and returns whether it has all that it needs.
static bool feed(WebPIDecoder *decoder, reader *source, int64_t end) {
  VP8StatusCode status = VP8_STATUS_SUSPENDED;
  const uint8_t *bytes;
  for (size_t count; status == VP8_STATUS_SUSPENDED && source->position < end;) {
    if ((count = reader_borrow(source, &bytes, fmin(end - source->position, INT32_MAX))) == 0) break;
    status = WebPIAppend(decoder, bytes, count);
  }
  if (status != VP8_STATUS_SUSPENDED) check(source, status);
  return status == VP8_STATUS_OK;
}

// The zeros that the file ends in, if there are enough to be suspicious.
static int64_t count_last_zeros(reader *source, int64_t end) {
  uint8_t tail[2 * SLACK_BYTES];
  if (end < (int64_t)sizeof tail || dw_read(source->object, end - sizeof tail, tail, sizeof tail) < sizeof tail ||
      memcmp(tail, (uint8_t[sizeof tail]){0}, sizeof tail) != 0) {
    return 0;
  }
  int64_t zeros = 0;
  const uint8_t *bytes;
  source->position = 0;
  for (size_t count; (count = reader_borrow(source, &bytes, fmin(end - source->position, INT32_MAX))) > 0;) {
    for (size_t i = 0; i < count; i++) zeros = bytes[i] == 0 ? zeros + 1 : 0;
  }
  return zeros;
}

// Zeros are valid codes, so a copy that was interrupted decodes without an error. But a picture that truly ends in zeros
// needs all of them, and one that is padded needs none. Only a damaged one ends in their midst.
static void require_true_end(reader *source, int64_t last_picture) {
  uint8_t head[CHUNK_HEADER_BYTES];
  source->position = 0;
  reader_read_exactly(source, head, sizeof head);
  int64_t end = CHUNK_HEADER_BYTES + (int64_t)little32(head + 4), zeros = count_last_zeros(source, end);
  if (zeros == 0) return;
  WebPDecoderConfig config;
  WebPInitDecoderConfig(&config);
  config.output.colorspace = MODE_YUV;
  WebPIDecoder *decoder = decoder_new(source, &config);
  source->position = last_picture;
  bool is_padded = feed(decoder, source, end - zeros + SLACK_BYTES);
  if (!is_padded && (feed(decoder, source, end - SLACK_BYTES) || !feed(decoder, source, end))) {
    dw_fail("bad_media", "%s is a corrupt or truncated WebP: its picture runs into zeros", source->key);
  }
  WebPIDelete(decoder);
  WebPFreeDecBuffer(&config.output);
}

// WebP has JPEG's colours in the narrow range. Widening it after shrinking would leave some levels out.
static void push_widened(const uint8_t *rows, int stride, sample_grid grid, int plane, decoding *decoding) {
  v128_t zero = wasm_i16x8_splat(plane == 0 ? 16 : 128), wide_zero = wasm_i16x8_splat(plane == 0 ? 0 : 128);
  v128_t growth = wasm_i16x8_splat(INT16_MAX * (255.0 / (plane == 0 ? 219 : 224) - 1));
  uint8_t *row = dw_alloc(grid.width + VECTOR_BYTES);
  for (int y = 0; y < grid.height; y++) {
    memcpy(row, rows + y * stride, grid.width);
    for (int x = 0; x < grid.width; x += 8) {
      v128_t narrow = wasm_i16x8_sub(wasm_u16x8_load8x8(row + x), zero);
      store_as_pixels(row + x,
                      wasm_i16x8_add(wasm_i16x8_add(narrow, wide_zero), wasm_i16x8_relaxed_q15mulr(narrow, growth)), 8);
    }
    decoding_push(decoding, plane, row);
  }
  free(row);
}

static void push_planes(const WebPDecBuffer *decoded, sample_grid grid, decoding *decoding) {
  sample_grid halved = {(grid.width + 1) / 2, (grid.height + 1) / 2, 0.5, 0.5, grid.left, grid.top};
  decoding_expect_planes(decoding, RGB, (sample_grid[]){grid, halved, halved}, JPEG_COLOURS);
  const WebPYUVABuffer *planes = &decoded->u.YUVA;
  push_widened(planes->y, planes->y_stride, grid, 0, decoding);
  push_widened(planes->u, planes->u_stride, halved, 1, decoding);
  push_widened(planes->v, planes->v_stride, halved, 2, decoding);
}

static void push_rows(const WebPDecBuffer *decoded, layout layout, sample_grid grid, decoding *decoding) {
  decoding_expect_rows(decoding, layout, grid);
  for (int y = 0; y < grid.height; y++) decoding_push(decoding, 0, decoded->u.RGBA.rgba + y * decoded->u.RGBA.stride);
}

static void load_still(reader *source, decoding *decoding, bool has_alpha, bool is_lossy) {
  WebPDecoderConfig config;
  WebPInitDecoderConfig(&config);
  WebPDecoderOptions *options = &config.options;
  demand wanted = decoding_demand(decoding, 0);
  // Each row of alpha may be predicted from the one above, and libwebp skips the rows that it is told to cut off.
  if (has_alpha) wanted.y.start = 0;
  shrink_axis(wanted.x, wanted.x_scale, &options->crop_left, &options->crop_width, &options->scaled_width);
  shrink_axis(wanted.y, wanted.y_scale, &options->crop_top, &options->crop_height, &options->scaled_height);
  options->use_cropping = true;
  options->use_scaling = fmin(options->crop_width, options->crop_height) >= LEAST_SHRUNK_SIDE &&
                         (options->scaled_width < options->crop_width || options->scaled_height < options->crop_height);
  config.output.colorspace = has_alpha ? MODE_rgbA : MODE_RGB;
  // Our filter shrinks the stored planes faster than libwebp averages them. Their blocks' edges then hardly show.
  double scale = fmax(wanted.x_scale, wanted.y_scale);
  if (is_lossy && !has_alpha && scale < 1 && options->crop_width * options->crop_height <= MAX_PIXELS_IN_PLANES) {
    config.output.colorspace = MODE_YUV;
    options->use_scaling = false;
    options->bypass_filtering = scale < 0.25;
  }
  WebPIDecoder *decoder = decoder_new(source, &config);
  if (!feed(decoder, source, source->size)) reader_fail_truncated(source);
  WebPIDelete(decoder);

  const WebPDecBuffer *shrunk = &config.output;
  sample_grid grid = {
      .width = shrunk->width,
      .height = shrunk->height,
      .x_scale = (double)shrunk->width / options->crop_width,
      .y_scale = (double)shrunk->height / options->crop_height,
      .left = options->crop_left,
      .top = options->crop_top,
  };
  if (shrunk->colorspace == MODE_YUV) {
    push_planes(shrunk, grid, decoding);
  } else {
    push_rows(shrunk, has_alpha ? RGBA : RGB, grid, decoding);
  }
  WebPFreeDecBuffer(&config.output);
  decoding_end_frame(decoding, 0);
}

static void load_animation(reader *source, decoding *decoding, const picture_header *header) {
  buffer file = {0};
  file.length = reader_read(source, buffer_reserve(&file, source->size), source->size);
  if (file.length < CHUNK_HEADER_BYTES + (uint64_t)little32(file.bytes + 4)) reader_fail_truncated(source);
  WebPAnimDecoderOptions options = {.color_mode = MODE_rgbA};
  WebPAnimDecoder *decoder = WebPAnimDecoderNew(&(WebPData){file.bytes, file.length}, &options);
  if (decoder == NULL) check(source, VP8_STATUS_BITSTREAM_ERROR);
  picture canvas = {header->width, header->height, RGBA, NULL};
  int start_ms = 0, end_ms;
  for (bool wanted = true; wanted && WebPAnimDecoderHasMoreFrames(decoder); start_ms = end_ms) {
    if (!WebPAnimDecoderGetNext(decoder, &canvas.pixels, &end_ms)) check(source, VP8_STATUS_BITSTREAM_ERROR);
    wanted = decoding_take_frame(decoding, &canvas, (unsigned)end_ms - start_ms);
  }
  WebPAnimDecoderDelete(decoder);
  buffer_free(&file);
}

void webp_load(reader *source, decoding *decoding) {
  details details = {0};
  picture_header header = read_header(source, &details);
  decoding_start(decoding, &header, MAX_HELD_PIXELS);
  decoding_set_colours(decoding, colour_transform_from_profile(details.profile.bytes, details.profile.length, RGB_MODEL));
  buffer_free(&details.profile);
  require_true_end(source, header.frames > 0 ? details.last_picture : 0);
  source->position = 0;
  if (header.frames > 0) {
    load_animation(source, decoding, &header);
  } else {
    load_still(source, decoding, header.has_alpha, details.is_lossy || reader_sees(source, FILE_HEADER_BYTES, "VP8 "));
  }
}
