# A recent copy of a disk passed on a machine that had not rebooted

> Bug, [replication](areas/replication.md).

## How it showed

A data folder was copied, a write was saved on two of three holders, and the copy was put back. With the other holder away, the old value was served and its version was used again. A copy of any age passed behind a firewall that rejects. One that had forgotten a vote forked the shard. And honest processes that were killed together did not start again without nearly every node.

## Cause

A [proof of downtime](94-one-witness-cannot-clear-a-disk.md) cleared the disk. It allowed a gap of 4 s, and took any refused connection for a dead process. Without a proof, a restart was treated as a reboot.

## Fix

The proof and its probes are gone. Each round is noted in a `BootFile` in memory, after the disk has synced it and before anybody is told. So an honest disk is never behind it, and one that has forgotten something is. A process that finds its disk current needs only what a running node needs.

- The file also covers the records that the node keeps as a witness. If those went back, it clears nobody.
- A disk that is known to be old retires only once another node answers. Retiring at once would have destroyed a cluster whose disks were all put back on purpose. Those wait for `trust`, also while the others are being trusted one by one.
- A copy may have run on another machine meanwhile. So a start without the file begins a new generation, which each witness syncs before it answers. Read and write quorums meet, so the first machine's next round is refused. A review found that an old backup would so have shut out the running node, so a start now asks once without its generation.

## Test

`RebootsTest`, `BareMajorityTest`, `PowerCutTest`, `OldDiskTest` and `WitnessProtocolTest`, which also kills a process at 434 instants. The simulator no longer excuses a recent copy, and fails at seed 0 if the record goes back with the disk. With generations taken out, `aWitnessThatHasAnsweredACopyOnAnotherMachineRefusesTheFirstMachine` fails. The same history on real replicas is also caught by the counter. The first reproduction, with dropped and with rejected packets, now gets 503 where it got the old value.

## Cost

One small write to memory for each round, at both ends. The node needs `/dev/shm` or systemd's runtime directory, and otherwise takes every start for a reboot. Such a start costs one more sync here and at each witness. The ledger, the testimony and the envelope have new fields.

## What was tried against it

A second reader traced late testimonies, two copies that start at once, and deaths between the steps of a start. That found the backup that shut out a running node, and the restored disks that retired while others were being trusted. Both are mended above.
