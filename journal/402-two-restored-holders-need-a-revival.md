# A shard needs a revival after two of its holders are restored

> Bug, [replication](areas/replication.md).

## How it showed

The documents admitted it. In a test, two of three nodes are put back to copies that have every write. Both retire, and the shard stays down.

## Cause

An old disk retires whole, since it may have forgotten a vote.

## Fix

This is open. A fix for part of it was built, and not kept.

With three nodes there is none once both machines have rebooted. The restored two may have saved a write, as each other's witness, while the third was cut off. All three then have the same disks as if nothing was written, so
carrying on would lose that write without an operator's word. Machines that have not rebooted do know what they promised, so that proof does not cover them. Nothing was tried for them.

With more nodes, an old disk can take its witnesses' memory as its own, as [a short log](157-revivals-reused-versions.md) does. The attempt did so where a group had no majority without it, a read quorum of cleared witnesses
answered, and its witnesses and groups were the same as in the backup. Testimonies named the witnesses for that. With four nodes the shard then served and lost nothing, whether the two were restored together or in turn,
and `RebootsTest`, `OldDisksTest` and `CopiedFoldersTest` passed. It was not kept, for reasons that were found by reading:

- It also applies to a single old disk whenever another holder is down. So it replaces retirement in cases that are safe today, for a gain in availability alone.
- The simulator's replicas name no voters, so it never takes that path, and nothing searches the new rule for faults.
- If only the restored two had a write, the shard stays down as before. But they are still members, and `revive` refuses to name one that answers.
- A backup from before any move of that node's replicas still retires.

That was weighed again, and stands: the wait loses nothing, and a mistake in the new rule would. What did lose data was that a shard with no holder left could not be revived, which [entry 702](702-a-shard-whose-holders-had-all-retired-was-lost.md) mends.

## Test

In `WitnessLimitsTest`, `aShardServesAfterTwoOfItsHoldersWereRestoredIfNothingWasWrittenSince` and `aShardOfFourNodesServesAfterTwoOfItsHoldersRebootedOnBackups` are expected to fail.

## Cost

None, since nothing changed.
