#include "picture/jpeg_scan.h"

#include <ctype.h>
#include <jerror.h>

#include "picture/jpeg_escapes.h"

enum { RESTART_MARKERS = 8, TABLES_MARKER = 0xC4, SCAN_MARKER = 0xDA };

// So many of the bytes that were used last are kept, to be compared with what is left.
enum { ENDING_BYTES = 16 };

uint8_t jpeg_chunk[CHUNK_ROOM_BYTES + sizeof(uint64_t)];

jpeg_scan *jpeg_scan_new(j_decompress_ptr jpeg, const reader *source) {
  jpeg_scan *self = dw_alloc(sizeof *self);
  self->jpeg = jpeg;
  self->source = source;
  return self;
}

void jpeg_scan_free(jpeg_scan *self) {
  // Zeros do not travel.
  memset(jpeg_chunk, 0, self->source->size < CHUNK_BYTES ? self->source->size : CHUNK_BYTES);
  free(self);
}

static int next_byte(jpeg_scan *self) {
  struct jpeg_source_mgr *input = self->jpeg->src;
  if (input->bytes_in_buffer == 0) {
    if (self->source->position >= self->source->size) return END_OF_FILE;
    input->fill_input_buffer(self->jpeg);
  }
  input->bytes_in_buffer--;
  return *input->next_input_byte++;
}

static bool are_zeros(const uint8_t *bytes, size_t count) {
  while (count > 0 && bytes[count - 1] == 0) count--;
  return count == 0;
}

// The least that a disk loses is a sector, so samples this far apart cannot miss it.
static void look_for_hole(jpeg_scan *self) {
  enum { SAMPLE_BYTES = 32, STEP_BYTES = 192 };
  for (size_t at = 0; at + SAMPLE_BYTES <= self->used_bits / 8; at += STEP_BYTES) {
    self->may_have_hole |= are_zeros(jpeg_chunk + at, SAMPLE_BYTES);
  }
}

// Takes what the input holds before any marker, and leaves room for one more byte. It calls nothing that may pause.
static __attribute__((noinline)) void take_plain_bytes(jpeg_scan *self) {
  struct jpeg_source_mgr *input = self->jpeg->src;
  size_t room = CHUNK_BYTES - 1 - self->length, held = input->bytes_in_buffer;
  const uint8_t *from = input->next_input_byte, *end = from + (held < room ? held : room);
  uint8_t *to = jpeg_chunk + self->length;
  for (;; from += 2, *to++ = ESCAPE) {
    size_t copied = copy_until_escape(to, from, end - from);
    to += copied;
    from += copied;
    if (end - from < 2 || from[1] != 0) break;
  }
  self->length = to - jpeg_chunk;
  input->bytes_in_buffer -= from - input->next_input_byte;
  input->next_input_byte = from;
}

static void top_up(jpeg_scan *self) {
  look_for_hole(self);
  size_t used = self->used_bits / 8, dropped = used > ENDING_BYTES ? used - ENDING_BYTES : 0;
  self->length -= dropped;
  memmove(jpeg_chunk, jpeg_chunk + dropped, self->length);
  self->used_bits -= 8 * dropped;
  while (self->marker == 0 && self->length < CHUNK_BYTES) {
    take_plain_bytes(self);
    int byte = next_byte(self);
    if (byte == END_OF_FILE) self->marker = END_OF_FILE;
    if (byte == ESCAPE) {
      while ((self->marker = next_byte(self)) == ESCAPE) continue;
    }
    if (self->marker == 0) jpeg_chunk[self->length++] = byte;
  }
}

static void hold_a_unit(jpeg_scan *self) {
  if (self->marker == 0 && (self->wants_full_chunk || self->used_bits + 8 * MAX_UNIT_BYTES > 8 * self->length)) top_up(self);
  self->wants_full_chunk = false;
}

static bool has_overrun(const jpeg_scan *self) { return self->used_bits > 8 * self->length; }

static size_t bytes_left(const jpeg_scan *self) { return self->length - (self->used_bits + 7) / 8; }

// An encoder fills the last byte of a segment with ones.
static bool is_at_padding(const jpeg_scan *self) {
  unsigned padding = (1u << -self->used_bits % 8) - 1;
  return (jpeg_chunk[self->used_bits / 8] & padding) == padding;
}

bool jpeg_scan_is_at_end(const jpeg_scan *self) { return self->marker != 0 && bytes_left(self) == 0 && is_at_padding(self); }

static void pass_segment(jpeg_scan *self) {
  for (self->used_bits = 8 * self->length; self->marker == 0; self->used_bits = 8 * self->length) top_up(self);
}

// Passes over what is left of the segment, and returns the marker that ends it.
static int next_segment(jpeg_scan *self) {
  pass_segment(self);
  int marker = self->marker;
  self->used_bits = self->length = self->marker = self->empty_blocks = 0;
  self->may_have_hole = self->run_could_go_on = self->has_needless_code = false;
  memset(self->averages, 0, sizeof self->averages);
  return marker;
}

// A decoder that has passed through damage soon falls into step with the codes again, but has miscounted the units.
// What is left over then is the true end of the scan: whole units, and then padding. A camera's filler is not.
static bool rest_is_picture(jpeg_scan *self) {
  while (self->read_rest != NULL) {
    hold_a_unit(self);
    self->empty_blocks = 0;
    if (self->read_rest(self, NO_ROW, 0, 1) < 0 || has_overrun(self)) return false;
    if (jpeg_scan_is_at_end(self)) return true;
  }
  return false;
}

// Codes seldom look like this: one byte over and over, or text.
static bool is_plain_filler(const uint8_t *bytes, size_t count) {
  enum { LEAST_REPEATS = 2, LEAST_LETTERS = 4 };
  bool repeats = count >= LEAST_REPEATS, is_text = count >= LEAST_LETTERS;
  for (size_t i = 0; i < count; i++) {
    repeats &= bytes[i] == bytes[0];
    is_text &= isprint(bytes[i]) || isspace(bytes[i]);
  }
  return repeats || is_text;
}

// A few bytes are filler if they follow padding. Some encoders write out a whole word, whatever its last bits hold.
static bool is_stray(jpeg_scan *self) {
  size_t left = bytes_left(self);
  if (left > MAX_STRAY_BYTES) return false;
  if (are_zeros(jpeg_chunk + self->length - left, left)) return true;
  if (left >= sizeof(uint64_t) && !is_at_padding(self)) return false;
  // An encoder that leaves filler before every marker would sooner or later leave whole units by chance.
  bool is_habit = self->has_had_filler;
  self->has_had_filler = true;
  if (is_habit || (is_at_padding(self) && is_plain_filler(jpeg_chunk + self->length - left, left))) return true;
  return !self->has_needless_code && !rest_is_picture(self);
}

static void restart(jpeg_scan *self, int number) {
  hold_a_unit(self);
  size_t left = bytes_left(self);
  if (!is_stray(self)) ERREXIT2(self->jpeg, JWRN_EXTRANEOUS_DATA, left, self->marker);
  int marker = next_segment(self);
  if (marker == END_OF_FILE) reader_fail_truncated(self->source);
  if (marker != JPEG_RST0 + number) ERREXIT2(self->jpeg, JWRN_MUST_RESYNC, marker, number);
}

void jpeg_scan_read_row(jpeg_scan *self, int row, unit_reader *read) {
  int interval = self->jpeg->restart_interval > 0 ? (int)self->jpeg->restart_interval : INT32_MAX;
  for (int x = 0; x < self->units_across;) {
    int unit = row * self->units_across + x;
    if (unit > 0 && unit % interval == 0) restart(self, (unit / interval - 1) % RESTART_MARKERS);
    int to_restart = interval - unit % interval;
    int end = to_restart < self->units_across - x ? x + to_restart : self->units_across;
    while (x < end) {
      hold_a_unit(self);
      x = read(self, row, x, end);
      if (self->marker == END_OF_FILE && (x < 0 || has_overrun(self))) reader_fail_truncated(self->source);
      if (x < 0) ERREXIT(self->jpeg, JWRN_HUFF_BAD_CODE);
      if (has_overrun(self)) ERREXIT(self->jpeg, JWRN_HIT_MARKER);
    }
  }
}

static bool ends_in_zeros(const jpeg_scan *self) {
  size_t end = self->length - bytes_left(self);
  return end >= SUSPICIOUS_ZERO_BYTES && are_zeros(jpeg_chunk + end - SUSPICIOUS_ZERO_BYTES, SUSPICIOUS_ZERO_BYTES);
}

// Text or a pattern may be valid codes, as zeros are. It uses few of the 256 bytes, which a scan uses evenly.
static bool ends_like_the_rest(const jpeg_scan *self) {
  enum { SAMPLE_BYTES = 1024, FEW_KINDS = 100 };
  size_t end = self->length - bytes_left(self);
  if (end < ENDING_BYTES) return false;
  bool is_seen[UINT8_MAX + 1] = {0};
  int kinds = 0, strangers = 0;
  for (size_t i = end; i < self->length && i < end + SAMPLE_BYTES; i++) {
    kinds += !is_seen[jpeg_chunk[i]];
    is_seen[jpeg_chunk[i]] = true;
  }
  for (size_t i = end - ENDING_BYTES; i < end; i++) strangers += !is_seen[jpeg_chunk[i]];
  return kinds <= FEW_KINDS && strangers <= 1;
}

// Whether what is left of the segment was put there after a whole scan.
static bool rest_is_filler(jpeg_scan *self) {
  size_t left = bytes_left(self);
  if (left == 0) return self->marker != END_OF_FILE || !ends_in_zeros(self) || is_at_padding(self);
  if (ends_in_zeros(self)) return false;
  if (are_zeros(jpeg_chunk + self->length - left, left)) return true;
  look_for_hole(self);
  if (self->may_have_hole || self->empty_blocks > 0) return false;
  // Noise, whether it is filler or damage, soon holds some marker by chance.
  int marker = self->marker;
  bool is_marker_usual = marker == END_OF_FILE || marker == JPEG_EOI || marker == TABLES_MARKER || marker == SCAN_MARKER;
  if (left <= MAX_STRAY_BYTES && is_marker_usual) return is_stray(self);
  self->has_long_filler = left > MAX_STRAY_BYTES;
  if (!is_at_padding(self) || self->has_needless_code || ends_like_the_rest(self)) return false;
  return !rest_is_picture(self);
}

int jpeg_scan_finish(jpeg_scan *self) {
  hold_a_unit(self);
  size_t left = bytes_left(self);
  if (!rest_is_filler(self)) ERREXIT2(self->jpeg, JWRN_EXTRANEOUS_DATA, left, self->marker);
  return next_segment(self);
}

int jpeg_scan_skip(jpeg_scan *self, bool *is_in_doubt) {
  int marker;
  do {
    pass_segment(self);
    look_for_hole(self);
    *is_in_doubt |= self->may_have_hole || self->marker == END_OF_FILE;
    marker = next_segment(self);
  } while (marker >= JPEG_RST0 && marker < JPEG_RST0 + RESTART_MARKERS);
  return marker;
}
