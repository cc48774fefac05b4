// Prints the CRC-32 of a range of an object: the cheapest function whose answer needs every byte.

#include <driftwood.h>
#include <zlib.h>

#include "io/arguments.h"
#include "io/memory.h"
#include "io/output.h"
#include "io/reader.h"

static const int64_t MAX_OFFSET = INT64_C(1) << 52;

// As in HTTP, a range may reach past the object's end, but may not start past it.
static uint32_t checksum(const char *key, int64_t offset, int64_t length) {
  dw_object source = dw_open(key);
  int64_t size = dw_size(source), end = offset + length < size ? offset + length : size;
  if (offset > size) {
    dw_fail("bad_arguments", "the argument \"offset\" is past the end of %s, which has %lld bytes", key,
            (long long)size);
  }
  size_t step = end - offset < STREAMING_WINDOW_BYTES ? end - offset : STREAMING_WINDOW_BYTES;
  uint8_t *window = allocate(step, 1);
  uint32_t crc = 0;
  for (int64_t at = offset; at < end; at += step) {
    crc = crc32(crc, window, dw_read(source, at, window, end - at < (int64_t)step ? (size_t)(end - at) : step));
  }
  free(window);
  dw_close(source);
  return crc;
}

int main(void) {
  DW_ALLOW_ARGS("source", "output", "offset", "length", "live_state_kib");
  const char *source = key_argument("source");
  if (dw_has_arg("output")) check_output();
  int64_t offset = dw_arg_integer("offset", 0, MAX_OFFSET), length = dw_arg_integer("length", 0, MAX_OFFSET);
  dw_live_state live = dw_live_state_fill();

  char digits[sizeof "01234567"];
  snprintf(digits, sizeof digits, "%08x", checksum(source, offset, length));
  fputs(digits, stdout);
  if (dw_has_arg("output")) save_after_printing(dw_arg_string("output"), &(buffer){(uint8_t *)digits, .length = strlen(digits)}, "text/plain");
  dw_live_state_check(live);
}
