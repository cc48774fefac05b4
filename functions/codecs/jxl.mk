# Debian 12's release aborts on some damaged files, and its authors no longer mend it.
PACKAGE := jpeg-xl
RELEASE := trixie
include toolchain.mk

# Only the decoder of pixels. It reads no boxes of metadata and restores no JPEG, so it needs no Brotli.
SOURCES := $(addprefix lib/,$(shell sed -n '/^set(JPEGXL_INTERNAL_DEC_SOURCES/,/^)/s/^ *\(.*\.cc\)$$/\1/p' lib/jxl_lists.cmake))
FLAGS := -std=c++17 -fno-exceptions -fno-rtti -fno-threadsafe-statics -DNDEBUG -w -I. -Ilib/include -I$(NEEDS)/include \
  -DJPEGXL_ENABLE_BOXES=0 -DJPEGXL_ENABLE_TRANSCODE_JPEG=0 -DHWY_COMPILE_ONLY_STATIC

# It takes the C++ library in, so that a function in C links it like any other codec.
$(OUT)/lib/libjxl.a: $(SOURCES:.cc=.o)
	$(WASM_AR) qcsL $@ $^ /usr/lib/wasm32-wasi/libc++.a /usr/lib/wasm32-wasi/libc++abi.a
	cp -r lib/include/jxl $(OUT)/include
	cat $(NEEDS)/copyright $(wildcard /usr/share/doc/libc++-19-dev-wasm32/copyright) >>$(OUT)/copyright

%.o: %.cc | configured
	$(WASM_CC) $(WASM_FLAGS) -Os $(FLAGS) -c $< -o $@

# Its second, slow pipeline serves only its own tests.
configured:
	sed -i 's/if (use_simple_implementation_)/if (false)/' lib/jxl/render_pipeline/render_pipeline.cc
	sed 's/@JPEGXL_MINOR_VERSION@/11/; s/@[A-Z_]*@/0/' lib/jxl/version.h.in >lib/include/jxl/version.h
	printf '#define %s\n' JXL_EXPORT JXL_DEPRECATED >lib/include/jxl/jxl_export.h
	touch $@
