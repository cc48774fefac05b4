PACKAGE := tiff
include toolchain.mk

# Only the compressions that need no library but zlib and libjpeg.
$(OUT)/lib/libtiff.a: | report_damage only_read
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

# The Deflate decoder would stop once a strip is full, and so never reach the checksum of one that damage has made longer.
# We always read whole strips. A sound one may hold spare rows, or else may stop exactly where its pixels do.
report_damage:
	sed -i 's/^ *tif->tif_rawcp = sp->stream.next_in;/$(INFLATE_THE_REST)\n&/' libtiff/tif_zip.c
	test "$$(grep -c 'Bytef spare' libtiff/tif_zip.c)" = 1

INFLATE_THE_REST := Bytef spare[256]; uLong wanted = sp->stream.total_out; int end; \
  do { sp->stream.next_out = spare; sp->stream.avail_out = sizeof spare; } while ((end = inflate(\&sp->stream, Z_NO_FLUSH)) == Z_OK); \
  if (end != Z_STREAM_END \&\& (end != Z_BUF_ERROR || sp->stream.total_out != wanted)) { \
    TIFFErrorExtR(tif, module, "its compressed pixels do not match their checksum"); return 0; }

# Each compression would link its encoder, and libjpeg's with it, and closing a file the writer of directories.
only_read:
	sed -i -E 's/tif->tif_(setupencode|preencode|postencode|encoderow|encodestrip|encodetile) = [A-Z]\w+;/;/' libtiff/tif_*.c
	sed -i 's/TIFFFlush(tif);/;/' libtiff/tif_close.c
