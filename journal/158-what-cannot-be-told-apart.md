# Four histories that cannot be told apart from their opposites

## How it showed

An island of two does not serve. Nor does a majority after a reboot with too many others away. And a saved write is lost if a machine is resumed from a snapshot of its memory, or restored together with its witness, while all who know better are down.

## Cause

In each pair, the nodes that are up have the same disks and memories and get the same messages. So they serve in both or in neither. A, B and C hold the shard, and D is a fourth node.

| One history | The other |
|---|---|
| **The island.** All four lose power at noon, and A never returns. B, C and D must serve | C and D stop at noon. A and B, if an island may serve, save a write. B reboots on its image of noon, A is cut off, and C and D return |
| **The reboot.** All lose power at noon, and A and D never return. B and C should serve | C stops at noon. A and B save a write, with D as witness. B reboots on its image, A and D are cut off, and C returns |
| **The snapshot.** In a cluster of three, B is paused at noon and A dies. B wakes, and must serve with C | C is cut off at noon. A and B save a write. A dies, and B is resumed from its snapshot of noon |
| **Two restores.** All four lose power at noon, and A never returns | C stops at noon. A and B save a write, with D as witness. B and D reboot on their images, A is cut off, and C returns |

## Fix

None is possible. What we considered:

- **No witnesses, and both peers after a reboot.** The island then serves. But the first history of its row must wait, so a cluster would not start after a power cut without one node.
- **Inode numbers and birth times.** They show a folder that was copied, and not a block image.
- **Waiting until the absent are declared lost.** That is the second history with a longer cut.

What could be narrowed has been. A process that restarts [needs nobody](150-a-recent-copy-passed-without-a-reboot.md), and [a whole shard](154-a-whole-shard-waited-for-strangers.md) needs no strangers. A resumed machine retires at the first answer from a witness that knows better, and a witness that was restored without a reboot clears nobody.

## Test

`WitnessLimitsTest` has one for each row, marked as expected to fail. The reproductions of the island were not run again.

## Cost

The waits end when the nodes return, or with `trust`.
