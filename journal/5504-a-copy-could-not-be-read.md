# A copy could not be read, or not be made

> Bug, [store](areas/store.md).

An outside test of origins found it. An object with a control character in its metadata was copied, and then every read got 500. One with 100 items of metadata could never be copied.

**Cause.** No header can carry such a value. The client for origins had the limits of functions' fetches.

**Fix.** Such a value is served as an encoded word, as S3 does. That is done as it is served, so copies that exist are mended too. A name that no header may have fails the copy. Origins may send as many headers as a put here can bring.

**Shown by** `FollowingTest`. **Cost.** Nothing that shows.
