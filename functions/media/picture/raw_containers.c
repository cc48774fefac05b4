// The raw files that are no TIFFs. Each holds one large JPEG.

#include "io/bytes.h"
#include "picture/heif_box.h"
#include "picture/raw_preview.h"

//   header     "FUJIFILMCCD-RAW" and more (84) | the JPEG's offset (4) and length (4) | the directory's offset (4)
//   directory  count (4) | entries
//   entry      tag (2) | length (2) | data
raw_preview raf_preview(reader *source) {
  enum { PLACES_OFFSET = 84, SIZE_TAG = 0x111, MAX_ENTRIES = 256 };
  uint8_t places[12], entry[4];
  source->position = PLACES_OFFSET;
  reader_read_exactly(source, places, sizeof places);
  raw_preview self = {.is_raw = true, .jpeg_start = big32(places), .jpeg_bytes = big32(places + 4)};
  source->position = big32(places + 8);
  reader_read_exactly(source, entry, sizeof entry);
  for (uint32_t i = 0, count = big32(entry); i < count && i < MAX_ENTRIES && self.full_width == 0; i++) {
    reader_read_exactly(source, entry, sizeof entry);
    if (big16(entry) == SIZE_TAG) {
      reader_read_exactly(source, entry, sizeof entry);
      self.full_height = big16(entry), self.full_width = big16(entry + 2);
    } else {
      source->position += big16(entry + 2);
    }
  }
  self.exif.orientation = jpeg_probe_within(source, self.jpeg_start, self.jpeg_bytes).orientation;
  return self;
}

// It is laid out as an MP4 is. The only sample of its first track is a JPEG of full size, and a box of Canon's own has
// EXIF.
raw_preview cr3_preview(reader *source) {
  enum { UUID_BYTES = 16 };
  buffer index = {0};
  heif_bytes movie = heif_read_box(source, "moov", &index), own = heif_child(movie, "uuid");
  heif_bytes table = heif_child(heif_child(heif_child(heif_child(movie, "trak"), "mdia"), "minf"), "stbl");
  heif_bytes sizes = heif_child(table, "stsz"), offsets = heif_child(table, "co64");
  heif_take_bytes(&own, UUID_BYTES);
  heif_bytes tags = heif_child(own, "CMT1");
  raw_preview self = {.is_raw = true, .exif = exif_read(tags.at, tags.end - tags.at)};
  // Each is  version (4) | the size of all samples, or 0 (4), only in the first | count (4) | an entry for each sample.
  self.jpeg_bytes = (uint32_t)heif_take(&sizes, 8) ?: (uint32_t)heif_take(&sizes, 8);
  heif_take(&offsets, 8);
  self.jpeg_start = heif_take(&offsets, 8);
  buffer_free(&index);
  return self;
}
