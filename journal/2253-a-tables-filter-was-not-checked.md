# Damage to a table's filter passed every check

> Bug, [replication](areas/replication.md).

## How it showed

We flipped a bit in some table of every replica on real nodes. One leader passed its check, its followers gave their damaged replicas up, and it then failed to send them its state, again and again.

## Cause

RocksDB's check of a table skips the partitions of its filter, though a database fails on them. Flipping each byte of a table in turn showed that these were the only bytes that passed. That this was what hit the leader is inferred, since its files were not kept.

## Fix

The check now loads the filter into a small cache of its own, which reads each partition against its checksum. That is its only cost.

## Test

`StateFolderTest` demands that a scrub finds a flip in any byte. Its first form asked that only of flips which failed a scan, and scans use no filter.
