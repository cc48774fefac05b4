# Harmless deletes made a locked program run again

> Bug, [invocations](areas/invocations.md).

**Found by** an outside test of [entry 2801](2801-a-lock-missed-a-change-that-was-undone.md). A program of 0.2 s took 7 to 13 s beside deletes of a missing key, or of the first key of a queue.

**Causes.** A delete leaves a tombstone even if it removes nothing, and shards reported every tombstone. And the only witness of a folder's existence was its first key, which in a queue is the next to go.

**Fix.** A tombstone's row says whether the key was absent, and a watch is not told of those. Pruning an index still is, since a name may have had only old versions.
A folder has up to 128 witnesses, and existed at the moment if any one of them was not deleted (`PagesAtOneMoment`). A page of its parent has those keys already. A probe has one, so a commit that is in doubt tries a second moment, and lists more.

| Not built | Why |
|---|---|
| Always list 128 keys for a probe | Programs probe every folder of a path, and nearly all are quiet |
| Take a key of the later listing as a witness | It may have been written after the moment, which is the wrong answer of entry 2801 |

The outside test's script was not at hand. A new one ran a program on three real nodes with three cores of a busy host, beside one client that deleted 20 to 55 times a second. That was too gentle to show the queue's part clearly.

| Median and slowest of 12 calls | A missing key | A queue in a listed folder | A probed queue |
|---|---|---|---|
| Before | 0.74 s, 1.72 s | 0.25 s, 0.58 s | 0.13 s, 0.26 s |
| After | 0.23 s, 0.30 s | 0.19 s, 0.26 s | 0.21 s, 0.35 s |

**Left.** A program still runs again if all the listed keys of a folder go during its commit, since the folder may then have been empty.

**Tests.** `ListingWatchTest.aDeleteThatRemovesNothingIsNotReported`, which was expected to fail, and `RepeatedListingsTest.aQueueThatIsBeingConsumedStillExists`. Each is followed by its opposite.
A case of the latter class wanted a rerun when the first of two keys was away. It now wants one for a folder's only key.

**Cost.** A commit that meets a deletion that matters lists twice more before it gives up. The row has a new field, which the commands of earlier releases leave out.
