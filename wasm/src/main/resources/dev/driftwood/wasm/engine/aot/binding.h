/*
 * Enters guest code, and leaves it on a trap. Everything else is Java's: see NativeGuest, which owns an instance, and
 * FunctionTranslator, which writes the code that uses these macros.
 */
typedef __UINT8_TYPE__ u8; typedef __UINT16_TYPE__ u16; typedef __UINT32_TYPE__ u32; typedef __UINT64_TYPE__ u64;
typedef __INT8_TYPE__ s8; typedef __INT16_TYPE__ s16; typedef __INT32_TYPE__ s32; typedef __INT64_TYPE__ s64;
typedef float f32; typedef double f64; typedef dw_u64x2 v128;
#ifdef DW_ENTRY_POINT
#include <setjmp.h>
#endif
#pragma GCC visibility push(hidden)

typedef struct {
  u8 *base;
  u32 pages;
  u32 weight; /* of all the running functions */
  u64 size;
  volatile u32 stopped;
  volatile u32 depth; /* these three are read after a trap, which clang cannot see */
  volatile u32 *calls; /* the index of each running function that calls others, outermost first */
  volatile s64 leaf; /* and of the innermost, if that calls none; else -1 */
  char *stack_floor;
  u64 (*host)(void *instance, s32 import, u64 *arguments); /* passing it tells clang that it may change */
  u64 host_threw;
  void *way_out;
  union { u32 as_u32; u64 as_u64; f32 as_f32; f64 as_f64; } globals[];
} dw_instance;

typedef struct { u32 signature; void (*function)(void); } dw_element;
extern const dw_element dw_table[DW_TABLE_SIZE + 1];
_Noreturn void dw_trap(dw_instance *instance, int cause);
u64 dw_host(dw_instance *instance, s32 import, u64 *arguments);
__attribute__((cold, noinline, preserve_most)) void dw_lower_floor(dw_instance *instance);

/* For the bits of a NaN. clang takes one NaN for as good as another, and would drop a choice between two. */
#define DW_OPAQUE(number) ({ __auto_type dw_bits = (number); __asm__("" : "+r"(dw_bits)); dw_bits; })
/* The same for an operand of a comparison of vectors, so that clang cannot tell that a choice is one between NaNs. */
#ifdef __x86_64__
#define DW_VECTOR_REGISTER "+x"
#else
#define DW_VECTOR_REGISTER "+w"
#endif
#define DW_OPAQUE_VECTOR(vector) ({ __auto_type dw_bits = (vector); __asm__("" : DW_VECTOR_REGISTER(dw_bits)); dw_bits; })
#define DW_LIKELY(condition) __builtin_expect(!!(condition), 1)
/* Weak constants are as opaque, and unlike assembly they leave clang free to make vectors of a loop. */
__attribute__((weak)) const u32 dw_nan_f32 = 0x7FC00000u;
__attribute__((weak)) const u64 dw_nan_f64 = 0x7FF8000000000000u;
#define DW_CANONICAL(type, x) ({ const type dw_nan = *(const type *)&dw_nan_##type; x == x ? x : dw_nan; })
#define DW_CANONICAL_F32(x) DW_CANONICAL(f32, x)
#define DW_CANONICAL_F64(x) DW_CANONICAL(f64, x)
#ifdef __SSE4_1__
#define DW_BLEND_F32(a, b, mask) __builtin_ia32_blendvps(b, a, (dw_f32x4)(mask))
#define DW_BLEND_F64(a, b, mask) __builtin_ia32_blendvpd(b, a, (dw_f64x2)(mask))
#else
#define DW_BLEND_F32(a, b, mask) DW_V_BITSELECT(v128, a, b, mask)
#define DW_BLEND_F64 DW_BLEND_F32
#endif
#define DW_CANONICAL_LANES(blend, R, x, nans) (v128)blend((R)x, (R)(nans), (R)x == (R)x)
#define DW_CANONICAL_F32_LANES(x) DW_CANONICAL_LANES(DW_BLEND_F32, dw_f32x4, x, (dw_u32x4){0} + dw_nan_f32)
#define DW_CANONICAL_F64_LANES(x) DW_CANONICAL_LANES(DW_BLEND_F64, dw_f64x2, x, (dw_u64x2){0} + dw_nan_f64)
#define DW_TRAP(cause) goto dw_##cause
#define DW_REQUIRE(condition, cause) if (!DW_LIKELY(condition)) DW_TRAP(cause)
#define DW_TRAP_LABEL(cause) dw_##cause: dw_trap(instance, DW_##cause);
#define DW_TRAPS /* at the end of each function */                                                           \
  DW_TRAP_LABEL(OUT_OF_BOUNDS) DW_TRAP_LABEL(UNREACHABLE) DW_TRAP_LABEL(DIVISION_BY_ZERO) DW_TRAP_LABEL(STOPPED) \
  DW_TRAP_LABEL(INTEGER_OVERFLOW) DW_TRAP_LABEL(BAD_FUNCTION_POINTER) DW_TRAP_LABEL(CALL_DEPTH)
#define DW_POLL DW_REQUIRE(!instance->stopped, STOPPED)

/* Each function has its own copy of the memory's base and size, which clang can see that no store changes. */
#define DW_MEMORY u8 *const dw_base = instance->base; u64 dw_size = instance->size
#define DW_AFTER_CALL dw_size = instance->size
typedef union __attribute__((packed)) {
  u8 as_u8; s8 as_s8; u16 as_u16; s16 as_s16; u32 as_u32; s32 as_s32; u64 as_u64; f32 as_f32; f64 as_f64; v128 as_v128;
} dw_cell;
#define DW_AT(address) (*(dw_cell *)(dw_base + (address)))

/* Memory never shrinks, so what clang can prove to end within its first size needs no check: most tables. */
#define DW_IS_SURE(truth) (__builtin_constant_p(truth) && (truth))
#define DW_CHECK(end) DW_REQUIRE(DW_IS_SURE(end <= DW_LEAST_BYTES) || end <= dw_size, OUT_OF_BOUNDS)
#define DW_LEAST(a, b) __builtin_elementwise_min((s64)(a), (s64)(b))
#define DW_MOST(a, b) __builtin_elementwise_max((s64)(a), (s64)(b))
#define DW_CHECK_BETWEEN(first, last, length) \
  DW_REQUIRE(last >= 0, OUT_OF_BOUNDS);       \
  DW_CHECK((u64)DW_MOST(first, last) + length)
#define DW_CHECK_RANGE(start, length) DW_CHECK((u64)(u32)start + (u32)length)
#define DW_FILL(to, byte, length) DW_CHECK_RANGE(to, length); __builtin_memset(dw_base + (u32)to, byte, (u32)length)
#define DW_COPY(to, from, length) DW_CHECK_RANGE(to, length); DW_CHECK_RANGE(from, length); \
  __builtin_memmove(dw_base + (u32)to, dw_base + (u32)from, (u32)length)
#define DW_GROW(pages) (u32)dw_host(instance, -1, (u64[]){pages})

#define DW_ENTER_LEAF(index, weight) DW_MEMORY; instance->leaf = index
#define DW_LEAVE_LEAF instance->leaf = -1
#define DW_ENTER(index, own_weight)       \
  DW_MEMORY;                              \
  const u32 dw_depth = instance->depth++; \
  instance->calls[dw_depth] = index;      \
  DW_POLL;                                \
  enum { dw_weight = own_weight };        \
  instance->weight += dw_weight;          \
  DW_REQUIRE(dw_depth < DW_MAX_DEPTH && instance->weight <= DW_MAX_WEIGHT, CALL_DEPTH); \
  if (!DW_LIKELY((char *)__builtin_frame_address(0) > instance->stack_floor)) dw_lower_floor(instance)
#define DW_LEAVE instance->depth = dw_depth; instance->weight -= dw_weight
#define DW_CHECK_CALLEE(at, id) DW_REQUIRE(at < DW_TABLE_SIZE && dw_table[at].signature == id, BAD_FUNCTION_POINTER)

#ifdef DW_ENTRY_POINT
void DW_ENTRY_POINT(dw_instance *instance);
void dw_trap(dw_instance *instance, int cause) { _longjmp(*(jmp_buf *)instance->way_out, cause); }

/* Java catches whatever its side throws, so the jump never crosses one of its frames. */
u64 dw_host(dw_instance *instance, s32 import, u64 *arguments) {
  u64 result = instance->host(instance, import, arguments);
  if (instance->host_threw) dw_trap(instance, DW_STOPPED);
  return result;
}

/* Has the host pay for twice the stack that is in use. It refuses more than there is. The way out lies where the stack began. */
__attribute__((preserve_most)) void dw_lower_floor(dw_instance *instance) {
  u64 used = (u64)instance->way_out - (u64)__builtin_frame_address(0);
  u64 paid = DW_MOST(used + 1, DW_LEAST(2 * used, DW_STACK_BYTES));
  dw_host(instance, -2, &paid);
  instance->stack_floor = (char *)((u64)instance->way_out - paid);
}

/* Returns zero, or the cause of a trap. */
__attribute__((visibility("default"))) int dw_enter(dw_instance *instance) {
  jmp_buf here;
  instance->way_out = &here;
  instance->stack_floor = (char *)__builtin_frame_address(0) - DW_FREE_STACK_BYTES;
  int cause = _setjmp(here);
  if (cause == 0) DW_ENTRY_POINT(instance);
  return cause;
}
#endif
