#include "picture/jpeg_source.h"

#include <jerror.h>
// jpegint.h needs jpeglib.h first.
#include <jpegint.h>

enum { ESCAPE = 0xFF, RESTART_MARKERS = 8, NO_MORE_BYTES = -1 };

// The Huffman decoder takes up to this many bytes before it needs them.
enum { HUFFMAN_LOOKAHEAD_BYTES = 8 };

// How libjpeg's arithmetic decoder begins.
typedef struct {
  struct jpeg_entropy_decoder methods;
  long place_in_interval;
} arithmetic_decoder;

static jpeg_source *source_of(j_decompress_ptr jpeg) { return (jpeg_source *)jpeg->src; }

static int next_byte(reader *source) {
  const uint8_t *byte;
  return reader_borrow(source, &byte, 1) == 0 ? NO_MORE_BYTES : *byte;
}

// Reads what follows an escape: zero, a marker, or NO_MORE_BYTES.
static int after_escape(reader *source) {
  int byte;
  while ((byte = next_byte(source)) == ESCAPE) continue;
  return byte;
}

static void lend(jpeg_source *self, const uint8_t *bytes, size_t count) {
  self->manager.next_input_byte = bytes;
  self->manager.bytes_in_buffer = count;
}

static void take_back(jpeg_source *self) {
  if (!self->is_past_end) self->reader->position -= self->manager.bytes_in_buffer;
  self->manager.bytes_in_buffer = 0;
}

// An arithmetic encoder leaves out the zeros that its scan would end in, and the decoder makes them up. So a scan that was
// cut short, or overwritten with zeros, decodes without an error. But an encoder writes a long run of zeros only for
// decisions that repeat, and the decoder's state then repeats too. Call this after each zero that it has taken.
static bool is_inventing(j_decompress_ptr jpeg) {
  jpeg_source *self = source_of(jpeg);
  // A file that also lacks its end marker is given less benefit of the doubt.
  unsigned watched = self->reader->position < self->reader->size ? WATCHED_ZEROS : WATCHED_ZEROS / 3;
  if (self->zeros <= WATCHED_ZEROS) self->places[self->zeros - 1] = ((arithmetic_decoder *)jpeg->entropy)->place_in_interval;
  if (self->zeros != watched && self->zeros != WATCHED_ZEROS) return false;
  for (unsigned i = 0; i < self->zeros; i++) {
    for (unsigned j = 0; j < i; j++) {
      if (self->places[i] == self->places[j]) return false;
    }
  }
  return true;
}

// Lends zeros one at a time, and keeps the marker that ends a scan from the decoder, so that we see each zero that it takes.
static void fill_arithmetic(j_decompress_ptr jpeg, bool is_in_scan) {
  jpeg_source *self = source_of(jpeg);
  reader *source = self->reader;
  if (is_in_scan && self->zeros > 0 && is_inventing(jpeg)) ERREXIT(jpeg, JWRN_HIT_MARKER);
  int64_t start = source->position;
  const uint8_t *bytes;
  size_t held = reader_borrow(source, &bytes, SIZE_MAX), count = 1;
  if (held > 0 && (!is_in_scan || bytes[0] != ESCAPE)) {
    while (bytes[0] != 0 && count < held && bytes[count] != 0 && bytes[count] != ESCAPE) count++;
    self->zeros = is_in_scan && bytes[0] == 0 ? self->zeros + 1 : 0;
    source->position = start + count;
    return lend(self, bytes, count);
  }
  if (!is_in_scan) reader_fail_truncated(source);
  source->position = start;
  int code = after_escape(source);
  if (code == 0 || (code >= JPEG_RST0 && code < JPEG_RST0 + RESTART_MARKERS)) {
    memcpy(self->own_bytes, (uint8_t[]){ESCAPE, code}, 2);
    self->zeros = 0;
    return lend(self, self->own_bytes, 2);
  }
  // A missing restart marker is looked for by reading on, which must come to an end.
  if (++self->zeros > jpeg->image_width * jpeg->image_height + WATCHED_ZEROS) ERREXIT(jpeg, JWRN_HIT_MARKER);
  source->position = start;
  self->own_bytes[0] = 0;
  lend(self, self->own_bytes, 1);
}

static bool are_all_scans_read(j_decompress_ptr jpeg) {
  for (int i = 0; i < jpeg->num_components; i++) {
    if (jpeg->comp_info[i].quant_table == NULL) return false;
    for (int k = 0; jpeg->progressive_mode && k < DCTSIZE2; k++) {
      if (jpeg->coef_bits[i][k] != 0) return false;
    }
  }
  return true;
}

static bool follows_zeros(reader *source, int count) {
  int64_t end = source->position;
  int zeros = 0;
  source->position = end > count ? end - count : 0;
  while (source->position < end) zeros = next_byte(source) == 0 ? zeros + 1 : 0;
  return zeros == count;
}

// Passes over what the decoder has left of its scan, and returns the marker that follows it, or NO_MORE_BYTES.
static int pass_filler(j_decompress_ptr jpeg) {
  reader *source = source_of(jpeg)->reader;
  bool ends_in_zeros = !jpeg->arith_code && follows_zeros(source, HUFFMAN_LOOKAHEAD_BYTES + SUSPICIOUS_ZERO_BYTES);
  // Before the last scan, long filler may be a scan that has lost its marker. An arithmetic decoder reads on into any, in
  // place of the zeros that the encoder left out, and so even one byte may give another picture.
  unsigned most = jpeg->arith_code ? 0 : are_all_scans_read(jpeg) ? UINT32_MAX : MAX_STRAY_BYTES;
  bool only_zeros = true;
  for (unsigned left = 1;; left++) {
    int byte = next_byte(source), marker = byte == ESCAPE ? after_escape(source) : byte == NO_MORE_BYTES ? byte : 0;
    if (marker != 0) return marker;
    only_zeros &= byte == 0;
    if (ends_in_zeros || (!only_zeros && left > most)) ERREXIT2(jpeg, JWRN_EXTRANEOUS_DATA, left, 0);
    source_of(jpeg)->is_in_doubt |= !only_zeros;
  }
}

static void finish_scan(j_decompress_ptr jpeg) {
  jpeg_source *self = source_of(jpeg);
  self->finish_scan(jpeg);
  if (self->is_past_end) jpeg->unread_marker = 0;
  take_back(self);
  if (jpeg->unread_marker == 0) jpeg->unread_marker = pass_filler(jpeg);
  if (!are_all_scans_read(jpeg)) {
    if (jpeg->unread_marker == NO_MORE_BYTES) reader_fail_truncated(self->reader);
  } else if (jpeg->unread_marker == NO_MORE_BYTES) {
    jpeg->unread_marker = JPEG_EOI;
  } else if (jpeg->unread_marker != JPEG_EOI && !jpeg->arith_code) {
    // Filler may hold any marker.
    self->is_in_doubt = true;
    jpeg->unread_marker = JPEG_EOI;
  }
}

static boolean fill_input(j_decompress_ptr jpeg) {
  static const uint8_t END_MARKER[] = {ESCAPE, JPEG_EOI};
  jpeg_source *self = source_of(jpeg);
  bool is_in_scan = self->is_guarded && jpeg->input_iMCU_row < jpeg->total_iMCU_rows;
  if (self->is_guarded && jpeg->arith_code) {
    fill_arithmetic(jpeg, is_in_scan);
  } else if ((jpeg->src->bytes_in_buffer = reader_borrow(self->reader, &jpeg->src->next_input_byte, SIZE_MAX)) == 0) {
    if (!is_in_scan || self->is_past_end) reader_fail_truncated(self->reader);
    // The decoder complains if it needed more than it had.
    self->is_past_end = true;
    lend(self, END_MARKER, sizeof END_MARKER);
  }
  return TRUE;
}

static void skip_input(j_decompress_ptr jpeg, long count) {
  take_back(source_of(jpeg));
  source_of(jpeg)->reader->position += count;
}

static void do_nothing(j_decompress_ptr jpeg) { (void)jpeg; }

void jpeg_source_attach(jpeg_source *self, j_decompress_ptr jpeg, reader *source) {
  *self = (jpeg_source){
      .manager = {NULL, 0, do_nothing, fill_input, skip_input, jpeg_resync_to_restart, do_nothing},
      .reader = source,
  };
  jpeg->src = &self->manager;
}

void jpeg_source_guard_scans(j_decompress_ptr jpeg) {
  jpeg_source *self = source_of(jpeg);
  take_back(self);
  self->is_guarded = true;
  self->finish_scan = jpeg->inputctl->finish_input_pass;
  jpeg->inputctl->finish_input_pass = finish_scan;
}
