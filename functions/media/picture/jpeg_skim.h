// Decodes a sequential JPEG at one eighth of its size, at which a block of 8 x 8 is its average.
//
// That is the usual thumbnail of the usual photo, and libjpeg spends nearly all its time there on
// rebuilding coefficients that it then ignores. This passes over them instead. libjpeg reads the headers.
#pragma once

#include <stdbool.h>

#include "picture/jpeg_errors.h"
#include "picture/resizer.h"

// Call it after jpeg_read_header. It is true of one Huffman-coded scan in grey, or in YCbCr whose colours
// share their codes, as cameras write it.
bool jpeg_can_skim(j_decompress_ptr jpeg);

// The plan is in blocks. Afterwards the decompressor can only be destroyed.
picture jpeg_skim(j_decompress_ptr jpeg, resizing plan);
