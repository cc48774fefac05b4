# A plus sign in a copy's source named another key

> Bug, [clients](areas/clients.md).

**Problem.** Java's `URLEncoder`, PHP's `urlencode` and Go's `QueryEscape` write a space as `+`. With `a+b` for `a b`, a copy took the object `a+b`.

**What others do.** S3 reads `+` as a space: aws/aws-cli#614 (for UploadPartCopy), aws/aws-sdk-js#1821 and aws/aws-sdk-php#236 each get `NoSuchKey` until it is `%2B`. S3 itself was not run.
MinIO parses the header as a URL's path, which keeps `+`. MinIO and Ceph both cut at `?` before they decode, and drop one leading slash, as we did already.

**Fix.** Follow S3. Clients that escape `+` work with all three. One that sends it bare worked only here and on MinIO, and must now escape it.

**Test.** `ObjectApiTest.aCopysSourceIsDecodedAsS3DecodesIt`, for objects and parts.
