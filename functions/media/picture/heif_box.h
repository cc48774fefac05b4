// A HEIC or AVIF file is a tree of boxes. A "full" box begins with a version (1) and flags (3).
//
//   box  size (4) | type (4) | size (8), if the first was 1 | contents
#pragma once

#include "io/memory.h"
#include "io/reader.h"

enum { HEIF_BOX_HEADER_BYTES = 8 };

// A stretch of the index, from which reading past the end fails the function.
typedef struct {
  const uint8_t *at, *end;
  const reader *source;
} heif_bytes;

typedef struct {
  char type[5];
  heif_bytes contents;
} heif_box;

// Takes a big-endian number of up to eight bytes, or a stretch of bytes.
uint64_t heif_take(heif_bytes *self, int bytes);
heif_bytes heif_take_bytes(heif_bytes *self, uint64_t count);

// The type may end up in a message, so it is made printable.
void heif_take_type(heif_bytes *from, char type[5]);

// Takes the start of a full box.
static inline int heif_take_version(heif_bytes *self) { return heif_take(self, 4) >> 24; }

static inline bool heif_is(const heif_box *self, const char *type) { return strcmp(self->type, type) == 0; }

bool heif_next_box(heif_bytes *from, heif_box *found);

// The contents of the first such box. Their `at` is NULL if there is none.
heif_bytes heif_child(heif_bytes parent, const char *type);

// The same for a box at the top of the file, which is read into `memory`.
heif_bytes heif_read_box(reader *source, const char *type, buffer *memory);

_Noreturn void heif_fail(const reader *source, const char *cause);
