// Coefficients come in groups of 4 x 4, from the last of a scan to its first.

#include "hevc/residual.h"

#include "hevc/levels.h"
#include "hevc/significance.h"
#include "hevc/transform.h"

enum { CHROMA_SIGNIFICANT_CONTEXTS = 27 };

INLINE int read_last_prefix(cabac *in, int contexts, int log, bool is_chroma) {
  int first = contexts + (is_chroma ? 15 : 3 * (log - 2) + ((log - 1) >> 2)),
      shift = is_chroma ? log - 2 : (log + 1) >> 2;
  if (log == 2) {
    UNROLLED (int i = 0; i < 3; i++)
      if (!cabac_bin(in, first + i)) return i;
    return 3;
  }
  // Each two bins share a context.
  ROLLED (int prefix = 0;; prefix += 2) {
    cabac_context *context = &cabac_state.contexts[(uint8_t)(first + (prefix >> shift))];
    if (!cabac_bin_in(in, context)) return prefix;
    if (prefix == 2 * log - 2 || !cabac_bin_in(in, context)) return prefix + 1;
  }
}

// Returns the step of the last coefficient that is not zero, in the scan of the whole block.
INLINE unsigned read_last_step(cabac *in, int log, bool is_chroma, hevc_scan scan) {
  static const uint8_t PREFIX_STARTS[16] = {0, 1, 2, 3, 4, 6, 8, 12, 16, 24};
  unsigned x = read_last_prefix(in, LAST_X_CONTEXTS, log, is_chroma),
           y = read_last_prefix(in, LAST_Y_CONTEXTS, log, is_chroma);
  if (log > 2) {
    int x_bins = most(x / 2, 1) - 1, y_bins = most(y / 2, 1) - 1;
    uint32_t suffixes = cabac_bypass(in, x_bins + y_bins);
    x = PREFIX_STARTS[x % 16] + (suffixes >> y_bins), y = PREFIX_STARTS[y % 16] + (suffixes & ((1 << y_bins) - 1));
  }
  unsigned swap = (x ^ y) & -(scan == VERTICAL_SCAN);
  x ^= swap, y ^= swap;
  unsigned group = log == 2 ? 0 : tables->steps[scan][(log - 2) & 3][(x / 4 * 8 + y / 4) % 64];
  return group * GROUP + tables->steps[scan][2][x % 4 * 8 + y % 4] % GROUP;
}

INLINE uint64_t read_residual(int log, int list, hevc_scan scan, int qp) {
  bool is_chroma = list % HEVC_INTER_LISTS > 0;
  cabac in_registers = cabac_state.decoder, *in = &in_registers;
  unsigned last = read_last_step(in, log, is_chroma, scan), size = (log - 2) & 3;
  int corner_context = SIGNIFICANT_CONTEXTS + is_chroma * CHROMA_SIGNIFICANT_CONTEXTS;
  int block_context = corner_context + (log == 2                ? 0
                                        : log > 3               ? (is_chroma ? 12 : 21)
                                        : scan == DIAGONAL_SCAN ? 9
                                                                : 15);
  const scaling *scaling = &tables->scalings[(qp + tables->scaling_offset - 6 * log) & 127];
  // A weight times the factor must fit in 16 bits, as every default one does.
  if (tables->largest_weights[list][size] * scaling->factor > INT16_MAX) return 0;
  const uint8_t *cells = tables->cells[scan][size];
  unsigned group = last / GROUP, cell = log == 2 ? 0 : cells[group & 63] & 63;
  uint64_t coded = 0;
  uint32_t significant = 1;  // The last coefficient has no flag.
  bool was_above_one = false;
  for (int pattern = NONE_CODED, flags = last % GROUP;;) {
    bool is_later_luma = group > 0 && !is_chroma;
    int first_context = block_context + 3 * is_later_luma;
    coded |= UINT64_C(1) << cell;
    if (flags > 0) {
      significant = log == 2 ? read_flags_by_table(in, significant, flags - 1, 8 * scan + LONE_GROUP, first_context)
                             : read_flags(in, significant, flags - 1, scan, pattern, first_context);
      // A coded group with no other coefficient has its first one, unless it is the first group.
      int context = group == 0 ? corner_context : first_context + 2;
      significant = 2 * significant + (group > 0 && significant == 0 ? 1 : cabac_bin(in, context));
      if (log > 2 && significant == 0) break;
    }
    unsigned set = 4 * is_chroma + 2 * is_later_luma + was_above_one;
    was_above_one = read_levels(in, hevc_coefficients[cell], scan, (uint16_t)significant, set,
                                tables->weights[list][size][cell & tables->cell_mask], scaling);
    if (group == 0) break;
    do {
      cell = cells[--group & 63] & 63;
      pattern = (coded >> cell >> 8 & RIGHT_CODED) | ((coded & ~UINT64_C(0x0101010101010101)) >> cell & BELOW_CODED);
    } while (group > 0 && !cabac_bin(in, GROUP_CODED_CONTEXTS + 2 * is_chroma + (pattern != 0)));
    significant = 0, flags = GROUP;
  }
  cabac_state.decoder = in_registers;
  return tables->large_levels > INT16_MAX ? 0 : coded;
}

uint64_t hevc_read_residual_4x4(int list, hevc_scan scan, int qp) { return read_residual(2, list & 7, scan & 3, qp); }

uint64_t hevc_read_residual(int log, int list, hevc_scan scan, int qp) {
  __builtin_assume(log > 2);
  return read_residual(log, list & 7, scan & 3, qp);
}
