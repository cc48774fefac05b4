# The pixels of an AVIF were taken for square

> Bug, [media](areas/media.md).

**Found by** an outside test of the media functions, as a lead: `avifenc --pasp 2,1` changed nothing, though `probe` promises a size with square pixels.

**Cause.** HEIF's property `pasp` was listed as harmless, and not read.

**Fix.** The header carries the shape, and `thumbnail` and `probe` scale the width by it, as for a clip. HEIC and sequences share that code.

**Cost.** Results of such pictures change their size, and differ from those of a viewer that ignores `pasp`. The densities in JPEG, PNG and TIFF are still not read.

**Test.** `UnusualPicturesTest.anAvifIsShownWithSquarePixels`, against ImageMagick's stretching.
