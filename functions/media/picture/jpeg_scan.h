// Reads the Huffman-coded scans of a JPEG, while libjpeg reads the headers between them.
//
// libjpeg would rebuild every coefficient and then ignore most of them. These readers decode only those that a
// component keeps, and pass over the rest, which is several times faster.
#pragma once

#include "picture/jpeg_component.h"
#include "picture/jpeg_huffman.h"

enum { MAX_UNIT_BYTES = D_MAX_BLOCKS_IN_MCU * DCTSIZE2 * (MAX_CODE_BITS + MAX_VALUE_BITS) / 8 + 16 };

// The scan's bytes up to the next marker, a chunk at a time, and without their escapes. A damaged unit may run past the end.
enum { CHUNK_ROOM_BYTES = 1 << 18, CHUNK_BYTES = CHUNK_ROOM_BYTES - MAX_UNIT_BYTES };
extern uint8_t jpeg_chunk[CHUNK_ROOM_BYTES + sizeof(uint64_t)];

// What ends a segment at the end of the file, in place of a marker.
enum { END_OF_FILE = -1 };

// The row of units that lie beyond the picture.
enum { NO_ROW = -1 };

typedef struct jpeg_scan jpeg_scan;

// Reads the units of `row` from `first` towards `end`, up to jpeg_scan_last_start. Returns the next one, or -1
// at a code that cannot be right. It must call nothing that may pause, which would slow it down with the means to.
typedef int unit_reader(jpeg_scan *self, int row, int first, int end);

struct jpeg_scan {
  j_decompress_ptr jpeg;
  const reader *source;
  int units_across, units_down;
  // Reads what is left over in a segment, to tell filler from damage. It is NULL while that would change the picture, and
  // for a scan whose codes depend on the blocks that they belong to.
  unit_reader *read_rest;

  size_t used_bits, length;  // Of the chunk.
  bool wants_full_chunk;     // Otherwise it is filled only when it may not hold the next unit.
  int marker;  // Zero until the chunk reaches it.
  bool may_have_hole;  // Whether units were read from a long run of zeros.
  bool has_had_filler;   // A few bytes of it, after any segment.
  bool has_long_filler;  // After the latest scan.

  // What passes from one unit to the next, until a restart marker.
  int averages[RGB];
  int empty_blocks;
  bool run_could_go_on, has_needless_code;  // Only jpeg_check_scans looks for these.

  jpeg_component components[RGB];
};

// There is one chunk, so there may be one scan at a time.
jpeg_scan *jpeg_scan_new(j_decompress_ptr jpeg, const reader *source);
void jpeg_scan_free(jpeg_scan *self);

static inline bits jpeg_scan_borrow_bits(const jpeg_scan *self) {
  bits in = {.next = jpeg_chunk + self->used_bits / 8};
  bits_refill(&in);
  bits_drop(&in, self->used_bits % 8);
  return in;
}

static inline size_t jpeg_scan_used_bits(const bits *in) {
  return 8 * (in->next - jpeg_chunk) - in->count;
}

// The most bits that may be used when a unit begins, if the chunk is to hold all of that unit.
static inline size_t jpeg_scan_last_start(const jpeg_scan *self) {
  return 8 * (self->length - (self->marker == 0 ? MAX_UNIT_BYTES : 0));
}

// Whether nothing but padding is left of the segment.
bool jpeg_scan_is_at_end(const jpeg_scan *self);

// Reads one row of units, with the restart markers in it.
void jpeg_scan_read_row(jpeg_scan *self, int row, unit_reader *read);

// Ends a scan whose rows have all been read, and returns the marker that follows it. Damage often shows only as bytes
// that are left over here, but some cameras leave bytes too.
int jpeg_scan_finish(jpeg_scan *self);

// Passes over a whole scan, and returns the marker that follows it. Sets `is_in_doubt` if the scan may not be whole.
int jpeg_scan_skip(jpeg_scan *self, bool *is_in_doubt);

// Call these after jpeg_read_header. They are true of grey and of YCbCr, as cameras and editors write them.
bool jpeg_is_plain_sequential(j_decompress_ptr jpeg);
bool jpeg_is_plain_progressive(j_decompress_ptr jpeg);

void jpeg_read_sequential(jpeg_scan *self, decoding *decoding);

// Returns false, having pushed nothing, if it skipped scans that look damaged. Only reading all of them can tell.
bool jpeg_read_progressive(jpeg_scan *self, decoding *decoding);

// Reads the first `count` scans of any JPEG that has Huffman codes, only to fail the function if they are damaged.
void jpeg_check_scans(jpeg_scan *self, int count);
