# A lone node cut off saved writes, and served old values

> Bug, [replication](areas/replication.md).

## How it showed

An outside test of the disks flipped a bit in the last segment of a cluster of one, or failed one of Ratis's reads of it. The node was ready, logged nothing, and gave old values and 404.

## Cause

Any bad or unreadable entry passed for a torn tail. Witnesses catch that, and a lone node has none.

## Fix

A sole voter syncs a `SavedMark` before an entry counts. A log that falls short of its mark stays closed until its file is put back or an operator revives the shard. A log that has no mark yet, as after an upgrade, stays closed if whole entries follow a bad one, or if the bad one was written to its end.

| Option | Verdict |
|---|---|
| Judge by the bytes alone | It misses a file that is cut short or gone, and takes sectors that a power cut reordered for damage. Kept only for logs without a mark |
| Write the mark at a clean stop, or once a second | It leaves a window. Not built |
| Make the node its own witness | A loss in one shard would hold back all of them. Not built |

The state had the same mistake. Without `CURRENT`, or with a manifest that has lost its end, RocksDB deletes the files that it no longer knows. So a state is first opened for reading only, and compared with its log.

## Test

`LoneReplicaTest`.

## Cost

A sole voter's commit takes two syncs instead of one. Groups of several voters pay nothing. The mark is a new file, `saved`, beside the log.
