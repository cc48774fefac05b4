PACKAGE := giflib
SOURCES := dgif_lib.c gif_err.c gifalloc.c openbsd-reallocarray.c
HEADERS := gif_lib.h
include plain.mk
