// A bin of FFmpeg's arithmetic decoder. Its own version waits for two look-ups in tables, of which a shift and a count
// of zeros take the place here. Both next states are loaded before the bin is known.
#include "hevc/lps_ranges.h"

#define get_cabac_inline get_cabac_inline
static av_always_inline int get_cabac_inline(CABACContext *coder, uint8_t *const context) {
  uint32_t state = *context, lps_ranges, offset = coder->low;
  __builtin_memcpy(&lps_ranges, LPS_RANGES[state >> 1], sizeof lps_ranges);
  uint32_t next_states = ff_h264_mlps_state[128 + state] | ff_h264_mlps_state[127 ^ state] << 8;
  uint32_t lps_range = lps_ranges >> (coder->range >> 3 & 24) & 255, mps_range = coder->range - lps_range;
  uint32_t boundary = mps_range << (CABAC_BITS + 1), is_lps = offset > boundary;
  uint32_t range = is_lps ? lps_range : mps_range, shift = __builtin_clz(range) - (32 - 9);
  *context = next_states >> 8 * is_lps;
  coder->range = range << shift;
  coder->low = (is_lps ? offset - boundary : offset) << shift;
  if ((coder->low & CABAC_MASK) == 0) refill2(coder);
  return (state ^ is_lps) & 1;
}
