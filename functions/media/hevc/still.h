// Decodes the HEVC (ITU-T H.265) that phones put in the tiles of a HEIC: one intra slice of 8 bits and 4:2:0. It
// applies no loop filter, so it is for pictures that will be shrunk. journal/1641 says why FFmpeg does not do this.
//
// The decoder's state is static, because the native engine need not check accesses to static memory.
#pragma once

#include "hevc/headers.h"

typedef struct {
  int width, height;
  coded_appearance colours;
  uint8_t *planes[HEVC_PLANES];
  int strides[HEVC_PLANES];
} hevc_picture;

// `configuration` is the contents of an "hvcC" box. The picture is valid until the next call of either function.
//
// Returns false if the picture is damaged, uses a tool that phones do not, is larger than `max_pixels`, or has on
// average a quantisation parameter above `max_qp`. A whole decoder then has the last word.
bool hevc_still_decode(coded_bytes configuration, coded_bytes data, int64_t max_pixels, int max_qp,
                       hevc_picture *picture);

// Frees the picture and zeroes the static state, so that neither travels with a continuation.
void hevc_still_release(void);
