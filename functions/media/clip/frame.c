#include "clip/frame.h"

#include <libavutil/mastering_display_metadata.h>
#include <libavutil/pixdesc.h>

#include "clip/tone_mapping.h"
#include "picture/planes.h"

enum { NO_COLOUR = 128 };

// One plane of a frame. Samples of more than 8 bits take two bytes each.
typedef struct {
  const uint8_t *samples;
  int stride, width, height, depth;
  int x_shift, y_shift;  // By how many powers of two it is smaller than the frame.
} plane;

static plane plane_of(const AVFrame *frame, int component) {
  const AVPixFmtDescriptor *format = av_pix_fmt_desc_get(frame->format);
  int x_shift = component == 0 ? 0 : format->log2_chroma_w, y_shift = component == 0 ? 0 : format->log2_chroma_h;
  int index = format->comp[component].plane;
  return (plane){frame->data[index],
                 frame->linesize[index],
                 AV_CEIL_RSHIFT(frame->width, x_shift),
                 AV_CEIL_RSHIFT(frame->height, y_shift),
                 format->comp[component].depth,
                 x_shift,
                 y_shift};
}

static bool is_grey(const AVFrame *frame) { return av_pix_fmt_desc_get(frame->format)->nb_components < RGB; }
static bool is_rgb(const AVFrame *frame) { return av_pix_fmt_desc_get(frame->format)->flags & AV_PIX_FMT_FLAG_RGB; }

// A clip that names no matrix gets that of BT.601, as in FFmpeg.
static colour_standard standard_of(const container *file, const AVFrame *frame) {
  bool full_range = frame->color_range == AVCOL_RANGE_JPEG;
  switch (frame->colorspace) {
    case AVCOL_SPC_BT709: return (colour_standard){0.2126, 0.0722, full_range};
    case AVCOL_SPC_BT2020_NCL: return (colour_standard){0.2627, 0.0593, full_range};
    case AVCOL_SPC_FCC: return (colour_standard){0.30, 0.11, full_range};
    case AVCOL_SPC_SMPTE240M: return (colour_standard){0.212, 0.087, full_range};
    case AVCOL_SPC_YCGCO:
    case AVCOL_SPC_BT2020_CL:
    case AVCOL_SPC_SMPTE2085:
    case AVCOL_SPC_CHROMA_DERIVED_NCL:
    case AVCOL_SPC_CHROMA_DERIVED_CL:
    case AVCOL_SPC_ICTCP:
      dw_fail("bad_media", "%s is unsupported: its colour matrix is %s", file->source.key,
              av_color_space_name(frame->colorspace));
    default: return (colour_standard){0.299, 0.114, full_range};
  }
}

// ---- Colours that are already those of sRGB, near enough. Each plane is resized by itself, in 8 bits. ----

static void narrow_row(uint8_t *restrict to, const uint16_t *restrict from, int width, int extra_bits) {
  for (int x = 0; x < width; x++) to[x] = FFMIN(UINT8_MAX, (from[x] + (1 << extra_bits >> 1)) >> extra_bits);
}

static picture resize_plane(plane plane, resizing plan) {
  plan = plan_for_plane(plan, 1.0 / (1 << plane.x_shift), 1.0 / (1 << plane.y_shift));
  resizer *resizer = resizer_new(plan, plane.width, plane.height, GREY);
  uint8_t *narrowed = allocate(plane.width, 1);
  for (int y = 0; y < plane.height; y++) {
    const uint8_t *row = plane.samples + y * plane.stride;
    if (plane.depth > 8) narrow_row(narrowed, (const uint16_t *)row, plane.width, plane.depth - 8);
    resizer_push(resizer, plane.depth > 8 ? narrowed : row);
  }
  free(narrowed);
  return resizer_finish(resizer);
}

static picture colourless_plane(resizing plan) {
  picture result = picture_new(plan.width, plan.height, GREY);
  memset(result.pixels, NO_COLOUR, (size_t)plan.width * plan.height);
  return result;
}

static picture interleave(picture planes[RGB]) {
  picture result = picture_new(planes[0].width, planes[0].height, RGB);
  for (int c = 0; c < RGB; c++) {
    for (size_t i = 0; i < (size_t)result.width * result.height; i++) result.pixels[i * RGB + c] = planes[c].pixels[i];
    picture_free(&planes[c]);
  }
  return result;
}

static picture convert_plain(const AVFrame *frame, colour_standard standard, resizing plan) {
  picture planes[RGB];
  for (int c = 0; c < RGB; c++) {
    planes[c] = c > 0 && is_grey(frame) ? colourless_plane(plan) : resize_plane(plane_of(frame, c), plan);
  }
  return is_rgb(frame) ? interleave(planes) : planes_to_rgb(planes, standard);
}

// ---- HDR and wide gamuts. Eight bits of those would show bands, so blocks of pixels are averaged at full precision,
// down to somewhat more than the size that is wanted. The resizer does the rest, after tone mapping. ----

static const double LEFT_FOR_THE_RESIZER = 1.5;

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
  for (int i = 0; i < count; i++) {
    int left = i * side >> plane.x_shift, right = FFMIN(plane.width, AV_CEIL_RSHIFT((i + 1) * side, plane.x_shift));
    uint64_t sum = 0;
    for (int x = left; x < right; x++) sum += sums[x];
    means[i] = (float)(int64_t)sum / ((float)((right - left) * (bottom - top)) * (1 << (plane.depth - 8)));
  }
}

// In place, from Y, Cb and Cr on the scale of 8 bits to red, green and blue from 0 to 1.
static void apply_matrix(float *rows[RGB], int count, colour_standard standard) {
  float black = standard.full_range ? 0 : 16, luma_scale = 1.0f / (standard.full_range ? 255 : 219);
  float chroma_scale = 2.0f / (standard.full_range ? 255 : 224), red = standard.red, blue = standard.blue;
  for (int x = 0; x < count; x++) {
    float luma = (rows[0][x] - black) * luma_scale;
    float b = luma + (rows[1][x] - NO_COLOUR) * chroma_scale * (1 - blue);
    float r = luma + (rows[2][x] - NO_COLOUR) * chroma_scale * (1 - red);
    rows[0][x] = r;
    rows[1][x] = (luma - red * r - blue * b) / (1 - red - blue);
    rows[2][x] = b;
  }
}

static picture convert_mapped(const AVFrame *frame, colour_standard standard, resizing plan, const tone_mapping *mapping) {
  double shrink = fmin((plan.x.end - plan.x.start) / plan.width, (plan.y.end - plan.y.start) / plan.height);
  int side = fmax(1, shrink / LEFT_FOR_THE_RESIZER);
  int width = (frame->width + side - 1) / side, height = (frame->height + side - 1) / side;
  resizer *resizer = resizer_new(plan_for_plane(plan, 1.0 / side, 1.0 / side), width, height, RGB);
  float *means = allocate(width, RGB * sizeof(float)), *rows[RGB] = {means, means + width, means + 2 * width};
  uint32_t *sums = allocate(frame->width, sizeof *sums);
  uint8_t *mapped = allocate(width, RGB);
  for (int y = 0; y < height; y++) {
    for (int c = 0; c < RGB; c++) {
      if (c > 0 && is_grey(frame)) {
        for (int x = 0; x < width; x++) rows[c][x] = NO_COLOUR;
      } else {
        average_blocks(rows[c], width, plane_of(frame, c), y, side, sums);
      }
    }
    if (is_rgb(frame)) {
      for (int i = 0; i < RGB * width; i++) means[i] /= UINT8_MAX;
    } else {
      apply_matrix(rows, width, standard);
    }
    tone_mapping_apply(mapping, rows, width, mapped);
    resizer_push(resizer, mapped);
  }
  free(mapped);
  free(sums);
  free(means);
  return resizer_finish(resizer);
}

static const void *light_metadata(const container *file, const AVFrame *frame, enum AVFrameSideDataType in_frame,
                                  enum AVPacketSideDataType in_track) {
  const AVFrameSideData *found = av_frame_get_side_data(frame, in_frame);
  return found != NULL ? found->data : track_side_data(file->track, in_track);
}

// How bright the clip says that it gets, or else the display on which it was mastered. Zero if it says neither.
static double peak_nits(const container *file, const AVFrame *frame) {
  const AVContentLightMetadata *content =
      light_metadata(file, frame, AV_FRAME_DATA_CONTENT_LIGHT_LEVEL, AV_PKT_DATA_CONTENT_LIGHT_LEVEL);
  if (content != NULL && content->MaxCLL > 0) return content->MaxCLL;
  const AVMasteringDisplayMetadata *display =
      light_metadata(file, frame, AV_FRAME_DATA_MASTERING_DISPLAY_METADATA, AV_PKT_DATA_MASTERING_DISPLAY_METADATA);
  return display != NULL && display->has_luminance ? av_q2d(display->max_luminance) : 0;
}

// An encoder that says nothing about the matrix has only the default range, too.
static void complete_colour_description(AVFrame *frame, const AVCodecParameters *track) {
  if (frame->colorspace == AVCOL_SPC_UNSPECIFIED) {
    frame->colorspace = track->color_space;
    if (track->color_range == AVCOL_RANGE_JPEG) frame->color_range = AVCOL_RANGE_JPEG;
  }
  if (frame->color_primaries == AVCOL_PRI_UNSPECIFIED) frame->color_primaries = track->color_primaries;
  if (frame->color_trc == AVCOL_TRC_UNSPECIFIED) frame->color_trc = track->color_trc;
}

picture frame_to_picture(const container *file, AVFrame *frame, resizing plan) {
  complete_colour_description(frame, file->track->codecpar);
  colour_standard standard = standard_of(file, frame);
  if (!needs_tone_mapping(frame->color_primaries, frame->color_trc)) return convert_plain(frame, standard, plan);
  tone_mapping *mapping = tone_mapping_new(frame->color_primaries, frame->color_trc, peak_nits(file, frame));
  picture result = convert_mapped(frame, standard, plan, mapping);
  free(mapping);
  return result;
}
