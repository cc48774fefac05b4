PACKAGE := libspng
SOURCES := spng/spng.c
HEADERS := spng/spng.h
RECIPES := $(dir $(firstword $(MAKEFILE_LIST)))
FLAGS := -DSPNG_STATIC -I$(NEEDS)/include -I$(RECIPES)sse2 -I$(RECIPES)../media -include $(RECIPES)png/paeth.h
include plain.mk

# Its filters for SSE2 serve WebAssembly too, but for the slowest.
spng/spng.o: | patched
patched:
	sed -i 's/#if defined(__i386__) || defined(__x86_64__) ||/& defined(__wasm__) ||/' spng/spng.c
	sed -i -E 's/defilter_paeth([34])\(scanline_width/undo_paeth(\1, scanline_width/' spng/spng.c
	grep -q __wasm__ spng/spng.c && touch $@
