# A lock's listings were checked before its commit, and not with it

> Bug, [invocations](areas/invocations.md).

**Found by** the author of [entry 2208](2208-a-lock-did-not-guard-listings.md), by reading.

**How it showed.** A run under a lock stages its rows, lists again, and is then decided. A client put a file into the folder between the last two steps, and then read the run's index, which was still the old one.
So the client had come before the run. The run then committed an index without that file.

**Cause.** Entry 2208 lets such a put count as having come after the run. But readers passed the rows of an open round, and so could see that it had not.

**Fix.** The rows of a round that has listed hold their readers until it is decided. It thus takes effect when its last row is staged, which lies between its two listings.
A reader aborts a round that stays open for 3 s, as a writer does after 1 s. Locking the range in every shard would have made each such commit need them all twice more.

**What stays open.** Two equal listings do not prove that the range was so between them. A key that comes and goes in step with both is missed, which `RepeatedListingsTest` shows.
A page would have to carry the deletions in its range, as a look-up carries its key's. That has not been tried.

**Test.** `LateChangesTest.aRoundThatHasListedDoesNotCommitAfterAReaderHasMissedIt`.

**Cost.** Readers of those keys wait for the second listing and the decision, or for 3 s if the run's node has died. A run whose listings take longer than that can be aborted by a reader that polls, and then fails without writing.
Writes and rows have a new flag.
