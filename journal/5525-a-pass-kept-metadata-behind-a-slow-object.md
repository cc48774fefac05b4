# A pass kept metadata behind a slow object

> Bug, [store](areas/store.md).

An outside test of [5506](5506-what-was-not-copied-could-not-be-undeleted.md) found it. With 100 items of metadata on each object and one slow download, the copier's node ran out of memory.

**Cause.** Each of 16,384 waiting entries held its key's whole version.

**Fix.** An entry holds two numbers, and a shard tells a pass only the tags.

**Shown by** `DisplacedObjectsTest`, for the second half. **Cost.** Nothing.
