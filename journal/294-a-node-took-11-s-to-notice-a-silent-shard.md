# A node took 11 s to notice a silent shard, and stranded calls between two writes

> Bug, [invocations](areas/invocations.md).

## How it showed

`PREDICTABLE_WRITERS` had been eased, so that a dead shard's holders were always suspected. With them heard in a quarter of the runs, 10 of 1,000 schedules
stranded too many calls between two writes.

## Cause

A dry run precedes a first write only while one of the node's breakers is open. With the holders heard, the first call to the shard had to fail, after 6 s, and then
a probe, after 5 s more.

## Fix

A call that has waited 5 s in vain counts as much as holders that look down. The breaker then opens when the probe has been silent for 1 s. A call that fails
quickly, as in an election, changes nothing.

## Test

`PREDICTABLE_WRITERS` has its strict form back. Seeds 21 and 30 failed it here before the fix, and now none of 1,000 does. `ShardCircuitBreakerTest` has the rule.
A dry run still cannot foresee every function, as [the documents](../docs/invocations.md#when-a-shard-is-down) say.

## Cost

After a call has timed out, a shard that then leaves a probe unanswered for 1 s has new work refused 4 s sooner.

## What was tried against it

By reading only: the breaker is a hint, and a circuit that has kept a call waiting is dropped a second after its first answer. Nothing was found.
