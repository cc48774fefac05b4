# A leader with a slow disk held up shards that had a quick majority

> Bug, [load](areas/load.md).

## How it showed

`./driftwood chaos --faults slow_disk,stalled_disk --seed 9149 --minutes 3` broke ISOLATED: calls were late although two of their shard's three disks were well.

## Cause

A leader commits nothing before its own disk has it, and nothing moved the lead away from a slow disk. Even a stalled one could keep it for seconds, since its
heartbeats only came less often. And a read at a slow follower first waited for that follower to catch up.

## Fix

A node whose disk is slow (`SlowDiskDetector`) hands over its leads, as a swamped one does, and is asked last for reads. That alone was not enough: a hand-over waits for the
entry that is under way, and in one campaign took 5 s and failed. So after a second the followers hold an election, as they do when a leader's port is closed (`Succession`).
Only a node whose own disk is four times quicker than the limit takes such a lead, so leads do not go round among disks that are all alike.

Our first version had two faults, which a campaign on overloaded cores showed. A follower that was swamped did not stand, so a stalled leader stayed for 16 s. And a leader
was deposed for 10 s after its disk had recovered.

## Test

`SlowDisksTest.aNodeHandsOverItsLeadWhileItsDiskIsSlowAndTakesItBackAfterwards` and `aSlowLeaderThatCannotHandOverIsReplaced`. Each fails without its part.

The campaign needs more than the four cores that we had. It ran there twice with versions of this fix, and kept ISOLATED, but judged only 79 calls and none. It broke FINISHED both times, and
once ANSWER, EXPLICIT and PROGRESS, with a wait of 85 s. The old code broke the same four there, with 42 s. It was not run after the two faults above were mended. For two minutes at a third
of its rate, 86 of 89 calls were on time before and 91 of 91 after, and both kept every promise.

## Cost

Two elections for each lead of a node whose disk was slow for a moment. The forced one can leave the writes that were under way in doubt.

## What was tried against it

A second reader ran seed 9149 on eight cores, once with the fixes of 297 and 505 to 509 taken out and once with them and 570 to 572, under the same checker. Both kept every promise, so the waits of 85 s did not come back.

| | Without | With |
|---|---|---|
| Longest wait with a majority | 16.7 s | 10.6 s |
| On time during faults | 609 of 612 | 661 of 661 |
| On time between faults | 400 of 400 | 298 of 303 |

The five misses between faults were not traced. The 24 faults caused 14 forced elections. One slow disk beside a dead holder caused none, and six slow disks one. But as those six slowed down one after
the other, leads were handed to nodes whose turn was next, and some shards then [did nothing for about 20 s](571-a-saturated-shard-took-new-calls.md).
