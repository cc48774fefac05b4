PACKAGE := dav1d

# Each file named *_tmpl.c is compiled twice: for pixels of 8 bits, and for those of 10 or 12.
TEMPLATES := $(wildcard src/*_tmpl.c)
SOURCES := $(filter-out $(TEMPLATES),$(wildcard src/*.c)) $(TEMPLATES:.c=.8.c) $(TEMPLATES:.c=.16.c) quad_transforms.c
HEADERS := include/dav1d
RECIPES := $(dir $(firstword $(MAKEFILE_LIST)))
FLAGS := -I. -Iinclude -Iinclude/dav1d -I$(RECIPES)single_thread -I$(RECIPES)vector -D_GNU_SOURCE -fno-math-errno
include plain.mk

$(SOURCES:.c=.o): config.h | report_damage use_kernels

# Any bits are valid to an arithmetic decoder, so damage shows only where a tile ends: its data has run out, or some is
# left that is not padding. dav1d looks for the first only between rows, and never for the second.
ENDS_BADLY := ts->msac.cnt < -15 || (ts->msac.buf_pos < ts->msac.buf_end \&\& ts->msac.buf_end[-1] != 0)
report_damage:
	sed -i '/^int dav1d_decode_tile_sbrow(/,/^}/s/^    return 0;/    return t->by + sb_step >= ts->tiling.row_end \&\& ($(ENDS_BADLY));/' \
	  src/decode.c

# These edits put our loops in the place of the hottest ones: see vector/loops.h.
before = -e '/^$1/i \\\#include "$2.h"'
PREDICT = if (BITDEPTH == 8 \&\& w >= 4 \&\& (fh || fv)) return predict_block($1, src, src_stride, w, h, fh, fv, $2);
TRANSFORMS := quad_inv_\#\#type1\#\#w\#\#_1d_c, quad_inv_\#\#type2\#\#h\#\#_1d_c
, := ,
use_kernels:
	sed -i $(call before,static inline int constrain,av1_directional_filter) -e 's/= cdef_find_dir_c/= find_direction/' \
	  -e '/^    padding(tmp, /i if (edges == 15) copy_to_patch(tmp, dst, dst_stride, left, top, bottom, w, h); else' \
	  -e '/^    padding(tmp, /a return filter_along_direction(dst, dst_stride, tmp, pri_strength, sec_strength, dir, damping, w, h HIGHBD_TAIL_SUFFIX);' \
	  src/cdef_tmpl.c
	sed -i $(call before,COLD void bitfn,av1_deblocking) -e '/= loop_filter_v_sb128uv_c/a use_av1_deblocking(c);' src/loopfilter_tmpl.c
	sed -i $(call before,.define FILTER_8TAP,av1_motion) \
	  -e '/^put_8tap_c/,/^}/s/GET_FILTERS();/& $(call PREDICT,dst$(,) dst_stride,true)/' \
	  -e '/^prep_8tap_c/,/^}/s/GET_FILTERS();/& $(call PREDICT,tmp$(,) 2 * w,false)/' src/mc_tmpl.c
	sed -i $(call before,unsigned dav1d_msac_decode_symbol_adapt_c,av1_symbol) \
	  -e '/assert(n_symbols <= 15)/a if (n_symbols == 3) return read_one_of_four(s, cdf);' src/msac.c
	sed -i -e '/^#include "src.itx_1d.h"/a #include "av1_transform.h"' \
	  -e 's/^    inv_txfm_add_c(dst, stride, coeff, eob, w, h, shift,/quad_transform $(TRANSFORMS); if (eob >= has_dconly) add_transformed(dst, stride, coeff, w, h, shift, $(TRANSFORMS) HIGHBD_TAIL_SUFFIX); else &/' \
	  -e 's/dav1d_inv_##type1##w##_1d_c, dav1d_inv_##type2##h##_1d_c/NULL, NULL/' src/itx_tmpl.c

quad_transforms.c:
	sed -E -e 's|"src/itx_1d.h"|"av1_quads.h"|; s/dav1d_inv/quad_inv/g; s/int32_t/quad/g; s/iclip/clamp_quad/' \
	  -e 's/\bint (t[0-9]|in[0-9 ])/quad \1/; /^const /,/^};/d' src/itx_1d.c >$@

%.8.c: %.c
	printf '#define BITDEPTH 8\n#include "$<"\n' >$@
%.16.c: %.c
	printf '#define BITDEPTH 16\n#include "$<"\n' >$@

# This stands in for what Meson would generate. There is no log, as in ffmpeg.mk.
API := $(subst ., ,$(shell sed -n "s/^dav1d_soname_version *= '\(.*\)'/\1/p" meson.build))
config.h:
	echo '#define DAV1D_VERSION ""' >vcs_version.h
	[ ! -f include/dav1d/version.h.in ] || sed -e 's/@.*MAJOR@/$(word 1,$(API))/' -e 's/@.*MINOR@/$(word 2,$(API))/' \
	  -e 's/@.*PATCH@/$(word 3,$(API))/' include/dav1d/version.h.in >include/dav1d/version.h
	printf '#define %s 1\n' CONFIG_8BPC CONFIG_16BPC HAVE_POSIX_MEMALIGN HAVE_UNISTD_H HAVE_SYS_TYPES_H >$@
	printf '#define %s 0\n' CONFIG_LOG HAVE_ASM ENDIANNESS_BIG >>$@
