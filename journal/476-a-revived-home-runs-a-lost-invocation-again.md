# A revived home runs a lost invocation again (open)

## How it showed

[The operator's page](../docs/operations.md#when-two-of-three-disks-are-lost) admitted it. Two of a home's three disks are lost, the survivor had not heard of an invocation, and
the shard is revived. A resend of that id is then a new invocation, and repeats the writes that the first made in other shards.

## Cause

The id's only record was on the two lost disks.

## Fix

**None is possible while a revived shard takes new ids.** In one history the id was accepted by the two lost replicas, wrote to a shard W, and ended. In the other it was never
sent, and W got the same write from a client. The survivor is the same in both. The resend must run in the second, and must not in the first.

We considered the two ways round that:

- **Keep the id at W too.** W remembers a write only by its home's number, and only until the home's mark has passed it. It would have to keep each id for as long as records
  are kept, and the revived home would have to ask every shard about every new id, since a second run need not write where the first did. That fails whenever one shard is down. It also misses a write
  that a client has seen and that was lost with the home.
- **Refuse every unknown id** for as long as records are kept. The shard would take no call for a day, which is what `revive` is there to end.

## Test

`SendTest.anInvocationThatItsRevivedHomeHasLostDoesNotWriteAgain`, which is expected to fail.

## Cost

None, since nothing changed.

## What was tried against it

A second reader went through the argument, and found no way round it.
