# How codecs are compiled.
WASM_CC := clang-19 --target=wasm32-wasi
WASM_AR := llvm-ar-19
WASM_FLAGS := -mcpu=mvp -msign-ext -mmutable-globals -mnontrapping-fptoint -mbulk-memory -msimd128 -mrelaxed-simd

# The JVM engine's JIT takes far longer over one large method than over many small ones. So only what
# the codec's authors marked is inlined.
WASM_FLAGS += -finline-hint-functions

# As in sdk/cc.
WASM_FLAGS += -mllvm -vectorize-loops=false -mllvm -vectorize-slp=false -mllvm -unroll-runtime=false -mllvm -unroll-allow-partial=false
