// The parts of a coding tree that the decoders of stills and of clips read alike.
#pragma once

#include "hevc/contexts.h"
#include "hevc/luma_modes.h"
#include "hevc/prediction.h"
#include "hevc/residual.h"

// Which of a block's neighbours of its own size are decoded before it.
enum { LEFT = 1, BELOW_LEFT = 2, ABOVE = 4, ABOVE_RIGHT = 8 };

enum { CB_CODED = 1, CR_CODED = 2 };

static cabac *const in = &cabac_state.decoder;

// The neighbours of a block's four quarters, in four bits each from the lowest on.
INLINE int neighbours_of_quarters(int outer) {
  int first = (outer & (LEFT | ABOVE)) * 3, second = LEFT | (outer & (ABOVE | ABOVE_RIGHT));
  int third = ABOVE | ABOVE_RIGHT | (outer & (LEFT | BELOW_LEFT)), fourth = LEFT | ABOVE;
  return first | second << 4 | third << 8 | fourth << 12;
}

INLINE int chroma_qp(int qp) {
  static const uint8_t FROM_30[16] = {29, 30, 31, 32, 33, 33, 34, 34, 35, 35, 36, 36, 37, 37};
  return qp < 30 ? qp : qp > 43 ? qp - 6 : FROM_30[(qp - 30) & 15];
}

INLINE hevc_scan scan_for(unsigned mode) {
  return (mode - (HORIZONTAL_MODE - 4) <= 8) * VERTICAL_SCAN + (mode - (VERTICAL_MODE - 4) <= 8) * HORIZONTAL_SCAN;
}

// Deeper samples have `below_zero` more QPs.
INLINE int read_qp(int predicted, int below_zero, bool *is_damaged) {
  enum { PREFIX_BINS = 5, MAX_SUFFIX_BINS = 8 };
  int delta = 0, qps = HEVC_MAX_QP + 1 + below_zero;
  ROLLED (; delta < PREFIX_BINS && cabac_bin(in, QP_DELTA_CONTEXTS + (delta > 0));) delta++;
  if (delta == 0) return predicted;
  if (delta == PREFIX_BINS) {
    int bins = cabac_bypass_unary(in, MAX_SUFFIX_BINS);
    delta += (1 << bins) - 1 + cabac_bypass(in, bins);
  }
  delta *= 1 - 2 * (int)cabac_bypass_one(in);
  int allowed = clamp(delta, -qps / 2, qps / 2 - 1), qp = predicted + allowed;
  *is_damaged |= delta != allowed;
  return qp + (qp < -below_zero) * qps - (qp > HEVC_MAX_QP) * qps;
}

INLINE int read_chroma_mode(int luma) {
  static const uint8_t NAMED[] = {PLANAR_MODE, VERTICAL_MODE, HORIZONTAL_MODE, DC_MODE};
  if (!cabac_bin(in, CHROMA_MODE_CONTEXT)) return luma;
  int mode = NAMED[cabac_bypass(in, 2)];
  return mode == luma ? MODES - 1 : mode;
}
