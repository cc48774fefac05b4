// AV1's constrained directional enhancement filter (section 7.15.2 of the standard). dav1d has copied the block and its
// surroundings into a patch. We filter that in one long loop, which also computes the margins between the rows.
#include "av1_direction.h"

enum { PATCH_STRIDE = 12 };

// For a block that has neighbours on all sides. Each row's last store overlaps its first.
INLINE void copy_to_patch(int16_t *patch, const pixel *block, ptrdiff_t stride, const pixel (*left)[2], const pixel *top, const pixel *bottom,
                          int width, int height) {
  ROLLED (int y = -2; y < height + 2; y++) {
    const pixel *row = y < 0 ? top + (y + 2) * PXSTRIDE(stride) : y < height ? block + y * PXSTRIDE(stride) : bottom + (y - height) * PXSTRIDE(stride);
    v128_t start = (v128_t)load_pixels((const uint8_t *)(row - 2), BITDEPTH);
    // The block to the left has been filtered, so its former pixels are kept apart.
    if (y >= 0 && y < height) start = wasm_i32x4_replace_lane(start, 0, left[y][0] | left[y][1] << 16);
    wasm_v128_store(patch + y * PATCH_STRIDE - 2, start);
    if (width == 8) wasm_v128_store(patch + y * PATCH_STRIDE + 2, (v128_t)load_pixels((const uint8_t *)(row + 2), BITDEPTH));
  }
}

// A neighbour pulls a pixel towards itself by their difference, less and less as that grows beyond the strength.
INLINE int pull(int neighbour, int pixel, int strength, int shift) {
  int limit = most(0, strength - (distance(neighbour, pixel) >> shift));
  return clamp(neighbour - pixel, -limit, limit);
}

typedef struct {
  int sum, highest;
  unsigned lowest;  // A neighbour outside the frame is INT16_MIN, which is thus neither the highest nor the lowest.
} taps;

INLINE void add_pair(taps *taps, const int16_t *at, int offset, int weight, int strength, int shift) {
  int a = at[offset], b = at[-offset];
  taps->sum += weight * (pull(a, *at, strength, shift) + pull(b, *at, strength, shift));
  taps->highest = most(taps->highest, most(a, b));
  taps->lowest = umin(taps->lowest, umin(a, b));
}

INLINE void filter_patch(int16_t *to, const int16_t *patch, int count, int primary, int secondary, int direction,
                         int damping, int extra_bits) {
  const int8_t *along = dav1d_cdef_directions[direction + 2], *left = dav1d_cdef_directions[direction];
  const int8_t *right = dav1d_cdef_directions[direction + 4];
  int along_near = along[0], along_far = along[1], left_near = left[0], left_far = left[1];
  int right_near = right[0], right_far = right[1];
  int primary_shift = primary ? most(0, damping - ulog2(primary)) : 0, is_odd = primary >> extra_bits & 1;
  int secondary_shift = secondary ? damping - ulog2(secondary) : 0;
  VECTOR_LOOP(int i = 0; i < count; i++) {
    taps taps = {0, patch[i], patch[i]};
    if (primary) {
      add_pair(&taps, patch + i, along_near, 4 - is_odd, primary, primary_shift);
      add_pair(&taps, patch + i, along_far, 2 + is_odd, primary, primary_shift);
    }
    if (secondary) {
      add_pair(&taps, patch + i, left_near, 2, secondary, secondary_shift);
      add_pair(&taps, patch + i, right_near, 2, secondary, secondary_shift);
      add_pair(&taps, patch + i, left_far, 1, secondary, secondary_shift);
      add_pair(&taps, patch + i, right_far, 1, secondary, secondary_shift);
    }
    int result = patch[i] + ((taps.sum + (taps.sum >> 31) + 8) >> 4);
    // With one kind of taps alone, the result cannot leave the range of its neighbours.
    to[i] = primary && secondary ? clamp(result, taps.lowest, taps.highest) : result;
  }
}

static void filter_along_direction(pixel *to, ptrdiff_t stride, const int16_t *patch, int primary, int secondary,
                                   int direction, int damping, int width, int height HIGHBD_DECL_SUFFIX) {
  int16_t filtered[8 * PATCH_STRIDE];
  int count = (height - 1) * PATCH_STRIDE + width, extra_bits = bitdepth_from_max(bitdepth_max) - 8;
  if (primary && secondary) {
    filter_patch(filtered, patch, count, primary, secondary, direction, damping, extra_bits);
  } else if (primary) {
    filter_patch(filtered, patch, count, primary, 0, direction, damping, extra_bits);
  } else if (secondary) {
    filter_patch(filtered, patch, count, 0, secondary, direction, damping, extra_bits);
  } else {
    return;
  }
  for (int y = 0; y < height; y++, to += PXSTRIDE(stride)) {
    for (int x = 0; x < 4; x++) to[x] = filtered[y * PATCH_STRIDE + x];
    for (int x = 4; width == 8 && x < 8; x++) to[x] = filtered[y * PATCH_STRIDE + x];
  }
}
