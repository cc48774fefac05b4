PACKAGE := zlib
RECIPES := $(dir $(firstword $(MAKEFILE_LIST)))
SOURCES := compress.c crc32.c deflate.c inflate_fast.c inflate.c inftrees.c trees.c zutil.c
HEADERS := zlib.h zconf.h

# Our inner loop needs so many bytes of input, and of room for output.
FLAGS := -I$(RECIPES)../media -DFAST_MARGIN=32
include plain.mk

# The first tables get 11 and 8 bits in place of 9 and 6. zlib's examples/enough.c says how much room they then need.
$(SOURCES:.c=.o): inflate_fast.c
inflate_fast.c:
	sed -i 's/have >= 6 && left >= 258/have >= FAST_MARGIN \&\& left >= FAST_MARGIN/' inflate.c
	sed -i -E 's/^( {12}state->lenbits =) 9/\1 11/; s/^( {12}state->distbits =) 6/\1 8/' inflate.c
	sed -i 's/define ENOUGH_LENS 852/define ENOUGH_LENS 2340/' inftrees.h
	grep -q FAST_MARGIN inflate.c && grep -q 2340 inftrees.h
	cp $(RECIPES)png/inflate_fast.h $@
