// For chroma, in which the samples of Cb and Cr alternate.
#pragma once

#include "../codecs/vector/lanes.h"

// Four rows of four pairs become four columns.
INLINE void transpose_pairs(lanes rows[4]) {
  v128_t twos[4];
  UNROLLED (int i = 0; i < 4; i++) twos[i] = (i % 2 ? zip_high32 : zip_low32)((v128_t)rows[i & 2], (v128_t)rows[i | 1]);
  UNROLLED (int i = 0; i < 4; i++) rows[i] = (lanes)(i % 2 ? zip_high64 : zip_low64)(twos[i / 2], twos[i / 2 + 2]);
}
