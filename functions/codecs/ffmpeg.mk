PACKAGE := ffmpeg
include toolchain.mk

DEMUXERS := mov matroska ogg mp3 aac flac wav
PARSERS := mpegaudio flac vorbis opus $(filter-out $(WITHOUT),aac)
DECODERS := $(filter-out $(WITHOUT),h264 hevc vp8 vp9 libdav1d aac mp3float vorbis opus flac alac) \
  $(addprefix pcm_,u8 s16le s16be s24le s24be s32le s32be f32le f32be f64le alaw mulaw)

# Only the parts named above, all of which are under the LGPL. A small build inlines less, which
# keeps the module small and each of its functions within the 64 KiB of a JVM method.
#
# The edits remove two calls that WASI lacks, from code that is never used, and the log. Writing a
# message is a call that may pause, so the log would have Asyncify slow down the whole decoder.
# One more has the arithmetic decoder inlined whole, which keeps its state in registers.
# The last empties the list of decoders, so that a module links only those that it names: see media/io/ffmpeg.h.
$(OUT)/lib/libavcodec.a:
	sed -i 's/tempnam([^)]*)/NULL/' libavutil/file_open.c
	sed -i 's/return get_generic_seed();/return 0;/; s/= clock()/= 0/' libavutil/random_seed.c
	sed -i 's/^void av_log\(_once\)\?(/void (av_log\1)(/' libavutil/log.[ch]
	sed -i -E 's/^static (void refill|int av_unused get_cabac(_bypass)?\()/static av_always_inline \1/' libavcodec/cabac_functions.h
	printf '#define %s(...) ((void)0)\n' av_log av_log_once >>libavutil/log.h
	./configure --prefix=/ --enable-cross-compile --target-os=none --arch=generic \
	  --cc='$(WASM_CC)' --host-cc=clang-19 --ar=$(WASM_AR) --nm=llvm-nm-19 --ranlib=true \
	  --extra-cflags='$(WASM_FLAGS) -w' --optflags=-O2 \
	  --enable-small --disable-asm --disable-pthreads --disable-autodetect --disable-debug \
	  --disable-network --disable-stripping --disable-all --enable-avcodec --enable-avformat --enable-swresample \
	  --enable-libdav1d --pkg-config=true --extra-cflags=-I$(NEEDS)/include --extra-libs=$(NEEDS)/lib/libdav1d.a \
	  $(DEMUXERS:%=--enable-demuxer=%) $(PARSERS:%=--enable-parser=%) $(DECODERS:%=--enable-decoder=%)
	sed -i '/&ff_/d' libavcodec/codec_list.c
	$(MAKE) DESTDIR=$(OUT) install-libs install-headers
