PACKAGE := aom
include toolchain.mk

# Only the encoder, for 8 bits, and built for size: it is still two fifths of `thumbnail`.
$(OUT)/lib/libaom.a:
	CC='$(WASM_CC)' CXX='$(WASM_CC)' cmake -B wasm -G 'Unix Makefiles' \
	  -DCMAKE_SYSTEM_NAME=Generic -DCMAKE_SYSTEM_PROCESSOR=wasm32 -DCMAKE_AR="$$(which $(WASM_AR))" \
	  -DCMAKE_RANLIB=/bin/true -DCMAKE_BUILD_TYPE=None -DCMAKE_TRY_COMPILE_TARGET_TYPE=STATIC_LIBRARY \
	  -DCMAKE_C_FLAGS='$(WASM_FLAGS) -Os -DNDEBUG -w -I$(dir $(firstword $(MAKEFILE_LIST)))no_setjmp' \
	  -DAOM_TARGET_CPU=generic -DCONFIG_RUNTIME_CPU_DETECT=0 -DCONFIG_MULTITHREAD=0 -DCONFIG_OS_SUPPORT=0 \
	  -DCONFIG_AV1_DECODER=0 -DCONFIG_AV1_HIGHBITDEPTH=0 -DCONFIG_DENOISE=0 \
	  -DCONFIG_LIBYUV=0 -DCONFIG_WEBM_IO=0 \
	  -DENABLE_DOCS=0 -DENABLE_EXAMPLES=0 -DENABLE_TESTDATA=0 -DENABLE_TESTS=0 -DENABLE_TOOLS=0
	$(MAKE) -C wasm aom
	cp wasm/libaom.a $@
	cp -r aom $(OUT)/include
