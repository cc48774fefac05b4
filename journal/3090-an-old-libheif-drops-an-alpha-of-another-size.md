# A HEIC's alpha of another size seemed wrong (no bug)

> Bug, [media](areas/media.md).

**Found by** a rerun of the script behind [entry 2410](2410-alpha-of-another-size.md). Both of its thumbnails were 84.8 levels from what `heif-convert` gave.

**Cause.** The reference was wrong. Debian 12 has libheif 1.15.1, which drops such an alpha and gives an opaque picture.
With libheif 1.23.1 as its reference, the same script passes on a real node: 0.5 and 0.4 levels, and 0.3 in its control.

**Fix.** None is needed. **Test.** `OddlyMadeMediaTest`, as before.
