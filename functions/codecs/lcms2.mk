PACKAGE := lcms2
SOURCES := $(wildcard src/*.c)
HEADERS := include/lcms2.h
FLAGS := -Iinclude -DCMS_NO_PTHREADS -DHAVE_GMTIME_R -include $(dir $(firstword $(MAKEFILE_LIST)))no_clock.h
include plain.mk
