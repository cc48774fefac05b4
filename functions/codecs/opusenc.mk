PACKAGE := libopusenc
SOURCES := $(wildcard src/*.c)
HEADERS := include/opusenc.h
FLAGS := -Iinclude -I$(NEEDS)/include -DPACKAGE_NAME='"libopusenc"' -DPACKAGE_VERSION='""' \
  -DOUTSIDE_SPEEX -DFLOATING_POINT -DRANDOM_PREFIX=libopusenc -DRESAMPLE_FULL_SINC_TABLE \
  -include $(dir $(firstword $(MAKEFILE_LIST)))sound/resampling.h
include plain.mk
