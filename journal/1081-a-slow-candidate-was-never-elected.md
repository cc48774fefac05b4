# A shard with one sound and two slow disks elected no leader (partly mended)

> Bug, [load](areas/load.md).

## How it showed

A tester of the promises capped one holder's disk at 256 KiB a second, and then the leader's at 16. One shard had no leader for 50 s, until the first cap ended. Its sibling on the same nodes had one after 9 s.

That run had no log of Ratis, so **its cause is inferred**. The sound node stood for the sibling and not for this shard, as it does if another has the longer log.
We gave a slow follower the longest log in one process, and stalled the leader's ledger. With syncs of about 2.5, 3.2 and 3.8 s, nobody was elected within 60 s, and the slow one went through up to seven terms.

## Cause

1. A candidate waited 10 s for votes only if it knew that the group needed a slow disk. A follower seldom calls its leader, so it did not know that that one was slow too. It waited about a second, which is less than its own vote takes, and began another term.
2. With syncs of over 2.4 s, a disk's lease lapses between rounds for longer than a candidate waited for it. A vote that was saved in such a gap was thrown away.
3. The author found by reading that the wait was chosen once for a whole candidacy. One that times out goes on with the next term, so a candidate that learnt too late that it needed a slow disk never waited for it.

## Fix

A candidate with a slow disk always waits 10 s for votes, and up to 4 s for its lease. Each round chooses its wait anew. What a vote needs before it counts is unchanged.

**Still open:** the slow disk must be elected to pass its entries on, and the sound one is then elected in its place. With syncs of 1.5 to 3.2 s, the shard served again 28 to 50 s after the stall began. Of that, 12 to 20 s passed before the slow disk stood.
A disk whose syncs take over 4 s is still never elected. Nor is a sound one that needs a slow vote, while the third holder seems well but refuses to vote.

## Test

In `SlowDisksTest`, `aSlowDiskThatHasTheLongestLogIsElected` fails without either of the first two changes, and `aCandidateThatLearnsLateThatItNeedsASlowDiskWaitsForItsVote` without the third.

## Cost

A slow disk now wins some elections that it used to lose, and is then replaced a second later. Its split vote can take 10 s.

## What was tried against it

A tester ran the first case again, once. Every promise held, and the longest wait was 26.6 s. That proves little, since five runs before the fix did not repeat it either.
Both tests time out at their last step without the fix, and without each change that they are named for above. With sound disks, three real nodes took writes again within 0.9 s of a kill, both before and after.
By reading, a vote must pass the same checks as before, and they are only tried for longer.

The sound node that needs a slow vote was fixed in [entry 1263](1263-a-sound-candidate-never-waited-for-a-slow-vote.md).
