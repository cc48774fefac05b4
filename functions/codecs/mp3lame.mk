PACKAGE := lame
SOURCES := $(filter-out %/mpglib_interface.c,$(wildcard libmp3lame/*.c))
HEADERS := include/lame
FLAGS := -Iinclude -DSTDC_HEADERS -DHAVE_STDINT_H -DHAVE_LIMITS_H -DHAVE_ERRNO_H -DHAVE_FCNTL_H \
  -DUSE_FAST_LOG -Dieee754_float32_t=float -include stdint.h
include plain.mk

KERNELS := $(dir $(firstword $(MAKEFILE_LIST)))sound
libmp3lame/takehiro.o libmp3lame/quantize.o libmp3lame/quantize_pvt.o: FLAGS += -include $(KERNELS)/mp3_quantization.h
libmp3lame/psymodel.o: FLAGS += -include $(KERNELS)/mp3_masking.h
libmp3lame/fft.o libmp3lame/newmdct.o: FLAGS += -include $(KERNELS)/mp3_transforms.h
$(SOURCES:.c=.o): | uses_vectors
uses_vectors:
	sed -i -f $(KERNELS)/mp3_calls.sed $(SOURCES) && touch $@

$(OUT)/lib/lib$(CODEC).a: | include/lame
include/lame:
	mkdir $@ && cp include/lame.h $@
