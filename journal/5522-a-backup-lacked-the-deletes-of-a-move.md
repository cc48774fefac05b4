# A backup lacked the deletes of a move

> Bug, [store](areas/store.md).

An outside test of origins, by reading, found it. A bucket that was restored in the middle of a move, and followed its origin again, showed the keys that had been deleted.

**Cause.** The rows that remember those deletes were in no backup.

**Fix.** A backup has their keys, and the origin's record without its keys. The restored bucket does not follow, but remembers deletes under the old id until the origin is set or removed. Restored copies count as written here, so the origin's later overwrites of them do not arrive.

**Shown by** `MovingFromMinioTest`. **Cost.** A request for each such key in a restore, and a row for each delete until the operator decides.
