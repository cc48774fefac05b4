# A restored copy missed its origin's overwrite

> Bug, [store](areas/store.md).

It was left open by [5522](5522-a-backup-lacked-the-deletes-of-a-move.md). A bucket was restored in the middle of a move and followed again. `copy_rest` was `done` with the old bytes of an object that the origin had overwritten.

**Cause.** A backup did not say which versions were copies, so all counted as written here.

**Fix.** A version's description has its copy's mark, and the attributes that were set here. A whole restore writes both back. It leaves out the request, so the next pass compares the metadata too. `restore --prefix` writes into a bucket in use, and its objects are still the bucket's own.

**Shown by** `MovingFromMinioTest.aRestoredBucketThatFollowsAgainGetsWhatItsOriginHasOverwritten`.

**What the first version got wrong.** It required the new field of every request, which broke those of 0.3.0. `BackupTest` showed that.

**Cost.** 13 bytes in each line of a backup's list, and about 60 for a copy. An earlier backup has no marks, and restores as before.
