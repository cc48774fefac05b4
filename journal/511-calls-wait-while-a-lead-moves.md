# Calls wait while a shard's lead moves (open)

## How it showed

`./driftwood chaos --seed 526` broke ISOLATED with 11 late calls during a drain.

## Cause

Not proved for that campaign, which our four cores could not run without saturating. A drain moves every lead of a node, and a shard takes no write from the start of a hand-over until its
successor has been elected. In another campaign on crowded cores, 59 of 176 hand-overs had no leader yet when their 800 ms were over, and some left their shard without one for seconds.
Seed 514 was late during a stalled disk, which [505](505-a-leader-with-a-slow-disk-held-up-its-shards.md) may explain. It was not run again.

## Fix

None was built. Raft has no leader between two terms, so the gap can be made rarer or shorter, but not closed. A node could keep a lead until its successor has warmed up.

## Test

`ElectionsTest.aWriteIsOnTimeWhileTheLeadMovesToASuccessorWhoseElectionIsSlow` holds the votes back, and is expected to fail.

## Cost

None.
