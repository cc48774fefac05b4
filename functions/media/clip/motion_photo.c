// Each maker of phones has its own way to say where the clip in a JPEG is, and editors drop or outdate those notes. So we
// look for the clip itself.

#include "clip/motion_photo.h"

#include <ctype.h>

#include "clip/boxes.h"
#include "io/bytes.h"

// The size of an "ftyp" box fits in its last byte.
static const uint8_t CLIPS_START[BOX_HEADER_BYTES] = {0, 0, 0, 0, 'f', 't', 'y', 'p'};
enum { NAME_AT = 4, NAME_BYTES = 4 };

static bool read_header(reader *source, int64_t at, uint8_t header[BOX_HEADER_BYTES]) {
  source->position = at;
  return at >= 0 && reader_read(source, header, BOX_HEADER_BYTES) == BOX_HEADER_BYTES;
}

static bool starts_a_clip(const uint8_t header[BOX_HEADER_BYTES]) {
  return memcmp(header, CLIPS_START, NAME_AT - 1) == 0 && memcmp(header + NAME_AT, CLIPS_START + NAME_AT, NAME_BYTES) == 0;
}

// A maker's own data, or a second clip, may follow the last box.
static int64_t end_of_boxes(reader *source, int64_t start) {
  uint8_t header[BOX_HEADER_BYTES];
  int64_t at = start;
  while (read_header(source, at, header) && (at == start || !starts_a_clip(header))) {
    for (int i = NAME_AT; i < BOX_HEADER_BYTES; i++) {
      if (!islower(header[i])) return at;
    }
    uint64_t size = big32(header) == 1 ? box_take(source, sizeof size) : big32(header);
    if (size < BOX_HEADER_BYTES || size > (uint64_t)(source->size - at)) return source->size;
    at += size;
  }
  return at;
}

static bool find_after_jpeg(reader *source, byte_range *clip) {
  const uint8_t *bytes;
  source->position = 0;
  for (size_t count; (count = reader_borrow(source, &bytes, SIZE_MAX)) > 0;) {
    const uint8_t *letter = memchr(bytes, CLIPS_START[NAME_AT], count);
    if (letter == NULL) continue;
    int64_t name = source->position - (bytes + count - letter);
    uint8_t header[BOX_HEADER_BYTES];
    if (reader_sees(source, name, "ftyp") && read_header(source, name - NAME_AT, header) && starts_a_clip(header)) {
      *clip = (byte_range){name - NAME_AT, end_of_boxes(source, name - NAME_AT)};
      return true;
    }
    source->position = name + 1;
  }
  return false;
}

// A picture's second box is "meta".
static bool find_in_heif(reader *source, byte_range *clip) {
  uint8_t header[BOX_HEADER_BYTES];
  if (!read_header(source, 0, header) || !starts_a_clip(header) || !reader_sees(source, big32(header) + NAME_AT, "meta")) return false;
  *clip = box_find(source, (byte_range){0, source->size}, "mpvd");
  return !box_is_empty(*clip);
}

bool find_motion_photos_clip(reader *source, byte_range *clip) {
  return reader_sees(source, 0, "\xFF\xD8\xFF") ? find_after_jpeg(source, clip) : find_in_heif(source, clip);
}
