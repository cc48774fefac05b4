PACKAGE := opus
include opus_sources.mk celt_sources.mk silk_sources.mk
SOURCES := $(OPUS_SOURCES) $(OPUS_SOURCES_FLOAT) $(CELT_SOURCES) $(SILK_SOURCES) $(SILK_SOURCES_FLOAT)
HEADERS := $(wildcard include/*.h)
FLAGS := -Iinclude -Icelt -Isilk -Isilk/float -DOPUS_BUILD -DVAR_ARRAYS -DHAVE_LRINTF -DFLOAT_APPROX \
  -include $(dir $(firstword $(MAKEFILE_LIST)))sound/opus_search.h
include plain.mk
