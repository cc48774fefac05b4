// Reads one of four symbols (section 8.2.6 of AV1's standard), as every coefficient needs. dav1d's loops would stop at a place that
// no processor can predict.
#include "lanes.h"

INLINE unsigned read_one_of_four(MsacContext *coder, uint16_t *odds) {
  uint64_t stored = load8(odds), bounds = coder->rng;
  unsigned value = coder->dif >> (EC_WIN_SIZE - 16), symbol = 0;
  UNROLLED (int i = 0; i < 3; i++) {
    unsigned bound = ((coder->rng >> 8) * ((uint16_t)(stored >> 16 * i) >> 6) >> 1) + 4 * (3 - i);
    bounds |= (uint64_t)bound << 16 * (i + 1);
    symbol += value < bound;
  }
  if (coder->allow_update_cdf) {
    // The fourth number counts the updates, up to 32.
    unsigned count = stored >> 48, rate = 5 + (count >> 4);
    lanes old = (lanes)wasm_i64x2_splat(stored), places = {0, 1, 2, 3};
    lanes step = choose(places < all(symbol), (lanes)wasm_u16x8_shr((v128_t)(all(INT16_MIN) - old), rate), -(lanes)wasm_u16x8_shr((v128_t)old, rate));
    wasm_v128_store64_lane(odds, (v128_t)(old + choose(places == 3, -(old < 32), step)), 0);
  }
  bounds >>= 16 * symbol;
  unsigned upper = (uint16_t)bounds, lower = (uint16_t)(bounds >> 16);
  ctx_norm(coder, coder->dif - ((ec_win)lower << (EC_WIN_SIZE - 16)), upper - lower);
  return symbol;
}
