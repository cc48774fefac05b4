PACKAGE := libwebp
SOURCES := $(wildcard $(addsuffix /*.c,src/dec src/demux src/dsp src/enc src/mux src/utils sharpyuv))
HEADERS := src/webp
FLAGS := -I.
include plain.mk

# All is in one library. These two empty ones let a function link as it does with Debian's build, which has three.
$(OUT)/lib/libwebp.a: | $(OUT)/lib/libwebpmux.a $(OUT)/lib/libwebpdemux.a
$(OUT)/lib/libwebpmux.a $(OUT)/lib/libwebpdemux.a:
	$(WASM_AR) rcs $@
