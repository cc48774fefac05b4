# A sweep between two counts

> Bug, [invocations](areas/invocations.md).

**Problem.** Reading the newer tests for races found one that had never been seen to fail. `ShippedFunctionsOnAClusterTest` counted all rendition files before and after three calls, and expected one more.
The test that runs just before it replaces a clip, and each node deletes that clip's renditions at its next sweep, which comes every 45 s.

**Shown.** A copy that waits for a sweep between the counts found 15 files before and 11 after, where 16 were expected. Without that wait the counts were 0.4 s apart in that run,
which suggests one failure in a hundred, and more on a slower machine.

| Option | Verdict |
|---|---|
| Order the tests | The next test that replaces a source would bring it back |
| **Require exactly one file that was not there before** | Chosen. A deletion can no longer hide a second new file either. It passes with the forced sweep |

**Wrong guesses.** `LostDiskTest` reads one counter after waiting for another, but the bytes are counted before the file. A job's call that a kill has failed posts no second notice, since only an event's last outcome is queued.
