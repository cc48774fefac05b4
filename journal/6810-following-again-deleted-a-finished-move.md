# Following again deleted a finished move

> Bug, [store](areas/store.md).

**Found by** an outside test of [6808](6808-a-copy-outlived-its-object.md), before any release had that. A move was done, the old store was emptied, and the bucket followed it again for one straggler. All 20 moved objects were deleted. So they were when a bucket that followed was pointed at another, empty store.

**Cause.** The mark that lets an origin replace a copy outlasts the following and its address. It was also taken for leave to delete.

**Wrong guess.** Both cases had come up while 6808 was written, and were left to `undelete`. That lasts a day, and nothing told the owner to run it.

**Fix.** A copy bears the spell in which it was made: one address, followed without a break. Only a copy of the present spell goes, and none that has been tagged here. The shard checks that again, since the same test then found that a tag may arrive while the origin is asked. Each delete is logged.

**Tests.** `StaleCopiesTest.whatAFinishedMoveHasLeftOutlastsTheOldStore` and `soDoesACopyFromBeforeAChange`.

**Cost.** Nine bytes in each copy. An older copy stays though the origin deletes its object, since that cannot be told from a store that was cleared.
