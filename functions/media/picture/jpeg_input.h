// For code that reads a scan itself, from libjpeg's source.
#pragma once

#include "picture/jpeg_errors.h"

static inline int next_byte(j_decompress_ptr jpeg) {
  if (jpeg->src->bytes_in_buffer == 0) jpeg->src->fill_input_buffer(jpeg);
  jpeg->src->bytes_in_buffer--;
  return *jpeg->src->next_input_byte++;
}
