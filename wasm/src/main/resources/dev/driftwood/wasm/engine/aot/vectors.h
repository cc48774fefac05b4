/*
 * The operations of WebAssembly's vector instructions, under the names that VectorOpcode gives them. None touches memory or
 * has undefined behaviour, and each gives the same bits on every processor, but for those of a NaN that arithmetic makes.
 *
 * R is the type of the result. The operands have the type of their lanes, and are evaluated more than once.
 */
#define DW_VECTOR(type, lanes) type __attribute__((vector_size((lanes) * sizeof(type))))
#define DW_LANES(vector) (sizeof(vector) / sizeof((vector)[0]))
#define DW_LANE_BITS(vector) (8 * sizeof((vector)[0]))
typedef DW_VECTOR(signed char, 16) dw_s8x16;
typedef DW_VECTOR(unsigned char, 16) dw_u8x16;
typedef DW_VECTOR(short, 8) dw_s16x8;
typedef DW_VECTOR(unsigned short, 8) dw_u16x8;
typedef DW_VECTOR(int, 4) dw_s32x4;
typedef DW_VECTOR(unsigned, 4) dw_u32x4;
typedef DW_VECTOR(long long, 2) dw_s64x2;
typedef DW_VECTOR(unsigned long long, 2) dw_u64x2;
typedef DW_VECTOR(float, 4) dw_f32x4;
typedef DW_VECTOR(double, 2) dw_f64x2;

/* As many lanes as R has, from the first on and a step apart, converted to R. The branches not chosen must be valid too. */
#define DW_PICK_2(a, first, step) (first) % DW_LANES(a), ((first) + (step)) % DW_LANES(a)
#define DW_PICK_4(a, first, step) DW_PICK_2(a, first, step), DW_PICK_2(a, (first) + 2 * (step), step)
#define DW_PICK_8(a, first, step) DW_PICK_4(a, first, step), DW_PICK_4(a, (first) + 4 * (step), step)
#define DW_PICK(R, a, first, step) __builtin_convertvector(                                                \
  __builtin_choose_expr(DW_LANES((R){0}) == 2, __builtin_shufflevector(a, a, DW_PICK_2(a, first, step)),   \
  __builtin_choose_expr(DW_LANES((R){0}) == 4, __builtin_shufflevector(a, a, DW_PICK_4(a, first, step)),   \
                                               __builtin_shufflevector(a, a, DW_PICK_8(a, first, step)))), R)
#define DW_AS_INTS(a) __builtin_convertvector(a, DW_VECTOR(int, DW_LANES(a)))
#define DW_ALL(like, value) ((__typeof__(like)){0} + (__typeof__((like)[0]))(value))
#define DW_CLAMP(a, low, high) __builtin_elementwise_min(__builtin_elementwise_max(a, DW_ALL(a, low)), DW_ALL(a, high))
#define DW_EACH(R, value) ({                                                                      \
  R dw_each = {0};                                                                                \
  _Pragma("clang loop unroll(full)") for (unsigned dw_i = 0; dw_i < DW_LANES(dw_each); dw_i++) dw_each[dw_i] = (value); \
  dw_each; })

#define DW_V_NOT(R, a) (~(a))
#define DW_V_AND(R, a, b) ((a) & (b))
#define DW_V_ANDNOT(R, a, b) ((a) & ~(b))
#define DW_V_OR(R, a, b) ((a) | (b))
#define DW_V_XOR(R, a, b) ((a) ^ (b))
#define DW_V_BITSELECT(R, a, b, mask) ((R)(((dw_u64x2)(a) & (dw_u64x2)(mask)) | ((dw_u64x2)(b) & ~(dw_u64x2)(mask))))
#define DW_V_ANY_TRUE(R, a) (__builtin_bit_cast(unsigned __int128, a) != 0)
#define DW_V_ALL_TRUE(R, a) (!DW_V_ANY_TRUE(R, (a) == 0))

#define DW_V_SPLAT(R, number) DW_EACH(R, number)
#define DW_V_ZERO(R, number) ((R){number})
#define DW_V_EXTRACT_LANE(R, a, lane) ((a)[lane])
#define DW_V_REPLACE_LANE(R, a, number, lane) ({ R dw_replaced = (a); dw_replaced[lane] = (number); dw_replaced; })
#define DW_V_SHUFFLE(R, ...) __builtin_shufflevector(__VA_ARGS__)

#define DW_V_EQ(R, a, b) ((a) == (b))
#define DW_V_NE(R, a, b) ((a) != (b))
#define DW_V_LT(R, a, b) ((a) < (b))
#define DW_V_GT(R, a, b) ((a) > (b))
#define DW_V_LE(R, a, b) ((a) <= (b))
#define DW_V_GE(R, a, b) ((a) >= (b))

#define DW_V_NEG(R, a) (-(a))
#define DW_V_ABS(R, a) __builtin_elementwise_abs(a)
#define DW_V_ADD(R, a, b) ((a) + (b))
#define DW_V_SUB(R, a, b) ((a) - (b))
#define DW_V_MUL(R, a, b) ((a) * (b))
#define DW_V_SHL(R, a, count) ((a) << DW_ALL(a, (count) % DW_LANE_BITS(a)))
#define DW_V_SHR(R, a, count) ((a) >> DW_ALL(a, (count) % DW_LANE_BITS(a)))
#define DW_V_MIN(R, a, b) __builtin_elementwise_min(a, b)
#define DW_V_MAX(R, a, b) __builtin_elementwise_max(a, b)
#define DW_V_ADD_SAT(R, a, b) __builtin_elementwise_add_sat(a, b)
#define DW_V_SUB_SAT(R, a, b) __builtin_elementwise_sub_sat(a, b)
#define DW_V_POPCNT(R, a) ({                                                          \
  const dw_u8x16 dw_counts = {0, 1, 1, 2, 1, 2, 2, 3, 1, 2, 2, 3, 2, 3, 3, 4};        \
  (R)DW_V_RELAXED_SWIZZLE(R, dw_counts, (R)(a) & 15) + (R)DW_V_RELAXED_SWIZZLE(R, dw_counts, (R)(a) >> 4); })

#define DW_V_EXTEND_LOW(R, a) DW_PICK(R, a, 0, 1)
#define DW_V_EXTEND_HIGH(R, a) DW_PICK(R, a, DW_LANES(a) / 2, 1)
#define DW_V_EXTMUL_LOW(R, a, b) (DW_V_EXTEND_LOW(R, a) * DW_V_EXTEND_LOW(R, b))
#define DW_V_EXTMUL_HIGH(R, a, b) (DW_V_EXTEND_HIGH(R, a) * DW_V_EXTEND_HIGH(R, b))
#define DW_ADD_PAIRS(R, a) (((R)(a) << DW_LANE_BITS(a) >> DW_LANE_BITS(a)) + ((R)(a) >> DW_LANE_BITS(a)))
#define DW_V_SWIZZLE(R, a, b) DW_V_RELAXED_SWIZZLE(R, a, DW_V_ADD_SAT(R, (dw_u8x16)(b), (dw_u8x16){0} + 0x70))
#define DW_V_Q15MULR_SAT(R, a, b) ({ R dw_wrapped = DW_V_RELAXED_Q15MULR(R, a, b); dw_wrapped ^ (dw_wrapped == -32768); })
#define DW_V_RELAXED_DOT_ADD(R, a, b, c) \
  ({ dw_s16x8 dw_pairs = DW_V_RELAXED_DOT(dw_s16x8, a, b); (dw_u32x4)DW_V_DOT(R, dw_pairs, DW_ALL(dw_pairs, 1)) + (dw_u32x4)(c); })

#define DW_V_DIV(R, a, b) ((a) / (b))
#define DW_V_SQRT(R, a) __builtin_elementwise_sqrt(a)
#define DW_V_CEIL(R, a) __builtin_elementwise_ceil(a)
#define DW_V_FLOOR(R, a) __builtin_elementwise_floor(a)
#define DW_V_TRUNC(R, a) __builtin_elementwise_trunc(a)
#define DW_V_NEAREST(R, a) __builtin_elementwise_roundeven(a)
#define DW_V_RELAXED_MADD(R, a, b, c) ((a) * (b) + (c))
#define DW_V_RELAXED_NMADD(R, a, b, c) ((c) - (a) * (b))
/* The two orders differ only for zeros of different signs and for NaNs. A lane of ones is a NaN. */
#define DW_UNORDERED(a, b) ((dw_u64x2)(((a) != (a)) | ((b) != (b))))
#define DW_V_FMIN(R, a, b) ((dw_u64x2)DW_V_PMIN(R, a, b) | (dw_u64x2)DW_V_PMIN(R, b, a))
#define DW_V_FMAX(R, a, b) (((dw_u64x2)DW_V_PMAX(R, a, b) & (dw_u64x2)DW_V_PMAX(R, b, a)) | DW_UNORDERED(a, b))

#define DW_V_CONVERT(R, a) __builtin_convertvector(a, R)
#define DW_V_CONVERT_LOW DW_V_EXTEND_LOW
#define DW_V_PROMOTE_LOW DW_V_EXTEND_LOW
#define DW_V_DEMOTE_ZERO(R, a) ({                                                   \
  typedef DW_VECTOR(__typeof__((R){0}[0]), 2) dw_half;                              \
  __builtin_shufflevector(__builtin_convertvector(a, dw_half), (dw_half){0}, 0, 1, 2, 3); })
#define DW_IS_SIGNED(R) ((__typeof__((R){0}[0]))-1 < 1)
/* Only lanes that fit are converted. */
#define DW_TRUNC_WHERE(R, a, fits) __builtin_convertvector((dw_f32x4)((dw_s32x4)(a) & (fits)), R)
#define DW_V_TRUNC_SAT(R, a) __builtin_choose_expr(DW_IS_SIGNED(R),     \
  (DW_V_RELAXED_TRUNC(dw_s32x4, a) ^ ((a) >= 0x1p31f)) & ((a) == (a)),  \
  (dw_s32x4)DW_TRUNC_WHERE(dw_u32x4, a, ((a) > 0.0f) & ((a) < 0x1p32f)) | ((a) >= 0x1p32f))
#define DW_V_TRUNC_SAT_ZERO(R, a) ({                                                               \
  dw_f64x2 dw_fitting = (dw_f64x2)((dw_s64x2)(a) & (dw_s64x2)((a) == (a)));                        \
  dw_fitting = DW_V_PMAX(dw_f64x2, dw_fitting, DW_ALL(a, DW_IS_SIGNED(R) ? -0x1p31 : 0));          \
  dw_fitting = DW_V_PMIN(dw_f64x2, dw_fitting, DW_ALL(a, (DW_IS_SIGNED(R) ? 0x1p31 : 0x1p32) - 1)); \
  DW_V_DEMOTE_ZERO(R, dw_fitting); })

/* clang does not reliably find these instructions of x86 in the portable forms, which say what they mean. */
#ifdef __SSE4_1__
#define DW_BYTES(a) ((DW_VECTOR(char, 16))(a))
#define DW_V_RELAXED_SWIZZLE(R, a, b) __builtin_ia32_pshufb128(DW_BYTES(a), DW_BYTES(b))
#define DW_V_RELAXED_DOT(R, a, b) __builtin_ia32_pmaddubsw128(DW_BYTES(b), DW_BYTES(a))
#define DW_V_RELAXED_Q15MULR(R, a, b) __builtin_ia32_pmulhrsw128(a, b)
#define DW_V_RELAXED_TRUNC(R, a) __builtin_ia32_cvttps2dq(a)
#define DW_V_DOT(R, a, b) __builtin_ia32_pmaddwd128(a, b)
#define DW_V_AVGR(R, a, b) __builtin_choose_expr(DW_LANES(a) == 16, \
  __builtin_ia32_pavgb128(DW_BYTES(a), DW_BYTES(b)), __builtin_ia32_pavgw128((dw_s16x8)(a), (dw_s16x8)(b)))
#define DW_PACK(kind, a, b) __builtin_choose_expr(DW_LANES(a) == 8, \
  __builtin_ia32_pack##kind##wb128((dw_s16x8)(a), (dw_s16x8)(b)), __builtin_ia32_pack##kind##dw128((dw_s32x4)(a), (dw_s32x4)(b)))
#define DW_V_NARROW(R, a, b) __builtin_choose_expr(DW_IS_SIGNED(R), DW_PACK(ss, a, b), DW_PACK(us, a, b))
#define DW_V_BITMASK(R, a)                                                                           \
  (DW_LANES(a) == 16  ? __builtin_ia32_pmovmskb128(DW_BYTES(a))                                      \
   : DW_LANES(a) == 8 ? __builtin_ia32_pmovmskb128(DW_BYTES(DW_PACK(ss, a, (dw_s16x8){0})))          \
   : DW_LANES(a) == 4 ? __builtin_ia32_movmskps((dw_f32x4)(a)) : __builtin_ia32_movmskpd((dw_f64x2)(a)))
#define DW_CHOOSE(which, a, b) __builtin_choose_expr(DW_LANES(a) == 4, \
  __builtin_ia32_##which##ps((dw_f32x4)(b), (dw_f32x4)(a)), __builtin_ia32_##which##pd((dw_f64x2)(b), (dw_f64x2)(a)))
#define DW_V_PMIN(R, a, b) DW_CHOOSE(min, a, b)
#define DW_V_PMAX(R, a, b) DW_CHOOSE(max, a, b)
#define DW_V_EXTADD_PAIRWISE(R, a)                                                              \
  (DW_LANES(a) == 16 ? (R)(DW_IS_SIGNED(R) ? DW_V_RELAXED_DOT(R, a, DW_ALL(a, 1)) : DW_V_RELAXED_DOT(R, DW_ALL(a, 1), a)) \
   : DW_IS_SIGNED(R) ? (R)DW_V_DOT(R, (dw_s16x8)(a), (dw_s16x8){0} + 1) : DW_ADD_PAIRS(R, a))
#else
#define DW_V_EXTADD_PAIRWISE DW_ADD_PAIRS
#define DW_V_PMIN(R, a, b) DW_V_BITSELECT(R, b, a, (b) < (a))
#define DW_V_PMAX(R, a, b) DW_V_BITSELECT(R, b, a, (a) < (b))
#define DW_V_RELAXED_SWIZZLE(R, a, b) (DW_EACH(dw_u8x16, (a)[(b)[dw_i] & 15]) & (dw_u8x16)((dw_s8x16)(b) >= 0))
#define DW_V_RELAXED_DOT(R, a, b) DW_V_ADD_SAT(R, \
  DW_PICK(R, a, 0, 2) * DW_PICK(R, (dw_u8x16)(b), 0, 2), DW_PICK(R, a, 1, 2) * DW_PICK(R, (dw_u8x16)(b), 1, 2))
#define DW_V_RELAXED_Q15MULR(R, a, b) __builtin_convertvector((DW_AS_INTS(a) * DW_AS_INTS(b) + 0x4000) >> 15, R)
#define DW_V_RELAXED_TRUNC(R, a) \
  ({ R dw_fits = DW_V_ABS(R, a) < 0x1p31f; DW_TRUNC_WHERE(R, a, dw_fits) | (R)((dw_u32x4)~dw_fits << 31); })
#define DW_V_DOT(R, a, b) \
  ((dw_u32x4)(DW_PICK(R, a, 0, 2) * DW_PICK(R, b, 0, 2)) + (dw_u32x4)(DW_PICK(R, a, 1, 2) * DW_PICK(R, b, 1, 2)))
#define DW_V_AVGR(R, a, b) __builtin_convertvector((DW_AS_INTS(a) + DW_AS_INTS(b) + 1) >> 1, R)
#define DW_V_NARROW(R, a, b) ({                                                                    \
  const int dw_values = 1 << DW_LANE_BITS(a) / 2, dw_least = DW_IS_SIGNED(R) ? -dw_values / 2 : 0; \
  const __auto_type dw_low = DW_CLAMP(a, dw_least, dw_least + dw_values - 1);                      \
  const __auto_type dw_high = DW_CLAMP(b, dw_least, dw_least + dw_values - 1);                     \
  DW_EACH(R, (dw_i < DW_LANES(a) ? dw_low : dw_high)[dw_i % DW_LANES(a)]); })
#define DW_V_BITMASK(R, a) __builtin_reduce_or((DW_AS_INTS((a) < 0) != 0) & DW_EACH(DW_VECTOR(int, DW_LANES(a)), 1 << dw_i))
#endif
