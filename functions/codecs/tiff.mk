PACKAGE := tiff
include toolchain.mk

# Only the compressions that need no library but zlib and libjpeg.
$(OUT)/lib/libtiff.a:
	CC='$(WASM_CC)' CXX='$(WASM_CC)' cmake -B wasm -G 'Unix Makefiles' \
	  -DCMAKE_SYSTEM_NAME=Generic -DCMAKE_SYSTEM_PROCESSOR=wasm32 -DCMAKE_AR="$$(which $(WASM_AR))" \
	  -DCMAKE_RANLIB=/bin/true -DCMAKE_BUILD_TYPE=None -DCMAKE_TRY_COMPILE_TARGET_TYPE=STATIC_LIBRARY \
	  -DCMAKE_C_FLAGS='$(WASM_FLAGS) -O2 -DNDEBUG -w -I$(dir $(firstword $(MAKEFILE_LIST)))no_setjmp' \
	  -DCMAKE_PREFIX_PATH='$(subst $() ,;,$(NEEDS))' -DBUILD_SHARED_LIBS=OFF -DHAVE_MMAP=0 -DHAVE_SETMODE=0 \
	  $(patsubst %,-D%=OFF,tiff-tools tiff-tests tiff-contrib tiff-docs cxx jbig lerc libdeflate lzma webp zstd \
	    jpeg12 logluv next pixarlog thunder)
	grep -q '^#define JPEG_SUPPORT' wasm/libtiff/tiffconf.h
	$(MAKE) -C wasm tiff
	cp wasm/libtiff/libtiff.a $@
	cp libtiff/tiff.h libtiff/tiffio.h $$(find . -name tiffvers.h -o -name tiffconf.h | tail -n 2) $(OUT)/include
