#include "clip/video_planes.h"

#include <libavutil/pixdesc.h>

#include "io/vectors.h"

enum { FINE_BITS = 10 };

static void rgb_to_halved_planes(picture *pixels, picture planes[RGB]) {
  int width = pixels->width, height = pixels->height;
  picture_to_rgb(pixels);
  for (int c = 0; c < RGB; c++) planes[c] = picture_new(width, height, GREY);
  rgb_to_jpeg_colours(pixels->pixels, (size_t)width * height, (uint8_t *[]){planes[0].pixels, planes[1].pixels, planes[2].pixels});
  picture_free(pixels);
  for (int c = 1; c < RGB; c++) {
    picture whole = planes[c];
    planes[c] = picture_new(width / 2, height / 2, GREY);
    for (int y = 0; y < height; y += 2) halve_rows(picture_row(&planes[c], y / 2), picture_row(&whole, y), picture_row(&whole, y + 1), width / 2);
    picture_free(&whole);
  }
}

static bool is_interlaced(const AVFrame *frame) {
#ifdef AV_FRAME_FLAG_INTERLACED
  return frame->flags & AV_FRAME_FLAG_INTERLACED;
#else
  return frame->interlaced_frame;
#endif
}

// Every second row of an interlaced frame is from another moment, which would put a comb on whatever moves.
static plane one_moment_of(const AVFrame *frame, int component) {
  plane result = plane_of(frame, component);
  if (is_interlaced(frame)) result.stride *= 2, result.height = (result.height + 1) / 2, result.y_shift++;
  return result;
}

// Tone mapping stretches the colours of HDR severalfold, so 8 bits of them would show bands. Bands appear where the picture is
// smooth, and there the nearest sample of the source has the bits that resizing has rounded away.
static void restore_fine_bits(uint16_t *restrict row, const picture *resized, int y, plane source) {
  const uint16_t *samples = (const uint16_t *)(source.samples + (2 * y + 1) * source.height / (2 * resized->height) * source.stride);
  unsigned count = resized->width, step = ((unsigned)source.width << 15) / count;
  for (unsigned x = 0, at = step / 2; x < count; x++, at += step) {
    row[x] = clamp(samples[at >> 15] >> (source.depth - FINE_BITS), row[x] - 2, row[x] + 2);
  }
}

// `deep` is the source if that has more than 8 bits, and otherwise NULL.
static void recolour(recolouring *colours, picture planes[RGB], const AVFrame *deep) {
  int width = planes[1].width;
  uint16_t *both = allocate(width, 2 * sizeof *both), *rows[] = {both, both + width};
  for (int y = 0; y < planes[1].height; y++) {
    for (int c = 1; c < RGB; c++) {
      const uint8_t *restrict resized = picture_row(&planes[c], y);
      uint16_t *restrict row = rows[c - 1];
      for (int x = 0; x < width; x++) row[x] = resized[x] << (FINE_BITS - 8);
      if (deep != NULL) restore_fine_bits(row, &planes[c], y, one_moment_of(deep, c));
    }
    recolour_row(colours, planes, y, rows);
  }
  free(both);
}

static bool are_same_colours(frame_colours one, frame_colours other) {
  return one.standard.red == other.standard.red && one.standard.blue == other.standard.blue &&
         one.standard.full_range == other.standard.full_range && one.primaries == other.primaries && one.transfer == other.transfer &&
         one.peak.content == other.peak.content && one.peak.display == other.peak.display;
}

static recolouring *recolouring_for(kept_recolouring *kept, frame_colours colours) {
  if (kept->made == NULL || !are_same_colours(kept->colours, colours)) {
    recolouring_free(kept->made);
    *kept = (kept_recolouring){colours, recolouring_new(colours.standard, tone_mapping_for(colours))};
  }
  return kept->made;
}

void frame_to_planes(const container *file, AVFrame *frame, const AVFrame *alpha, resizing plan, kept_recolouring *colours, picture planes[RGB]) {
  if (alpha != NULL || is_rgb(frame) || av_pix_fmt_count_planes(frame->format) != RGB) {
    picture pixels = frame_to_picture(file, frame, alpha, plan);
    rgb_to_halved_planes(&pixels, planes);
    recolour(recolouring_for(colours, (frame_colours){.standard = JPEG_COLOURS}), planes, NULL);
  } else {
    resizing halved = {plan.x, plan.y, plan.width / 2, plan.height / 2};
    for (int c = 0; c < RGB; c++) planes[c] = resize_plane(one_moment_of(frame, c), c == 0 ? plan : halved);
    recolouring *own = recolouring_for(colours, colours_of_frame(file, frame));
    if (recolouring_is_needed(own)) recolour(own, planes, plane_of(frame, 1).depth >= FINE_BITS ? frame : NULL);
  }
}

void add_bars_to_planes(picture planes[RGB], int width, int height) {
  if (planes->width == width && planes->height == height) return;
  int left = (width - planes->width) / 4 * 2, top = (height - planes->height) / 4 * 2;
  for (int c = 0; c < RGB; c++) {
    int shift = c > 0;
    picture ground = picture_new(width >> shift, height >> shift, GREY);
    memset(ground.pixels, black_of_plane(VIDEO_COLOURS, c), (size_t)ground.width * ground.height);
    for (int y = 0; y < planes[c].height; y++) {
      memcpy(picture_row(&ground, (top >> shift) + y) + (left >> shift), picture_row(&planes[c], y), planes[c].width);
    }
    picture_free(&planes[c]);
    planes[c] = ground;
  }
}
