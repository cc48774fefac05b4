# A TIFF's unspecified fourth band was taken for premultiplied alpha

> Bug, [media](areas/media.md).

**Found** by an outside test of the clients: (40, 90, 60) became (166, 217, 186).

**Cause.** We followed libtiff's RGBA reader.

**Fix.** A band that the file calls unspecified is no alpha, as TIFF 6 says, though ImageMagick and libvips take it for one. Without the tag it is plain alpha.

**Test.** `TiffBandsTest`. **Cost.** None.
