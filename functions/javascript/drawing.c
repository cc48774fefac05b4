#include "drawing.h"

#include <math.h>

#include "io/bytes.h"

#define STB_TRUETYPE_IMPLEMENTATION
#include <stb_truetype.h>

enum { MAX_TEXT_PIXELS = 64 << 20 };

typedef struct {
  stbtt_fontinfo font;
  float scale;
  int *characters;
  size_t count;
} text_layout;

typedef struct {
  int width, height;
  uint8_t *coverage;
} mask;

// The text is well-formed UTF-8.
static size_t decode(const uint8_t *utf8, size_t length, int *characters) {
  size_t count = 0;
  for (size_t at = 0; at < length; at++) {
    if (utf8[at] >> 6 == 2 && count > 0) {
      characters[count - 1] = characters[count - 1] << 6 | (utf8[at] & 0x3F);
    } else {
      characters[count++] = utf8[at] & (utf8[at] < 0x80 ? 0x7F : utf8[at] < 0xE0 ? 0x1F : utf8[at] < 0xF0 ? 0xF : 0x7);
    }
  }
  return count;
}

static float advance_at(const text_layout *text, size_t at, size_t end) {
  int advance;
  stbtt_GetCodepointHMetrics(&text->font, text->characters[at], &advance, NULL);
  if (at + 1 < end) advance += stbtt_GetCodepointKernAdvance(&text->font, text->characters[at], text->characters[at + 1]);
  return advance * text->scale;
}

static float width_of(const text_layout *text, size_t start, size_t end) {
  float width = 0;
  for (size_t at = start; at < end; at++) width += advance_at(text, at, end);
  return width;
}

static size_t end_of_line(const text_layout *text, size_t start) {
  while (start < text->count && text->characters[start] != '\n') start++;
  return start;
}

// Turns spaces into newlines. A word that is too long by itself stays whole.
static void wrap(text_layout *text, double max_width) {
  size_t start = 0, last_space = 0;
  for (size_t at = 0; at <= text->count; at++) {
    int next = at < text->count ? text->characters[at] : '\n';
    if (next != ' ' && next != '\n') continue;
    if (last_space > start && width_of(text, start, at) > max_width) {
      text->characters[last_space] = '\n';
      start = last_space + 1;
    }
    last_space = at;
    if (next == '\n') start = at + 1;
  }
}

static void stamp_glyph(mask *onto, const text_layout *text, int character, float x, int baseline) {
  int width, height, left, top;
  uint8_t *glyph = stbtt_GetCodepointBitmapSubpixel(&text->font, text->scale, text->scale, x - floorf(x), 0, character,
                                                    &width, &height, &left, &top);
  left += (int)floorf(x);
  top += baseline;
  for (int row = fmax(0, -top); glyph && row < height && top + row < onto->height; row++) {
    for (int column = fmax(0, -left); column < width && left + column < onto->width; column++) {
      uint8_t *covered = &onto->coverage[(size_t)(top + row) * onto->width + left + column];
      *covered = fmin(255, *covered + glyph[row * width + column]);
    }
  }
  stbtt_FreeBitmap(glyph, NULL);
}

static mask rasterize(const text_layout *text, double alignment, int margin) {
  int ascent, descent, gap, lines = 0;
  stbtt_GetFontVMetrics(&text->font, &ascent, &descent, &gap);
  float line_height = (ascent - descent + gap) * text->scale, widest = 0;
  for (size_t start = 0; start <= text->count; start = end_of_line(text, start) + 1, lines++) {
    widest = fmax(widest, width_of(text, start, end_of_line(text, start)));
  }
  double width = ceil(widest) + 2 * margin, height = ceil(lines * line_height) + 2 * margin;
  if (!(width * height <= MAX_TEXT_PIXELS && height >= 1)) {
    dw_fail("bad_arguments", "the text would take %.0f x %.0f pixels", width, height);
  }
  mask result = {width, height, dw_alloc(width * height)};
  float baseline = margin + ascent * text->scale;
  for (size_t start = 0; start <= text->count; start = end_of_line(text, start) + 1, baseline += line_height) {
    size_t end = end_of_line(text, start);
    float x = margin + (widest - width_of(text, start, end)) * alignment;
    for (size_t at = start; at < end; x += advance_at(text, at++, end)) {
      stamp_glyph(&result, text, text->characters[at], x, lroundf(baseline));
    }
  }
  return result;
}

// The mask grown by a radius, with a soft edge. The distances come from two passes of a chamfer transform.
static uint8_t *grown(const mask *shape, double radius) {
  int width = shape->width, height = shape->height;
  float *distance = dw_alloc((size_t)width * height * sizeof *distance);
  for (int i = 0; i < width * height; i++) distance[i] = shape->coverage[i] ? 1 - shape->coverage[i] / 255.f : 1e9f;
  static const int STEPS[][2] = {{-1, 0}, {0, -1}, {-1, -1}, {1, -1}, {-2, -1}, {2, -1}, {-1, -2}, {1, -2}};
  for (int direction = 1; direction >= -1; direction -= 2) {
    for (int i = direction > 0 ? 0 : width * height - 1; i >= 0 && i < width * height; i += direction) {
      for (int step = 0; step < 8; step++) {
        int x = i % width + direction * STEPS[step][0], y = i / width + direction * STEPS[step][1];
        if (x < 0 || x >= width || y < 0 || y >= height) continue;
        float through = distance[y * width + x] + (step < 2 ? 1 : step < 4 ? 1.4142f : 2.2361f);
        if (through < distance[i]) distance[i] = through;
      }
    }
  }
  uint8_t *coverage = dw_alloc((size_t)width * height);
  for (int i = 0; i < width * height; i++) {
    float inside = radius + 1 - distance[i];
    coverage[i] = inside <= 0 ? 0 : inside >= 1 ? 255 : 255 * inside;
  }
  free(distance);
  return coverage;
}

static void paint(dw_picture *picture, const uint8_t *coverage, colour with) {
  const uint8_t channels[] = {with.red, with.green, with.blue, 255};
  for (int i = 0; i < picture->width * picture->height; i++) {
    unsigned alpha = scaled_level(coverage[i], with.alpha);
    for (int channel = 0; alpha && channel < 4; channel++) {
      uint8_t *value = &picture->pixels[4 * i + channel];
      *value = (channels[channel] * alpha + *value * (255 - alpha) + 127) / 255;
    }
  }
}

dw_picture picture_of_text(const char *utf8, size_t length, const text_style *style) {
  text_layout text = {.characters = dw_alloc(length * sizeof(int))};
  int offset = style->font.length < 64 ? -1 : stbtt_GetFontOffsetForIndex(style->font.bytes, 0);
  if (offset < 0 || !stbtt_InitFont(&text.font, style->font.bytes, offset)) {
    dw_fail("bad_arguments", "the font is neither TrueType nor OpenType");
  }
  text.scale = stbtt_ScaleForMappingEmToPixels(&text.font, style->size);
  text.count = decode((const uint8_t *)utf8, length, text.characters);

  // Some glyphs reach a little beyond their advance.
  int margin = ceil(style->outline_width + style->size / 16);
  wrap(&text, style->max_width - 2 * margin - 1);
  mask shape = rasterize(&text, style->alignment, margin);
  dw_picture picture = {shape.width, shape.height, 4, dw_alloc((size_t)shape.width * shape.height * 4)};
  if (style->outline_width > 0) {
    uint8_t *outline = grown(&shape, style->outline_width);
    paint(&picture, outline, style->outline);
    free(outline);
  }
  paint(&picture, shape.coverage, style->fill);
  free(shape.coverage);
  free(text.characters);
  return picture;
}
