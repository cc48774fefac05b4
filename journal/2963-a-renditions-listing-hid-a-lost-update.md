# A rendition's listing hid a lost update

**Found by** an outside test of the core, whose checker found cycles in 5 of 64 groups of keys.

**How it showed.** A function opened a rendition that lists a folder, and wrote under the first free name. A client put that name while the rendition was computed. The function replaced it, and was not run again.

**Cause.** The opener [repeats a rendition's listings](2612-a-lock-missed-a-renditions-listing.md), and kept only its own, newer page. A difference set a flag that only a lock's check read.
The check of a key that was listed and then written saw the newer page, with which the key agreed.

**Fix.** The flag is gone. Such a listing is a page of the `ReadSet` like any other, with unknown content. It covers every key that the listing could have reached, and no check agrees with it.

**Not chosen.** Keeping each page's keys with the rendition, so that only the written key is compared. That is up to 16 KB for each of 256 listings, with every stored rendition.

**Test.** `OvertakenCallsTest.aPutThatARenditionsListingMissedIsNotLost`.

**Cost.** A function that writes into a folder which its rendition has listed is run again if anything there changed while that rendition was computed. A continuation has a new field.
