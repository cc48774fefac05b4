# A listing was no input

> Bug, [invocations](areas/invocations.md).

**Found by** an outside test of commits.

**How it showed.** Two calls built an index with `dw_list` and `dw_put`. The slow one replaced the index of the later listing.

**Cause.** An output's inputs were taken from look-ups alone.

**Fix.** A listing has no number, since a delete lowers it as a put raises it. So the inputs of a run that has listed, read a folder, or opened a rendition that read other objects count as unlisted.
When that raises a suspicion, the writer lists again (`AttemptInputs`). Counting only the listed keys would have missed a key that was added.
Without [2209](2209-a-busy-input-froze-an-output.md), this would have frozen the index of every busy folder.

**Test.** `OvertakenCallsTest.aSlowIndexDoesNotReplaceThatOfALaterListing`.

**Cost.** Such a run repeats its listings and look-ups whenever it replaces another function's output.
