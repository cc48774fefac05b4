# A restore gave the old ids to other versions

> Bug, [store](areas/store.md).

**Found** by an outside test of the operator's tools. A key had versions 2 and 3, and after a restore `versionId=2` gave the bytes of 3.

**Cause.** A new cluster numbered them from 1.

**Fix.** A key's restored versions begin 2³² above its highest number in the backup. Keeping the old numbers was the first idea, but the old cluster may have given out further ones after the backup.

**Test.** `BackupTest`. **Cost.** Restored objects have versions of ten digits.
