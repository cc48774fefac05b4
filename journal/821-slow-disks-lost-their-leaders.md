# Shards that needed a slow disk lost their leaders, and elected none (partly mended)

> Bug, [load](areas/load.md).

## How it showed

`./driftwood chaos --seed 10003 --traffic triggers --rate 20 --minutes 4` broke ANSWER nine times under two slow disks, with waits of up to 42 s. One shard was silent for the whole fault.
Another answered again after 15 s, and then fell silent once more. [Entry 571](571-a-saturated-shard-took-new-calls.md) had seen such idle homes too.

## Cause

The first three were found by reading, after a second run with Ratis's own log had shown three elections in a row in one such shard, and a vote that took 1.7 s.

1. A vote takes two syncs, and its round then waits for a third, of the ledger. The voter waited 2 s for that round, and the candidate's call lasted 3 s. A vote that is given up on is cast anew in another term, so with syncs of over a second hardly any election could end.
2. A leader stepped down when its slow followers' answers had outlasted its calls for 5 s, although no other could do better.
3. A follower hears no heartbeat while it owes an answer. So two slow followers could take their own delay for their leader's silence, and depose it.
4. In that second run, one small sync took 30.6 s. At the disk's 256 KiB a second that is nearly 8 MiB, which is one step of a long file that `SyncWindow` lets through while it takes the disk for quick.

## Fix

A group that needs a slow disk waits 10 s for votes, and a slow voter waits for its round for longer. A leader with a sound disk does not step down for followers that are heard and say that they are slow.
A slow follower's election timer starts 4 s later. And [no lead is handed](511-calls-wait-while-a-lead-moves.md) to a disk that has just turned slow.

**Still open:** the fourth cause. A disk cannot be told to drop what it was given, so the only cure is never to give it much. One MiB at a time would still stall a disk of 16 KiB a second for a minute,
and would have every quick disk sync in small steps, one after the other. That was not built. A disk whose small syncs take over 4 s also never holds its witnesses' lease, so it neither votes nor counts.

## Test

In `SlowDisksTest`, `evenIfEachVoteThatMustBeSyncedTakesSixSeconds` and `aSoundLeaderKeepsItsLeadWhileSlowFollowersTakeLongerThanItsCallsLast` fail without the fix. The voter's longer wait for its round has no test of its own, and nor has the later timer.

Run again, the campaign had no silent shard, and no client's outcome took over 22 s. [Five triggers were late](824-campaigns-on-eight-shared-cores.md).

## Cost

A shard that needs a slow follower replaces a paused or cut-off leader up to 4 s later. A split vote beside a stalled disk can cost 10 s.

## What was tried against it

A second reader checked that no read or commit relies on the time of a follower's last answer, which a leader now moves on for a slow follower. The later election timer [overrode that of a starved follower](981-a-slow-disk-made-a-starved-follower-impatient.md).
