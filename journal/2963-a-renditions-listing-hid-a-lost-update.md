# A rendition's listing hid a lost update

> Bug, [invocations](areas/invocations.md).

**Found by** an outside test of the core, whose checker found cycles in 5 of 64 groups of keys.

**How it showed.** A function opened a rendition that lists a folder, and wrote under the first free name. A client put that name while the rendition was computed. The function replaced it, and was not run again.

**Cause.** The opener [repeats a rendition's listings](2612-a-lock-missed-a-renditions-listing.md), and kept only its own, newer page. A difference set a flag that only a lock's check read.
The check of a key that was listed and then written saw the newer page, with which the key agreed.

**A fix that failed.** We first kept such a listing as a page of unknown content, with which no key agrees, to save room in stored renditions. An outside test of that fix uploaded
seven keys a second into the folder. An opener that wrote another key there was run again until it timed out.

**Fix.** A rendition keeps the hashes of each page with its dependencies. If the listing has changed, that page joins the opener's `ReadSet`, and a written key is compared with it like with any other.
Beyond 128 KiB of dependencies, which is about 10,000 listed keys, a page is unknown as above.

**Tests.** `OvertakenCallsTest.aPutThatARenditionsListingMissedIsNotLost` and `aPutOfAnotherKeyThatItMissedCostsNoSecondRun`.

**Cost.** A stored rendition has about 10 more bytes for each key that it listed. Beyond that bound, a function that writes among the listed keys is run again if any of them changed while the rendition was computed.
