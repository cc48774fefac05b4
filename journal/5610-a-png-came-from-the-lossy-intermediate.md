# A PNG came from the lossy intermediate

> Bug, [media](areas/media.md).

An outside test of the media functions found that PNGs of `contact_sheet`, and of `thumbnail` with a `quality`, differed from direct ones by up to 27 levels.

**Cause.** "Lossless" was inferred from the quality, and a sheet's tiles name no encoder.

**Fix.** An encoder says whether it is lossless, and the final one decides. The intermediates themselves were right, so their format stays. A cached result is not served again, since a rendition's id holds its module's hash.

**Test.** `IntermediatePicturesTest.soIsALosslessResult`.

**Cost.** Such PNGs decode their sources.
