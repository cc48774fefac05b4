# The peak of an HDR JPEG XL was ignored

> Bug, [media](areas/media.md).

**Found by** an outside test of the media functions. With a peak of 203 nits, white came out as 228, and as 255 from the same pixels in a clip.

**Cause.** This loader alone passed no peak to the tone mapping, which then assumed 1,000 nits.

**Fix.** It passes `intensity_target`. That field cannot be absent, so its two defaults count as unstated: 255 in the format, and 10,000 in libjxl for PQ.
A picture that really has one of those peaks is still mapped as one of 1,000 nits.

**Test.** `ColoursTest.theStatedPeakOfAJpegXlCountsAsAClipsDoes`, lossless and lossy.
