// How pictures and clips name their colours: by the numbers of ITU-T H.273, which FFmpeg and dav1d use too.
#pragma once

#include <stdbool.h>

enum { UNSPECIFIED_CODE_POINT = 2 };
enum { BT2020_PRIMARIES = 9, DCI_P3_PRIMARIES = 11, DISPLAY_P3_PRIMARIES = 12 };
enum { PQ_TRANSFER = 16, HLG_TRANSFER = 18 };

static inline bool is_hdr(int transfer) { return transfer == PQ_TRANSFER || transfer == HLG_TRANSFER; }

// What a file says of how bright it gets, in nits. Zero is unknown.
typedef struct {
  double content;  // Its brightest pixel.
  double display;  // The display on which it was mastered.
} peak_light;

// HEIF and PNG describe that display as  primaries and white (16) | most light (4) | least light (4).
enum { MASTERING_COLOURS_BYTES = 16 };
static const double NITS_OF_A_LIGHT_UNIT = 0.0001;

// What the first leaves unknown is taken from the second.
static inline peak_light peak_light_or(peak_light first, peak_light second) {
  return (peak_light){first.content > 0 ? first.content : second.content, first.display > 0 ? first.display : second.display};
}
