# An RGB clip's limited range was ignored

> Bug, [media](areas/media.md).

**Found** by an outside test of media: white was 235, and black 16.

**Cause.** Clips had three branches of their own for RGB, and none looked at the range.

**Fix.** They are gone. RGB is a `colour_standard`, as it was for pictures, and is limited only if the stream says so.

**Test.** `OddlyMadeMediaTest`, with and without tone mapping. **Cost.** None.
