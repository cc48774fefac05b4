# After a touch in parts, rclone's delete got 400 (not mended)

> Bug, [clients](areas/clients.md).

**Found by** an outside test of the clients, with `--s3-copy-cutoff 6M`.

**Cause.** Only a whole copy onto itself takes a new time from rclone for a touch. A copy in parts always marks its version.

**Tried and undone.** Commit 38796e90 gave copies in parts the same exception, since we believed that rclone's moves keep the time. Another outside test showed that rclone 1.73 with `-M` may set a new one,
or spell the old one anew, and its move onto itself then lost the object. A wrong 400 is better than that, so the manual now states it.

**Fix of the older loss.** A whole copy compares the times as numbers, and is no touch if either is not one.

**What is left.** A whole move by rclone that sets a new time sends the requests of a touch and a delete, and loses its object.

**Test.** `SelfMoveTest.rcloneMayDeleteWhatItHasGivenAnotherTime` and `aCopyInPartsIsGuardedWhateverItsTime`. `aMoveByRcloneThatSetsAnotherTimeKeepsItsObject` is expected to fail.
