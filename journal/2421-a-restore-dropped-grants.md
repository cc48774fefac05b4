# A restore dropped the grants of a function whose code it lacked

> Bug, [continuations](areas/continuations.md).

**Found** by an outside test of the operator's tools. Deployed again as `restore` asks, a function of 0.2.0 could write to every bucket.

**Cause.** The whole entry was passed over, and a new name gets every grant.

**Fix.** The limits and grants are restored without the code, and the next deployment starts from them. A function of that name that the new cluster already has keeps its own.

**Test.** `BackupTest`. **Cost.** One more field in a function's record.
