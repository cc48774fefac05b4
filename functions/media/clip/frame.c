#include "clip/frame.h"

#include <libavutil/pixdesc.h>

#include "io/vectors.h"
#include "picture/frame_light.h"

enum { NO_COLOUR = 128 };

plane plane_of(const AVFrame *frame, int component) {
  const AVPixFmtDescriptor *format = av_pix_fmt_desc_get(frame->format);
  int x_shift = component == 0 ? 0 : format->log2_chroma_w, y_shift = component == 0 ? 0 : format->log2_chroma_h;
  return (plane){frame->data[component],
                 frame->linesize[component],
                 AV_CEIL_RSHIFT(frame->width, x_shift),
                 AV_CEIL_RSHIFT(frame->height, y_shift),
                 format->comp[component].depth,
                 x_shift,
                 y_shift};
}

static bool is_grey(const AVFrame *frame) { return av_pix_fmt_desc_get(frame->format)->nb_components < RGB; }
bool is_rgb(const AVFrame *frame) { return av_pix_fmt_desc_get(frame->format)->flags & AV_PIX_FMT_FLAG_RGB; }

// These exist only for deep video, so a tag that names one of them in a clip of 8 bits is a mistake.
static bool needs_deep_samples(enum AVColorSpace matrix) {
  return matrix == AVCOL_SPC_BT2020_CL || matrix == AVCOL_SPC_SMPTE2085 || matrix == AVCOL_SPC_CHROMA_DERIVED_CL ||
         matrix == AVCOL_SPC_ICTCP;
}

// The standard for such a clip, which is what players assume (journal 1581).
static enum AVColorSpace usual_matrix(const AVFrame *frame) {
  enum { LEAST_HD_LINES = 720 };
  if (frame->color_primaries == AVCOL_PRI_BT2020 || is_hdr(frame->color_trc)) return AVCOL_SPC_BT2020_NCL;
  return frame->height >= LEAST_HD_LINES ? AVCOL_SPC_BT709 : AVCOL_SPC_SMPTE170M;
}

static colour_standard standard_of(const container *file, const AVFrame *frame, enum AVColorSpace matrix) {
  if (is_rgb(frame)) return (colour_standard){.full_range = frame->color_range != AVCOL_RANGE_MPEG};
  bool full_range = frame->color_range == AVCOL_RANGE_JPEG;
  switch (matrix) {
    case AVCOL_SPC_BT470BG:
    case AVCOL_SPC_SMPTE170M: return (colour_standard){0.299, 0.114, full_range};
    case AVCOL_SPC_BT709: return (colour_standard){0.2126, 0.0722, full_range};
    case AVCOL_SPC_BT2020_NCL: return (colour_standard){0.2627, 0.0593, full_range};
    case AVCOL_SPC_FCC: return (colour_standard){0.30, 0.11, full_range};
    case AVCOL_SPC_SMPTE240M: return (colour_standard){0.212, 0.087, full_range};
    default:
      if (matrix == AVCOL_SPC_YCGCO || matrix == AVCOL_SPC_CHROMA_DERIVED_NCL ||
          (needs_deep_samples(matrix) && plane_of(frame, 0).depth > 8)) {
        dw_fail("bad_media", "%s is unsupported: its colour matrix is %s", file->source.key, av_color_space_name(matrix));
      }
      return standard_of(file, frame, usual_matrix(frame));
  }
}

// ---- Colours that are already those of sRGB, near enough. Each plane is resized by itself, in 8 bits. ----

static void narrow_row(uint8_t *restrict to, const uint16_t *restrict from, int width, int extra_bits) {
  for (int x = 0; x < width; x++) to[x] = FFMIN(UINT8_MAX, (from[x] + (1 << extra_bits >> 1)) >> extra_bits);
}

// Gives the row in 8 bits. `spare` has room for it.
static const uint8_t *row_of(plane plane, int y, uint8_t *spare) {
  const uint8_t *row = plane.samples + y * plane.stride;
  if (plane.depth <= 8) return row;
  narrow_row(spare, (const uint16_t *)row, plane.width, plane.depth - 8);
  return spare;
}

picture resize_plane(plane plane, resizing plan) {
  plan = plan_for_plane(plan, 1.0 / (1 << plane.x_shift), 1.0 / (1 << plane.y_shift));
  resizer *resizer = resizer_new(plan, plane.width, plane.height, GREY);
  uint8_t *spare = allocate(plane.width, 1);
  for (int y = 0; y < plane.height; y++) resizer_push(resizer, row_of(plane, y, spare));
  free(spare);
  return resizer_finish(resizer);
}

static picture colourless_plane(resizing plan) {
  picture result = picture_new(plan.width, plan.height, GREY);
  memset(result.pixels, NO_COLOUR, (size_t)plan.width * plan.height);
  return result;
}

static picture convert_plain(const AVFrame *frame, colour_standard standard, resizing plan) {
  picture planes[RGB];
  for (int c = 0; c < RGB; c++) {
    planes[c] = c > 0 && is_grey(frame) ? colourless_plane(plan) : resize_plane(plane_of(frame, c), plan);
  }
  return planes_to_rgb(planes, standard);
}

// ---- Transparency. Each pixel is premultiplied before it is resized, so that hidden colours do not seep into edges. ----

// Each pixel gets its own sample of a plane that has fewer, since a shared one may lie under opaque and clear pixels.
static picture resize_premultiplied(plane colours, plane alpha, int black, resizing plan) {
  resizer *resizer = resizer_new(plan, alpha.width, alpha.height, GREY);
  uint8_t *row = allocate(alpha.width, 2), *spare = row + alpha.width;
  for (int y = 0; y < alpha.height; y++) {
    const uint8_t *samples = row_of(colours, y >> colours.y_shift, spare);
    for (int x = 0; x < alpha.width; x++) row[x] = samples[x >> colours.x_shift];
    premultiply_plane(row, alpha.width, row_of(alpha, y, spare), 0, black);
    resizer_push(resizer, row);
  }
  free(row);
  return resizer_finish(resizer);
}

static void map_premultiplied(const tone_mapping *mapping, picture *self) {
  size_t count = (size_t)self->width * self->height;
  unpremultiply(self->pixels, count);
  tone_map_pixels(mapping, self->pixels, NULL, count, RGBA, 0, UINT8_MAX);
  premultiply(self->pixels, count);
}

// `mapping` may be NULL.
static picture convert_transparent(const AVFrame *frame, plane alpha, colour_standard standard, resizing plan,
                                   const tone_mapping *mapping) {
  picture planes[RGB], alphas = resize_plane(alpha, plan);
  for (int c = 0; c < RGB; c++) {
    int black = black_of_plane(standard, c);
    planes[c] = c > 0 && is_grey(frame) ? colourless_plane(plan) : resize_premultiplied(plane_of(frame, c), alpha, black, plan);
  }
  picture result = planes_to_rgb(planes, standard);
  picture_add_alpha(&result, &alphas);
  if (mapping != NULL) map_premultiplied(mapping, &result);
  picture_tidy_alpha(&result);
  return result;
}

// ---- HDR and wide gamuts. Eight bits of those would show bands, so blocks of pixels are averaged at full precision,
// down to somewhat more than the size that is wanted. The resizer does the rest, after tone mapping. ----

static const double LEFT_FOR_THE_RESIZER = 1.5;

// It may read and spoil a few more.
static void add_pairs(uint32_t *sums, int count) {
  ROLLED (int i = 0; i < count; i += 4) {
    v128_t a = wasm_v128_load(sums + 2 * i), b = wasm_v128_load(sums + 2 * i + 4);
    wasm_v128_store(sums + i, wasm_i32x4_shuffle(a, b, 0, 2, 4, 6) + wasm_i32x4_shuffle(a, b, 1, 3, 5, 7));
  }
}

// Averages the samples under one row of blocks of `side` x `side` pixels, on the scale of an 8-bit sample.
static void average_blocks(float *means, int count, plane plane, int block_row, int side, uint32_t *restrict sums) {
  int top = block_row * side >> plane.y_shift;
  int bottom = FFMIN(plane.height, AV_CEIL_RSHIFT((block_row + 1) * side, plane.y_shift));
  memset(sums, 0, plane.width * sizeof *sums);
  for (int y = top; y < bottom; y++) {
    const uint8_t *restrict row = plane.samples + y * plane.stride;
    if (plane.depth > 8) {
      for (int x = 0; x < plane.width; x++) sums[x] += ((const uint16_t *)row)[x];
    } else {
      for (int x = 0; x < plane.width; x++) sums[x] += row[x];
    }
  }
  // Most blocks are as wide as a power of two, and loops over all of those become vector instructions.
  int span = side >> plane.x_shift, even = span << plane.x_shift == side && (span & (span - 1)) == 0 && side <= 128 ? plane.width / span : 0;
  for (int i = even; i < count; i++) {
    int left = i * side >> plane.x_shift, right = FFMIN(plane.width, AV_CEIL_RSHIFT((i + 1) * side, plane.x_shift));
    uint64_t sum = 0;
    for (int x = left; x < right; x++) sum += sums[x];
    means[i] = (float)(int64_t)sum / ((float)((right - left) * (bottom - top)) * (1 << (plane.depth - 8)));
  }
  for (int left = span; left > 1 && even > 0; left /= 2) add_pairs(sums, even * left / 2);
  float divisor = (float)(span * (bottom - top)) * (1 << (plane.depth - 8));
  for (int i = 0; i < even; i++) means[i] = (float)(int32_t)sums[i] / divisor;
}

static picture convert_mapped(const AVFrame *frame, colour_standard standard, resizing plan, const tone_mapping *mapping) {
  double shrink = fmin((plan.x.end - plan.x.start) / plan.width, (plan.y.end - plan.y.start) / plan.height);
  int side = fmax(1, shrink / LEFT_FOR_THE_RESIZER);
  int width = (frame->width + side - 1) / side, height = (frame->height + side - 1) / side;
  resizer *resizer = resizer_new(plan_for_plane(plan, 1.0 / side, 1.0 / side), width, height, RGB);
  int stride = FFALIGN(width, 4);
  float *means = dw_alloc(RGB * sizeof(float) * stride), *rows[RGB] = {means, means + stride, means + 2 * stride};
  uint32_t *sums = allocate(frame->width + 8, sizeof *sums);
  uint8_t *mapped = allocate(width, RGB);
  for (int y = 0; y < height; y++) {
    for (int c = 0; c < RGB; c++) {
      if (c > 0 && is_grey(frame)) {
        for (int x = 0; x < width; x++) rows[c][x] = NO_COLOUR;
      } else {
        average_blocks(rows[c], width, plane_of(frame, c), y, side, sums);
      }
    }
    apply_matrix(rows, width, standard);
    tone_map_rows(mapping, rows, width, mapped);
    resizer_push(resizer, mapped);
  }
  free(mapped);
  free(sums);
  free(means);
  return resizer_finish(resizer);
}

static peak_light track_peak_light(const AVStream *track) {
  return peak_light_of((const void *)track_side_data(track, AV_PKT_DATA_CONTENT_LIGHT_LEVEL),
                       (const void *)track_side_data(track, AV_PKT_DATA_MASTERING_DISPLAY_METADATA));
}

// An encoder that says nothing about the matrix has only the default range, too. VP8 has no way to name a matrix,
// although its decoder reports one.
static void complete_colour_description(AVFrame *frame, const AVCodecParameters *track) {
  if (frame->colorspace == AVCOL_SPC_UNSPECIFIED || track->codec_id == AV_CODEC_ID_VP8) {
    frame->colorspace = track->color_space;
    if (track->color_range == AVCOL_RANGE_JPEG) frame->color_range = AVCOL_RANGE_JPEG;
  }
  if (frame->color_primaries == AVCOL_PRI_UNSPECIFIED) frame->color_primaries = track->color_primaries;
  if (frame->color_trc == AVCOL_TRC_UNSPECIFIED) frame->color_trc = track->color_trc;
}

frame_colours colours_of_frame(const container *file, AVFrame *frame) {
  complete_colour_description(frame, file->track->codecpar);
  colour_standard standard = standard_of(file, frame, frame->colorspace);
  if (!needs_tone_mapping(frame->color_primaries, frame->color_trc)) return (frame_colours){.standard = standard};
  return (frame_colours){standard, frame->color_primaries, frame->color_trc, peak_light_or(frame_peak_light(frame), track_peak_light(file->track))};
}

tone_mapping *tone_mapping_for(frame_colours colours) {
  return needs_tone_mapping(colours.primaries, colours.transfer) ? tone_mapping_new(colours.primaries, colours.transfer, colours.peak) : NULL;
}

picture frame_to_picture(const container *file, AVFrame *frame, const AVFrame *alpha, resizing plan) {
  const AVPixFmtDescriptor *format = av_pix_fmt_desc_get(frame->format);
  if ((format->flags & AV_PIX_FMT_FLAG_PAL) || (format->nb_components > 1 && !(format->flags & AV_PIX_FMT_FLAG_PLANAR))) {
    dw_fail("bad_media", "%s is unsupported: its pixels are %s", file->source.key, format->name);
  }
  frame_colours colours = colours_of_frame(file, frame);
  colour_standard standard = colours.standard;
  tone_mapping *mapping = tone_mapping_for(colours);
  if (alpha != NULL && (alpha->width != frame->width || alpha->height != frame->height)) {
    container_fail_corrupt(file, "its alpha has another size than its colours");
  }
  bool has_own_alpha = format->nb_components == RGBA;
  picture result = alpha != NULL     ? convert_transparent(frame, plane_of(alpha, 0), standard, plan, mapping)
                   : has_own_alpha   ? convert_transparent(frame, plane_of(frame, RGB), standard, plan, mapping)
                   : mapping != NULL ? convert_mapped(frame, standard, plan, mapping)
                                     : convert_plain(frame, standard, plan);
  free(mapping);
  return result;
}
