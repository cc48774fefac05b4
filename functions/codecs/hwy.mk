# The vector operations that libjxl is written in. Compiled for one target, they are nearly all in headers.
PACKAGE := highway
RELEASE := trixie

headers:
	cp -r hwy $(OUT)/include
