// libjpeg's errors end the function, so nothing needs setjmp.
#pragma once

#include <stdio.h>
// jpeglib.h needs stdio.h first.
#include <jpeglib.h>

// Some cameras pad before a marker. More than this may be picture data that the decoder lost track of.
enum { MAX_STRAY_BYTES = 64 };

// Zeros are valid codes, so a stretch that was never written decodes without an error, and only ends in the wrong place.
// The last units of a sound scan may end in zero bits too, but in fewer than this unless the picture is flat there.
enum { SUSPICIOUS_ZERO_BYTES = 4 };

typedef struct {
  struct jpeg_error_mgr manager;
  const char *subject;
} jpeg_errors;

// `subject` names the picture in messages.
struct jpeg_error_mgr *jpeg_errors_init(jpeg_errors *self, const char *subject);

// Call it at each scan.
void jpeg_require_few_scans(j_decompress_ptr jpeg);
