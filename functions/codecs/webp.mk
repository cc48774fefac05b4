PACKAGE := libwebp
SOURCES := $(wildcard $(addsuffix /*.c,src/dec src/demux src/dsp src/enc src/mux src/utils sharpyuv))
HEADERS := src/webp
# Under the name of Emscripten, it takes its kernels for SSE2 without asking the processor.
FLAGS := -I. -DEMSCRIPTEN -DWEBP_USE_SSE2 -I$(dir $(firstword $(MAKEFILE_LIST)))sse2
include plain.mk

# All is in one library. These two empty ones let a function link as it does with Debian's build, which has three.
$(OUT)/lib/libwebp.a: | $(OUT)/lib/libwebpmux.a $(OUT)/lib/libwebpdemux.a
$(OUT)/lib/libwebpmux.a $(OUT)/lib/libwebpdemux.a:
	$(WASM_AR) rcs $@

$(OUT)/lib/libwebp.a: | credited
credited:
	cat $(wildcard /usr/share/doc/libsimde-dev/copyright) /dev/null >>$(OUT)/copyright
