//   IHDR  width (4) | height (4) | ...
//   fcTL  number (4) | width | height | left | top (4 each) | seconds, as a fraction (2 + 2) | disposal (1) | blends (1)
//   fdAT  number (4) | what an IDAT holds
//
// Each frame is an fcTL and the IDATs or fdATs after it. IDATs without one are for readers that know no animation.

#include "picture/png_frames.h"

#include <zlib.h>

#include "io/bytes.h"
#include "picture/decoding.h"

enum { NAME_AT = 4, NUMBER_BYTES = 4, CONTROL_BYTES = 26 };
enum { SIZE_AT = PNG_SIGNATURE_BYTES + PNG_CHUNK_HEADER_BYTES, MAX_PALETTE_BYTES = 256 * RGB };

typedef struct {
  char name[5];
  uint32_t size;
} chunk;

static _Noreturn void fail(const png_frames *self, const char *cause) {
  dw_fail("bad_media", "%s is a corrupt PNG: %s", self->source->key, cause);
}

static bool is(chunk self, const char *name) { return strcmp(self.name, name) == 0; }

// Leaves the reader at its data. As in a still picture, the mark at the end of the file may be missing.
static chunk peek(png_frames *self) {
  if (self->position == self->source->size) return (chunk){"IEND", 0};
  uint8_t header[PNG_CHUNK_HEADER_BYTES];
  self->source->position = self->position;
  reader_read_exactly(self->source, header, sizeof header);
  chunk found = {.size = big32(header)};
  memcpy(found.name, header + NAME_AT, 4);
  if (found.size > INT32_MAX || found.size > self->source->size - self->source->position) reader_fail_truncated(self->source);
  return found;
}

static void pass(png_frames *self, chunk chunk) {
  self->position += PNG_CHUNK_HEADER_BYTES + (int64_t)chunk.size + PNG_CHECKSUM_BYTES;
}

static void put_big32(uint8_t *at, uint32_t value) {
  for (int i = 0; i < 4; i++) at[i] = value >> (24 - 8 * i);
}

// Reads the data of the chunk that was peeked at, and its checksum after that.
static void read_data(png_frames *self, chunk chunk, uint8_t *to) {
  reader_read_exactly(self->source, to, chunk.size + PNG_CHECKSUM_BYTES);
  if (crc32(crc32(0, (const uint8_t *)chunk.name, 4), to, chunk.size) != big32(to + chunk.size)) {
    fail(self, "a chunk's checksum is wrong");
  }
}

// Writes the checksum of a chunk whose size, name and data are in place.
static void seal(uint8_t *chunk) {
  put_big32(chunk + PNG_CHUNK_HEADER_BYTES + big32(chunk), crc32(0, chunk + NAME_AT, 4 + big32(chunk)));
}

// Appends the chunk that was peeked at under this name, without the first `dropped` bytes of its data.
static void copy(png_frames *self, chunk chunk, const char *name, uint32_t dropped, buffer *file) {
  if (chunk.size < dropped) fail(self, "a frame's data has no number");
  size_t length = PNG_CHUNK_HEADER_BYTES + (size_t)chunk.size + PNG_CHECKSUM_BYTES;
  uint8_t *to = buffer_reserve(file, length);
  read_data(self, chunk, to + PNG_CHUNK_HEADER_BYTES - dropped);
  put_big32(to, chunk.size - dropped);
  memcpy(to + NAME_AT, name, 4);
  seal(to);
  file->length += length - dropped;
}

static png_frame read_control(png_frames *self, chunk chunk) {
  uint8_t data[CONTROL_BYTES + PNG_CHECKSUM_BYTES];
  if (chunk.size != CONTROL_BYTES) fail(self, "a frame's header has the wrong size");
  read_data(self, chunk, data);
  int divisor = big16(data + 22) ?: 100, asked_ms = (1000 * big16(data + 20) + divisor / 2) / divisor;
  png_frame frame = {big32(data + 4),    big32(data + 8), big32(data + 12), big32(data + 16),
                     shown_ms(asked_ms), data[24],        data[25]};
  const uint8_t *canvas = self->head.bytes + SIZE_AT;
  if ((uint64_t)frame.left + frame.width > big32(canvas) || (uint64_t)frame.top + frame.height > big32(canvas + 4)) {
    fail(self, "a frame reaches past its edges");
  }
  if (data[24] > UNDO_FRAME || data[25] > 1) fail(self, "a frame is drawn in an unknown way");
  return frame;
}

static bool holds_pixels(chunk self) { return is(self, "IDAT") || is(self, "fdAT"); }

// Goes to the pixels of the next frame. The first frame's header may come before the palette.
static bool find_frame(png_frames *self, png_frame *frame) {
  bool is_first = self->position == 0, has_header = false;
  if (is_first) {
    self->source->position = 0;
    reader_read_exactly(self->source, buffer_reserve(&self->head, PNG_FIRST_CHUNK_END), PNG_FIRST_CHUNK_END);
    self->position = self->head.length = PNG_FIRST_CHUNK_END;
  }
  for (chunk next = peek(self); !has_header || !holds_pixels(next); pass(self, next), next = peek(self)) {
    if (has_header && (is(next, "IEND") || is(next, "fcTL"))) fail(self, "a frame has no pixels");
    if (is(next, "IEND")) return false;
    if (is(next, "fcTL")) *frame = read_control(self, next), has_header = true;
    bool explains_samples = is(next, "PLTE") || is(next, "tRNS");
    if (is_first && explains_samples && next.size > 0 && next.size <= MAX_PALETTE_BYTES) {
      copy(self, next, next.name, 0, &self->head);
    }
  }
  return true;
}

bool png_frames_next(png_frames *self, png_frame *frame, buffer *file) {
  if (!find_frame(self, frame)) return false;
  if (file != NULL) {
    file->length = 0;
    buffer_append(file, self->head.bytes, self->head.length);
    put_big32(file->bytes + SIZE_AT, frame->width);
    put_big32(file->bytes + SIZE_AT + 4, frame->height);
    seal(file->bytes + PNG_SIGNATURE_BYTES);
  }
  for (chunk next = peek(self); !is(next, "fcTL") && !is(next, "IEND"); pass(self, next), next = peek(self)) {
    if (file != NULL && holds_pixels(next)) copy(self, next, "IDAT", is(next, "fdAT") ? NUMBER_BYTES : 0, file);
  }
  return true;
}

void png_frames_close(png_frames *self) { buffer_free(&self->head); }
