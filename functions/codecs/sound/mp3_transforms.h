// The Hartley transform of LAME's model of hearing, and the window of its filter bank.
#pragma once

#include "mp3_vectors.h"

typedef struct {
  four_floats cos, sin, cos_twice, sin_twice;
} four_angles;

static four_angles angles_from(int first, int in_a_circle) {
  four_angles self;
  for (int i = 0; i < 4; i++) {
    self.cos[i] = __builtin_cos(6.283185307179586 * (first + i) / in_a_circle);
    self.sin[i] = __builtin_sin(6.283185307179586 * (first + i) / in_a_circle);
  }
  self.cos_twice = 1 - 2 * self.sin * self.sin;
  self.sin_twice = 2 * self.sin * self.cos;
  return self;
}

// Joins four transforms into one. Each gives four of its points, and those that mirror them.
static inline __attribute__((always_inline)) void join_points(four_floats *up, four_floats *down, const four_angles *at) {
#pragma unroll
  for (int i = 0; i < 4; i += 2) {
    four_floats turned = at->cos_twice * up[i + 1] + at->sin_twice * down[i + 1];
    four_floats mirrored = at->sin_twice * up[i + 1] - at->cos_twice * down[i + 1];
    up[i + 1] = up[i] - turned, up[i] += turned;
    down[i + 1] = down[i] - mirrored, down[i] += mirrored;
  }
  four_floats a = at->cos * up[2] + at->sin * down[3], b = at->sin * up[2] - at->cos * down[3];
  four_floats c = at->sin * down[2] + at->cos * up[3], d = at->cos * down[2] - at->sin * up[3];
  up[2] = up[0] - a, up[0] += a;
  down[3] = down[1] - b, down[1] += b;
  down[2] = down[0] - c, down[0] += c;
  up[3] = up[1] - d, up[1] += d;
}

static inline __attribute__((always_inline)) void join_transforms(float *points, int count, int length, const four_angles *angles) {
  for (float *x = points; x < points + count; x += 4 * length) {
    float sum = x[0] + x[length], difference = x[0] - x[length];
    float later_sum = x[2 * length] + x[3 * length], later_difference = x[2 * length] - x[3 * length];
    x[0] = sum + later_sum, x[2 * length] = sum - later_sum;
    x[length] = difference + later_difference, x[3 * length] = difference - later_difference;
    // The middle point mirrors itself, and is written twice.
    for (int i = 0; i < length / 8; i++) {
      float *rising = x + 1 + 4 * i, *falling = x + length - 4 - 4 * i;
      four_floats up[4], down[4];
#pragma unroll
      for (int part = 0; part < 4; part++) up[part] = FOUR(rising + part * length), down[part] = reversed(FOUR(falling + part * length));
      join_points(up, down, angles + i);
#pragma unroll
      for (int part = 0; part < 4; part++) FOUR(rising + part * length) = up[part], FOUR(falling + part * length) = reversed(down[part]);
    }
  }
}

// Makes a transform of 256 or 1,024 points out of transforms of 4.
static void finish_transform(float *points, int half_count) {
  static four_angles of_16, of_64[2], of_256[8], of_1024[32];
  if (of_16.cos[0] == 0) {
    of_16 = angles_from(0, 16);
    for (int i = 0; i < 2; i++) of_64[i] = angles_from(1 + 4 * i, 64);
    for (int i = 0; i < 8; i++) of_256[i] = angles_from(1 + 4 * i, 256);
    for (int i = 0; i < 32; i++) of_1024[i] = angles_from(1 + 4 * i, 1024);
  }
  int count = 2 * half_count;
  for (int i = 0; i < count; i += 16) {
    four_floats up[4], down[4];
#pragma unroll
    for (int part = 0; part < 4; part++) {
      up[part] = FOUR(points + i + 4 * part);
      down[part] = __builtin_shufflevector(up[part], up[part], 0, 3, 2, 1);
    }
    join_points(up, down, &of_16);
#pragma unroll
    for (int part = 0; part < 4; part++) FOUR(points + i + 4 * part) = up[part];
  }
  join_transforms(points, count, 16, of_64);
  join_transforms(points, count, 64, of_256);
  if (count == 1024) join_transforms(points, count, 256, of_1024);
}

// LAME has a row of 18 weights for each of 15 pairs of outputs. It overwrites the sixteenth pair.
static inline void apply_window(const float *newer, const float *older, const float *rows, float *to) {
  static four_floats columns[4][18];
  static int is_turned;
  if (!is_turned) {
    for (int i = 0; i < 15 * 18; i++) columns[i / 18 / 4][i % 18][i / 18 % 4] = rows[i];
    is_turned = 1;
  }
  for (int group = 0; group < 4; group++, newer -= 4, older += 4, to += 8) {
    const four_floats *weights = columns[group];
    four_floats s = {0}, t = {0};
#pragma unroll
    for (int i = 0; i < 8; i++) s += FOUR(older - 224 + 64 * i) * weights[i], t += reversed(FOUR(newer + 221 - 64 * i)) * weights[i];
#pragma unroll
    for (int i = 0; i < 8; i++) s += reversed(FOUR(newer - 259 + 64 * i)) * weights[8 + i], t -= FOUR(older + 256 - 64 * i) * weights[8 + i];
    s *= weights[16];
    four_floats sums = t + s, differences = (t - s) * weights[17];
    FOUR(to) = __builtin_shufflevector(sums, differences, 0, 4, 1, 5);
    FOUR(to + 4) = __builtin_shufflevector(sums, differences, 2, 6, 3, 7);
  }
}
