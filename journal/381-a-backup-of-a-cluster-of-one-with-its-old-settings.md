# A backup of a cluster of one was not caught if its settings were restored too

> Bug, [replication](areas/replication.md).

## How it showed

It was the remainder of [entry 153](153-a-backup-of-a-cluster-of-one.md). In a test, the first node of a cluster that had grown started on such a backup after a power cut, and served a read that lacked a saved write.

## Cause

Its disk names no witnesses, its map no peers, its settings no seeds, and its machine remembers nothing. So it took itself for a cluster of one after a power cut.

## Fix

The file system does know. Each write of the ledger now records that file's inode and time of birth (`Birthmark`). A start that finds others, or a file that has changed since it was
last modified, knows that the folder is a copy, and goes on knowing it across restarts. Unless the boot record shows it to be current, such a disk needs somebody's answer, or `trust`.

An image of the file system keeps all of these, and so do files that are written over the old ones without their times. That is exactly a power cut at the time of the image, when this node was the whole
cluster. It can be stopped only if no cluster of one ever starts by itself after a reboot, which we did not choose. It is [entry 158](158-what-cannot-be-told-apart.md)'s case of a node that is restored with all
its witnesses, and is listed with that. An operator who prefers the wait can name a seed that is not running.

## Test

`CopiedFoldersTest.aBackupFromBeforeTheClusterGrewServesNothingThoughItNamesNoSeeds` and `aClusterOfOneStartsByItselfUnlessItsFilesHaveBeenWrittenOver` were seen to fail when no file counts as a copy.
`WitnessLimitsTest.anImageFromBeforeTheClusterGrewLosesNothingThoughItNamesNoSeeds` shows the remainder, and is expected to fail.

## Cost

A cluster of one whose folder was moved to another machine, or given another owner before a reboot, needs `trust` once. One `stat` a second, and two fields in the ledger.

## What was tried against it

A second reader wrote a ledger on ext4 with and without times of birth, on tmpfs and on overlayfs, and remounted those that can be. The mark always fitted, and without a time of birth it is the inode alone. A `chown` to the same owner, on a stopped node, counts as a copy. That cannot be told from files that were written over with their old times, so the guide now warns of it.

Sparing the operator that `trust` was considered again. After a `chown`, and after a backup is written over the old files with its times, the ledger has the same inode, the same birth and a later change. A move to another file system is a copy. Only a file that
each orderly stop makes anew could tell the first two apart, and only after such a stop, on a file system that keeps times of birth. That was not built. Renaming the folder within its file system changes none of the ledger's marks.
