// HEVC's sample adaptive offsets (section 8.7.3 of the standard), for 8 and 10 bits.
#include "lanes.h"

// A pixel gets one of five offsets: by its band of brightness, or by whether it lies above or below two neighbours.
INLINE lanes offset_class(const uint8_t *at, bool by_edge, int choice, int depth) {
  lanes own = load_pixels(at, depth);
  if (!by_edge) return __builtin_elementwise_min(((own >> (depth - 5)) - all(choice)) & 31, all(4));
  lanes before = load_pixels(at - choice, depth), after = load_pixels(at + choice, depth);
  return 2 + within(own - before, all(1)) + within(own - after, all(1));
}

// A width is a multiple of 4.
INLINE void add_offsets(uint8_t *to, const uint8_t *from, ptrdiff_t to_stride, ptrdiff_t from_stride, lanes offsets,
                        bool by_edge, int choice, int width, int height, int depth) {
  int step = 8 * pixel_bytes(depth), end = width * pixel_bytes(depth);
#define OFFSET_PIXELS                                 \
  (load_pixels(from + x, depth) +                     \
   (lanes)wasm_i8x16_relaxed_swizzle((v128_t)offsets, \
                                     (v128_t)(offset_class(from + x, by_edge, choice, depth) * 0x0202 + 0x0100)))
  ROLLED (int y = 0; y < height; y++, to += to_stride, from += from_stride) {
    int x = 0;
    ROLLED (; x + step <= end; x += step) store_pixels(to + x, OFFSET_PIXELS, depth);
    if (x < end) store_pixels(to + x, choose(halves(-1, 0), OFFSET_PIXELS, load_pixels(to + x, depth)), depth);
  }
#undef OFFSET_PIXELS
}

INLINE void offset_edges(uint8_t *to, const uint8_t *from, ptrdiff_t stride, const int16_t *offsets, int direction,
                         int width, int height, int depth) {
  enum { FROM_STRIDE = 2 * MAX_PB_SIZE + AV_INPUT_BUFFER_PADDING_SIZE };
  int across = direction == 1   ? 0
               : direction == 3 ? -1
                                : 1,
      away = (direction > 0) * FROM_STRIDE + across * pixel_bytes(depth);
  add_offsets(to, from, stride, FROM_STRIDE, (lanes){offsets[1], offsets[2], offsets[0], offsets[3], offsets[4]}, true,
              away, width, height, depth);
}

#define OFFSETS(depth)                                                                                                 \
  static void offset_edges_##depth(uint8_t *to, const uint8_t *from, ptrdiff_t stride, const int16_t *offsets,         \
                                   int direction, int width, int height) {                                             \
    offset_edges(to, from, stride, offsets, direction, width, height, depth);                                          \
  }                                                                                                                    \
  static void offset_bands_##depth(uint8_t *to, const uint8_t *from, ptrdiff_t to_stride, ptrdiff_t from_stride,       \
                                   const int16_t *offsets, int first_band, int width, int height) {                    \
    add_offsets(to, from, to_stride, from_stride, (lanes)wasm_v128_load64_zero(offsets + 1), false, first_band, width, \
                height, depth);                                                                                        \
  }
OFFSETS(8)
OFFSETS(10)

INLINE void use_hevc_offsets(HEVCDSPContext *context, int depth) {
  if (depth != 8 && depth != 10) return;
  for (int i = 0; i < FF_ARRAY_ELEMS(context->sao_edge_filter); i++) {
    context->sao_edge_filter[i] = (void *)(depth == 8 ? offset_edges_8 : offset_edges_10);
    context->sao_band_filter[i] = (void *)(depth == 8 ? offset_bands_8 : offset_bands_10);
  }
}
