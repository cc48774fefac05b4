# A replica whose tail was cut forgot a finished move

> Bug, [replication](areas/replication.md).

## How it showed

A leader was cut off with one uncommitted entry, and its shard moved meanwhile. After it had caught up, it stood among the old voters. That gave two
leaders, stale reads and a saved write that was lost for good. It is the reverted move of [journal 128](128-an-independent-check-of-the-new-work.md).

## Cause

Ratis 3.3.0 keeps its configurations in a map beside the log. It adds those of an append first, and then cuts the conflicting tail, which removes every
configuration from that index on, the new ones included. The log and the state were right, so nothing showed.

## Fix

`Appends` delivers a conflicting append under Ratis's monitor, and puts the append's configurations back before it lets go. No election can begin
without that monitor, so there is no moment in which the replica could stand among the old voters. Putting them back after the reply would have left one, and
in it a former sole voter asks nobody. `Configurations` compares Ratis's configuration with the log's before a replica stands, leads or votes, and with the
state's before it confirms a read. It stops the node if they differ.

## Test

`LateMessagesTest.aDeposedLeaderWhoseTailIsCutKeepsTheMoveThatItMissed` forces the order. `RandomFaultsTest` runs the real binding under late, repeated and
reordered messages, cuts, moves, a split and restarts, and compares each replica's voters with its log and its state with its peers'. Both were seen to fail
on a3979d73's classes, the second with each of its two seeds within 15 s.

The first form of the fix took any entry before the log's end for a conflict, even one that a snapshot covers. A newcomer was then offered its snapshot
over and over, and in a busy shard never joined. A longer run of random faults found that. `NewcomersTest.aNewcomerWhoseSnapshotIsAheadOfTheLeadersLastFlushJoins`
was seen to fail with that form.

## Cost

A conflicting append is preceded by one local heartbeat. An election reads the headers of the entries since the last configuration. One more private method of Ratis is called.

## What was tried against it

A second reader looked for sound states in which the checks stop a node: after a snapshot, a split, a revival or a refused write. One was found, in [entry 347](347-a-configuration-was-missed-while-it-was-put-back.md).
