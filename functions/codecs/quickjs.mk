# Not a codec, but built like one, for the runtime in javascript/. Debian 12 does not have it, so it comes from Debian 13.
PACKAGE := quickjs
RELEASE := trixie
SOURCES := wasi_quickjs.c cutils.c dtoa.c libregexp.c libunicode.c
HEADERS := quickjs.h

# Its settings for Emscripten suit any WebAssembly: no threads, and a switch in place of computed jumps. The check of the
# stack's depth works here, and makes deep recursion an exception. One file includes setjmp.h, and does not use it.
FLAGS := -DEMSCRIPTEN -DCONFIG_STACK_CHECK -DCONFIG_VERSION='"$(shell cat VERSION)"' -D_GNU_SOURCE -fwrapv -Iempty

# It reads the clock to seed Math.random while it starts, which javascript/runtime.c must be able to prevent.
FLAGS += -Dgettimeofday=script_time_of_day
include plain.mk

dtoa.o: empty/setjmp.h

empty/setjmp.h:
	mkdir empty && touch $@

# Its BigInt.asUintN can be negative, and it takes a negative BigInt of smaller magnitude for less than a negative Number.
MEND_BIGINTS := -e '/^static JSValue js_bigint_asUintN(/i \#include "quickjs_unsigned.h"' \
  -e '/^static JSValue js_bigint_asUintN(/,/^}/s/return res;/return asIntN ? res : wrap_to_unsigned(ctx, res, bits);/' \
  -e '/^static int js_bigint_float64_cmp(/,/^}/s/if (f < e)/if ((f < e) != a_sign)/'
FLAGS += -iquote $(dir $(firstword $(MAKEFILE_LIST)))

# Unlike Emscripten, WASI's C library knows the size of a block, which the garbage collector needs to pace itself.
wasi_quickjs.c: quickjs.c
	sed $(MEND_BIGINTS) -e 's/^#elif defined(EMSCRIPTEN)$$/#elif 0/; /^#include <math.h>/a #include <malloc.h>' $< >$@
