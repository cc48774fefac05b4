PACKAGE := lame
SOURCES := $(filter-out %/mpglib_interface.c,$(wildcard libmp3lame/*.c))
HEADERS := include/lame
FLAGS := -Iinclude -DSTDC_HEADERS -DHAVE_STDINT_H -DHAVE_LIMITS_H -DHAVE_ERRNO_H -DHAVE_FCNTL_H \
  -DUSE_FAST_LOG -Dieee754_float32_t=float -include stdint.h
include plain.mk

libmp3lame/takehiro.o: FLAGS += -include $(dir $(firstword $(MAKEFILE_LIST)))sound/mp3_quantization.h
libmp3lame/takehiro.o: | uses_vectors
uses_vectors:
	sed -i 's/ quantize_lines_xrpow(/ quantize_lines(adj43, /' libmp3lame/takehiro.c && touch $@

$(OUT)/lib/lib$(CODEC).a: | include/lame
include/lame:
	mkdir $@ && cp include/lame.h $@
