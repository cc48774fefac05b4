// The frames of an animated PNG. libspng does not know them, so each is handed to it as a PNG file of its own.
#pragma once

#include "io/reader.h"
#include "picture/picture.h"

//   file   signature (8) | IHDR (25) | more chunks
//   chunk  size (4) | name (4), in lower case at first if a decoder may do without it | data | checksum (4)
enum { PNG_SIGNATURE_BYTES = 8, PNG_FIRST_CHUNK_END = 33, PNG_CHUNK_HEADER_BYTES = 8, PNG_CHECKSUM_BYTES = 4 };

// What becomes of a frame's part of the canvas once it has been shown.
typedef enum { KEEP_FRAME, ERASE_FRAME, UNDO_FRAME } png_disposal;

typedef struct {
  uint32_t width, height, left, top;
  int duration_ms;
  png_disposal disposal;
  bool blends;  // Otherwise it replaces what is under it, even with transparency.
} png_frame;

// Starts as {source}, for a file whose first chunk is known to be sound.
typedef struct {
  reader *source;
  int64_t position;  // Of the next chunk.
  buffer head;       // The signature, IHDR, and the chunks that say what samples mean.
} png_frames;

// Reads the next frame, which lies within the canvas, and replaces the contents of `file` with it unless that is NULL.
// False at the end.
bool png_frames_next(png_frames *self, png_frame *frame, buffer *file);

void png_frames_close(png_frames *self);
