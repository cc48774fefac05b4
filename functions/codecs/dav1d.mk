PACKAGE := dav1d

# Each file named *_tmpl.c is compiled twice: for pixels of 8 bits, and for those of 10 or 12.
TEMPLATES := $(wildcard src/*_tmpl.c)
SOURCES := $(filter-out $(TEMPLATES),$(wildcard src/*.c)) $(TEMPLATES:.c=.8.c) $(TEMPLATES:.c=.16.c)
HEADERS := include/dav1d
RECIPES := $(dir $(firstword $(MAKEFILE_LIST)))
FLAGS := -I. -Iinclude -Iinclude/dav1d -I$(RECIPES)single_thread -I$(RECIPES)vector -D_GNU_SOURCE -fno-math-errno
include plain.mk

$(SOURCES:.c=.o): config.h | report_damage

# Any bits are valid to an arithmetic decoder, so damage shows only where a tile ends: its data has run out, or some is
# left that is not padding. dav1d looks for the first only between rows, and never for the second.
ENDS_BADLY := ts->msac.cnt < -15 || (ts->msac.buf_pos < ts->msac.buf_end \&\& ts->msac.buf_end[-1] != 0)
report_damage:
	sed -i '/^int dav1d_decode_tile_sbrow(/,/^}/s/^    return 0;/    return t->by + sb_step >= ts->tiling.row_end \&\& ($(ENDS_BADLY));/' \
	  src/decode.c

%.8.c: %.c
	printf '#define BITDEPTH 8\n#include "$<"\n' >$@
%.16.c: %.c
	printf '#define BITDEPTH 16\n#include "$<"\n' >$@

# This stands in for what Meson would generate. There is no log, as in ffmpeg.mk.
# The edit has the slowest filter use our loop: see vector/loops.h.
API := $(subst ., ,$(shell sed -n "s/^dav1d_soname_version *= '\(.*\)'/\1/p" meson.build))
config.h:
	sed -i -e '/^static inline int constrain(/i #include "av1_directional_filter.h"' \
	  -e '/^    padding(tmp, /a return filter_along_direction(dst, dst_stride, tmp, pri_strength, sec_strength, dir, damping, w, h HIGHBD_TAIL_SUFFIX);' \
	  src/cdef_tmpl.c
	echo '#define DAV1D_VERSION ""' >vcs_version.h
	[ ! -f include/dav1d/version.h.in ] || sed -e 's/@.*MAJOR@/$(word 1,$(API))/' -e 's/@.*MINOR@/$(word 2,$(API))/' \
	  -e 's/@.*PATCH@/$(word 3,$(API))/' include/dav1d/version.h.in >include/dav1d/version.h
	printf '#define %s 1\n' CONFIG_8BPC CONFIG_16BPC HAVE_POSIX_MEMALIGN HAVE_UNISTD_H HAVE_SYS_TYPES_H >$@
	printf '#define %s 0\n' CONFIG_LOG HAVE_ASM ENDIANNESS_BIG >>$@
