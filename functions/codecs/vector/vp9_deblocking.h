// VP9's loop filter for 8 bits.
#include "lanes.h"

// `q` points at the first line past the edge, so the line that mirrors q[i] is q[-1 - i].
INLINE lanes larger_step(const lanes *q, int one, int other) {
  return __builtin_elementwise_max(magnitude(q[one] - q[other]), magnitude(q[-1 - one] - q[-1 - other]));
}

INLINE lanes are_flat(const lanes *q, int first, int end) {
  lanes steps = all(0);
  UNROLLED (int i = first; i < end; i++) steps |= larger_step(q, i, 0);
  return steps <= 1;
}

// A moving average in which the middle line counts twice, or the middle three if `reach` is odd.
// It reads `reach` lines of each side, and repeats the outermost.
INLINE void blur(lanes *to, const lanes *q, int reach, lanes applies) {
  lanes sum = all(reach <= 4 ? 4 : 8);
  UNROLLED (int i = 1 - 2 * reach; i < 0; i++) sum += q[most(i, -reach)];
  UNROLLED (int i = 1 - reach; i < reach - 1; i++) {
    sum += q[least(i + reach - 1, reach - 1)] - q[most(i - reach, -reach)];
    to[i] = choose(applies, (sum + q[i] + (reach % 2 ? q[i - 1] + q[i + 1] : all(0))) >> (reach <= 4 ? 3 : 4), to[i]);
  }
}

INLINE lanes as_signed_byte(lanes values) { return between(values, all(INT8_MIN), all(INT8_MAX)); }

INLINE void filter_narrowly(lanes *to, const lanes *q, lanes applies, lanes detail_limit) {
  lanes has_detail = larger_step(q, 1, 0) > detail_limit;
  lanes step = applies & as_signed_byte(3 * (q[0] - q[-1]) + (has_detail & as_signed_byte(q[-2] - q[1])));
  lanes down = as_signed_byte(step + 4) >> 3, outer = ~has_detail & (down + 1) >> 1;
  to[-2] += outer, to[-1] += as_signed_byte(step + 3) >> 3, to[0] -= down, to[1] -= outer;
}

// Loads the outer four lines of each side, and stores all sixteen.
INLINE void blur_widely(lanes *to, lanes *q, uint8_t *at, ptrdiff_t stride, int reach, lanes is_flat, bool is_vertical) {
  ptrdiff_t four_lines = is_vertical ? 4 : 4 * stride;
  load_edge(q - EDGE_LINES, at - four_lines, stride, is_vertical, 4, 8);
  load_edge(q, at + four_lines, stride, is_vertical, 4, 8);
  UNROLLED (int i = 4; i < 8; i++) to[i] = q[i], to[-1 - i] = q[-1 - i];
  blur(to, q, reach, is_flat & are_flat(q, 4, reach));
  store_edge(to - EDGE_LINES, at - four_lines, stride, is_vertical, 4, 8);
  store_edge(to, at + four_lines, stride, is_vertical, 4, 8);
}

// AV1 shares what is above. The rest is for FFmpeg's build, which defines this name.
#ifdef HAVE_AV_CONFIG_H
INLINE void deblock(uint8_t *at, ptrdiff_t stride, int edge_limit, int inner_limit, int detail_limit, int width,
                    bool is_vertical) {
  lanes old[2 * EDGE_LINES], new[2 * EDGE_LINES], *q = old + EDGE_LINES, *to = new + EDGE_LINES;
  load_edge(q - Q0, at, stride, is_vertical, 4, 8);
  lanes applies = 2 * magnitude(q[0] - q[-1]) + (magnitude(q[1] - q[-2]) >> 1) <= all(edge_limit);
  UNROLLED (int i = 0; i < 3; i++) applies &= larger_step(q, i, i + 1) <= all(inner_limit);
  UNROLLED (int i = -4; i < 4; i++) to[i] = q[i];
  filter_narrowly(to, q, applies, all(detail_limit));
  lanes is_flat = applies & are_flat(q, 1, 4);
  if (width >= 8) blur(to, q, 4, is_flat);
  if (width < 16 || !any(is_flat)) return store_edge(to - Q0, at, stride, is_vertical, 3, 8);
  blur_widely(to, q, at, stride, 8, is_flat, is_vertical);
}

// FFmpeg filters 16 pixels of an edge in one call where it can. Where the halves have limits of their own, each has a
// byte.
#define LIMITS int edge, int inner, int detail
#define HALF(width, is_vertical)                                                                                 \
  static __attribute__((noinline)) void deblock_##width##_##is_vertical(uint8_t *at, ptrdiff_t stride, LIMITS) { \
    deblock(at, stride, edge, inner, detail, width, is_vertical);                                                \
  }
#define HALVES(first, second, is_vertical, shift)                                                                \
  static void deblock_##first##_##second##_##is_vertical(uint8_t *at, ptrdiff_t stride, LIMITS) {                \
    deblock_##first##_##is_vertical(at, stride, edge & 255, inner & 255, detail & 255);                          \
    deblock_##second##_##is_vertical(at + 8 * (is_vertical ? stride : 1), stride, edge >> shift, inner >> shift, \
                                     detail >> shift);                                                           \
  }
#define DEBLOCKERS(v)                                      \
  HALF(4, v)                                               \
  HALF(8, v)                                               \
  HALF(16, v)                                              \
  HALVES(4, 4, v, 8)                                       \
  HALVES(4, 8, v, 8)                                       \
  HALVES(8, 4, v, 8)                                       \
  HALVES(8, 8, v, 8)                                       \
  HALVES(16, 16, v, 0)                                     \
  INLINE void use_deblockers_##v(VP9DSPContext *context) { \
    context->loop_filter_8[0][!v] = deblock_4_##v;         \
    context->loop_filter_8[1][!v] = deblock_8_##v;         \
    context->loop_filter_8[2][!v] = deblock_16_##v;        \
    context->loop_filter_mix2[0][0][!v] = deblock_4_4_##v; \
    context->loop_filter_mix2[0][1][!v] = deblock_4_8_##v; \
    context->loop_filter_mix2[1][0][!v] = deblock_8_4_##v; \
    context->loop_filter_mix2[1][1][!v] = deblock_8_8_##v; \
    context->loop_filter_16[!v] = deblock_16_16_##v;       \
  }
DEBLOCKERS(0)
DEBLOCKERS(1)

INLINE void use_vp9_deblocking(VP9DSPContext *context, int depth) {
  if (depth == 8) use_deblockers_0(context), use_deblockers_1(context);
}
#endif
