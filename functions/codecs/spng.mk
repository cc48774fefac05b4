PACKAGE := libspng
SOURCES := spng/spng.c
HEADERS := spng/spng.h
FLAGS := -DSPNG_STATIC -I$(NEEDS)/include -I$(dir $(firstword $(MAKEFILE_LIST)))sse2
include plain.mk

# Its filters for SSE2 serve WebAssembly too.
spng/spng.o: | patched
patched:
	sed -i 's/#if defined(__i386__) || defined(__x86_64__) ||/& defined(__wasm__) ||/' spng/spng.c
	grep -q __wasm__ spng/spng.c && touch $@
