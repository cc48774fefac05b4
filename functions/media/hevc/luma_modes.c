#include "hevc/luma_modes.h"

probable_modes hevc_probable_modes[64][64];

static probable_modes probable_between(int left, int upper) {
  int first = left, second = upper;
  int third = left != PLANAR_MODE && upper != PLANAR_MODE ? PLANAR_MODE
              : left + upper > DC_MODE                    ? DC_MODE
                                                          : VERTICAL_MODE;
  if (left == upper && left > DC_MODE) second = 2 + (left + 29) % 32, third = 2 + (left - 1) % 32;
  if (left == upper && left <= DC_MODE) first = PLANAR_MODE, second = DC_MODE, third = VERTICAL_MODE;
  int low = least(first, least(second, third)), high = most(first, most(second, third));
  return (probable_modes){{first, first, second, third},
                          .skipped = {low, first + second + third - low - high - 1, high - 2}};
}

void hevc_luma_modes_make_tables(void) {
  ROLLED (int left = 0; left < MODES; left++) {
    ROLLED (int upper = 0; upper < MODES; upper++) hevc_probable_modes[left][upper] = probable_between(left, upper);
  }
}

void hevc_luma_modes_clear(void) { memset(hevc_probable_modes, 0, MODES * sizeof *hevc_probable_modes); }
