# A copy outlived its object

> Bug, [store](areas/store.md).

**Found by** a review of the limits. If a server that had not switched deleted an object after it was copied, the copy stayed for good, although an object that nobody had read went.

**Cause.** A pass went only by what the origin lists.

**Fix.** The pass that would end the copy also goes through the keys here (`StaleCopies`). A copy that the origin does not list, and of which it says that it has no such key, is deleted. That delete can be undone, and leaves no row that would hide what the origin writes to the key later.

| Option | Why not |
|---|---|
| Go by the listing alone | MinIO [leaves keys out](5505-listings-of-minio-ended-early.md) |
| An ordinary delete | It counts as made here, so an object that the origin creates again would never arrive |
| Ask the origin in each read | Every read of a moving bucket would wait for it, and fail when it is down. So a change there still arrives only with `copy_rest` |
| Leave the copy, in case the origin was emptied on purpose | Overwrites already arrive, and deletes of what had not been read. A deleted photo must not stay because somebody had looked at it |

**Tests.** `StaleCopiesTest`, and `OriginTest.theCopyOfTheRestRemovesWhatTheOriginHasDeleted`.

**Cost.** One more listing of each store before `done`. An origin that is emptied before then takes its copies with it, and only `undelete` brings them back.
