PACKAGE := libjpeg-turbo
include toolchain.mk

# The first edit gives wasm32 the 64-bit Huffman bit buffer that libjpeg-turbo already gives to x32. The second leaves
# out ways of decoding that we never ask for.
$(OUT)/lib/libjpeg.a:
	find . -name 'jdhuff.[ch]' | xargs sed -i 's/defined(__x86_64__) && defined(__ILP32__)/defined(__wasm__)/'
	find . -name jmorecfg.h | xargs sed -i -E '/^#define (QUANT_.PASS|UPSAMPLE_MERGING|DCT_IFAST|DCT_FLOAT)_SUPPORTED/d'
	CC='$(WASM_CC)' cmake -B wasm -G 'Unix Makefiles' \
	  -DCMAKE_SYSTEM_NAME=Generic -DCMAKE_SYSTEM_PROCESSOR=wasm32 -DCMAKE_AR="$$(which $(WASM_AR))" \
	  -DCMAKE_RANLIB=/bin/true -DCMAKE_BUILD_TYPE=None -DCMAKE_TRY_COMPILE_TARGET_TYPE=STATIC_LIBRARY \
	  -DCMAKE_C_FLAGS='$(WASM_FLAGS) -O2 -DNDEBUG -DNO_GETENV -DNO_PUTENV' \
	  -DENABLE_SHARED=OFF -DWITH_SIMD=OFF -DWITH_TURBOJPEG=OFF -DWITH_ARITH_ENC=OFF
	$(MAKE) -C wasm jpeg-static
	cp wasm/libjpeg.a $@
	cp wasm/jconfig.h $$(find . -name jpeglib.h -o -name jpegint.h -o -name jerror.h -o -name jmorecfg.h) $(OUT)/include
