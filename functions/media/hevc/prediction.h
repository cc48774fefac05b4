// Predicts a block from the pixels to its left and above it (section 8.4.4.2).
#pragma once

#include "io/vectors.h"

enum { PLANAR_MODE, DC_MODE, HORIZONTAL_MODE = 10, FIRST_VERTICAL_MODE = 18, VERTICAL_MODE = 26, MODES = 35 };

// How far each row or column moves along the main edge, in 32nds of a pixel.
static const int16_t ANGLES[MODES] = {0,   0,   32,  26,  21,  17, 13, 9,  5, 2, 0, -2, -5, -9, -13, -17, -21, -26,
                                      -32, -26, -21, -17, -13, -9, -5, -2, 0, 2, 5, 9,  13, 17, 21,  26,  32};

// The larger the block, the nearer to horizontal or vertical its mode may be. Each mask has a bit for each mode.
INLINE bool is_smoothed(int n, int mode) {
  return (n == 8 ? 0x400040005 : n == 16 ? 0x7F1FFF1FD : 0x7FBFFFBFD) >> mode & 1;
}

INLINE v128_t counting_from(int first) {
  return wasm_i16x8_add(wasm_i16x8_const(0, 1, 2, 3, 4, 5, 6, 7), wasm_i16x8_splat(first));
}

// The canvas holds the three planes of one coding tree block side by side, each with its neighbouring row and column.
// It stays in the processor's first cache, and its rows are a constant apart. A prediction reads up to 32 rows below
// the block, and uses none of those.
enum { CANVAS_STRIDE = 256, CANVAS_ROWS = 1 + 64 + 32, CB_TO_CR = 64 };
extern uint8_t hevc_canvas[CANVAS_ROWS * CANVAS_STRIDE];

INLINE int canvas_offset(int plane, int x, int y) {
  return (y + 1) * CANVAS_STRIDE + (plane == 0 ? 32 : 80 + CB_TO_CR * plane) + x;
}

// The mask lets the native engine see that the block is within the memory.
INLINE uint8_t *canvas_at(int offset) { return hevc_canvas + (offset & 0x3FFF); }

INLINE void canvas_store_4x4(uint8_t *block, v128_t pixels) {
  wasm_v128_store32_lane(block, pixels, 0);
  wasm_v128_store32_lane(block + CANVAS_STRIDE, pixels, 1);
  wasm_v128_store32_lane(block + 2 * CANVAS_STRIDE, pixels, 2);
  wasm_v128_store32_lane(block + 3 * CANVAS_STRIDE, pixels, 3);
}

void hevc_prediction_make_tables(void);
void hevc_prediction_clear(void);

// The counts say how many of the neighbours are decoded, going down and right from the block's corner.
void hevc_predict_4x4(int at, int mode, int left_count, int upper_count);
void hevc_predict_chroma_4x4(int at, int mode, int left_count, int upper_count);  // Both planes.
void hevc_predict_8x8(int at, int mode, int left_count, int upper_count, bool is_luma);
void hevc_predict_16x16(int at, int mode, int left_count, int upper_count, bool is_luma);
void hevc_predict_32x32(int at, int mode, int left_count, int upper_count,
                        bool may_smooth_strongly);  // Only luma has it.
