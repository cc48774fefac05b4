# A deleted photo got a new size

> Bug, [invocations](areas/invocations.md).

**Found by** a user's review. A photo and its sizes were deleted while a job made a new size, which was committed afterwards in 3 of 3 runs.

**Cause.** A commit does not check an object that the function only reads, and knew nothing of the object that a call is for.

**Options.** The first two were rejected by reading, and not built.

1. Look the object up before the commit, and check that exact version. Every write to a busy key would rerun the function. Version numbers also
   cannot tell an overwrite from a delete and a new write, so the look-up would have to come before the run, which makes that worse.
2. Check only that the key exists. After a delete and a new upload, the deleted photo's picture would be committed.
3. **Chosen.** A version records the number since which its key has existed. The commit has a check of the object, which its shard rejects if that number is
   above the event's version, or the key is missing. It needs no look-up and no rerun, and overwrites pass. A new write has its own event, and a job never
   covered objects that were made after it began.

**What users see.** The record fails as `object_deleted`, since a success would announce an output that does not exist. The code is the platform's, so no function
can forge it and no old log entry has it. The event is dropped, because a retry could never succeed. A job counts it nowhere, as if the walk had not found the object.
A run that found its object missing and only deletes is not checked, so `thumbnail` still cleans up.

**Cost.** These are counts of log entries, and no time was measured. The object is in the call's home shard, so an output there still takes 1 entry. One replaced output
in another shard takes 5 and a turn at its key, where it took 3. One blind append there takes 4 for 3. Several outputs in other shards take 2 more, since home decides
their round. A write to the object waits while the check's row stands. Where an append decides the round, that lasts as long as the append's shard is down.
Each version's row is about 4 bytes longer.

**What is left.** A delete and a new write that both came before the upgrade from V47 are taken for an overwrite. A call for a `delete` event is never checked, so what it
makes of a later version is removed only by the next event.

**A false alarm.** A campaign with triggers said that one never acted on a version 2. A script had read version 1 and put twice, which committed version 3 alone.
The checker knew such skipped numbers only where the function was told them, and now derives them after a read too.

**Tests.** `DeletedObjectsTest`, a job in `JobsTest`, and a delete before each entry of each kind of commit in `CommitCoordinatorTest`.
