PACKAGE := libwebp
SOURCES := $(wildcard $(addsuffix /*.c,src/dec src/demux src/dsp src/enc src/mux src/utils sharpyuv))
HEADERS := src/webp
# Under the name of Emscripten, it takes its kernels for SSE2 without asking the processor.
FLAGS := -I. -DEMSCRIPTEN -DWEBP_USE_SSE2 -I$(dir $(firstword $(MAKEFILE_LIST)))sse2
include plain.mk

# Its reader of bits would take WebAssembly for a processor without 64-bit words. The other edits have a block's coefficients
# read from a copy of that reader, which can stay in registers.
$(SOURCES:.c=.o): | patched
patched:
	sed -i 's/^#define BITS 24/#define BITS 56/' src/utils/bit_reader_utils.h
	sed -i 's/^ *VP8LoadFinalBytes(br);/VP8BitReader copy = *br; VP8LoadFinalBytes(\&copy); *br = copy;/' src/utils/bit_reader_inl_utils.h
	sed -i -E 's/^static int (GetLargeValue|GetCoeffsFast|ParseResiduals)\(/static __attribute__((always_inline)) int \1(/; s/= GetCoeffs\(/= GetCoeffsFast(/' src/dec/vp8_dec.c
	sed -i 's/skip = ParseResiduals(dec, mb, token_br);/VP8BitReader copy = *token_br; skip = ParseResiduals(dec, mb, \&copy); *token_br = copy;/' src/dec/vp8_dec.c
	sed -i 's/WEBP_INLINE/inline __attribute__((always_inline))/' src/utils/bit_reader_inl_utils.h
	touch $@

# All is in one library. These two empty ones let a function link as it does with Debian's build, which has three.
$(OUT)/lib/libwebp.a: | $(OUT)/lib/libwebpmux.a $(OUT)/lib/libwebpdemux.a
$(OUT)/lib/libwebpmux.a $(OUT)/lib/libwebpdemux.a:
	$(WASM_AR) rcs $@

$(OUT)/lib/libwebp.a: | credited
credited:
	cat $(wildcard /usr/share/doc/libsimde-dev/copyright) /dev/null >>$(OUT)/copyright
