# A refused upload ended other buckets' kept deletes

> Bug, [store](areas/store.md).

A review of the known faults found it in [3820](3820-kept-deletes-and-the-room-they-free.md). A writer to any bucket could declare a large upload, get 507, and so have the oldest deletes of every bucket given up, without storing a byte.

**Cause.** A refused upload counted as stored against all kept deletes.

**Fix.** The refusal names its bucket, and counts only against that bucket's. A lack that the disks really have still takes the oldest of any. A shard releases in order, so the first delete of another bucket ends it there. Releasing single deletes was rejected: what is on its way out is counted from that order, and without it each further refusal would release as much again.

**Shown by** `KeptDeleteReleaseTest.aRefusedUploadCostsNoDeleteOfAnotherBucket`.

**Cost.** On a disk under 80 GiB, an upload of over a sixteenth of it can be refused until other buckets' deletes expire.
