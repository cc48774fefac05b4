# s3fs could not keep a file's mode

> Bug, [clients](areas/clients.md).

**Found by** an outside test of clients. On a mount by s3fs 1.90, `cp -p` and `tar x` failed with "Operation not supported".

**Cause.** If a file's times or mode change before it is closed, s3fs leaves `x-amz-metadata-directive: REPLACE` among the headers of its put. That got 501.

**Fix.** A put accepts that value, which asks for what it does anyway. `COPY` is still refused.

**Test.** `ObjectApiTest.aPutMaySayThatItReplacesMetadataAsS3fsDoes`. The case that demanded 501 for `REPLACE` now does so for `COPY`. **Cost.** None.
