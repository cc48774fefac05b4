// Shrinks a binary PPM picture by taking the nearest pixel, with the SDK. It is the thumbnail of the
// Arca paper: a large read and almost no computing, which is where moving the function pays most.
//
//   {"source": "photos/cat.ppm", "output": "thumbs/cat.ppm", "max_side": 128, "live_state_kib": 16}

#include <driftwood.h>

enum { PIXEL_BYTES = 3, MAX_HEADER_BYTES = 64, MAX_SIDE = 16384, BAND_BYTES = 1 << 20 };

// The whole picture streams through one band of rows, which stays in the processor's cache.
typedef struct {
  dw_object object;
  int width, height;
  int64_t next_offset;
  uint8_t *band;
  int band_rows, band_end;
} ppm;

static ppm ppm_open(const char *key) {
  dw_object object = dw_open(key);
  char header[MAX_HEADER_BYTES] = {0};
  dw_read(object, 0, header, sizeof header - 1);
  int width = 0, height = 0, header_bytes = 0;
  sscanf(header, "P6 %5d %5d 255%*c%n", &width, &height, &header_bytes);
  if (header_bytes == 0 || width < 1 || height < 1 || width > MAX_SIDE || height > MAX_SIDE ||
      dw_size(object) - header_bytes < (int64_t)width * height * PIXEL_BYTES) {
    dw_fail("bad_media", "%s is not a whole binary PPM picture", key);
  }
  return (ppm){object, width, height, header_bytes, dw_alloc(BAND_BYTES), BAND_BYTES / (width * PIXEL_BYTES), 0};
}

// Rows must be asked for from the top down.
static const uint8_t *ppm_row(ppm *self, int y) {
  size_t row_bytes = self->width * PIXEL_BYTES;
  for (; self->band_end <= y; self->band_end += self->band_rows) {
    self->next_offset += dw_read(self->object, self->next_offset, self->band, self->band_rows * row_bytes);
  }
  return self->band + y % self->band_rows * row_bytes;
}

int main(void) {
  const char *source = dw_arg_string("source"), *output = dw_arg_string("output");
  int max_side = dw_arg_integer("max_side", 1, MAX_SIDE);
  dw_live_state live = dw_live_state_fill();

  ppm large = ppm_open(source);
  int longer = large.width > large.height ? large.width : large.height;
  int width = (large.width * max_side + longer - 1) / longer, height = (large.height * max_side + longer - 1) / longer;

  uint8_t *small = dw_alloc(MAX_HEADER_BYTES + (size_t)width * height * PIXEL_BYTES);
  uint8_t *to = small + sprintf((char *)small, "P6\n%d %d\n255\n", width, height);
  for (int y = 0; y < height; y++) {
    const uint8_t *row = ppm_row(&large, y * large.height / height);
    for (int x = 0; x < width; x++, to += PIXEL_BYTES)
      memcpy(to, row + x * large.width / width * PIXEL_BYTES, PIXEL_BYTES);
  }
  ppm_row(&large, large.height - 1);  // As in the paper, every byte is read.
  free(large.band);
  dw_put(output, small, to - small, NULL);

  dw_live_state_check(live);
  printf("{\"width\": %d, \"height\": %d}", width, height);
}
