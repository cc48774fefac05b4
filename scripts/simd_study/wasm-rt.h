// Just enough of a runtime for wabt 1.0.39's output, which npm ships without one. The memory is at a fixed address.
#pragma once
#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

#define LIKELY(x) __builtin_expect(!!(x), 1)
#define UNLIKELY(x) __builtin_expect(!!(x), 0)
#define BASE ((uint8_t *)0x100000000000)
#define wasm_rt_memcpy __builtin_memcpy
#define wasm_rt_trap(why) (abort(), 0)
#define wasm_rt_is_initialized() true
#define wasm_rt_funcref_null_value ((wasm_rt_funcref_t){0})
#define wasm_rt_externref_null_value NULL
#define wasm_rt_free_memory(memory)
#define wasm_rt_free_funcref_table(table)
#define wasm_rt_allocate_funcref_table(table, count, most) (*(table) = (wasm_rt_funcref_table_t){calloc(count, sizeof(wasm_rt_funcref_t)), count})
#define wasm_rt_allocate_memory(memory, count, ...) \
  (*(memory) = (wasm_rt_memory_t){mmap(BASE, 1L << 32, 3, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED | MAP_NORESERVE, -1, 0), count, count * 65536L})

typedef enum { WASM_RT_I32, WASM_RT_I64, WASM_RT_F32, WASM_RT_F64, WASM_RT_V128 } wasm_rt_type_t;
typedef const char *wasm_rt_func_type_t;
typedef void (*wasm_rt_function_ptr_t)(void);
typedef struct { wasm_rt_function_ptr_t fn; } wasm_rt_tailcallee_t;
typedef struct { wasm_rt_func_type_t func_type; wasm_rt_function_ptr_t func; wasm_rt_tailcallee_t tail; void *module_instance; } wasm_rt_funcref_t;
typedef void *wasm_rt_externref_t;
typedef struct { wasm_rt_funcref_t *data; uint32_t size; } wasm_rt_funcref_table_t;
typedef struct { wasm_rt_externref_t *data; uint32_t size; } wasm_rt_externref_table_t;
typedef struct { uint8_t *data; uint64_t pages, size; } wasm_rt_memory_t;

static inline uint64_t wasm_rt_grow_memory(wasm_rt_memory_t *memory, uint64_t more) {
  memory->size += more << 16;
  return (memory->pages += more) - more;
}
