# An image of the data's file system passed for a power cut

> Bug, [replication](areas/replication.md).

**Found** as the remainder of [158](158-what-cannot-be-told-apart.md), and reproduced by an outside test. A cluster of one was imaged, grew to three, and saved a write. With the others down, the founder
rebooted on its image, served the old value, and confirmed a put alone. Images of a node and its witness did the same, as did one image whose witness had lost its disk.

**Cause.** After a reboot, all that a machine knew of its disk was on that disk. Copied files have other inodes and times, and an image keeps them.

| Option | Verdict |
|---|---|
| Every reboot counts as a copy | It is safe for every image. But a cluster of one would wait for an operator after each reboot, and a larger one after each power cut that costs a node. That breaks the promise that it starts by itself, and the first promise, for an ordinary fault |
| Note the members' addresses outside the data folder when the cluster grows | It mends only the image of a cluster of one |
| Keep the whole boot record outside the data folder | Each round would wait for a second disk, and stop with it |
| **Repeat the ledger's counter outside the data folder, in the background** | Chosen. A ledger that is behind it counts as a copy, for which the rules exist |

The first idea was to treat such a disk as known to be old, as when the boot record is ahead. Then a cluster that is wholly restored from images would need `trust` on every node, where restored files need none.

**Left.** An image of the whole machine takes the counter back too, and a new machine has none. The nodes that are up then hold, bit for bit, what they would after a power cut, so only the first option catches it. A snapshot with
memory is not caught even by that, short of every write needing every holder. The counter rises about once a second, so an image from the node's last second is left to its witnesses.

**Test.** `RestoredImagesTest`. Its four tests of the data's image fail without the comparison. Those of the whole machine are expected to fail. Each now accepts an error in place of an answer, since nobody who is up has the write.

**Cost.** One small sync a second on the disk that has the settings, which nothing waits for. A cluster of one that is put back from an image needs `trust`, as one of copied files does.
