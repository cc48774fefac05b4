# Backups gave up on stores that throttle, and sent trailers

> Bug, [store](areas/store.md).

**Found** by an outside check with a mock store. Ten seconds of `503 SlowDown` ended a run. A store that keeps a checksum's trailer as content got files that were all wrong.

**Cause.** The SDK's defaults: a few tries, and uploads in chunks with a CRC-32 at the end.

**Fix.** Uploads are plain, with `Content-MD5`. `S3Storage` tries each request for five minutes, and a download goes on from where it broke, by a range or by skipping. More tries in the SDK were the first idea, but they do not cover a body that breaks, and would wait as long for a misspelt endpoint.

**Test.** `S3StorageTest`, in virtual time.

**Cost.** Each upload is read once more for its MD5. A file that the store keeps failing to give out takes ten minutes to count as damaged.
