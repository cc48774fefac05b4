# A replica of a large shard was sent snapshots for ever

> Bug, [replication](areas/replication.md).

## How it showed

A tester of the store restarted a follower of a shard with a table of 700 MB, which took 4 MB of writes a second. It was sent the whole state ten times in 171 s, and never a log entry.

## Cause

A leader kept 16 MiB or 8,192 entries of its log, whatever it was sending. If more was written during a transfer, the entry after the snapshot was gone by its end.

## Fix

Once a peer has taken a page of a snapshot, its leader keeps the log from there, and then from wherever the peer has got to. It stops if the peer is silent for 30 s, if the disk is down to its reserve,
or beyond 131,072 entries or the larger of 256 MiB and twice the state. While a peer lags, Ratis drops at most one segment from memory for each that it begins, so it is prompted to drop more.

## Test

`LongSnapshotsTest` writes 32 MiB during each transfer. Without the fix it saw a third transfer. The first fix kept only one entry before the snapshot's, and the tester's case still needed two transfers:
a heartbeat that does not fit makes Ratis step back. The test now forces that heartbeat, and failed with one entry. No test reaches the new bounds.

## Cost

Up to those bounds on the leader's disk, and about 13 MB of heap, for each shard that is catching a peer up. A peer that falls further behind during one transfer is still sent another. The status now [shows that](676-settled-while-a-voter-was-of-no-use.md).
