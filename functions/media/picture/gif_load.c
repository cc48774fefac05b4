// giflib parses the file and unpacks each frame. Drawing the frames over one another is left to its caller.

#include <gif_lib.h>

#include "io/bytes.h"
#include "picture/decoding.h"

enum { MS_TO_A_TICK = 10, COLOURS = 256 };

typedef struct {
  reader *source;
  GifFileType *file;
  GraphicsControlBlock control;  // Of the frame whose pixels come next.
  int frames, plays;
  bool lacks_frame;  // Whether the file ends after a block that announces one, or is an animation without its last mark.
} gif;

static int read_input(GifFileType *file, GifByteType *to, int count) {
  reader_read_exactly(file->UserData, to, count);
  return count;
}

static _Noreturn void fail(const reader *source, const char *cause) {
  dw_fail("bad_media", "%s is a corrupt GIF: %s", source->key, cause == NULL ? "it cannot be decoded" : cause);
}

static void check(const gif *self, int status) {
  if (status != GIF_OK) fail(self->source, GifErrorString(self->file->Error));
}

static gif gif_open(reader *source) {
  int error;
  source->position = 0;
  gif self = {source, DGifOpen(source, read_input, &error), .plays = 1};
  if (self.file == NULL) fail(source, GifErrorString(error));
  return self;
}

// Each block begins with its length.
static int read_extension(gif *self) {
  int kind;
  GifByteType *block;
  check(self, DGifGetExtension(self->file, &kind, &block));
  if (block == NULL) return kind;
  if (kind == GRAPHICS_EXT_FUNC_CODE) DGifExtensionToGCB(block[0], block + 1, &self->control);
  bool has_repeats = kind == APPLICATION_EXT_FUNC_CODE && block[0] == 11 && memcmp(block + 1, "NETSCAPE2.0", 11) == 0;
  while (check(self, DGifGetExtensionNext(self->file, &block)), block != NULL) {
    if (!has_repeats || block[0] < 3 || block[1] != 1) continue;
    int repeats = little16(block + 2);
    self->plays = repeats == 0 ? 0 : repeats + 1;
  }
  return kind;
}

// Reads up to the pixels of the next frame. Some encoders leave out the mark at the end of a still, or leave stray bytes
// before it. As many as a frame's header has could be what is left of a frame.
static bool next_frame(gif *self) {
  self->control = (GraphicsControlBlock){.TransparentColor = NO_TRANSPARENT_COLOR};
  enum { FRAME_HEADER_BYTES = 10 };
  while (true) {
    if (self->frames > 0 && self->source->position >= self->source->size) {
      self->lacks_frame |= self->frames > 1 || self->plays != 1;
      break;
    }
    bool has_no_room = self->source->size - self->source->position < FRAME_HEADER_BYTES;
    GifRecordType record;
    int status = DGifGetRecordType(self->file, &record);
    if (status == GIF_ERROR && has_no_room) break;
    check(self, status);
    self->lacks_frame = record == EXTENSION_RECORD_TYPE && (read_extension(self) == GRAPHICS_EXT_FUNC_CODE || self->lacks_frame);
    if (record == TERMINATE_RECORD_TYPE) break;
    if (record != IMAGE_DESC_RECORD_TYPE) continue;
    check(self, DGifGetImageHeader(self->file));
    self->frames++;
    return true;
  }
  if (self->frames == 0) fail(self->source, "it has no frame");
  return false;
}

static int duration_ms(const gif *self) { return shown_ms(MS_TO_A_TICK * self->control.DelayTime); }

static int larger(int a, int b) { return a > b ? a : b; }
static int smaller(int a, int b) { return a < b ? a : b; }

picture_header gif_probe(reader *source) {
  gif self = gif_open(source);
  picture_header header = {"gif", self.file->SWidth, self.file->SHeight, .frames = 0};
  const GifImageDesc *frame = &self.file->Image;
  while (next_frame(&self)) {
    // As in browsers, the canvas grows to hold the first frame, and later frames are cut to it.
    if (self.frames == 1) {
      header.width = larger(header.width, frame->Left + frame->Width);
      header.height = larger(header.height, frame->Top + frame->Height);
      header.has_alpha = self.control.TransparentColor != NO_TRANSPARENT_COLOR ||
                         (uint32_t)frame->Width < header.width || (uint32_t)frame->Height < header.height;
    }
    header.duration_ms += duration_ms(&self);
    GifByteType *block;
    do check(&self, DGifGetCodeNext(self.file, &block));
    while (block != NULL);
  }
  header.frames = self.frames + self.lacks_frame;
  header.plays = self.plays;
  DGifCloseFile(self.file, NULL);
  return header;
}

// The transparent colour is all zeros, and an index that the palette lacks is black.
static void read_palette(const gif *self, uint32_t palette[COLOURS]) {
  const ColorMapObject *map = self->file->Image.ColorMap != NULL ? self->file->Image.ColorMap : self->file->SColorMap;
  if (map == NULL) fail(self->source, "a frame has no palette");
  for (int i = 0; i < COLOURS; i++) {
    GifColorType colour = i < map->ColorCount ? map->Colors[i] : (GifColorType){0};
    memcpy(&palette[i], (uint8_t[]){colour.Red, colour.Green, colour.Blue, 255}, RGBA);
    if (i == self->control.TransparentColor) palette[i] = 0;
  }
}

static void draw_frame(const gif *self, picture *canvas) {
  // An interlaced frame has its rows in four passes. The fifth here stands for the only pass of a plain one.
  static const int FIRST_ROWS[] = {0, 4, 2, 1, 0}, ROW_STEPS[] = {8, 8, 4, 2, 1};
  const GifImageDesc *frame = &self->file->Image;
  // The limit on an animation counts the canvas, so a frame must not cost far more than that.
  if ((int64_t)frame->Width * frame->Height > (int64_t)2 * canvas->width * canvas->height || frame->Width == 0 ||
      frame->Height == 0) {
    fail(self->source, "a frame is empty, or far larger than the picture");
  }
  uint32_t palette[COLOURS];
  read_palette(self, palette);
  uint8_t *indices = allocate(frame->Width, 1);
  int shown = smaller(frame->Width, canvas->width - frame->Left);
  for (int pass = frame->Interlace ? 0 : 4; pass < (frame->Interlace ? 4 : 5); pass++) {
    for (int y = FIRST_ROWS[pass]; y < frame->Height; y += ROW_STEPS[pass]) {
      check(self, DGifGetLine(self->file, indices, frame->Width));
      if (frame->Top + y >= canvas->height) continue;
      uint32_t *row = (uint32_t *)picture_row(canvas, frame->Top + y);
      for (int x = 0; x < shown; x++) {
        if (palette[indices[x]] != 0) row[frame->Left + x] = palette[indices[x]];
      }
    }
  }
  free(indices);
}

static void erase_frame(const GifImageDesc *frame, picture *canvas) {
  int shown = smaller(frame->Width, canvas->width - frame->Left);
  for (int y = frame->Top; shown > 0 && y < smaller(frame->Top + frame->Height, canvas->height); y++) {
    memset(picture_row(canvas, y) + frame->Left * RGBA, 0, shown * RGBA);
  }
}

void gif_load(reader *source, decoding *decoding) {
  picture_header header = gif_probe(source);
  decoding_start(decoding, &header, MAX_HELD_PIXELS);
  size_t bytes = (size_t)header.width * header.height * RGBA;
  picture canvas = {header.width, header.height, RGBA, dw_alloc(bytes)};
  gif self = gif_open(source);
  for (bool wanted = true; wanted && next_frame(&self);) {
    int disposal = self.control.DisposalMode;
    uint8_t *before = disposal == DISPOSE_PREVIOUS ? memcpy(allocate(bytes, 1), canvas.pixels, bytes) : NULL;
    draw_frame(&self, &canvas);
    wanted = decoding_take_frame(decoding, &canvas, duration_ms(&self));
    if (disposal == DISPOSE_BACKGROUND) erase_frame(&self.file->Image, &canvas);
    if (before != NULL) memcpy(canvas.pixels, before, bytes);
    free(before);
  }
  if (self.lacks_frame) reader_fail_truncated(source);
  DGifCloseFile(self.file, NULL);
  picture_free(&canvas);
}
