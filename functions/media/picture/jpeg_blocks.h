// What JPEG's standard says of a block of 8 x 8 samples.
#pragma once

#include <math.h>
#include <stdint.h>

// The order in which a file has a block's coefficients, each as 8 * its vertical frequency + its horizontal one.
static const uint8_t ZIGZAG[64] = {0,  1,  8,  16, 9,  2,  3,  10, 17, 24, 32, 25, 18, 11, 4,  5,
                                   12, 19, 26, 33, 40, 48, 41, 34, 27, 20, 13, 6,  7,  14, 21, 28,
                                   35, 42, 49, 56, 57, 50, 43, 36, 29, 22, 15, 23, 30, 37, 44, 51,
                                   58, 59, 52, 45, 38, 31, 39, 46, 53, 60, 61, 54, 47, 55, 62, 63};

enum { COSINE_BITS = 13 };

// The weight of frequency u in sample x of n. Compilers work it out when all three are constants.
static inline __attribute__((always_inline, const)) int32_t cosine(int n, int x, int u) {
  return round((u == 0 ? M_SQRT1_2 : cos((2 * x + 1) * u * M_PI / (2 * n))) * (1 << (COSINE_BITS - 1)));
}
