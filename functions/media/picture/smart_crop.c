#include "picture/smart_crop.h"

#include <math.h>
#include <stdlib.h>

#include "picture/vectors.h"

// The picture is judged at this size, which takes noise and fine texture out of it.
enum { CELLS = 64 };

static const uint8_t *cell_at(const picture *map, int x, int y) {
  return picture_row(map, clamp(y, 0, CELLS - 1)) + clamp(x, 0, CELLS - 1) * RGB;
}

static double detail_at(const picture *map, int x, int y) {
  int sum = 0;
  for (int c = 0; c < RGB; c++) {
    sum += abs(4 * cell_at(map, x, y)[c] - cell_at(map, x - 1, y)[c] - cell_at(map, x + 1, y)[c] -
               cell_at(map, x, y - 1)[c] - cell_at(map, x, y + 1)[c]);
  }
  return fmin(1, sum / 255.0);
}

// Skin of every shade has nearly one hue, so only the direction of a colour counts.
static double likeness_to_skin(const uint8_t rgb[RGB]) {
  static const double SKIN[] = {0.735, 0.537, 0.414}, LEAST_COSINE = 0.99, TOO_DARK_TO_TELL = 50;
  double length = sqrt(rgb[0] * rgb[0] + rgb[1] * rgb[1] + rgb[2] * rgb[2]);
  if (length < TOO_DARK_TO_TELL) return 0;
  double cosine = (rgb[0] * SKIN[0] + rgb[1] * SKIN[1] + rgb[2] * SKIN[2]) / length;
  return fmax(0, cosine - LEAST_COSINE) / (1 - LEAST_COSINE);
}

// A flat wall or sky may have any colour, so colour counts for more where there is detail.
static double interest_at(const picture *map, int x, int y) {
  const double FLAT_SHARE = 0.1;
  const uint8_t *rgb = cell_at(map, x, y);
  double chroma = (most(rgb[0], most(rgb[1], rgb[2])) - least(rgb[0], least(rgb[1], rgb[2]))) / 255.0;
  double detail = detail_at(map, x, y);
  return detail + (FLAT_SHARE + detail) * (2 * chroma * chroma + 3 * likeness_to_skin(rgb));
}

// Interest counts most in the middle of the window, and not at all at its ends.
static double interest_within(const double interest[CELLS], double centre, double length) {
  double sum = 0, weights = 0;
  for (int i = 0; i < CELLS; i++) {
    double distance = 2 * (i + 0.5 - centre) / fmax(length, 2), weight = fmax(0, 1 - distance * distance);
    sum += weight * interest[i];
    weights += weight;
  }
  return sum / weights;
}

// It searches outwards from the middle, which wins where nothing stands out.
static int best_start(const double interest[CELLS], int size, int kept) {
  const double LEAST_GAIN = 1.001;
  double best = -1, cells_in_a_pixel = (double)CELLS / size;
  int chosen = 0;
  for (int step = 0; step <= CELLS; step = step > 0 ? -step : 1 - step) {
    int start = (int64_t)(size - kept) * (CELLS + step) / (2 * CELLS);
    double found = interest_within(interest, (start + kept / 2.0) * cells_in_a_pixel, kept * cells_in_a_pixel);
    if (found > best * LEAST_GAIN) best = found, chosen = start;
  }
  return chosen;
}

void find_smart_crop(const picture *self, const int sides[AXES], int start[AXES]) {
  picture map = picture_resize(self, &(framing){.max_side = CELLS, .fit = STRETCH, .enlarges = true});
  picture_to_rgb(&map);
  double of_columns[CELLS] = {0}, of_rows[CELLS] = {0};
  for (int y = 0; y < CELLS; y++) {
    for (int x = 0; x < CELLS; x++) {
      double interest = interest_at(&map, x, y);
      of_columns[x] += interest;
      of_rows[y] += interest;
    }
  }
  picture_free(&map);
  start[X_AXIS] = best_start(of_columns, self->width, sides[X_AXIS]);
  start[Y_AXIS] = best_start(of_rows, self->height, sides[Y_AXIS]);
}
