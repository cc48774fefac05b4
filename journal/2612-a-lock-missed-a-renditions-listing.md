# A lock did not guard what a rendition had listed

> Bug, [invocations](areas/invocations.md).

**Found by** the author of [entry 2212](2212-a-rendition-missed-its-openers-write.md), by reading. A run under a lock opened a contact sheet of a folder, a photo was added, and the run committed the old sheet.

**Cause.** The opener took over the rendition's look-ups, but not its listings, since those were made under other grants.

**Fix.** The opener makes each of those listings itself. Its grants are the wider, so its page covers the other's. If the two differ, the listing is repeated under the rendition's grants,
and if that differs too, no check of the opener's listings passes. Comparing only the first two would rerun for ever a function that is shown more.

**Test.** `OvertakenCallsTest.aLockGuardsWhatARenditionListed`. **Cost.** One or two more listings for each that a rendition has made. A continuation has a new flag.
