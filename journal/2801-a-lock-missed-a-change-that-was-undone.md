# A lock missed a change to a listing that was undone again

> Bug, [invocations](areas/invocations.md).

**Found by** the author of [entry 2611](2611-a-reader-passed-a-round-that-had-listed.md), by reading.

**How it showed.** A client moves a file between two folders, by a put and then a delete. A run under a lock could find both empty, find the same at its commit, and so commit a state that never was.

**Cause.** Two equal listings do not show that the range was so between them.

| Option | Verdict |
|---|---|
| A page carries a digest of the tombstones in its range | A scan would wade through all recent deletions, and each that expired would pass for a change |
| Ask shards what they have deleted in the last so many seconds | A program that deletes would always conflict with its own last call |
| The first listing notes each shard's serial | Every run that lists would have to carry those, since it may lock later |
| **List twice at the commit, and then ask what was deleted since the first** | Chosen. The others were not built |

**Fix.** The run takes effect between its commit's two listings. `ListingWatch` has the argument. A deletion matters if a page covers its key, or if that key was the proof that a subfolder exists.
So a busy subfolder does not keep its parent from being listed. A run that writes nothing checks its keys after its listings, so that both hold at the same moment.

**What the argument assumes.** With an index, only shards that have a name in it are asked. So a name must not be added to the index and pruned from it between the two listings, at a shard that neither asks.
That would take a writer whose catalog has outlived its lease, and a pruner that was already at work on that very name, which another had removed. We did not try to bring that about.

**A lead that came to nothing.** `InputVersions.findChangedFor` reads no input for such a run. It need not: all of the run's look-ups become rows, its listings are checked here,
and `RenditionOpeningEffects.adopt` has made what its renditions read its own.

**What it broke.** An outside test of this fix found a program of 0.2 s taking 7 to 13 s beside deletes of a missing key, or of the first key of a queue. [Entry 3036](3036-harmless-deletes-reran-a-locked-program.md) mends that.

**Tests.** `RepeatedListingsTest`, which was expected to fail, and `ListingWatchTest`.

**Cost.** A run under a lock lists three times and not twice, and asks each of those shards once more. On three nodes that shared three cores, one client got 10 calls a second with ten listings each, where it got 17.
A split of a shard in those moments makes it run again. Shards have a new query, and scans a new field.
