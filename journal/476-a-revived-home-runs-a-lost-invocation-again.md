# A revived home runs a lost invocation again (open)

## How it showed

[The operator's page](../docs/operations.md#when-two-of-three-disks-are-lost) admitted it. Two of a home's three disks are lost, the survivor had not heard of an invocation, and
the shard is revived. A resend of that id is then a new invocation, and repeats the writes that the first made in other shards.

## Cause

The id's only record was on the two lost disks.

## Fix

None was built. It is impossible for the home alone. In one history the id was accepted by the two lost replicas, wrote to a shard W, and ended. In the other it was never
sent, and W got the same write from a client. The survivor is the same in both. The resend must run in the second, and must not in the first.

This entry once called it impossible altogether, which is too strong, since W could be made to differ:

- **Keep the id at W too.** W remembers a write only by its home's number, and only until the home's mark has passed it. It could keep a digest of the id for as long as records are kept. A revived home would then
  have every shard refuse its earlier eras' writes, collect the digests in its range once, and refuse those ids. That costs a lasting row for each invocation in each shard that it writes to, in every cluster and whether or not it is ever revived.
  The revived home takes no new id until every shard has answered. And it has no outcome to give for such an id, so clients would need a new kind of answer.
  It is a change to the path of every write, and was not tried.
- **Refuse every unknown id** for as long as records are kept. The shard would take no call for a day, which is what `revive` is there to end.

Neither helps if the write was lost with the home. The resend then writes once more what a client may already have seen.

## Test

`SendTest.anInvocationThatItsRevivedHomeHasLostDoesNotWriteAgain`, which is expected to fail.

## Cost

None, since nothing changed.

## What was tried against it

A second reader found no way round the first argument. A third found that the home need ask the other shards only once, and not about each id.
