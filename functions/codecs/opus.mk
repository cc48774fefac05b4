PACKAGE := opus
include opus_sources.mk celt_sources.mk silk_sources.mk
SOURCES := $(OPUS_SOURCES) $(OPUS_SOURCES_FLOAT) $(CELT_SOURCES) $(SILK_SOURCES) $(SILK_SOURCES_FLOAT)
HEADERS := $(wildcard include/*.h)
KERNELS := $(dir $(firstword $(MAKEFILE_LIST)))sound
FLAGS := -Iinclude -Icelt -Isilk -Isilk/float -DOPUS_BUILD -DVAR_ARRAYS -DHAVE_LRINTF -DFLOAT_APPROX \
  -include $(KERNELS)/opus_search.h -include $(KERNELS)/opus_filters.h -include $(KERNELS)/opus_transients.h
include plain.mk

$(SOURCES:.c=.o): | uses_vectors
uses_vectors:
	sed -i -E -f $(KERNELS)/opus_calls.sed celt/bands.c celt/celt_encoder.c celt/pitch.c && touch $@
