// Finds the NAL units of H.264 and HEVC as MP4 stores them, each after its length, and reads what the two say alike.
#pragma once

#include "coding/bits.h"
#include "io/memory.h"
#include "picture/code_points.h"

// The end of a slice's data is looked for only after each block, and one of 64 x 64 pixels can use up to 54 KB.
enum { UNIT_PADDING = 64 << 10 };

// These take a big-endian number, or a unit after its length, from the front. They return false if it is not all there.
bool take_number(coded_bytes *from, size_t bytes, size_t *number);
bool take_unit(coded_bytes *from, size_t length_bytes, coded_bytes *unit);

// Copies what follows the unit's header to `room`, without the bytes that keep it from holding a start code.
bit_reader unescape(coded_bytes unit, size_t header_bytes, buffer *room);

typedef struct {
  int primaries, transfer, matrix;  // The code points of ITU-T H.273.
  bool full_range, names_range;
  int pixel_width, pixel_height;  // Their ratio counts. Zeros if it is not given.
} coded_appearance;

static const coded_appearance UNKNOWN_APPEARANCE = {UNSPECIFIED_CODE_POINT, UNSPECIFIED_CODE_POINT,
                                                    .matrix = UNSPECIFIED_CODE_POINT};

// The first fields of the usability information (annex E of either standard), up to the place of chroma.
void read_appearance(bit_reader *in, coded_appearance *appearance);

// What supplemental messages say about light. Each number is zero until one gives it.
typedef struct {
  bool is_described;
  uint32_t display_peak;  // In ten thousandths of a nit.
  int content_peak, preferred_transfer;
} coded_light;

// Returns false if one of them asks for film grain to be added.
bool read_messages(bit_reader *in, coded_light *light);
