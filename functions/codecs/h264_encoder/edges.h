// The decoder's deblocking, as OpenH264 calls it.
#include "../vector/h264_deblocking.h"

template <bool is_vertical> static void luma_edge(uint8_t *at, int stride, int alpha, int beta, int8_t *limits) {
  deblock(at, stride, alpha, beta, limits, false, true, is_vertical);
}

template <bool is_vertical> static void intra_luma_edge(uint8_t *at, int stride, int alpha, int beta) {
  deblock(at, stride, alpha, beta, nullptr, true, true, is_vertical);
}

template <bool is_vertical> static void chroma_edges(uint8_t *blue, uint8_t *red, int stride, int alpha, int beta, int8_t *limits) {
  ROLLED (int i = 0; i < 2; i++) deblock(i ? red : blue, stride, alpha, beta, limits, false, false, is_vertical);
}

template <bool is_vertical> static void intra_chroma_edges(uint8_t *blue, uint8_t *red, int stride, int alpha, int beta) {
  ROLLED (int i = 0; i < 2; i++) deblock(i ? red : blue, stride, alpha, beta, nullptr, true, false, is_vertical);
}
