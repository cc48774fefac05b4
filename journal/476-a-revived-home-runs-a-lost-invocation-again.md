# A revived home runs a lost invocation again (open)

> Bug, [invocations](areas/invocations.md).

## How it showed

[The operator's page](../docs/recovery.md#when-two-of-three-disks-are-lost) admitted it. Two of a home's three disks are lost, the survivor had not heard of an invocation, and
the shard is revived. A resend of that id is then a new invocation, and repeats the writes that the first made in other shards.

## Cause

The id's only record was on the two lost disks.

## Fix

Two were built, and neither ends it. It is impossible for the home alone. In one history the id was accepted by the two lost replicas, wrote to a shard W, and ended. In the other it was never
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

**Ask every shard.** Commit d6a4fe7e built this next, in 325 lines, and it was not kept. W kept each id that wrote there for a day. A revived home's leader had every shard refuse the sequence numbers that it might have lost, and list
their ids. Until all had answered it took no new id, and afterwards it refused those ids with 409, which says nothing of other sends. The same four nodes, with two more cases:

| The invocation | With it |
|---|---|
| Each of the three above | Refused, and written once |
| A new id | Ran |
| Its acceptance had reached the survivor, and its intent had not. It appends to one key, or to another if the first exists | **Both keys.** It had succeeded with the first, and now succeeded with the second. Nobody need resend it, since its home does |
| It wrote only in its home, and the client had its answer | **It ran again, and the id got a second answer** |

The third row needs more again: the home would have to run nothing that is unfinished until every shard has said which steps it has seen, and then end it with an outcome that no state of the API describes.
A trigger's invocation was left out too, since the home sends it by itself and its ids are rightly used again.

**No fix is possible for the last row.** All that the invocation changed was on the two lost disks. So every disk that is left is the same as if the id had never been sent, and its resend is the same as a first send.
A home that runs new ids runs this one. It is also the usual case, since the gateway and the clients route an id to its output. The first write is then gone, so the store has it only once.

Nor can the other rows be had without a second outage. While any shard W is silent, a new id cannot be told from a lost one that wrote only in W. So one more shard that is down, or has lost all of its disks, stops every revived home,
even for calls that do not need W. For that, each cluster would keep the id twice for a day in each shard that a call writes to by an intent, whether or not it is ever revived.

These were not built:

- **Refuse an id that may be from before the revival.** An id is any text, and has no age. So that means every unknown id for a day, which is the outage that `revive` is there to end.
- **Run nothing again that was unfinished at a revival.** That is one line in `Ledger.retry`, but the invocation must still end, and no ending is true. The survivor has an acceptance and no intent both when the function had
  yet to write, and when it had written to W. `failed` promises that only the listed writes happened, and the home does not know the key, or even its shard, so it can neither list that write nor bar it. The client would then do the work again under a new id.
  `pending` promises an end, and dropping the entry makes the resend a first send. Asking every shard about that one write's name is not enough: the lost home may have ended the invocation and raised its mark, below which shards forget.
  It would also fail all whose intents the survivor does have, which now finish rightly, and those whose second run makes the same write, which its shard applies only once.
- **Have the client say when it first sent the id.** An era is a time, so the home could compare. That protects only clients that do so, and that keep the time as long as the id.

## Test

`SendTest.anInvocationThatItsRevivedHomeHasLostDoesNotWriteAgain`, which is expected to fail, has the home alone, and counts a write that shares its command, which is the case that has no fix.
`ClosingTest.anInvocationWhoseIntentItsRevivedHomeHasLostWritesNothingElseInItsPlace`, also expected to fail, has a survivor with the acceptance and not the intent.
The first attempt's tests with real nodes, and of the rows, are in commit 08e66c23.

## Cost

None, since nothing changed.

## What was tried against it

A second reader found no way round the first argument. A third found that the home need ask the other shards only once, and not about each id.
