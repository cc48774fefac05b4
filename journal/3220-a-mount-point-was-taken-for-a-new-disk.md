# A mount point was taken for a new disk

> Bug, [replication](areas/replication.md).

`ExtraDisk` labelled any empty folder. Puts that were confirmed while a disk was not mounted went to the root disk, and the
next mount hid them.

One option was to record each path's label in the data folder. It was not built: a respelt path looks new, and older
folders have no record. Instead folders are labelled only on a data folder's first start with further disks, which its own
label has always shown, or when the operator creates `new-disk` in one. The cost is that step when a disk is added.

**Test.** `DiskSetTest.aMountPointWithoutItsDiskTakesNoFilesUntilTheOperatorCallsItNew`.

**Left as a limit.** A mount that is missing on that very first start, as after the data folder was emptied, is not noticed.
Once it is mounted the disk counts as failed and its files are fetched again, so a file is unreadable only if all its holders hide it at once.

| Rule that would close it | Why not |
|---|---|
| Always ask for `new-disk` | The documented first start would leave every further disk unused |
| Refuse a folder on the root's or the data folder's file system | Plain folders are valid disks, and the labs use them |
| Compare with `/etc/fstab` | Containers and mount units are not in it |
| Repair the files that are no longer found | That is done already, but needs a holder that still has them |

A data folder whose own mount is missing is an empty disk: the node joins as a new member, and `NAME.founded` keeps `init` from founding a second cluster.
