# The deletion of a bucket was final

> Bug, [store](areas/store.md).

A review of the limits found it. After `rb --force`, `undelete` in a new bucket of that name restored nothing and exited with 0, though the shards still kept every delete.

**Cause.** Only deletes with the bucket's id counted.

**Fix.** For the owner, those of earlier buckets of the name count too. A key must not see them, since they may have been another tenant's. Keeping the old bucket's entry for a day was rejected, since it would hold the name. Its settings, and versions that were deleted by their ids, do not come back.

**Shown by** `UndeleteTest`. **Cost.** Nothing.
