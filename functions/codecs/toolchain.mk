# How codecs are compiled. It is scalar, because the JVM engine compiles no SIMD.
WASM_CC := clang-19 --target=wasm32-wasi
WASM_AR := llvm-ar-19
WASM_FLAGS := -mcpu=mvp -msign-ext -mmutable-globals -mnontrapping-fptoint -mbulk-memory

# The JVM engine's JIT takes far longer over one large method than over many small ones. So only what
# the codec's authors marked is inlined, and the engines unroll what is worth it.
WASM_FLAGS += -finline-hint-functions -fno-unroll-loops

# Strength reduction turns a constant offset into an addition that may wrap, and so needs a bounds check of its own.
WASM_FLAGS += -mllvm -disable-lsr
