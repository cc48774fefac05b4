# An error of I/O at a replica's opening discarded it, on every holder

> Bug, [replication](areas/replication.md).

## How it showed

An outside test of the disks filled three thin volumes for two seconds. Shards answered 503 for good, and `revive` found no copy, though the file systems had lost nothing. One failed read of a log on each node at a restart did the same.

## Cause

A sync that failed with ENOSPC passed for a refused write, so the replica was opened again. ext4 then gave EIO for the segment. Opening took one EIO for proof of damage, and discarded log and state without asking whether another copy existed.

## Fix

Opening discards nothing. A replica that cannot be opened stays closed and unchanged, and the node's health says `damaged`. `ReplicaMender` keeps trying, with pauses that grow to 15 s. It gives a replica up only after a leader of its term or a later one has read every byte of its own state, and `damaged/` is deleted only after the voters have done the same. Only a vote that was read and is gone retires the member. A failed sync stops the node, whatever its errno.

A closed replica tells the check of the disk its term and vote, and a log that cannot be too short. What it acknowledged binds it later, through the floor that its witnesses give it.

| Option | Verdict |
|---|---|
| Stop the node at any EIO | One bad sector would take all of its replicas away, at every start. Not built |
| Tell EIO from wrong bytes, and discard for the second | Wrong bytes on all holders lose the shard just the same. So both take one path |
| Trust a leader that knows of no damage | That is how [scattered damage](2244-scattered-damage-stopped-a-shard.md) emptied two replicas |

Java has no errno, and gives a failed sync the same text as a failed write. So `OutOfSpaceException` looks for `force` in the stack.

## Tests

`LastCopiesTest.logsThatCannotBeReadAtAStartAreWaitedFor`, `DiscardedCopiesTest.anOldCopyIsKeptWhileTheVotersHaveDamageThatTheyDoNotKnowOf` and `DamagedReplicaExceptionTest.aSyncThatFailsForWantOfRoomIsNoRefusedWrite`.

## Cost

A leader reads its state once more before it sends it, and voters read theirs before a set-aside copy goes. A volume that reports ENOSPC at syncs now stops its node. A node with one stopped replica fails its health check, though it serves other shards. A vote's file that cannot be read at a start holds back all of the node's replicas until it can. There is a new call, `mending.verify`.
