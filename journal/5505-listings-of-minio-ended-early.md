# Listings and backups of MinIO ended early

> Bug, [store](areas/store.md).

An outside test of backups found it. A backup lacked 970 of 2,250 objects, and exited with 0.

**Cause.** From a place in `a/`, MinIO walks `a-1` and `a.jpg` again, counts them against a limit that is only a sixteenth above the page, and takes the end of that walk for the end of the bucket. Its source shows that about 70 such neighbours are enough. We had believed that it takes a thousand.

**Fix.** A listing from a place in a folder asks for the rest of each enclosing folder under its own prefix, and then from the first name after it. None of those places lies in a folder below its prefix. The first try only confirmed a listing's end in that way, and the test on real MinIO failed: its last page had a hole, with one later key after it. Going on by the origin's tokens was rejected: a page here is named by its last key, and the next may be asked of another node.

**Shown by** `OriginListingTest` and `MovingFromMinioTest`. **Cost.** Up to two more requests for each level of folders, on every page but the first.
