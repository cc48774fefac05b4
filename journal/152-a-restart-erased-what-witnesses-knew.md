# A restart erased what the witnesses knew

> Bug, [replication](areas/replication.md).

## How it showed

A write was on two holders, and one went down. The other restarted, and then lost the end of its log to one flipped bit. After its next start the shard elected a leader without the write.

## Cause

A new process had acknowledged nothing yet, and its first testimony replaced the stronger one. A promise also lapsed with its term.

## Fix

A witness joins each testimony with what it has, and a process carries on the promises of the last. A promise also names the furthest entry that was acknowledged in any term, and the replica supports no candidate who lacks that entry.

## Test

`aWitnessKeepsTheStrongestPromiseThatItHasHeard`, which fails if the records are not joined, and `aReplicaThatLacksAnEntryOfAnEarlierTermSupportsNobodyWhoLacksItToo`, both in `WitnessProtocolTest`. The first reproduction now gets 503 while the leader is down, and then the saved value.

## Cost

Two more numbers in each promise.

## What was tried against it

A second reader found that what peers had said in the place of lost witnesses was forgotten at the next restart. It is now carried among the promises, as `whatPeersSaidInThePlaceOfLostWitnessesOutlastsARestart` shows.
