# One flipped bit on each of three disks stopped a shard

> Bug, [replication](areas/replication.md).

## How it showed

An outside test of the store damaged a different value on each holder. Every value had two sound copies, and the shard answered 503 for good.

## Cause

A replica was condemned whole, and could be mended only by a leader's whole state. The first two even discarded theirs on the word of a leader that had not yet found its own damage.

## Fix

Where no leader passes its check, `StateMending` makes a state. If the log is complete, it starts from an empty one. If the log reaches back to before the oldest bad file was written, it starts from that moment, which RocksDB's best-efforts recovery finds in a copy that lacks the later files. Otherwise each holder brings a copy of its state to one committed entry, and the rows are copied in order, from one holder until it meets damage and then from the next. The replica keeps its log and its vote, and the others then take its state.

If that fails too, the replica is opened despite its damage, without compactions. Only the reads that meet the damage fail, and mending is tried again.

The first form could not go back to such a moment. On real nodes, with a bit flipped in some table of every replica, 80 of 120 objects then could not be read in one of six rounds. A recent table is often one block, which hides nearly every key.

| Option | Verdict |
|---|---|
| Patch the bad bytes from a peer | Replicas' table files differ, so it works only for blobs, and not for one that is garbage elsewhere. Not built |
| Read a missing row from a peer while applying | The peer stands at another entry. Not built |

## What stays open

Damage hides more than its own bytes: a table's block hides its range of keys, and a table's index or the manifest hides the whole state. If the same key is hidden on every holder, and no log reaches back far enough, nothing is mended. A committed command that needs such a row stops the shard. `LastCopiesTest.statesWhoseManifestsAreEachDamagedElsewhereAreMended` shows the first, and is expected to fail. Manifests differ between replicas, and the Java binding has no call that repairs one.

## Tests

`LastCopiesTest.statesThatEachHaveLostAnotherValueAreMendedFromOneAnotherThoughTheyWereFlushedAtDifferentEntries`, `LoneReplicaTest`, `StateFolderTest`, and `FlippedBitsOnEveryHolderTest` with its siblings.

Two cases of `DamagedReplicasTest` spoilt `CURRENT` to get an emptied replica, which is now mended from its log. One now empties it directly, and the other first drops the start of the log, and spoils the tables too.

## Cost

The shard is down for 3 s and the time to copy its state. An attempt that fails is repeated, for at most a third of the time. There are three new calls, and a folder, `mending/`, that is deleted at each start.
