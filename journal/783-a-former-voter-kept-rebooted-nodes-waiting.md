# A former voter that was asked back kept rebooted nodes waiting for ever

> Bug, [replication](areas/replication.md).

## How it showed

In a random test, one node retired and all rebooted. Another then waited for its witnesses until the test gave up, although every node was running, and four shards had no leader.

## Cause

A disk that does without a lost witness must hear from all of its peers, and one with a replica that is catching up does not count. A former voter that is asked back starts with an empty replica, which was taken for such a one.
It could catch up only from a leader, and the leader needed the waiting node.

## Fix

That replica no longer makes its node unsure, unless it is remembered to have acknowledged an entry from after its removal. Until then it owes no more than while it had no replica at all, when its node's answer did count.
One that was emptied because of damage still does not count.

## Test

`RebootsTest.aFormerVoterThatIsAskedBackHoldsUpNobody` was seen to fail without the fix. The random test's seed does not fix its timing, so it cannot be replayed.

## Cost

None.

## What was tried against it

A second reader found that a rotted log or a restored disk lets it count no more than a node without a replica did. But the fix was incomplete. If the former voter rebooted too, had to excuse witnesses and was cleared first, it allowed for having acknowledged
all that its peers had, and they waited for ever again. Now a removed replica never makes its node unsure. It reports what it may have held, like any other, and the node that asks supports no candidate who lacks that.
`RebootsTest.aFormerVoterThatIsAskedBackAndRebootsTooHoldsUpNobody` was seen to fail without this.
