# A revived home runs a lost invocation again (open)

## How it showed

[The operator's page](../docs/operations.md#when-two-of-three-disks-are-lost) admitted it. Two of a home's three disks are lost, the survivor had not heard of an invocation, and
the shard is revived. A resend of that id is then a new invocation, and repeats the writes that the first made in other shards.

## Cause

The id's only record was on the two lost disks.

## Fix

One was built, and failed. It is impossible for the home alone. In one history the id was accepted by the two lost replicas, wrote to a shard W, and ended. In the other it was never
sent, and W got the same write from a client. The survivor is the same in both. The resend must run in the second, and must not in the first. So either W or the client has to make the two differ.

**W remembers the id.** Commit 08e66c23 built this, in 57 lines, and f7595f19 removed it. Each numbered write carried a digest of its id and its home's era. W kept those for a day, and refused a write of the same id
from a later era, whose invocation then failed with a new code. Four real nodes lost three invocations in a revival, and each was sent again:

| The function | Without it | With it |
|---|---|---|
| Appends to a fixed key | Two lines | One line. But the id, which had succeeded, now failed and listed no write |
| Appends in a shard that lost the write, and then in W | Two lines in W | One line in W. The first write was made anew, and the failure listed only that |
| Appends to one key, or to another if the first exists | Both keys | **Both keys, and it succeeded** |

The third is why it fails. A resend is a new run, with a new seed and time, that reads what the first one wrote. So it need not go to any shard that knows it. And a failure that leaves out an applied write is a wrong answer too,
which tells the client to send the work again under a new id.

It also cost two rows, of 34 bytes in all, for each invocation in each shard that it wrote to. They last a day, in clusters that are never revived too. And W refused an id that was rightly used again, as a trigger's is when
a revival gives out its serial anew.

These were not built:

- **Ask every shard.** A revived home would have every shard refuse its earlier eras' writes, collect the digests in its range once, and refuse those ids. That would catch the third case, so a fix is not impossible.
  It needs the rows above, and the home takes no new id until every shard has answered, just when some are likely to be down. It still has no outcome for such an id, so every client would need a new kind of answer.
- **Refuse an id that may be from before the revival.** An id is any text, and has no age. So that means every unknown id for a day, which is the outage that `revive` is there to end.
- **Have the client say when it first sent the id.** An era is a time, so the home could compare. That protects only clients that do so, and that keep the time as long as the id.

None of the shards' remedies helps if the write was lost with the home. The resend then writes once more what a client may already have seen.

## Test

`SendTest.anInvocationThatItsRevivedHomeHasLostDoesNotWriteAgain`, which is expected to fail, has the home alone, and counts a write that shares its command. The tests with real nodes, and of the rows, are in commit 08e66c23.

## Cost

None, since nothing changed.

## What was tried against it

A second reader found no way round the first argument. A third found that the home need ask the other shards only once, and not about each id.
