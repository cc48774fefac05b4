# Histories that cannot be told apart from their opposites

> Bug, [replication](areas/replication.md).

## How it showed

An island of two does not serve. Nor does a majority after a reboot with too many others away. And a saved write is lost if a machine is resumed from a snapshot of its memory, or restored from an image together with its witness, while all who know better are down.

## Cause

In each pair, the nodes that are up have the same disks and memories and get the same messages. So they serve in both or in neither. A, B and C hold the shard, and D is a fourth node.
An image is of the whole file system, and keeps every inode and time. A cut may last for any time, and a node that is cut off cannot be told from a dead one.

| One history | The other |
|---|---|
| **The island.** All four lose power at noon, and A never returns. B, C and D must serve | C and D stop at noon. A and B, if an island may serve, save a write. B reboots on its image of noon, A is cut off, and C and D return |
| **The newcomer.** The same | The same, but a node E that has just joined is with A and B, and is cut off with A. Nobody who returns has heard of it |
| **The reboot.** All lose power at noon, and A and D never return. B and C should serve | C stops at noon. A and B save a write, with D as witness. B reboots on its image, A and D are cut off, and C returns |
| **The lost peer.** The same with more nodes, which stop and return with C, and the map then declares A and D lost | The same, and the cut lasts until the map declares A and D lost |
| **The snapshot.** In a cluster of three, B is paused at noon and A dies. B wakes, and must serve with C | C is cut off at noon. A and B save a write. A dies, and B is resumed from its snapshot of noon |
| **Two images.** All four lose power at noon, and A never returns | C stops at noon. A and B save a write, with D as witness. B and D reboot on their images, A is cut off, and C returns |
| **The image of one.** A is the whole cluster, with no other seed, and loses power at noon. It must serve when it returns | A runs on, B and C join, and a write is saved. A reboots on its image of noon, before B or C has called it |

## Fix

None is possible. What we considered:

- **An island whose nodes have never restarted.** They are sure of their own disks, and that does not help. The harm comes later, when B is restored and must be judged by those who were away.
- **No witnesses, and both peers after a reboot.** The island then serves. But the first history of its row must wait, so a cluster would not start after a power cut without one node.
- **Reads on an island.** They promise nothing. But in a larger cluster a copy of B's disk may be started on the other side of the cut and save a write there, and only the island's silence keeps it from answering from the past.
- **Declaring the absent lost.** A map that its peers have cleared does that, and it ends the wait of every node that shares no group with them. A node that does share one may have saved a write with the lost peer, so it
  goes on with its other replicas only. Waiting for that peer's disk to be replaced, or for an operator, is the least that the fourth row allows.
- **Two witnesses that were both long absent.** The island's row holds for them too, with a rack in the place of A, as long as a machine may reboot while a rack has long been down.
- **Having a resumed machine hear from its witnesses first.** It does, before any vote or acknowledgement counts, and no lease or clock takes part in that. But B's witness in that row is A. To catch it, B would
  always need A, or a majority of its witnesses in a larger cluster. Making reads wait for a round would double their cost and catch nothing more in that row.
- **A jump of the clock, or a virtual machine's generation id.** A snapshot takes the clock back too, and a process cannot rely on being told of either before its next message.
- **A mark of the growth, for the image of one.** Whatever A writes after noon is undone by the image, or by the reboot if it is in memory. B and C know, but A has no address to ask, and their call may take any time. A place outside the
  data folder helps only if the image spares it. So either every reboot of a single node waits for an operator, or this one does not. A seed that is not running gives that wait to whoever wants it.

What could be narrowed has been. A process that restarts [needs nobody](150-a-recent-copy-passed-without-a-reboot.md), and [a whole shard](154-a-whole-shard-waited-for-strangers.md) needs no strangers.
[Copied files](400-a-restored-witness-cleared-a-restored-node.md) are told from the originals, and a resumed machine [is refused](401-a-resumed-machine-counted-past-the-evidence.md) by any witness that knows better.

## Test

`WitnessLimitsTest` has tests for the island, the reboot, the snapshot and the images, and `WitnessProtocolTest` one for the newcomer, all marked as expected to fail. `aPeerThatWasOnlyDeclaredLostIsStillWaitedFor` holds the fourth row's wait.

## Cost

The waits end when the nodes return, or with `trust`.

## What was tried against it

A second reader went through each row. The lost peer's could not happen with four nodes, since nobody is declared lost while half are silent, and now has more. The others hold. The island's and the two images' rest on the
choice that a cluster starts after a power cut without one node.
