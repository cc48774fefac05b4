# Not a codec, but built like one, for examples/sql.c and its tests. Making the single C file takes tclsh.
PACKAGE := sqlite3
SOURCES := sqlite3.c
HEADERS := sqlite3.h
FLAGS := -DSQLITE_THREADSAFE=0 -DSQLITE_OMIT_LOAD_EXTENSION -DSQLITE_OMIT_WAL -DSQLITE_MAX_MMAP_SIZE=0 -DHAVE_USLEEP
FLAGS += -include $(dir $(firstword $(MAKEFILE_LIST)))sqlite3_on_wasi.h
include plain.mk

sqlite3.c:
	$(MAKE) -f Makefile.linux-gcc TOP=. sqlite3.c
