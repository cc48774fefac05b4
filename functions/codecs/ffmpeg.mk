PACKAGE := ffmpeg
include toolchain.mk

# Only these parts are built, and all of them are under the LGPL.
DEMUXERS := mov matroska mpegts mpegps avi ogg mp3 aac ac3 eac3 amr flac wav aiff caf
# These are no sources. A program stream does not name its codecs, and FFmpeg asks these whether they know its video.
DEMUXERS += mpegvideo h264 hevc m4v
MUXERS := mp4 mpegts
PARSERS := mpegaudio flac vorbis opus ac3 amr mpegvideo $(filter-out $(addsuffix %,$(WITHOUT)),aac aac_latm h264 hevc)
DECODERS := $(filter-out $(addsuffix %,$(WITHOUT)),h264 hevc aac aac_latm mpeg4 prores eac3 amrnb amrwb) \
  vp8 vp9 libdav1d mpeg1video mpeg2video h263 mjpeg mp2float mp3float ac3 vorbis opus flac alac \
  $(addprefix adpcm_,ima_wav ima_qt ms yamaha g722 g726) \
  $(addprefix pcm_,u8 s8 alaw mulaw bluray dvd $(foreach kind,s16 u16 s24 u24 s32 u32 s64 f32 f64,$(kind)le $(kind)be))
ENCODERS := $(filter-out $(WITHOUT),aac)

RECIPES := $(dir $(firstword $(MAKEFILE_LIST)))

# Later versions of FFmpeg keep HEVC in a folder of its own.
hevc = $(wildcard libavcodec/hevc$1.c libavcodec/hevc_$1.c libavcodec/hevc/$1.c libavcodec/hevc/hevc$1.c)

# A small build inlines less, which keeps modules small and quick to compile. The lists of codecs, muxers and filters
# keep only what FFmpeg itself looks up for us, so that a module links only those that it names: see media/io/ffmpeg.h.
# A generic processor is taken to lack what WebAssembly has.
$(OUT)/lib/libavcodec.a: | fit_wasi report_damage drop_rare_depths go_faster copy_hevc_coder
	./configure --prefix=/ --enable-cross-compile --target-os=none --arch=generic \
	  --cc='$(WASM_CC)' --host-cc=clang-19 --ar=$(WASM_AR) --nm=llvm-nm-19 --ranlib=true \
	  --extra-cflags='$(WASM_FLAGS) -w -idirafter $(RECIPES)../media' --optflags=-O2 \
	  --enable-small --disable-asm --disable-pthreads --disable-autodetect --disable-debug \
	  --disable-network --disable-stripping --disable-all --enable-avcodec --enable-avformat --enable-swresample \
	  --enable-libdav1d --pkg-config=true --extra-cflags=-I$(NEEDS)/include --extra-libs=$(NEEDS)/lib/libdav1d.a \
	  $(DEMUXERS:%=--enable-demuxer=%) $(PARSERS:%=--enable-parser=%) $(DECODERS:%=--enable-decoder=%) \
	  $(MUXERS:%=--enable-muxer=%) $(ENCODERS:%=--enable-encoder=%)
	sed -i -E 's/(HAVE_FAST_(CLZ|64BIT|UNALIGNED)) 0/\1 1/' config.h
	sed -i '/&ff_/d' libavcodec/codec_list.c
	sed -i -E '/&ff_/{/adts_muxer|h264_mp4toannexb|vp9_superframe_split/!d}' libavformat/muxer_list.c libavcodec/bsf_list.c
	$(MAKE) DESTDIR=$(OUT) install-libs install-headers

# Removes two calls that WASI lacks, from code that is never used, and the log. Writing a message is a call that may
# pause, so the log would make preparing slow down the whole decoder.
fit_wasi:
	sed -i 's/tempnam([^)]*)/NULL/' libavutil/file_open.c
	sed -i 's/return get_generic_seed();/return 0;/; s/= clock()/= 0/' libavutil/random_seed.c
	sed -i 's/^void av_log\(_once\)\?(/void (av_log\1)(/' libavutil/log.[ch]
	printf '#define %s(...) ((void)0)\n' av_log av_log_once >>libavutil/log.h

# Two demuxers would skip what is damaged, and only write about it in the log. The HEVC decoder would accept a slice
# that does not end with its frame, and a frame that its slices do not fill, which is all that shows of most damage.
report_damage:
	sed -i 's/ret = matroska_resync(matroska, matroska->resync_pos);/return AVERROR_INVALIDDATA;/' libavformat/matroskadec.c
	sed -i '/CRC mismatch/,/return 0/s/return 0/return AVERROR_INVALIDDATA/' libavformat/oggdec.c
	sed -i -e 's/^ *return !end_of_slice_flag;/if (!end_of_slice_flag \&\& x0 + cb_size >= s->avctx->coded_width \&\& y0 + cb_size >= s->avctx->coded_height) return AVERROR_INVALIDDATA;\n&/' \
	  -e 's/^    if (s->is_decoded) {/    if (s->ref \&\& !s->is_decoded) return AVERROR_INVALIDDATA;\n&/' $(call hevc,dec)

# Each bit depth has its own copy of a decoder's inner loops. No encoder in use writes H.264 with 9, 12 or 14 bits, or
# HEVC with 9, so those are refused.
drop_rare_depths:
	sed -i -E '/^ *case (9|12|14):$$/,/break;/d' libavcodec/h264dsp.c libavcodec/h264qpel.c libavcodec/h264pred.c
	sed -i -E 's/if \(sps->bit_depth_luma < 8 \|\| sps->bit_depth_luma > 14/if (sps->bit_depth_luma != 8 \&\& sps->bit_depth_luma != 10/' \
	  libavcodec/h264_slice.c
	sed -i -E '/^ *case 9:$$/,/break;/d' $(call hevc,dsp) $(call hevc,pred) $(call hevc,ps)

# Inlining H.264's arithmetic decoder whole keeps its state in registers. VP9's filters become vector loops once the
# compiler knows that writing a pixel cannot change their coefficients, and once clamping is two comparisons. A small
# build would send every H.264 macroblock down the path for rare ones. No edge inside a HEVC block of one motion is
# deblocked, which FFmpeg would find out for every four pixels. The rest is explained in vector/loops.h.
go_faster:
	sed -i 's/\blrintf(/(long)__builtin_rintf(/' libswresample/audioconvert.c
	sed -i -E 's/const int16_t \*(filter[xy]?)\b/const int16_t *restrict \1/g' libavcodec/vp9dsp_template.c
	sed -i 's/if (a&(~0xFF)) return (~a)>>31;/a = a < 0 ? 0 : a; if (a > 255) return 255;/' libavutil/common.h
	sed -i -E 's/^static (void refill|int av_unused get_cabac(_bypass)?\()/static av_always_inline \1/' libavcodec/cabac_functions.h
	sed -i '/^#ifndef get_cabac_inline/{N;/int get_cabac_inline/s|^|#include "$(RECIPES)vector/cabac_bin.h"\n|}' libavcodec/cabac_functions.h
	sed -i -E 's/ff_vp(56|x)_norm_shift\[c->high\]/__builtin_clz(c->high) - 24/' $(wildcard libavcodec/vp56.h libavcodec/vpx_rac.h)
	sed -i 's/= CONFIG_SMALL || sl->is_complex/= h->pixel_shift || CHROMA444(h) || sl->is_complex/' libavcodec/h264_mb.c
	sed -i 's/log2_trafo_size > log2_min_pu_size && !is_intra/& \&\& lc->cu.part_mode != PART_2Nx2N/' $(call hevc,filter)
	$(call use_loops,h264_luma_motion,libavcodec/h264qpel.c,ff_h264qpel_init,c$(,) bit_depth)
	$(call use_loops,h264_chroma_motion,libavcodec/h264chroma.c,ff_h264chroma_init,c$(,) bit_depth)
	$(call use_loops,h264_deblocking,libavcodec/h264dsp.c,ff_h264dsp_init,c$(,) bit_depth$(,) chroma_format_idc)
	$(call use_loops,h264_transform,libavcodec/h264dsp.c,ff_h264dsp_init,c$(,) bit_depth$(,) chroma_format_idc)
	$(call use_loops,vp9_transform,libavcodec/vp9dsp.c,ff_vp9dsp_init,dsp$(,) bpp)
	$(call use_loops,vp9_motion,libavcodec/vp9dsp.c,ff_vp9dsp_init,dsp$(,) bpp)
	$(call use_loops,vp9_deblocking,libavcodec/vp9dsp.c,ff_vp9dsp_init,dsp$(,) bpp)
	$(call use_loops,hevc_transform,$(call hevc,dsp),ff_hevc_dsp_init,hevcdsp$(,) bit_depth)
	$(call use_loops,hevc_motion,$(call hevc,dsp),ff_hevc_dsp_init,hevcdsp$(,) bit_depth)
	$(call use_loops,hevc_deblocking,$(call hevc,dsp),ff_hevc_dsp_init,hevcdsp$(,) bit_depth)
	$(call use_loops,hevc_offsets,$(call hevc,dsp),ff_hevc_dsp_init,hevcdsp$(,) bit_depth)

# While HEVC's residuals are read, the arithmetic decoder is a local copy. Writing a context could change the original, as far
# as the compiler knows, so that would be loaded and stored for every bin. Its two commonest flags, which
# no processor can predict, are also used without a branch.
copy_hevc_coder:
	sed -i -E -e '/^static .* last_significant_coeff_xy_prefix_decode\(HEVCContext \*s,/,/^void ff_hevc_hls_mvd_coding/!b' \
	  -e 's/&s->HEVClc->cc/coder/; s/s->HEVClc->cabac_state/contexts/; s/GET_CABAC\(/get_cabac(coder, contexts + /' \
	  -e 's/(_decode(_0)?\()HEVCContext \*s,/\1CABACContext *coder, uint8_t *contexts,/' \
	  -e 's/^ +last_significant_coeff_xy_prefix_decode/CABACContext coder = lc->cc;\n&/' \
	  -e 's/(coeff_\w*decode(_0)?\()s,/\1\&coder, lc->cabac_state,/' \
	  -e '/if \(significant_coeff_flag_decode\(/{N;N;N;N;s/if \(([^\n]*)\) \{.*/int is_set = \1; significant_coeff_flag_idx[nb_significant_coeff_flag] = n; nb_significant_coeff_flag += is_set; implicit_non_zero_coeff \&= !is_set;/}' \
	  -e '/if \(coeff_abs_level_greater1_flag\[m\]\)/{N;N;N;N;N;N;s/.*/int is_set = coeff_abs_level_greater1_flag[m]; first_greater1_coeff_idx += (m + 1) * (is_set \& !!greater1_ctx); greater1_ctx = 0xF8 >> 2 * greater1_ctx \& 3 \& (is_set - 1);/}' \
	  -e 's/^    if \(lc->cu.cu_transquant_bypass_flag\) \{/lc->cc = coder;\n&/' $(call hevc,cabac)

# Includes vector/$1.h in the file $2, and has its function $3 install those loops where it would install assembly.
, := ,
use_loops = sed -i -e '/^\(av_cold \)\?void $3(/i \\\#include "$(RECIPES)vector/$1.h"' \
  -e '/^\#if ARCH_AARCH64/i use_$1($4);' $2
