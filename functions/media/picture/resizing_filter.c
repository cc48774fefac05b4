#include "picture/resizing_filter.h"

#include <driftwood.h>
#include <math.h>

#include "io/vectors.h"

enum { FILTER_RADIUS = 3 };

// An output pixel's centre is rounded to so many places within a source pixel, so that many share their weights.
enum { PHASES = 256 };

// That is sinc(x) * sinc(x / 3), by sin(3a) = 3 sin(a) - 4 sin(a)^3 and by the series of sin(a) / a, since the sines of two
// C libraries may differ in their last bit.
static double lanczos(double distance) {
  double square = distance * distance * (M_PI * M_PI / (FILTER_RADIUS * FILTER_RADIUS)), sinc = 1;
  UNROLLED (int n = 14; n > 0; n -= 2) sinc = 1 - sinc * (square * (1.0 / (n * (n + 1))));
  return square < M_PI * M_PI ? sinc * sinc * (1 - 4 / 3.0 * square * sinc * sinc) : 0;
}

// A power stands in for the exponential, for the same reason.
static double bell(gaussian blur, double distance) {
  if (fabs(distance) > blur.reach) return 0;
  double height = 1 - distance * distance / (2048 * blur.sigma * blur.sigma);
  for (int i = 0; i < 10; i++) height *= fmax(0, height);
  return distance == 0 ? 1 : height;
}

// The first and the last pixel also stand for those beyond them.
static double bell_within(gaussian blur, int pixel, double centre, int low, int high) {
  double weight = bell(blur, pixel - centre);
  for (int beyond = low - 1; pixel == low && beyond >= centre - blur.reach; beyond--)
    weight += bell(blur, beyond - centre);
  for (int beyond = high; pixel == high - 1 && beyond <= centre + blur.reach; beyond++)
    weight += bell(blur, beyond - centre);
  return weight;
}

// Whether no sum of 16 bits can overflow, with room for the rounding of these weights. A pair may wrap around.
static bool fits_coarsely(const int16_t *weights, int taps) {
  enum { ONE = 1 << FINE_BITS, MOST_OF_A_PAIR = ONE - (2 * ONE >> COARSE_BITS), MOST_OF_ALL = ONE + ONE / 3 };
  int all = 0, largest = 0;
  for (int t = 0, count = FOUR * fours_of(taps); t < count; t++) {
    int partner = t + APART_IN_PAIR < count ? t + APART_IN_PAIR : t + APART_IN_PAIR - count;
    all += most(weights[t], 0);
    largest = most(largest, most(weights[t], 0) + most(weights[partner], 0));
  }
  return largest <= MOST_OF_A_PAIR && all <= MOST_OF_ALL;
}

static void coarsen(int16_t *weights, int taps) {
  enum { SHIFT = FINE_BITS - COARSE_BITS };
  for (int t = 0, sum = 1 << SHIFT >> 1, before = 0; t < taps; t++, before = sum >> SHIFT) {
    sum += weights[t];
    weights[t] = (sum >> SHIFT) - before;
  }
}

// Rounding the running sum makes the weights add up to exactly one, however many there are.
static void round_weights(int16_t *weights, const double *running, int taps) {
  double scale = (1 << FINE_BITS) / running[taps - 1];
  for (int t = 0, before = 0; t < taps; t++) {
    int so_far = rint(running[t] * scale);
    weights[t] = so_far - before;
    before = so_far;
  }
}

filter resizing_filter_new(span span, int source_size, int size, gaussian blur) {
  int low = clamp(floor(span.start), 0, source_size - 1), high = clamp(ceil(span.end), low + 1, source_size);
  double step = (span.end - span.start) / size, width = step > 1 ? step : 1;
  bool only_copies = step == 1 && span.start == low && blur.sigma == 0;
  double reach = blur.sigma > 0 ? floor(blur.reach) + 0.5 : only_copies ? 0.5 : FILTER_RADIUS * width;
  int taps = clamp(ceil(2 * reach), 1, high - low);
  filter self = {taps, allocate(size, sizeof(int)), dw_alloc((size_t)size * fours_of(taps) * sizeof(int16_t[FOUR])),
                 only_copies && low + size <= high, .is_coarse = taps <= MAX_COARSE_TAPS && blur.sigma == 0};
  double *running = allocate(taps, sizeof *running), narrowing = 1 / width;
  struct {
    int centre;  // From the first tap, in phases.
    const int16_t *weights;
  } known[PHASES] = {0};
  for (int i = 0; i < size; i++) {
    int phases = rint((fmin(high - 0.5, span.start + (i + 0.5) * step) - 0.5) * PHASES);
    double centre = (double)phases / PHASES, total = 0;
    int first = self.first[i] = clamp(floor(centre - reach) + 1, low, high - taps);
    typeof(*known) *alike = &known[(unsigned)phases % PHASES];
    if (blur.sigma == 0 && alike->weights != NULL && alike->centre == phases - first * PHASES) {
      for (int t = 0; t < taps; t += FOUR) store8(weights_of(self, i) + t, load8(alike->weights + t));
      continue;
    }
    *alike = (typeof(*known)){phases - first * PHASES, weights_of(self, i)};
    for (int t = 0; t < taps; t++) {
      running[t] = total +=
          blur.sigma > 0 ? bell_within(blur, first + t, centre, low, high) : lanczos((first + t - centre) * narrowing);
    }
    round_weights(weights_of(self, i), running, taps);
    self.is_coarse = self.is_coarse && fits_coarsely(weights_of(self, i), taps);
  }
  for (int i = 0; self.is_coarse && i < size; i++) coarsen(weights_of(self, i), taps);
  free(running);
  return self;
}

void resizing_filter_free(filter *self) {
  free(self->first);
  free(self->weights);
}
