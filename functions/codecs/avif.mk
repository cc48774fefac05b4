PACKAGE := libavif
SOURCES := $(filter-out src/codec_%,$(wildcard src/*.c)) src/codec_aom.c
HEADERS := include/avif
FLAGS := -Iinclude -I$(NEEDS)/include -DAVIF_CODEC_AOM -DAVIF_CODEC_AOM_ENCODE \
  -include $(dir $(firstword $(MAKEFILE_LIST)))no_clock.h
include plain.mk
