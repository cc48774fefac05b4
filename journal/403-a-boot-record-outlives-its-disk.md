# A boot record outlives its disk

> Bug, [replication](areas/replication.md).

## How it showed

A node whose data folder is emptied leaves its record in `/dev/shm` until the machine reboots. We checked by reading whether that can give a wrong verdict.

## Cause

The record is named after the member, and an empty folder does not say which member it had.

## Fix

None is needed, and deleting it would do harm.

- The new member has another random id, and so never reads it.
- If a backup of the old member is put back, the record is what shows it to be old.
- If the member has run on another machine since, its ledger has a later generation, and the record of its rounds is ignored. A copy that still fits the record is refused its first round.
- A cluster of one has nobody to refuse that round. But it runs elsewhere only once an operator has [trusted the copy](381-a-backup-of-a-cluster-of-one-with-its-old-settings.md), or from an image. Going back to the first
  folder after that is not caught, with or without the record: it is the cluster of one in [entry 158](158-what-cannot-be-told-apart.md)'s last row.

## Test

`RebootsTest.aCopyFromJustBeforeAWriteNeverServes` and `aMachineThatRemembersItsDiskDoesNotServeOnceACopyHasRunOnAnother` have the second and third case. Nothing new was run.

## Cost

A page or so of memory for each emptied disk, until the next reboot.
