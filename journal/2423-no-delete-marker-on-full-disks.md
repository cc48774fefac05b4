# On full disks, a delete in a bucket with versioning got 507

> Bug, [store](areas/store.md).

**Found** by an outside test of the clients. The manual says that deletes still work.

**Cause.** A marker frees nothing, so it was kept out of the disk's reserve.

**Fix.** That exception is gone. Only a delete that hides an object may use the reserve, so each object costs at most one marker.

**Test.** `BucketsTest`. **Cost.** On full disks, a delete of an absent key leaves no marker.
