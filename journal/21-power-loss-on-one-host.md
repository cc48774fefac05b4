# Power loss on one host

> Decision, [testing](areas/testing.md). How is power cut on one host? Each node's file system is shut down unflushed.

**The problem.** SIGKILL leaves the page cache alone, so no kill can tell a synced write from an unsynced one. If only
separate machines could lose power, a missing sync would be found rarely and late.

**The choice.** In a campaign each node has its own ext4 file system in a sparse file on a loop device. The kernel's
shutdown call, without a flush, drops what was not synced: in a trial, a file that had been synced survived and one that
had not was gone. The same disk can be filled with `fallocate` and stalled with `fsfreeze`. A FUSE file system would work
without root, but it would put our own model of a disk in place of a real one.

**The cost.** It needs root, and a synced 4 KiB write took 2.0 ms there against 0.65 ms on the host's own disk. ext4 also
saves more than POSIX promises: any sync commits every earlier create and rename, so a missing sync of a folder goes
unnoticed.

**It paid at once.** The sixth campaign cut the power of one node, which came back believing that its disk was an old copy,
and retired. The seventh cut the power of all, four of six storage nodes retired, and the cluster never served again. The
file in which a node keeps its witnessed counter was synced only in the ranges that it wrote, so after a power loss it was
short, and a short file was taken for a blank one. Every test that kills all nodes had passed. The fix is "cluster: sync a
new ledger's whole length, and never take a short one for a blank one".
