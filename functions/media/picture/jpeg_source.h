// Hands libjpeg the reader's window, without a copy.
#pragma once

#include "io/reader.h"
#include "picture/jpeg_errors.h"

enum { WATCHED_ZEROS = 24 };

typedef struct {
  struct jpeg_source_mgr manager;
  reader *reader;

  bool is_in_doubt;  // Whether a scan has left bytes over, of which only jpeg_check_scans can tell whether they are filler.

  // Only for a picture whose scans libjpeg decodes.
  bool is_guarded;
  bool is_past_end;  // Whether it has been lent an end marker that the file lacks.
  unsigned zeros;    // How many the arithmetic decoder has just taken.
  long places[WATCHED_ZEROS];
  uint8_t own_bytes[2];
  void (*finish_scan)(j_decompress_ptr jpeg);
} jpeg_source;

void jpeg_source_attach(jpeg_source *self, j_decompress_ptr jpeg, reader *source);

// Call it after jpeg_read_header, if libjpeg is to decode the scans. It then tolerates filler after a scan and a missing
// end marker, as jpeg_scan does, and refuses a scan that stops before its picture does.
void jpeg_source_guard_scans(j_decompress_ptr jpeg);
