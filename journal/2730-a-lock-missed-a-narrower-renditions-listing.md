# A lock did not guard what a rendition with narrower grants had listed

> Bug, [invocations](areas/invocations.md).

**Found by** an outside test of the fix in [entry 2612](2612-a-lock-missed-a-renditions-listing.md).

**How it showed.** A function that may read only `box/vote-` counted a folder that also held 1,100 other files. A run under a lock opened that rendition, a vote was added, and the run committed the old count.
If the rendition was opened through another one, the run was instead repeated until it failed with `conflict`.

**Cause.** Entry 2612 assumed that a page under wider grants covers the page under narrower ones. It may be full before it reaches any of the other's names.
And a dependency did not say under which grants it was answered, so that of a nested rendition was asked again under the wrong ones, and never matched.

**Fix.** The opener also lists each prefix of the folder that the rendition may read. A dependency on a folder keeps what the functions on the way to it were deployed to read, and is asked again within that.
It does not keep the caller's grants, so a rendition that was made for a narrow caller is still not current for a wider one.

**Not chosen.** Comparing the rendition's digest at the commit. A run keeps only 256 dependencies, and a digest covers versions, so overwriting a file would rerun a function that saw only names.

**Test.** `OvertakenCallsTest.aLockGuardsWhatARenditionWithNarrowerGrantsListed`.

**Cost.** One more listing for each such prefix, at the open and at each check. Where the opener's grants name a folder within the prefix that the rendition's do not, that listing has versions, and an overwrite reruns the call.
Dependencies have a new field. Those of renditions that are already kept lack it, and are checked as before. A rendition that lists a folder through a confined function gets another ETag when it is next computed.
