# A recent copy of a disk passed across a reboot

> Bug, [replication](areas/replication.md).

## How it showed

A disk's image from a moment before a write was restored, the machine rebooted, and the other holder stayed down. The write was lost for good.

## Cause

An acknowledgement needed only a lease from a round of the last 4 s, and not a round that told of it.

## Fix

No vote or acknowledgement counts until a write quorum of witnesses has synced it. That holds for a follower's reply, for the leader's own log, for a candidate's own vote and for a sole voter. A round starts as soon as one is needed, serves all of a node's replicas, and needs no write on the node itself.

Asking both of a shard's peers after each reboot would have needed no witnesses at all. But then one node that stays down after a power cut takes all its shards with it, so we did not measure it. Waiting for all three replicas needs witnesses too whenever one is down, and a busy leader leaves one behind on purpose.

## Test

`RebootsTest.aWriteThatNoThirdNodeHasHeardOfIsNotConfirmed` fails if the wait is taken out. The simulator restores copies of any age, with and without a reboot. It fails at seed 52 if a promise counts early, and passed 11,000 schedules as it is. It no longer notices if a witness lets an old copy count past its evidence, since such a copy has now forgotten nothing that counted, so that sabotage is gone, and only `WitnessProtocolTest` holds the rule. Campaigns restore such copies too, but none was run for this entry. The first two reproductions can no longer save their write, because they do it on an island of two in the last seconds of a lease: one gets 504, and the other confirms none.

That is the fix at work, and no way round the case. The first kills the third holder and the fourth node, and then writes with the two that are left, so that no witness hears of the write. Now each of the two needs a round that reaches two witnesses, and
has one. So the write is never confirmed, and there is nothing to lose. `aWriteThatNoThirdNodeHasHeardOfIsNotConfirmed` covers that step. `RebootsTest.aCopyFromJustBeforeAWriteNeverServes` covers the rest, with and without a reboot: a third node is up,
the write is saved, and the copy from just before it never serves.

## Cost

Small puts on four nodes that shared four cores, on a busy host, one run each:

| Writers | Before | With every round sent to three witnesses |
|---|---|---|
| 1 | 203 a second, 4.8 ms each | 99 a second, 9.7 ms each |
| 16 | 696 a second | 368 a second |
| 64 | 1,289 a second, 2.6 ms of CPU each | 620 a second, 5.9 ms of CPU each |

After that, a round was sent only to the quickest write quorum, and a busy node was made to leave up to 15 ms between rounds. Then commit 08658b4b, which has
the other fixes too, was compared with a3979d73 on a quiet machine, alternately and three times each. These are the medians and ranges for puts of 1 KiB in a closed loop, on three nodes of four cores with one disk:

| Writers | Before | After |
|---|---|---|
| 1 | 546 a second (535 to 558), 1.8 ms each | 266 a second (259 to 292), 3.7 ms each |
| 32 | 6,342 a second (6,077 to 6,670), 4.5 ms each | 3,206 a second (3,189 to 3,377), 9.7 ms each |

The figures for writes in the other documents are from before this change. A witness that dies now holds commits up once, for 0.1 s, and an island of two stops at once and not after 4 s.

## What was tried against it

A second reader followed each way in which a vote or an entry comes to count, and found that all wait for a round. By reading, a sole voter can show a reader a write before its round is confirmed.
