# A restore leaked its connections

> Bug, [store](areas/store.md).

An outside test of backups found it. After exactly 50 broken uploads, a restore from S3 stood still.

**Cause.** Nobody closed the file of a request that failed, and the SDK's pool had 50 connections.

**Fix.** A send closes what it has opened, and a closed download does not connect again. The pool has no bound of its own, since the requests have one.

**Shown by** `BackupRunTest` and `S3StorageTest`. **Cost.** Nothing.
