// EXIF data is a TIFF file, in either byte order, perhaps after the prefix "Exif\0\0":
//
//   header     "II" or "MM" | 42 (2) | offset of the first directory (4)
//   directory  count (2) | entries
//   entry      tag (2) | type (2) | count (4) | value, or the offset of another directory (4)

#include "picture/exif.h"

#include <string.h>

#include "io/bytes.h"

enum { PREFIX_BYTES = 6, HEADER_BYTES = 8, ENTRY_BYTES = 12, VALUE_OFFSET = 8 };
enum { ORIENTATION_TAG = 0x0112, PHOTO_DIRECTORY_TAG = 0x8769, COLOUR_SPACE_TAG = 0xA001 };
enum { COMPATIBILITY_DIRECTORY_TAG = 0xA005, COMPATIBILITY_TAG = 0x0001 };

// The standard says Adobe RGB by "uncalibrated" together with "R03". Some cameras have a number of their own for it.
enum { ADOBE_RGB = 2, UNCALIBRATED = 0xFFFF };

typedef struct {
  const uint8_t *bytes;
  size_t length;
} tiff;

static uint32_t short_at(tiff self, const uint8_t *at) { return self.bytes[0] == 'I' ? little16(at) : big16(at); }
static uint32_t long_at(tiff self, const uint8_t *at) { return self.bytes[0] == 'I' ? little32(at) : big32(at); }

// The four bytes of a tag's value, in the directory whose offset is at `pointer`. They are zeros if there is none.
static const uint8_t *find(tiff self, const uint8_t *pointer, uint32_t tag) {
  static const uint8_t NOTHING[4];
  uint64_t at = long_at(self, pointer);
  if (at == 0 || at + 2 > self.length) return NOTHING;
  uint32_t entries = short_at(self, self.bytes + at);
  for (at += 2; entries > 0 && at + ENTRY_BYTES <= self.length; at += ENTRY_BYTES, entries--) {
    if (short_at(self, self.bytes + at) == tag) return self.bytes + at + VALUE_OFFSET;
  }
  return NOTHING;
}

exif exif_read(const uint8_t *bytes, size_t length) {
  size_t prefix = length >= PREFIX_BYTES && memcmp(bytes, "Exif\0", PREFIX_BYTES) == 0 ? PREFIX_BYTES : 0;
  tiff self = {bytes + prefix, length - prefix};
  if (self.length < HEADER_BYTES) return (exif){0};
  const uint8_t *first = self.bytes + 4, *photo = find(self, first, PHOTO_DIRECTORY_TAG);
  const uint8_t *compatibility = find(self, find(self, photo, COMPATIBILITY_DIRECTORY_TAG), COMPATIBILITY_TAG);
  uint32_t space = short_at(self, find(self, photo, COLOUR_SPACE_TAG));
  return (exif){
      .orientation = orientation_from_tag(short_at(self, find(self, first, ORIENTATION_TAG))),
      .is_adobe_rgb = space == ADOBE_RGB || (space == UNCALIBRATED && memcmp(compatibility, "R03", 3) == 0),
  };
}
