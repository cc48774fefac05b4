// Three workloads, each on the code that the shipped functions use. It prints a checksum, which every build must share.
#include <dav1d/dav1d.h>
#include <driftwood.h>

#include "picture/jpeg_component.c"
#include "picture/resizer.h"

static const uint8_t CLIP[] = {
#embed "clip.obu"
};

static uint32_t noise(void) {
  static uint32_t state = 1;
  return (state = state * 1664525 + 1013904223) >> 24;
}

static __attribute__((noinline)) void column(const int16_t *rows, const int32_t *steps, int u) { transform_column(8, rows, steps, u); }
static __attribute__((noinline)) void row(int y, uint8_t *samples) { transform_row(8, y, samples); }

// As many blocks as ten photos of 12 megapixels have.
static uint32_t inverse_dct(void) {
  static int16_t coefficients[DCTSIZE2 * BATCH_BLOCKS];
  static int32_t steps[DCTSIZE2];
  static uint8_t samples[DCTSIZE][DCTSIZE * (BATCH_BLOCKS + 1)];
  for (int i = 0; i < DCTSIZE2 * BATCH_BLOCKS; i++) coefficients[i] = noise() % 9 - 4, steps[i % DCTSIZE2] = 1 + noise() % 16;
  uint32_t sum = 0;
  for (int batch = 0; batch < 10 * 281250 / BATCH_BLOCKS; batch++) {
    coefficients[0] = batch % 64;
    for (int u = 0; u < DCTSIZE; u++) column(coefficients + u * DCTSIZE * BATCH_BLOCKS, steps + u * DCTSIZE, u);
    for (int y = 0; y < DCTSIZE; y++) row(y, samples[y]);
    sum = sum * 31 + samples[batch % DCTSIZE][batch % BATCH_BLOCKS];
  }
  return sum;
}

// Ten planes of 12 megapixels to 1,024 pixels.
static uint32_t resize(void) {
  static uint8_t line[8000];
  for (size_t i = 0; i < sizeof line; i++) line[i] = noise();
  uint32_t sum = 0;
  for (int round = 0; round < 10; round++) {
    resizer *resizer = resizer_new((resizing){{0, 4000}, {0, 3000}, 1024, 768}, 4000, 3000, GREY);
    for (int y = 0; y < 3000; y++) resizer_push(resizer, line + y);
    picture made = resizer_finish(resizer);
    for (int i = 0; i < 1024 * 768; i += 997) sum = sum * 31 + made.pixels[i];
    picture_free(&made);
  }
  return sum;
}

static void keep(const uint8_t *, void *) {}

static uint32_t av1(void) {
  Dav1dSettings settings;
  dav1d_default_settings(&settings);
  settings.n_threads = 1;
  Dav1dContext *decoder;
  Dav1dData data = {0};
  dav1d_open(&decoder, &settings);
  dav1d_data_wrap(&data, CLIP, sizeof CLIP, keep, NULL);
  for (uint32_t sum = 0;;) {
    Dav1dPicture frame = {0};
    if (data.sz > 0) dav1d_send_data(decoder, &data);
    if (dav1d_get_picture(decoder, &frame) < 0) return sum;
    for (int x = 0; x < frame.p.w; x++) sum = sum * 31 + ((uint8_t *)frame.data[0])[500 * frame.stride[0] + x];
    dav1d_picture_unref(&frame);
  }
}

__attribute__((export_name("work"))) uint32_t work(int which) { return which == 0 ? inverse_dct() : which == 1 ? resize() : av1(); }

#ifndef WITHOUT_MAIN
int main(void) { printf("%08x", work(dw_arg_integer("which", 0, 2))); }
#endif
