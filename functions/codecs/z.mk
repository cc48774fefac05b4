PACKAGE := zlib
SOURCES := adler32.c compress.c crc32.c deflate.c inffast.c inflate.c inftrees.c trees.c zutil.c
HEADERS := zlib.h zconf.h
include plain.mk
