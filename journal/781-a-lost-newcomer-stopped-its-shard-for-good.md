# A newcomer that was lost during its promotion stopped its shard for good

> Bug, [replication](areas/replication.md).

## How it showed

In a random test, a node's disk was lost, and so was the new one a few seconds later. One shard never had a leader again, although two of its three holders were sound and in touch.

## Cause

A newcomer became a fourth voter before the lost one was removed. Four voters with one lost need all the other three, so the shard depended on the newcomer for some entries, or for longer if its leader was cut off just then.
By reading, `revive` did not help either, since the map still named three voters of which two were left.

## Fix

Once the newcomer is ready, a voter that has been declared lost is removed first, and the newcomer is promoted straight after. In between the group needs only the two that it needed anyway.

## Test

`InterruptedMovesTest.twoVotersCarryOnIfTheNewcomerFailsJustAsItReplacesALostOne` was seen to fail without the fix. The random test's seed does not fix its timing, so it cannot be replayed.

## Cost

- If the leader changes between the two steps, the group has two voters until the newcomer has checked its files again. The lost voter does not count meanwhile, even if it returns.
- A voter that is silent but not declared lost, as when a stopped node is drained, still leaves last. It may come back, and the group then has a majority again.

## What was tried against it

A second reader checked the files' quorums under each of the three rosters, a split between the two steps, and the witnesses' rules for two voters, and found nothing unsafe. But a lost voter that had come back was removed even while it stood in for
a voter whose replica was out, which stopped the shard. It now leaves first only if the other voters say that they have all that the leader has applied. `InterruptedMovesTest.aVoterThatWasDeclaredLostStaysWhileItStandsInForAnother` was seen to fail without that.
A shard that stops in either order of the steps [can now be revived](942-a-shard-that-stopped-in-a-move-could-not-be-revived.md).
