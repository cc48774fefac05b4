#include "clip/frame.h"

#include <libavutil/pixdesc.h>
#include <stdbool.h>
#include <stdlib.h>

#include "io/bytes.h"
#include "picture/planes.h"

static picture resize_plane(const AVFrame *frame, int component, resizing plan) {
  const AVPixFmtDescriptor *format = av_pix_fmt_desc_get(frame->format);
  int x_step = component == 0 ? 1 : 1 << format->log2_chroma_w,
      y_step = component == 0 ? 1 : 1 << format->log2_chroma_h;
  int width = (frame->width + x_step - 1) / x_step, height = (frame->height + y_step - 1) / y_step;
  plan = plan_for_plane(plan, 1.0 / x_step, 1.0 / y_step);

  int plane = format->comp[component].plane, extra_bits = format->comp[component].depth - 8;
  resizer *resizer = resizer_new(plan, width, height, GREY);
  uint8_t *narrowed = allocate(width, 1);
  for (int y = 0; y < height; y++) {
    const uint8_t *row = frame->data[plane] + y * frame->linesize[plane];
    for (int x = 0; extra_bits > 0 && x < width; x++) narrowed[x] = little16(row + 2 * x) >> extra_bits;
    resizer_push(resizer, extra_bits > 0 ? narrowed : row);
  }
  free(narrowed);
  return resizer_finish(resizer);
}

// A clip that names no standard gets BT.601, as in FFmpeg.
static colour_standard standard_of(const AVFrame *frame) {
  bool full_range = frame->color_range == AVCOL_RANGE_JPEG;
  switch (frame->colorspace) {
    case AVCOL_SPC_BT709: return (colour_standard){0.2126, 0.0722, full_range};
    case AVCOL_SPC_BT2020_NCL: return (colour_standard){0.2627, 0.0593, full_range};
    default: return (colour_standard){0.299, 0.114, full_range};
  }
}

static picture interleave(picture planes[RGB]) {
  picture result = picture_new(planes[0].width, planes[0].height, RGB);
  for (int c = 0; c < RGB; c++) {
    for (size_t i = 0; i < (size_t)result.width * result.height; i++) result.pixels[i * RGB + c] = planes[c].pixels[i];
    picture_free(&planes[c]);
  }
  return result;
}

// FFmpeg's H.264 decoder always gives three planes, also for a grey clip.
picture frame_to_picture(const AVFrame *frame, resizing plan) {
  picture planes[RGB];
  for (int c = 0; c < RGB; c++) planes[c] = resize_plane(frame, c, plan);
  bool is_rgb = av_pix_fmt_desc_get(frame->format)->flags & AV_PIX_FMT_FLAG_RGB;
  return is_rgb ? interleave(planes) : planes_to_rgb(planes, standard_of(frame));
}
